package reminder

import (
	"testing"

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

// answer replies to the last call.
func (r rig) answer(reply wire.FreezeReply) {
	sent := r.h.Outbox[len(r.h.Outbox)-1]
	reply.Ticket = sent.Message.(*wire.FreezeCall).Ticket
	r.Receive(sent.To, &reply)
	r.h.Advance(firstWait)
	r.Tick()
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
		for _, verdict := range []wire.FreezeVerdict{wire.FreezeLater, wire.FreezeDone, wire.FreezeDone} {
			if !r.Withholds(key(1), "child") || r.Withholds(key(9999), "") {
				t.Fatalf("it is wrong once %d parties have every page", p)
			}
			r.answer(wire.FreezeReply{Verdict: verdict})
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
	r.Listed(peer, ident.Edition{Version: 9})
	for i, c := range []struct {
		thaw    bool
		signers int
		frozen  bool
	}{{false, 3, false}, {false, 4, true}, {true, 3, true}, {true, 4, false}} {
		if r.answer(wire.FreezeReply{Records: record("g", 1, 1, c.thaw, c.signers)}); r.Withholds(key(1), "") != c.frozen {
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
