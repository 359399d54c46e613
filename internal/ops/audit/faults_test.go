package audit_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/series"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/party/wal"
)

func atPath(path string) func(ident.Party, *journal.Entry) {
	return func(_ ident.Party, e *journal.Entry) { e.Items[0].Path = path }
}

func TestOneIDWithTwoDerivedKeys(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.sign(spend{names: []string{"pay"}, edit: atPath("alice")})
	w.sign(spend{names: []string{"pay"}, edit: atPath("alice"), signers: []ident.Party{1, 2, 3, 5}})
	w.expect("", w.exportAll()...)
	w.sign(spend{names: []string{"pay"}, edit: atPath("bob"), signers: []ident.Party{4, 5, 6, 7}})
	contains(t, w.expect("two-messages:0", w.exportAll()...), `path "alice"`, `path "bob"`)
}

func TestSignersWhosePathsOrBlocksDiffer(t *testing.T) {
	t.Parallel()
	for _, edit := range []func(p ident.Party, e *journal.Entry){
		func(p ident.Party, e *journal.Entry) { e.Items[0].Path = fmt.Sprint(p / 4) },
		func(p ident.Party, e *journal.Entry) { e.Blocks[0].Index += uint32(p / 4) },
	} {
		w := newWorld(t)
		w.sign(spend{edit: edit})
		report := must(audit.Verify(t.Context(), cluster.Manifest, w.exportAll()))
		if !slices.ContainsFunc(report.Findings, func(n verdict.Note) bool { return n.Kind == verdict.RecordsDiffer && n.Party == 4 }) {
			t.Errorf("the findings are %v", report.Findings)
		}
	}
}

func count(notes []verdict.Note, kind verdict.Kind) int {
	return len(slices.DeleteFunc(slices.Clone(notes), func(n verdict.Note) bool { return n.Kind != kind }))
}

func TestAnEarlierJournalHidesNoGapOrBranch(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	old := w.series(8)
	w.start(1, t.TempDir())
	fresh := w.series(3)
	for missing := range 3 {
		paths := slices.Concat(old, fresh[:missing], fresh[missing+1:])
		want := min(2-missing, 1) // nothing follows the last
		_, notes := w.print(paths...)
		if report := must(audit.Verify(t.Context(), cluster.Manifest, paths)); count(report.Unproven, verdict.Gap) != want || strings.Count(notes, "gap") != want {
			t.Errorf("without export %d, verify says %v and print %s", missing, report.Unproven, notes)
		}
	}
	snapshot := w.snapshot(1)
	fresh = append(fresh, w.series(1)...)
	w.start(1, snapshot)
	if report := must(audit.Verify(t.Context(), cluster.Manifest, slices.Concat(old, fresh, w.series(1)))); count(report.Findings, verdict.Branched) != 2 {
		t.Errorf("a new disk and a rollback give %v", report.Findings)
	}
}

func TestNothingIsExportedWhileTheJournalsVolumeIsAway(t *testing.T) {
	t.Parallel()
	for how, leave := range map[string]func(dir string) error{
		"a mount point": func(dir string) error { return os.Mkdir(dir, 0o700) },
		"a link":        func(dir string) error { return os.Symlink("nowhere", dir) },
		"nothing":       func(string) error { return nil },
	} {
		w := newWorld(t)
		n := w.parties[1]
		must(0, n.disk.Replace(filepath.Join(journal.Dir, space.Anchor), nil))
		must(0, n.disk.Replace(space.Anchored, nil))
		w.export(1, "") // as of a party that has yet to sign
		dir := filepath.Join(n.dir, journal.Dir)
		must(0, os.RemoveAll(dir))
		must(0, leave(dir))
		if _, err := audit.Export(t.Context(), io.Discard, w.source(1), audit.Options{}); err == nil || !strings.Contains(err.Error(), "volume mounted") {
			t.Errorf("with %s in its place: %v", how, err)
		}
	}
}

func (w *world) source(p ident.Party) audit.Source {
	return audit.Source{Secret: cluster.Parties[p-1], DataDir: w.parties[p].dir}
}

// heldUp is the context of an export that takes long over its first group.
type heldUp struct {
	context.Context //nolint:containedctx // it is one
	meanwhile       func()
}

func (h heldUp) Err() error {
	h.meanwhile()
	return nil
}

