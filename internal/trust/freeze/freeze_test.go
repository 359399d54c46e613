package freeze_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/known"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func query(group string, key byte, path string) freeze.Query {
	return freeze.Query{Group: group, Targets: []freeze.Target{{Key: ident.Key{key}, Path: path}}}
}

func freezeIn(t *freeze.Table, q freeze.Query, nonce byte) freeze.Change {
	ch := q.Freezing(t.States(&q), freeze.Nonce{nonce}, time.Time{})
	t.Apply(&ch)
	return ch
}

func TestAFreezeStopsItsKeyOrPathInItsGroupAlone(t *testing.T) {
	var table freeze.Table
	freezeIn(&table, query("a", 1, ""), 1)
	freezeIn(&table, query("a", 2, "x"), 1)
	freezeIn(&table, query("b", 3, ""), 1)
	for _, c := range []struct {
		group string
		key   byte
		path  string
		want  bool
	}{{"a", 1, "", true}, {"a", 1, "any", true}, {"a", 2, "x", true}, {"a", 2, "y", false}, {"a", 2, "", false}, {"a", 3, "", false}, {"c", 1, "", false}} {
		if table.Stops(c.group, ident.Key{c.key}, c.path) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestOnlyAThawThatNamesAFreezeEndsIt(t *testing.T) {
	var table freeze.Table
	q := query("a", 1, "")
	first := freezeIn(&table, q, 9)
	heldBack := q.Thawing(table.States(&q))
	second := freezeIn(&table, q, 1)
	if held := table.States(&q)[0]; !held.Admits(second.Marks[0]) || held.Admits(first.Marks[0]) {
		t.Error("only the freeze that holds may be repeated")
	}
	table.Apply(&heldBack)
	if !table.States(&q)[0].Frozen() {
		t.Error("the thaw of an earlier freeze ended a later one")
	}
	table.Apply(new(q.Thawing(table.States(&q))))
	table.Apply(&first)
	table.Apply(&second)
	if table.States(&q)[0].Frozen() || table.Weight() != 2 {
		t.Errorf("after replays: %+v, and %d freezes", table.States(&q), table.Weight())
	}
}

func TestAFreezeBeatsEarlierChangesThatItsOwnerWasNotShown(t *testing.T) {
	q, at := query("a", 1, ""), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	change := func(table *freeze.Table, nonce byte, thaw bool) freeze.Change {
		at = at.Add(100 * time.Millisecond)
		held := table.States(&q)
		ch := q.Freezing(held, freeze.Nonce{nonce}, at)
		if !ch.Marks[0].Follows(held[0].Mark) {
			t.Errorf("%x does not follow %x", ch.Marks[0], held[0].Mark)
		}
		ch.Thaw = thaw
		table.Apply(&ch)
		return ch
	}
	var lost, restored freeze.Table
	for range 1000 {
		change(&lost, 0xfe, true)
	}
	oldThaw := change(&lost, 0xff, true)
	at = at.Add(time.Minute)
	change(&restored, 0, false)
	if restored.Apply(&oldThaw); !restored.States(&q)[0].Frozen() {
		t.Error("a thaw from before a restore ended a later freeze")
	}

	var cutOff, rest freeze.Table
	stranded := change(&cutOff, 0xff, false)
	change(&rest, 0, true)
	if rest.Apply(&stranded); rest.States(&q)[0].Frozen() {
		t.Error("a stranded try came back after its repeat was thawed")
	}
}

func TestAFreezeByASlowClockOutlastsAThawFromBeforeARestore(t *testing.T) {
	q, at := query("a", 1, ""), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var lost freeze.Table
	lost.Apply(new(q.Freezing(lost.States(&q), freeze.Nonce{1}, at)))
	oldThaw := q.Thawing(lost.States(&q))
	outlasts := func(clock time.Time) bool {
		var restored freeze.Table
		restored.Apply(new(q.Freezing(restored.States(&q), freeze.Nonce{2}, clock)))
		if !restored.States(&q)[0].Frozen() {
			t.Fatal("the later freeze never held")
		}
		restored.Apply(&oldThaw)
		return restored.States(&q)[0].Frozen()
	}
	if !outlasts(at.Add(time.Minute)) {
		t.Fatal("a freeze by a right clock is ended too")
	}
	var fault error
	if !outlasts(at.Add(-time.Minute)) {
		fault = errors.New("the old thaw has ended the later freeze")
	}
	known.Bug(t, "old-thaw-ends-freeze-by-slow-clock", fault)
}

func TestNoClockUsesUpTheMarks(t *testing.T) {
	q := query("a", 1, "")
	var table freeze.Table
	for i, year := range []int{1970, 2500, 2150, 2088, 2027, 2089, 1970} {
		held := table.States(&q)
		ch := q.Freezing(held, freeze.Nonce{byte(i + 1)}, time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC))
		if table.Apply(&ch); !ch.Marks[0].Follows(held[0].Mark) {
			t.Errorf("in %d, %x does not follow %x", year, ch.Marks[0], held[0].Mark)
		}
	}
	last := freeze.Mark{0x80}
	if !last.Follows(freeze.Mark{}) || !(freeze.Mark{0x80, 3: 1}).Follows(last) || (freeze.Mark{0x80, 3: 2}).Follows(last) {
		t.Error("past the last leap, only the next count may follow")
	}
}

func TestChangesMergeAlikeInAnyOrder(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var sides [2]freeze.Table
	var changes []freeze.Change
	for range 200 {
		side := &sides[dice.IntN(2)]
		q := query("a", byte(dice.IntN(10)), "")
		ch := q.Freezing(side.States(&q), freeze.Nonce{byte(dice.Uint32())}, time.Time{})
		if dice.IntN(2) == 0 {
			ch = q.Thawing(side.States(&q))
		}
		before := side.Digest()
		lacked := side.Lacks(&ch)
		side.Apply(&ch)
		if lacked == (side.Digest() == before) {
			t.Fatal("the digest does not follow the table")
		}
		changes = append(changes, ch)
	}
	for i := range sides {
		for _, j := range dice.Perm(len(changes)) {
			sides[i].Apply(&changes[j])
		}
	}
	if sides[0].Digest() != sides[1].Digest() || sides[0].Weight() != sides[1].Weight() {
		t.Error("the tables differ")
	}
}

func certified(c *fixture.Cluster, ch freeze.Change, s freeze.Statement, signers int) *freeze.Record {
	r := &freeze.Record{Change: ch, Epoch: c.Manifest.Cluster().ID}
	for i := range signers {
		r.Certificate[i] = s.Sign(c.Parties[i].Identity(), r.ID())
	}
	return r
}

func TestARecordTakesFourPartiesOfAKnownEpoch(t *testing.T) {
	c := fixture.Seeded(1)
	next, err := c.Succeed(rand.NewChaCha8([32]byte{9}), 2, 3, 0b11110)
	if err != nil {
		t.Fatal(err)
	}
	ch := freezeIn(new(freeze.Table), query("a", 1, ""), 1)
	good := certified(c, ch, freeze.Certified, 4)
	if !good.Valid(c.Manifest) || !good.Valid(next.Manifest) {
		t.Error("a good record is refused")
	}
	turned := *good
	turned.Thaw = true
	repeated := certified(c, ch, freeze.Certified, 3)
	repeated.Certificate[3] = repeated.Certificate[0]
	for name, r := range map[string]*freeze.Record{
		"three parties'":     certified(c, ch, freeze.Certified, 3),
		"a signature twice":  repeated,
		"other statements":   certified(c, ch, freeze.Synced, 4),
		"another cluster's":  certified(fixture.Seeded(2), ch, freeze.Certified, 7),
		"turned into a thaw": &turned,
	} {
		if r.Valid(next.Manifest) {
			t.Errorf("it takes %s", name)
		}
	}
}

func TestTheLargestRecordFits(t *testing.T) {
	ch := freeze.Change{Query: freeze.Query{Group: strings.Repeat("g", ident.MaxName)}, Marks: make([]freeze.Mark, freeze.MaxItems)}
	for range freeze.MaxItems {
		ch.Targets = append(ch.Targets, freeze.Target{Path: strings.Repeat("p", frost.MaxPath)})
	}
	if size := len(codec.Append(nil, certified(fixture.Seeded(1), ch, freeze.Certified, 7).Fields)); size > freeze.MaxBytes-1024 {
		t.Errorf("it takes %d bytes", size)
	}
}

func numbered(i int) (key ident.Key) {
	binary.BigEndian.PutUint64(key[:], uint64(i))
	return key
}

func fill(table *freeze.Table, count int) {
	ch := freeze.Change{Query: query("a", 0, ""), Marks: []freeze.Mark{{3: 1}}}
	for i := table.Len(); i < count; i++ {
		ch.Targets[0].Key = numbered(i)
		table.Apply(&ch)
	}
}

func TestATableKeepsWithinItsStatedMemory(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var table freeze.Table
	before := live()
	for count := 100_000; count <= 200_000; count += 10_000 {
		fill(&table, count)
		if each := (live() - before) / count; each > freeze.TargetMemory {
			t.Errorf("each of %d targets takes %d bytes", count, each)
		}
	}
	if n := testing.AllocsPerRun(10, func() { table.Stops("a", ident.Key{0xff}, "path") }); n > 0 {
		t.Errorf("a check allocates %v times", n)
	}
}

func BenchmarkStops(b *testing.B) {
	for _, count := range []int{0, 1000, 1_000_000} {
		var table freeze.Table
		fill(&table, count)
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for i := count; b.Loop(); i++ {
				table.Stops("a", numbered(i), "")
			}
		})
	}
}

