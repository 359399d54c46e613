package audit_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/ops/audit/series"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/protocol/event"
)

// kept is a world on virtual time, whose parties each keep a series of exports.
type kept struct {
	*world
	last  map[ident.Party]string
	paths []string
}

var everyParty = []ident.Party{1, 2, 3, 4, 5, 6, 7}

func keeping(t *testing.T, test func(k *kept)) {
	synctest.Test(t, func(t *testing.T) {
		k := &kept{world: newWorld(t), last: map[ident.Party]string{}}
		time.Sleep(time.Until(k.parties[1].host.Time()))
		k.pay(10)
		k.round(everyParty...)
		test(k)
	})
}

// pay has every party sign, a minute later.
func (k *kept) pay(times int) {
	time.Sleep(time.Minute)
	for _, p := range k.parties {
		p.host.Skip(time.Since(p.host.Time()))
	}
	for range times {
		k.sign(spend{})
		k.sign(spend{signers: everyParty[3:]})
	}
	time.Sleep(time.Minute)
}

func (k *kept) round(parties ...ident.Party) (made []string) {
	for _, p := range parties {
		k.last[p] = k.export(p, k.last[p])
		made = append(made, k.last[p])
	}
	k.paths = append(k.paths, made...)
	return made
}

func kinds(notes []verdict.Note) string {
	var got []string
	for _, n := range notes {
		got = append(got, fmt.Sprintf("%s:%d", n.Kind, n.Party))
	}
	if verdict.Missing(notes) != nil {
		got = append(got, "fails")
	}
	return strings.Join(got, " ")
}

func (k *kept) finds(want string, q rows.Query) {
	k.Helper()
	if _, notes, err := audit.Find(k.Context(), cluster.Manifest, k.paths, q); err != nil || kinds(notes) != want {
		k.Errorf("find: want %q, got %v, %v", want, notes, err)
	}
}

func (k *kept) misses(want string) {
	k.Helper()
	k.finds(want, rows.Query{})
	if notes, err := audit.Print(k.Context(), io.Discard, cluster.Manifest, k.paths); err != nil || kinds(notes) != want {
		k.Errorf("print: want %q, got %v, %v", want, notes, err)
	}
	notes := must(audit.Verify(k.Context(), cluster.Manifest, k.paths)).Unproven
	if got := kinds(slices.DeleteFunc(notes, func(n verdict.Note) bool { return n.Kind != verdict.Gap && n.Kind != verdict.Uncovered })); got != want {
		k.Errorf("verify: want %q, got %q", want, got)
	}
}

// startNoticed restarts a party, which party 7 then finds to be short of a length.
func (k *kept) startNoticed(p ident.Party, shown uint64, met time.Time) {
	k.start(p, k.parties[p].dir)
	k.pay(0)
	k.record(7, event.RollbackOf(ident.Peer{Party: p, Incarnation: ident.Incarnation{k.runs}}, ident.Incarnation{}, shown, time.Since(met)))
}

func (k *kept) record(p ident.Party, e event.Event) {
	k.parties[p].journal.Record(func(error) {}, e)
	k.parties[p].host.Advance(time.Second)
}

func TestAGapShowsAmongNumbersThatAnOlderDiskUsed(t *testing.T) {
	keeping(t, func(k *kept) {
		k.start(1, k.TempDir())
		var rounds [][]string
		for range 3 {
			k.pay(2)
			rounds = append(rounds, k.round(everyParty...))
		}
		k.misses("")
		k.paths = slices.DeleteFunc(k.paths, func(path string) bool { return path == rounds[1][0] })
		k.misses("gap:1 fails")
	})
}

func TestExportsThatBeginAndEndInsideOthersLeaveNothingOut(t *testing.T) {
	keeping(t, func(k *kept) {
		k.paths = nil
		k.pay(3)
		k.round(everyParty...)
		for _, p := range everyParty {
			k.start(p, k.parties[p].dir)
		}
		k.pay(3)
		k.paths = append(k.paths, k.exportAll()...)
		k.misses("")
	})
}

func TestTwoJournalsThatAreLostAfterTheirLastExportsFailASearchOfThatTime(t *testing.T) {
	for exportsAtItsStop, want := range map[bool]string{false: "uncovered:1 fails", true: ""} {
		keeping(t, func(k *kept) {
			before := time.Now()
			for _, p := range everyParty[:2] {
				if k.pay(1); exportsAtItsStop {
					k.round(p)
				}
				k.start(p, k.TempDir())
			}
			k.pay(1)
			k.round(everyParty...)
			k.misses(want)
			k.finds("", rows.Query{Until: before})
			k.finds("", rows.Query{Since: time.Now()})
		})
	}
}

func TestTwoPartiesWhoseExportsEndLongBeforeTheOthersFailASearch(t *testing.T) {
	keeping(t, func(k *kept) {
		time.Sleep(2 * time.Hour)
		k.pay(1)
		k.round(everyParty[2:]...)
		k.misses("uncovered:1 fails")
		k.round(2)
		k.misses("")
	})
}

