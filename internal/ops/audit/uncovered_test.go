package audit_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/ops/audit/verdict"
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
		for _, p := range everyParty[:2] {
			k.start(p, k.parties[p].dir)
			k.pay(1)
			k.start(p, k.parties[p].dir)
			k.pay(0)
			k.parties[7].journal.Record(func(error) {}, event.RollbackOf(ident.Peer{Party: p, Incarnation: ident.Incarnation{k.runs}}))
			k.parties[7].host.Advance(time.Second)
		}
		k.round(everyParty...)
		k.misses("uncovered:1 fails")
	})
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
