package facts

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var cluster = fixture.Seeded(1)

func key(n int) ident.Key { return ident.Key{byte(n), byte(n >> 8), byte(n >> 16)} }

// record changes so many keys from the first on, on the word of so many parties.
func record(group string, first, keys int, thaw bool, signers int) [][]byte {
	r := freeze.Record{Epoch: cluster.Manifest.Cluster().ID}
	r.Group, r.Thaw = group, thaw
	for i := range keys {
		r.Targets, r.Marks = append(r.Targets, freeze.Target{Key: key(first + i)}), append(r.Marks, freeze.Mark{3: 1})
	}
	for i := range signers {
		r.Certificate[i] = freeze.Certified.Sign(cluster.Parties[i].Identity(), r.ID())
	}
	return [][]byte{codec.Append(nil, r.Fields)}
}

// rig is a reader that fills one memo from others, each of which is a peer's log.
type rig struct {
	Reader
	h, theirs *hosttest.Host
	memo      *Memo
	peers     []*Memo
	silent    int // how many of the first peers give names alone
}

func memoOf(t *testing.T, records [][]byte) *Memo {
	memo := new(Memo)
	if err := memo.RecallFreezes(records); err != nil {
		t.Fatal(err)
	}
	return memo
}

func newRig(memo *Memo, peers ...*Memo) *rig {
	r := &rig{h: hosttest.New(1), theirs: hosttest.New(2), memo: memo, peers: peers}
	r.Reader = Reader{Host: r.h, Has: memo.has, Take: func(records [][]byte, done func(error)) {
		err := memo.AddFreezes(records, cluster.Manifest)
		r.h.After(0, func() { done(err) })
	}}
	return r
}

func peer(i int) ident.Peer { return ident.Peer{Coordinator: uint16(i + 1)} }

// answer lets some time pass, and then has the peers reply to the calls made before it. It returns the bytes of names and records.
func (r *rig) answer(after time.Duration) (bytes int) {
	for i, memo := range r.peers {
		_, head := memo.Freezes()
		r.Listed(peer(i), head, ident.Edition{})
	}
	calls := r.h.Outbox
	r.h.Outbox = nil
	r.h.Advance(after)
	for _, sent := range calls {
		i := int(sent.To.Coordinator - 1)
		if i < r.silent && sent.Message.(*wire.FreezeCall).Step == wire.FreezeCopy {
			continue
		}
		r.peers[i].Answer(r.theirs, ident.Peer{}, sent.Message)
		reply := r.theirs.Outbox[len(r.theirs.Outbox)-1].Message.(*wire.FreezeReply)
		bytes += len(slices.Concat(reply.Records...))
		r.Receive(sent.To, reply)
	}
	return bytes
}

func (m *Memo) stops(group string, n int) bool { return m.log().table.Stops(group, key(n), "") }

func largeRecords(count int) (all [][]byte) {
	for i := range count {
		all = append(all, record("g", i*freeze.MaxItems, freeze.MaxItems, false, 4)...)
	}
	return all
}

func TestOnlyWhatIsLackedCrossesTheLinksAndSlowly(t *testing.T) {
	all := largeRecords(20)
	for _, held := range []int{20, 19, 0} {
		r := newRig(memoOf(t, all[:held]), slices.Repeat([]*Memo{memoOf(t, all)}, 7)...)
		total := 0
		for range 30 {
			second := 0
			for range 100 {
				second += r.answer(10 * time.Millisecond)
			}
			if total += second; second > 128<<10 {
				t.Errorf("with %d held: %d bytes in a second", held, second)
			}
		}
		if lacked := (len(all) - held) * len(all[0]); total > lacked+16<<10 {
			t.Errorf("with %d held: %d bytes crossed, where %d were lacked", held, total, lacked)
		}
		if got, _ := r.memo.Freezes(); len(got) != len(all) || !r.Level(peer(6)) {
			t.Errorf("with %d held: it ends with %d", held, len(got))
		}
	}
}