func FuzzRecord(f *testing.F) {
	c := fixture.Seeded(1)
	good := certified(c, freezeIn(new(freeze.Table), query("a", 1, "x"), 1), freeze.Certified, 4)
	f.Add(codec.Append(nil, good.Fields))
	f.Fuzz(func(t *testing.T, b []byte) {
		var r freeze.Record
		if codec.Decode(b, r.Fields) != nil {
			return
		}
		new(freeze.Table).Apply(&r.Change)
		if r.Valid(c.Manifest) && r.ID() != good.ID() {
			t.Error("another record is valid")
		}
	})
}

func TestTheLaterTryWinsWhileMarksAreAheadOfTheClock(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	next := func(held freeze.Mark, nonce byte, at time.Time) freeze.Mark {
		return freeze.Query{}.Freezing(freeze.States{{Mark: held, Thawed: true}}, freeze.Nonce{nonce}, at).Marks[0]
	}
	ahead := next(freeze.Mark{}, 0, now.Add(11*time.Second))
	for at := now; at.Before(now.Add(13 * time.Second)); at = at.Add(time.Millisecond) {
		earlier, later := next(ahead, 255, at), next(ahead, 0, at.Add(100*time.Millisecond))
		if !later.After(earlier) || !earlier.Follows(ahead) {
			t.Fatalf("after %x come %x and then %x", ahead, earlier, later)
		}
	}
}

