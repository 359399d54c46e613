package audit_test

import (
	"bytes"
	"encoding/json"
	"errors"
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
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/series"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// series has party 1 sign, and export what follows its last export, so many times.
func (w *world) series(turns int) (chain []string) {
	last := ""
	for range turns {
		w.sign(spend{})
		last = w.export(1, last)
		chain = append(chain, last)
	}
	return chain
}

func (w *world) print(paths ...string) (lines, missing string) {
	var out strings.Builder
	notes := must(audit.Print(w.Context(), &out, cluster.Manifest, paths))
	return out.String(), fmt.Sprint(notes)
}

func TestAWholeWindowIsToldFromOneWithAHole(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	chain := w.series(5)
	others := w.exportAll()[1:]
	for _, c := range []struct {
		want  string
		paths []string
	}{
		{"?late-start:1 ?unseen-claim:1", chain[1:]},
		{"?unseen-claim:1", chain[:3]},
		{"?late-start:1 ?gap:1 ?unseen-claim:1", []string{chain[1], chain[3]}},
	} {
		w.expect(c.want, slices.Concat(others, c.paths)...)
		hole := strings.Contains(c.want, "gap")
		if must(audit.Verify(t.Context(), cluster.Manifest, slices.Concat(others, c.paths))).WholeWindow() == hole {
			t.Errorf("%s: WholeWindow is %v", c.want, hole)
		}
		if _, missing := w.print(c.paths...); strings.Contains(missing, "gap") != hole {
			t.Errorf("%s: print reports %s", c.want, missing)
		}
	}
}

func TestRecordsThatWentBeforeTheirExportAreAGapAtAWindowsStartToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	first := w.series(1)[0]
	w.sign(spend{})
	w.start(1, w.parties[1].dir)
	w.sign(spend{})
	must(0, w.parties[1].disk.Remove(journal.Segment{}.Name()))
	second := w.export(1, first)
	contains(t, w.expect("?gap:1 ?unseen-claim:1", append(w.exportAll()[1:], second)...), "groups 2 to 3")
	_, missing := w.print(second)
	contains(t, missing, "groups 2 to 3")
}

func TestNothingInADirectoryIsPassedOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	old := w.snapshot(1)
	w.sign(spend{})
	evidence := must(os.ReadFile(w.export(1, "")))
	w.start(1, old)
	w.sign(spend{})
	now := w.exportAll()
	write := func(path string, data []byte) error { return os.WriteFile(path, data, 0o600) }
	const seen, skipped = "branched:1", "disowned-claim:1 ?skipped-file:0"
	for name, c := range map[string]struct {
		want string
		put  func(path string) error
	}{
		"last.audit":         {seen, func(p string) error { return write(p, evidence) }},
		"P1.JSONL":           {seen, func(p string) error { return write(p, append([]byte("\ufeff\r\n"), evidence...)) }},
		".hidden":            {seen, func(p string) error { return write(p, gzipped(evidence)) }},
		"linked":             {seen, func(p string) error { return os.Symlink(filepath.Dir(w.file(evidence)), p) }},
		"linked-file":        {seen, func(p string) error { return os.Symlink(w.file(evidence), p) }},
		"loop":               {"disowned-claim:1", func(p string) error { return os.Symlink(".", p) }},
		"cut.audit":          {"bad-export:0 disowned-claim:1", func(p string) error { return write(p, evidence[:len(evidence)/2]) }},
		".p1.jsonl.123":      {skipped, func(p string) error { return write(p, evidence[:len(evidence)/2]) }},
		"unmounted":          {skipped, func(p string) error { return os.Symlink("nowhere", p) }},
		"exports.tar.gz":     {skipped, func(p string) error { return write(p, gzipped(append(make([]byte, 9000), evidence...))) }},
		"empty":              {skipped, func(p string) error { return write(p, nil) }},
		"pipe-nobody-writes": {skipped, func(p string) error { return syscall.Mkfifo(p, 0o600) }},
	} {
		dir := filepath.Dir(w.file(must(os.ReadFile(now[0]))))
		must(0, c.put(filepath.Join(dir, name)))
		if text := w.expect(c.want, append(now[1:], dir)...); c.want == skipped {
			_, missing := w.print(dir)
			contains(t, text, name)
			contains(t, missing, name)
		}
	}
}

func TestPrintListsEachShareOnceWithItsTimeThoughAnExportEndsBeforeItsRelease(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, began := w.parties[1], time.Now().Truncate(time.Millisecond)
	claim := func(i byte) {
		n.journal.Append(&journal.Entry{
			Claim: ident.Digest{i}, Nonces: ident.Span{Block: ident.Block{Party: 1}},
			Items: []journal.Item{{Subject: wire.Subject{Name: fmt.Sprint("n", i)}, Admitted: true}},
		}, func(uint64, error) {})
		n.host.Run()
	}
	chain := []string{w.export(1, "")}
	for i := range byte(3) {
		claim(2 * i)
		claim(2*i + 1)
		w.compress = i == 1
		chain = append(chain, w.export(1, chain[i]))
		n.journal.Released(ident.Digest{2 * i}, wire.Bits{1})
		n.journal.Released(ident.Digest{2*i + 1}, wire.Bits{1})
	}
	n.host.Advance(time.Second)
	chain = append(chain, w.export(1, chain[3]))
	backwards := slices.Clone(chain)
	slices.Reverse(backwards)
	pipe := filepath.Join(t.TempDir(), "pipe")
	must(0, syscall.Mkfifo(pipe, 0o600))
	go func() { _ = os.WriteFile(pipe, must(os.ReadFile(chain[1])), 0o600) }()
	for _, paths := range [][]string{chain, backwards, append(chain[:3:3], w.export(1, "")), slices.Concat([]string{pipe}, chain[2:])} {
		lines, missing := w.print(paths...)
		var released []string
		for text := range strings.Lines(lines) {
			var l struct {
				Request *struct {
					Share string
					ID    string `json:"request_id"`
					Time  time.Time
				}
			}
			if must(0, json.Unmarshal([]byte(text), &l)); l.Request == nil {
				continue
			}
			if l.Request.Share != "released" || l.Request.Time.Sub(began).Abs() > time.Hour {
				t.Fatal(text)
			}
			released = append(released, l.Request.ID[len(l.Request.ID)-2:])
		}
		if slices.Sort(released); fmt.Sprint(released, missing) != "[n0 n1 n2 n3 n4 n5][]" {
			t.Errorf("released %v, and missing %s", released, missing)
		}
	}
}