func TestTwoPartiesWhoseExportsBeginLongAfterTheOthersFailASearch(t *testing.T) {
	keeping(t, func(k *kept) {
		time.Sleep(2 * time.Hour)
		k.pay(1)
		lost := slices.Concat(k.paths[:2], k.round(everyParty...)[:2])
		k.round(everyParty...)
		k.paths = slices.DeleteFunc(k.paths, func(path string) bool { return slices.Contains(lost, path) })
		k.misses("uncovered:1 fails")
	})
}

func TestARunThatNoPeerMetDoesNotHideARollback(t *testing.T) {
	keeping(t, func(k *kept) {
		met := time.Now()
		for _, p := range everyParty[:2] {
			k.start(p, k.parties[p].dir)
			k.pay(1)
			k.startNoticed(p, k.parties[p].journal.Length()+1, met)
		}
		k.round(everyParty...)
		k.misses("uncovered:1 fails")
	})
}

func TestARollbackLeavesOutJustWhatNoExportHas(t *testing.T) {
	for exportsAtItsStop, want := range map[bool]string{false: "uncovered:1 fails", true: ""} {
		keeping(t, func(k *kept) {
			old := []string{k.snapshot(1), k.snapshot(2)}
			k.pay(1)
			paid := time.Now()
			for _, p := range everyParty[:2] {
				shown := k.parties[p].journal.Length()
				if exportsAtItsStop {
					k.round(p)
				}
				k.start(p, old[p-1]) // no peer meets this run, and it is exported
				k.pay(0)
				k.record(p, event.Event{Kind: event.Policy})
				k.round(p)
				k.startNoticed(p, shown, paid)
				k.record(p, event.Event{Kind: event.Policy})
			}
			k.round(everyParty...)
			k.misses(want)
			k.finds(want, rows.Query{Until: paid})
		})
	}
}

func TestExportsOfSnapshotsReachOnlyToTheirLastRecords(t *testing.T) {
	keeping(t, func(k *kept) {
		before := time.Now()
		k.pay(1)
		var snapshots []audit.Source
		for _, p := range everyParty {
			src := audit.Source{Secret: cluster.Parties[p-1], DataDir: k.TempDir(), Copy: true}
			snapshots = append(snapshots, must(src, os.CopyFS(src.DataDir, os.DirFS(k.parties[p].dir))))
		}
		k.pay(1)
		paid := time.Now()
		for _, src := range snapshots {
			var out bytes.Buffer
			must(audit.Export(k.Context(), &out, src, audit.Options{}))
			k.paths = append(k.paths, k.file(out.Bytes()))
		}
		k.finds("", rows.Query{Until: before})
		if _, notes, err := audit.Find(k.Context(), cluster.Manifest, k.paths, rows.Query{Until: paid}); verdict.Missing(must(notes, err)) == nil {
			k.Error("they are taken to show that nothing was signed since")
		}
	})
}

func TestASearchUpToATimeFailsIfTwoPartiesExportsEndJustBeforeIt(t *testing.T) {
	keeping(t, func(k *kept) {
		ended := time.Now()
		k.pay(1)
		k.round(everyParty[2:]...)
		k.finds("uncovered:1 fails", rows.Query{Until: time.Now()})
		k.finds("", rows.Query{Until: ended})
		if found, _, err := audit.Find(k.Context(), cluster.Manifest, k.paths, rows.Query{}); !must(found, err).Ends[0].Equal(ended) {
			k.Errorf("they are said to end at %v, not %v", found.Ends, ended)
		}
	})
}

func TestRecordsThatWereDeletedUnexportedFailTheExportAndEverySearchOfTheirTime(t *testing.T) {
	for _, first := range []bool{true, false} {
		keeping(t, func(k *kept) {
			var o audit.Options
			if first {
				k.paths, k.last = nil, map[ident.Party]string{}
			} else {
				o.After = must(series.LoadCursor(k.last[1], cluster.Manifest))
			}
			outrun := func() bool { return must(audit.Export(k.Context(), io.Discard, k.source(1), o)).Outrun }
			k.pay(1)
			k.start(1, k.parties[1].dir)
			k.pay(1)
			before := outrun()
			must(0, k.parties[1].disk.Remove(journal.Segment{}.Name()))
			k.round(everyParty...)
			after := outrun()
			o.After = must(series.LoadCursor(k.last[1], cluster.Manifest))
			if before || !after || outrun() {
				k.Errorf("outrun before the loss: %v, after it: %v, and the next time: %v", before, after, outrun())
			}
			k.misses("gap:1 fails")
			k.finds("", rows.Query{Since: time.Now()})
		})
	}
}

func TestASearchExpectsThePartiesOfEarlierEpochs(t *testing.T) {
	w := newWorld(t)
	w.sign(spend{})
	successor := must(cluster.Succeed(rand.NewChaCha8([32]byte{}), 2, 3, cluster.Manifest.Cluster().Everyone())).Manifest
	_, notes, err := audit.Find(t.Context(), successor, w.exportAll()[4:], rows.Query{})
	notes = slices.DeleteFunc(must(notes, err), func(n verdict.Note) bool { return n.Cell != 0 })
	if got := kinds(notes); got != "no-export:1 no-export:2 no-export:3 no-export:4 fails" {
		t.Errorf("got %q", got)
	}
}