func TestAnExportThatTheQuotaOutrunsIsNoRollback(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for range 4 {
		w.sign(spend{})
		w.start(1, w.parties[1].dir)
	}
	earlier := w.export(1, "")
	ctx := heldUp{t.Context(), func() {
		for _, path := range must(filepath.Glob(filepath.Join(w.parties[1].dir, journal.Dir, "*.log"))) {
			must(0, os.Remove(path))
		}
	}}
	var out bytes.Buffer
	must(audit.Export(ctx, &out, w.source(1), audit.Options{}))
	w.expect("", append(w.exportAll()[1:], earlier, w.file(out.Bytes()))...)
}

// late is a disk whose clock is behind.
type late struct {
	host.Disk
	by time.Duration
}

func (d late) Time() time.Time { return d.Disk.Time().Add(-d.by) }

func TestAPartyThatStoppedExportingLeavesNoWholeWindow(t *testing.T) {
	t.Parallel()
	for _, since := range []time.Duration{10 * time.Minute, 2 * time.Hour} {
		w := newWorld(t)
		n := w.parties[2]
		n.journal = journal.Open(n.host, wal.Open(n.host, late{n.disk, since}, seal.NewBox(cluster.Parties[1].Sealing(), 2, 0)), seal.NewBox(cluster.Parties[1].Sealing(), 2, 0), ident.Peer{Party: 2}, 1<<30)
		last := w.series(1)[0]
		w.sign(spend{})
		if report := must(audit.Verify(t.Context(), cluster.Manifest, append(w.exportAll()[1:], last))); report.WholeWindow() != (since < time.Hour) {
			t.Errorf("after %v: %v", since, report.Unproven)
		}
	}
}

func (w *world) exportInto(dir string) series.Next {
	next := must(series.NextIn(dir, w.source(1), cluster.Manifest, time.Now(), false))
	must(series.ExportFile(w.Context(), next.Path, w.source(1), audit.Options{After: next.After}))
	return next
}

func TestASeriesGoesOnPastAnExportThatCannotBeRead(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t), t.TempDir()
	var paths []string
	for i := range 3 {
		w.sign(spend{})
		next := w.exportInto(dir)
		if paths = append(paths, next.Path); i == 1 {
			must(0, os.Truncate(next.Path, 300))
		} else if i == 2 && (len(next.Unusable) != 1 || next.After == nil) {
			t.Errorf("it goes on from %+v", next)
		}
	}
	w.expect("", append(w.exportAll()[1:], paths[0], paths[2])...)
}

func TestAnExportByRootBelongsToThePartysUser(t *testing.T) {
	t.Parallel()
	if os.Getuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const user = 65534
	w, above := newWorld(t), filepath.Join(t.TempDir(), "audit")
	must(0, os.Chown(w.parties[1].dir, user, -1))
	dir := filepath.Join(above, "kept")
	for _, path := range []string{w.exportInto(dir).Path, dir, above} {
		if info, _ := must(os.Stat(path)).Sys().(*syscall.Stat_t); info.Uid != user {
			t.Errorf("%s belongs to user %d", path, info.Uid)
		}
	}
}

func TestAWindowWithNothingNewFromAPartyThatSignedBeforeItIsNotWhole(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	last := w.series(1)[0]
	w.sign(spend{})
	carried := w.exportAll()[1:]
	w.sign(spend{})
	w.expect("?unseen-claim:1 ?stale-export:1", slices.Concat([]string{last}, carried, w.exportAll()[1:])...)
}

func TestAnExportHasEachGroupOnceWhateverBecameOfTheFileThatItAwaited(t *testing.T) {
	w := newWorld(t)
	for i := range byte(5) { // all but the first stay in the log
		for _, n := range w.parties {
			n.journal.Append(&journal.Entry{Claim: ident.Digest{i}}, func(uint64, error) {})
			n.host.Run()
		}
	}
	name := journal.Segment{}.Name()
	must(0, os.Remove(filepath.Join(w.parties[1].dir, name)))
	w.export(1, "")

	// This one's power fails in a checkpoint, and its file system leaves stale bytes at the end.
	crashed := w.snapshot(2)
	w.parties[2].host.Advance(2 * time.Second)
	content := must(w.parties[2].disk.Read(name))
	content[len(content)-1] = content[len(content)-1]%255 + 1
	must(0, os.WriteFile(filepath.Join(crashed, name), content, 0o600))
	w.start(2, crashed)
	w.parties[2].host.Advance(2 * time.Second)
	text := string(must(os.ReadFile(w.export(2, ""))))
	sound := string(must(os.ReadFile(w.export(3, ""))))
	if got, want := strings.Count(text, "\n"), strings.Count(sound, "\n"); got != want || w.parties[2].journal.Err() != nil {
		t.Errorf("its export has %d lines, not %d, and its error is %v", got, want, w.parties[2].journal.Err())
	}
}