func TestOnlyOneSeriesOfExportsLetsRecordsGo(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	src := audit.Source{Secret: cluster.Parties[0], DataDir: w.parties[1].dir}
	mark := func() journal.Mark {
		text, _ := w.parties[1].disk.Read(journal.MarkName)
		return journal.ParseMark(text)
	}
	try := func(name series.Name, follows, adopt, moves bool) {
		t.Helper()
		var o audit.Options
		if follows {
			o.After = must(audit.ReadCursor(bytes.NewReader(must(os.ReadFile(w.export(1, "")))), cluster.Manifest))
		}
		w.sign(spend{})
		before := mark()
		err := series.Acknowledge(src, must(audit.Export(t.Context(), io.Discard, src, o)), os.DevNull, name, adopt)
		if (mark() != before) != moves || errors.Is(err, series.ErrNotRegular) == moves {
			t.Fatalf("%s moved the mark from %v to %v: %v", name, before, mark(), err)
		}
	}
	try("/trial", false, false, false)
	try("/trial", true, false, false)
	try("/kept", false, true, true)
	try("/look", false, false, false)
	try("/look", true, false, false)
	try("/kept", true, false, true)
	try("/moved", true, true, true)
	try("/kept", true, false, false)
	try(series.ByHand, true, true, true)
	try("/look", true, false, false)
	must(0, w.parties[1].disk.Replace(journal.MarkName, mark().Text())) // as an earlier release left it
	try("/look", false, false, false)
	try("/kept", true, false, true)
}

func TestAnExportBesideTheJournalCountsOnlyOnceItHasLeft(t *testing.T) {
	t.Parallel()
	w, dir := newWorld(t), t.TempDir()
	src := audit.Source{Secret: cluster.Parties[0], DataDir: w.parties[1].dir}
	export := func(name string, want journal.Mark) journal.Mark {
		t.Helper()
		w.sign(spend{})
		path := filepath.Join(dir, name)
		x := must(series.ExportFile(t.Context(), path, src, audit.Options{}))
		err := series.Acknowledge(src, x, path, series.Name(dir), true)
		if text, _ := w.parties[1].disk.Read(journal.MarkName); journal.ParseMark(text) != want || !errors.Is(err, series.ErrSameDevice) {
			t.Fatalf("after the %s export the mark is %q, and not %v: %v", name, text, want, err)
		}
		return x.Reached
	}
	export("kept", journal.Mark{})
	dir = t.TempDir()
	first := export("first", journal.Mark{})
	export("second", journal.Mark{})
	must(0, os.Remove(filepath.Join(dir, "first")))
	third := export("third", first)
	export("fourth", first)
	for range 2 { // under one name
		must(0, os.Remove(filepath.Join(dir, "third")))
		third = export("third", third)
	}
}

func TestExportsOfAJournalThatIsBeingWrittenMissNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n, done := w.parties[1], make(chan struct{})
	go func() {
		defer close(done)
		for i := range 500 {
			e := &journal.Entry{Claim: ident.Digest{byte(i), byte(i >> 8)}, Nonces: ident.Span{Block: ident.Block{Party: 1, Index: uint32(i)}}}
			for k := range i % 90 {
				e.Items = append(e.Items, journal.Item{Subject: wire.Subject{Name: fmt.Sprint(i, "-", k)}})
			}
			n.journal.Append(e, func(_ uint64, err error) { must(0, err) })
			n.host.Advance(100 * time.Millisecond) // so checkpoints come too
		}
	}()
	w.compress = true
	chain := []string{w.export(1, "")}
	for writing := true; writing; {
		select {
		case <-done:
			writing = false
		default:
		}
		chain = append(chain, w.export(1, chain[len(chain)-1]))
	}
	contains(t, w.expect("", append(w.exportAll()[1:], chain...)...), " 500 claims")
}

func TestAnExportHasTheClaimsThatOnlyTheLogHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	n := w.parties[1]
	for i := range 3 {
		e := &journal.Entry{Claim: ident.Digest{byte(i)}, Nonces: ident.Span{Block: ident.Block{Party: 1, Index: uint32(i)}}}
		n.journal.Append(e, func(_ uint64, err error) { must(0, err) })
		n.host.Advance(20 * time.Millisecond) // too soon for a checkpoint
	}
	contains(t, w.expect("", w.exportAll()...), " 3 claims")
}