func TestAReasonIsCertifiedAndLastsAsLongAsItsFreeze(t *testing.T) {
	table, first, second := freeze.Table{ReasonRoom: 100}, query("a", 1, ""), query("a", 2, "")
	freezeFor := func(q freeze.Query, reason string) freeze.Change {
		ch := q.Freezing(table.States(&q), freeze.Nonce{1}, time.Time{})
		ch.Reason = reason
		table.Apply(&ch)
		return ch
	}
	want := func(q freeze.Query, reason string) {
		t.Helper()
		if got := strings.Join(table.Reasons(&q), ""); got != reason {
			t.Errorf("want %q, got %q", reason, got)
		}
	}
	old := freezeFor(first, "old")
	ch := freezeFor(first, "new")
	table.Apply(&old)
	want(first, "new")
	freezeFor(second, "no room")
	if want(second, ""); !table.Stops("a", ident.Key{2}, "") {
		t.Error("a freeze went the way of its reason")
	}
	thaw := first.Thawing(table.States(&first))
	table.Apply(&thaw)
	want(first, "")
	freezeFor(second, "room again")
	want(second, "room again")

	for _, reason := range []string{"", "other", "two\nlines"} {
		changed, read := ch, freeze.Change{}
		changed.Reason = reason
		err := codec.Decode(codec.Append(nil, changed.Fields), read.Fields)
		if changed.Digest(ident.ClusterID{}) == ch.Digest(ident.ClusterID{}) || (err == nil && read.Reason == reason) == strings.Contains(reason, "\n") {
			t.Errorf("%q is read as %q, %v, or has another reason's digest", reason, read.Reason, err)
		}
	}
}