func TestOfThreeHundredCoordinatorsOneSendsEachRecord(t *testing.T) {
	all := largeRecords(20)
	r := newRig(new(Memo), slices.Repeat([]*Memo{memoOf(t, all)}, 300)...)
	r.Hurried, r.silent = true, 2
	total := 0
	for range 100 {
		total += r.answer(10 * time.Millisecond)
	}
	if lacked, names := len(all)*len(all[0]), 300*len(all)*16; total > lacked+names {
		t.Errorf("%d bytes crossed, where %d were lacked", total, lacked)
	}
	for i := r.silent; i < len(r.peers); i++ {
		if !r.Level(peer(i)) {
			t.Fatalf("after a second, coordinator %d still waits", i+1)
		}
	}
}

func TestALogIsLevelOnlyOnceEveryPageIsTaken(t *testing.T) {
	var all [][]byte
	for i := range wire.MaxFreezeRecords + 1 {
		all = append(all, record("g", i, 1, false, 4)...)
	}
	r := newRig(new(Memo), memoOf(t, all))
	for i := 0; !r.Level(peer(0)); i++ {
		if r.answer(pause); i == 100 {
			t.Fatal("it is never level")
		}
	}
	if got, _ := r.memo.Freezes(); len(got) != len(all) {
		t.Errorf("it is level with %d records of %d", len(got), len(all))
	}
}

func TestAPartyThatHasLostItsPlaceInALogFindsItInOneTrip(t *testing.T) {
	var all [][]byte
	for i := range 10 * wire.MaxFreezeRecords {
		all = append(all, record("g", i, 1, false, 0)...)
	}
	r := newRig(memoOf(t, all), memoOf(t, all[:len(all)-1]))
	r.Hurried = true
	_, place := r.memo.Freezes()
	_, head := r.peers[0].Freezes()
	r.Listed(peer(0), head, place)
	trips := 0
	for ; !r.Level(peer(0)); trips++ {
		if r.answer(pause); trips == 100 {
			t.Fatal("it is never level")
		}
	}
	if trips > 1 {
		t.Errorf("it takes %d round trips", trips)
	}
}

func TestALateAnswerCounts(t *testing.T) {
	r := newRig(new(Memo), memoOf(t, record("g", 1, 1, false, 4)))
	for range 5 {
		r.answer(longestWait)
	}
	if !r.memo.stops("g", 1) {
		t.Error("nothing was copied")
	}
}

func TestOnlyCertifiedRecordsAreCopied(t *testing.T) {
	r := newRig(new(Memo))
	for i, c := range []struct {
		thaw    bool
		signers int
		frozen  bool
	}{{false, 3, false}, {false, 4, true}, {true, 3, true}, {true, 4, false}} {
		r.peers = append(r.peers, memoOf(t, record("g", 1, 1, c.thaw, c.signers)))
		for range 10 {
			r.answer(time.Second)
		}
		if r.memo.stops("g", 1) != c.frozen || r.Level(peer(i)) != (c.signers == 4) {
			t.Errorf("after record %d, frozen is %t and level %t", i, r.memo.stops("g", 1), r.Level(peer(i)))
		}
	}
}

func TestOneGroupCrowdsOutOnlyItsOwnOldestFreezes(t *testing.T) {
	memo := memoOf(t, record("small", 0, 1, false, 0))
	for i := 1; i <= 120; i++ {
		if err := memo.RecallFreezes(record("large", i*freeze.MaxItems, freeze.MaxItems, false, 0)); err != nil || memo.log().bytes > MaxBytes {
			t.Fatalf("it holds %d bytes: %v", memo.log().bytes, err)
		}
	}
	if !memo.stops("small", 0) || !memo.stops("large", 120*freeze.MaxItems) || memo.stops("large", freeze.MaxItems) {
		t.Error("it has dropped the wrong ones")
	}
}

func TestOldFreezesThatComeAgainCrowdOutNoNewerOne(t *testing.T) {
	newest := freeze.Record{Change: freeze.Change{Query: freeze.Query{Group: "g", Targets: []freeze.Target{{Key: key(1 << 20)}}}, Marks: []freeze.Mark{{3: 2}}}}
	var old [][]byte
	for i := range 200 {
		old = append(old, record("g", i*freeze.MaxItems, freeze.MaxItems, false, 0)...)
	}
	if memo := memoOf(t, slices.Concat(old, [][]byte{codec.Append(nil, newest.Fields)}, old)); !memo.stops("g", 1<<20) {
		t.Error("the newest freeze is dropped")
	}
}
