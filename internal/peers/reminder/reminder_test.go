package reminder

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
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

type rig struct {
	*Reminder
	h *hosttest.Host
}

func newRig(memo *Memo) rig {
	h := hosttest.New(1)
	return rig{New(h, cluster.Manifest.Cluster(), memo, func() *manifest.Manifest { return cluster.Manifest }), h}
}

// party has a log in which a place is a count of records.
type party struct {
	log     [][]byte
	refuses bool
}

func (p *party) head() ident.Edition { return ident.Edition{Version: uint64(len(p.log))} }

func (p *party) answer(m *wire.FreezeCall) *wire.FreezeReply {
	reply := &wire.FreezeReply{Ticket: m.Ticket, Last: p.head()}
	switch {
	case p.refuses:
		reply.Verdict = wire.FreezeLater
	case m.Step == wire.FreezeRemind:
		p.log = append(p.log, m.Records...)
	default:
		for _, record := range p.log[m.After.Version:] {
			if name := wire.RecordName(record); m.Step == wire.FreezeNames {
				reply.Records = append(reply.Records, []byte(name))
			} else if slices.ContainsFunc(m.Records, func(wanted []byte) bool { return string(wanted) == name }) {
				reply.Records = wire.FirstFewRecords(append(reply.Records, record))
			}
		}
	}
	return reply
}

// answer lets some time pass, and then has p reply to the calls made before it. It returns the bytes of names and records.
func (r rig) answer(p *party, after time.Duration) (bytes int) {
	calls := r.h.Outbox
	r.h.Outbox = nil
	r.h.Advance(after)
	r.Tick()
	for _, sent := range calls {
		call := sent.Message.(*wire.FreezeCall)
		reply := p.answer(call)
		bytes += size(call.Records) + size(reply.Records)
		r.Receive(sent.To, reply)
	}
	return bytes
}

func TestOnlyWhatOneSideLacksCrossesTheLinkAndSlowly(t *testing.T) {
	var all [][]byte
	for i := range 20 {
		all = append(all, record("g", i*freeze.MaxItems, freeze.MaxItems, false, 4)...)
	}
	for _, c := range []struct{ noted, logged int }{{20, 20}, {19, 20}, {20, 19}, {0, 20}, {20, 0}} {
		r, cell := newRig(new(Memo)), &party{log: slices.Clone(all[:c.logged])}
		if err := r.memo.Recall(all[:c.noted]); err != nil {
			t.Fatal(err)
		}
		total := 0
		for range 30 {
			second := 0
			for range 100 {
				for p := range r.cluster.Everyone().All() {
					r.LinkUp(ident.Peer{Party: p})
					r.Listed(ident.Peer{Party: p}, cell.head())
				}
				second += r.answer(cell, 10*time.Millisecond)
			}
			if total += second; second > 128<<10 {
				t.Errorf("%+v: %d bytes in a second", c, second)
			}
		}
		if lacked := (2*len(all) - c.noted - c.logged) * len(all[0]); total > lacked+16<<10 {
			t.Errorf("%+v: %d bytes crossed, where %d were lacked", c, total, lacked)
		}
		if noted, _ := r.memo.Records(); !r.Done() || len(noted) != len(all) || len(cell.log) != len(all) {
			t.Errorf("%+v: it ends with %d noted and %d logged", c, len(noted), len(cell.log))
		}
	}
}

func TestALateAnswerCounts(t *testing.T) {
	r, peer, p := newRig(new(Memo)), ident.Peer{Party: 1}, &party{log: record("g", 1, 1, false, 4)}
	r.LinkUp(peer)
	r.Listed(peer, p.head())
	for range 5 {
		r.answer(p, longestWait)
	}
	if !r.memo.stops(key(1), "") {
		t.Error("nothing was copied")
	}
}

func TestOnlyAFrozenKeyWaitsUntilEveryLaneHasBeenTold(t *testing.T) {
	memo := new(Memo)
	for i := range wire.MaxFreezeRecords + 1 {
		if err := memo.Recall(record("g", i, 1, false, 0)); err != nil {
			t.Fatal(err)
		}
	}
	r := newRig(memo)
	for p := range ident.Party(4) {
		r.LinkUp(ident.Peer{Party: p + 1})
		for i, told := 0, new(party); len(told.log) <= wire.MaxFreezeRecords; i++ {
			if !r.Withholds(key(1), "child") || r.Withholds(key(9999), "") {
				t.Fatalf("it is wrong once %d parties have every page", p)
			}
			if i == 100 {
				t.Fatalf("a party has only %d records", len(told.log))
			}
			told.refuses = i%5 < 2
			r.answer(told, pause)
		}
	}
	if r.Withholds(key(1), "") {
		t.Error("four parties are not left to judge")
	}
	if r.LinkUp(ident.Peer{Party: 1, Incarnation: ident.Incarnation{1}}); !r.Withholds(key(1), "") {
		t.Error("one incarnation stands for another")
	}
}

func TestOnlyCertifiedRecordsAreCopied(t *testing.T) {
	r, peer := newRig(new(Memo)), ident.Peer{Party: 1}
	r.LinkUp(peer)
	for i, c := range []struct {
		thaw    bool
		signers int
		frozen  bool
	}{{false, 3, false}, {false, 4, true}, {true, 3, true}, {true, 4, false}} {
		p := &party{log: slices.Repeat(record("g", 1, 1, c.thaw, c.signers), i+1)}
		r.Listed(peer, p.head())
		for range 10 {
			r.answer(p, time.Second)
		}
		if r.Withholds(key(1), "") != c.frozen {
			t.Errorf("after record %d, frozen is %t", i, !c.frozen)
		}
	}
}

func TestOneGroupCrowdsOutOnlyItsOwnOldestFreezes(t *testing.T) {
	memo := new(Memo)
	err := memo.Recall(record("small", 0, 1, false, 0))
	for i := 1; i <= 120 && err == nil; i++ {
		err = memo.Recall(record("large", i*freeze.MaxItems, freeze.MaxItems, false, 0))
	}
	if err != nil || memo.contents().bytes > MaxBytes {
		t.Fatalf("it holds %d bytes: %v", memo.contents().bytes, err)
	}
	if !memo.stops(key(0), "") || !memo.stops(key(120*freeze.MaxItems), "") || memo.stops(key(freeze.MaxItems), "") {
		t.Error("it has dropped the wrong ones")
	}
}