func TestAnOldDiskDisownsNoClaimThatTheNewOneHasYetToExport(t *testing.T) {
	keeping(t, func(k *kept) {
		k.start(1, k.TempDir())
		k.pay(1)
		k.round(1)
		k.pay(1)
		k.round(everyParty[1:]...)
		report := must(audit.Verify(k.Context(), cluster.Manifest, k.paths))
		if count(report.Findings, verdict.DisownedClaim) != 0 || count(report.Unproven, verdict.UnseenClaim) != 1 {
			k.Errorf("it reports %v and %v", report.Findings, report.Unproven)
		}
	})
}

func TestASearchBeyondAllOfACellsExportsFailsUnlessTheCellHadEnded(t *testing.T) {
	keeping(t, func(k *kept) {
		ended := []ident.Cell{0}
		k.pay(1)
		k.finds("", rows.Query{Until: time.Now(), Ended: ended})
		if _, notes, err := audit.Find(k.Context(), cluster.Manifest, k.paths, rows.Query{Until: time.Now()}); verdict.Missing(must(notes, err)) == nil {
			k.Error("the search succeeds")
		}
		first := k.paths
		k.round(1)
		k.pay(1)
		k.paths = slices.Concat(first, k.round(everyParty...))
		k.finds("gap:1 fails", rows.Query{Ended: ended})
	})
}

func TestAnEndedCellsExportsNeedReachOnlyItsLastSignature(t *testing.T) {
	keeping(t, func(k *kept) {
		k.pay(1)
		k.round(everyParty[2:]...)
		q := rows.Query{Until: time.Now().Add(48 * time.Hour), Ended: []ident.Cell{0}}
		k.finds("uncovered:1 fails", q)
		for _, p := range everyParty {
			time.Sleep(time.Hour)
			k.round(p)
		}
		k.finds("", q)
		k.finds("", rows.Query{Ended: q.Ended})
	})
}

func TestOnlyAClaimIsAPartysLastSignature(t *testing.T) {
	keeping(t, func(k *kept) {
		src := k.source(1)
		signed := must(audit.LastClaim(src))
		if age := time.Since(signed); age < 59*time.Second || age > 61*time.Second {
			k.Fatalf("it signed a minute ago, and not %v", age)
		}
		k.start(1, src.DataDir)
		k.parties[1].host.Skip(time.Since(k.parties[1].host.Time()))
		k.record(1, event.Event{Kind: event.Policy})
		k.parties[1].host.Advance(time.Minute)
		volume, link := filepath.Join(k.TempDir(), "volume"), filepath.Join(src.DataDir, journal.Dir)
		must(0, errors.Join(os.Rename(link, volume), os.Symlink(volume, link)))
		if got := must(audit.LastClaim(src)); !got.Equal(signed) {
			k.Errorf("through a link, after an event, it is %v and not %v", got, signed)
		}
		must(0, os.Remove(filepath.Join(src.DataDir, journal.Segment{}.Name())))
		if got := must(audit.LastClaim(src)); got.Before(signed) {
			k.Errorf("with the claim deleted, it is %v", got)
		}
		must(0, errors.Join(os.WriteFile(filepath.Join(src.DataDir, space.Anchored), nil, 0o600), os.RemoveAll(volume)))
		if _, err := audit.LastClaim(src); err == nil {
			k.Error("it passed with its volume gone")
		}
	})
}

func TestASearchUpToATimeFailsIfTheExportsBeginLate(t *testing.T) {
	keeping(t, func(k *kept) {
		paid := time.Now()
		k.pay(1)
		k.paths = k.round(everyParty...)
		_, notes, err := audit.Find(k.Context(), cluster.Manifest, k.paths, rows.Query{Until: paid})
		if verdict.Missing(must(notes, err)) == nil {
			k.Errorf("it notes only %v", notes)
		}
		k.finds("", rows.Query{Since: paid, Until: time.Now()})
	})
}

func TestWithOnePartyAbsentTheExportsEndWithTheNextEarliest(t *testing.T) {
	keeping(t, func(k *kept) {
		ended := time.Now()
		k.pay(1)
		k.round(everyParty[2:]...)
		if found, _, err := audit.Find(k.Context(), cluster.Manifest, k.paths[1:], rows.Query{}); !must(found, err).Ends[0].Equal(ended) {
			k.Errorf("they are said to end at %v, not %v", found.Ends, ended)
		}
	})
}

func TestASearchFailsAfterAHandoverThatTheManifestLacks(t *testing.T) {
	keeping(t, func(k *kept) {
		before := time.Now()
		k.pay(1)
		k.parties[1].journal.Handover(ident.ClusterID{9}, func(error) {})
		k.parties[1].host.Run()
		k.pay(1)
		k.round(everyParty...)
		k.finds("uncovered:1 fails", rows.Query{Until: time.Now()})
		k.finds("", rows.Query{Until: before})
	})
}
