package requests

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
)

func disputing(q *wire.Question) { q.Disputes, q.Message = true, payment }

func TestASeatKnowsWhetherItSignedOnceAnInvalidResultIsUndone(t *testing.T) {
	for name, test := range map[string]struct {
		poison func(*clerk)
		signed bool
	}{
		"a new name":           {func(c *clerk) { c.publish(frost.Signature{1}) }, false},
		"a name with no share": {func(c *clerk) { c.admits(c.bid(0, 1)); c.publish(frost.Signature{1}) }, false},
		"a whole result":       {func(c *clerk) { c.release(c.bid(0, 1)); c.publish(frost.Signature{1}) }, true},
		"a sum": {func(c *clerk) {
			s := c.admit(c.bid(0, 1))
			s.release()
			m := s.proposal(0)
			m.Sums[0][0]++
			s.carry(m)
		}, true},
	} {
		c := newClerk(t)
		test.poison(c)
		if f := c.ask(wire.Prepare, disputing); f.Verdict != wire.Promised || f.Signed != test.signed || f.Voted {
			t.Errorf("%s: the dispute got %+v", name, f)
		}
		if !c.vote(c.narrow(10, 1), frost.Signature{2}) || !c.vote(c.narrow(11, 1), valid) {
			t.Errorf("%s: the seat votes no more", name)
		}
		c.publish(frost.Signature{2})
		c.publish(valid)
		c.expectResult(name+", after an invalid and a valid result, a recall", c.ask(wire.Recall), valid)
	}
}

func TestTheOrderBesideAResultOfAnEarlierReleaseIsRead(t *testing.T) {
	order := slices.Concat([]byte{6}, []byte("stubs!"), make([]byte, len(ident.Client{})))
	ballot, share := []byte{0, 1, 0x81, 1}, slices.Concat([]byte{2, 30}, make([]byte, 32))
	for _, undo := range [][]byte{
		slices.Concat([]byte{1 | 2 | 32}, ballot, share, order),
		slices.Concat([]byte{1 | 2 | 4 | 8 | 32}, ballot, share, ballot, make([]byte, 32), order),
	} {
		if got := names.OrderBeside(&results.Record{Undo: undo}); got == nil || string(got.Stubs) != "stubs!" {
			t.Errorf("%x gives %+v", undo, got)
		}
	}
}

func FuzzOrderBeside(f *testing.F) {
	f.Add(slices.Concat([]byte{1 | 2 | 32, 0, 1, 1, 2, 30}, make([]byte, 32), []byte("\x06stubs!"), make([]byte, len(ident.Client{}))))
	f.Fuzz(func(t *testing.T, undo []byte) {
		if order := names.OrderBeside(&results.Record{Undo: undo}); order != nil && (len(order.Stubs) == 0 || !bytes.Contains(undo, order.Stubs)) {
			t.Errorf("%x gives %+v", undo, order)
		}
	})
}

func TestACancellationOutlastsAnInvalidResult(t *testing.T) {
	c := newClerk(t)
	c.publish(frost.Signature{1})
	c.expect("a cancel", c.ask(wire.Cancel).Verdict, wire.Settled)
	c.expect("a higher ballot that undoes the result", c.ask(wire.Prepare, disputing).Verdict, wire.Cancelled)
}

func TestAValidResultWithstandsADispute(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	c.publish(valid)
	c.publish(frost.Signature{1})
	for what, change := range map[string]func(*wire.Question){
		"its message":     disputing,
		"another message": func(q *wire.Question) { q.Message = []byte("other") },
		"another request": func(q *wire.Question) { q.Message, q.MessageHash = nil, sha256.Sum256(nil) },
		"another key":     func(q *wire.Question) { q.Key[0]++ },
	} {
		c.ask(wire.Prepare, disputing, change)
		c.expectResult("after a dispute with "+what+", a recall", c.ask(wire.Recall), valid)
	}
}

func TestAValidResultReplacesAnInvalidOneForGood(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	for _, signature := range []frost.Signature{{1}, {2}, valid, {3}} {
		c.publish(signature)
	}
	c.expect("a spend", c.release(c.bid(0, 2)), wire.Settled)
	c.expectResult("a higher ballot", c.ask(wire.Prepare, disputing), valid)
	c.host.Advance(2 * time.Minute)
	c.Expire()
	c.expectResult("once the stamp had closed, a lookup", c.ask(wire.Lookup), valid)
}

func TestAResultForAnotherMessageDisplacesNothing(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{{Subject: c.subject()}}})
	if f := c.ask(wire.Prepare); f.Verdict != wire.Promised || !f.Signed {
		t.Errorf("a higher ballot got %+v", f)
	}
}

func TestAnInvalidResultOfAnotherMessageLeavesTheSeatBound(t *testing.T) {
	c := newClerk(t)
	rival := c.bid(0, 1)
	rival.Message = []byte("other")
	c.admits(rival)
	c.publish(frost.Signature{1})
	c.expect("a recall", c.ask(wire.Recall).Verdict, wire.Settled)
	c.expect("a dispute", c.ask(wire.Prepare, disputing).Verdict, wire.Conflict)
	c.publish(frost.Signature{2})
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{{Subject: c.subject(), MessageHash: sha256.Sum256(rival.Message)}}})
	if c.host.Advance(time.Second); !c.admits(rival) || c.admits(c.bid(10, 1)) {
		t.Error("the seat is not as it was")
	}
}

// A client could find two requests for one ID whose digests begin alike, in 2^48 hashes.
func TestAResultIsNotUndoneByARequestWithANearDigest(t *testing.T) {
	c, other := newClerk(t), []byte("pay more")
	s := c.subject()
	near := check.Row{Name: c.Checker.Name(s.Name), Allowed: true}
	near.Digest = approval.Sign(c.Checker.Cluster, ident.RequestID{Stamp: ident.Stamp{Panel: s.Stamp}, Name: s.Name}, s.Key, "", sha256.Sum256(other))
	near.Digest[len(near.Digest)-1]++
	near.Request = results.Fingerprint(near.Digest[:]) // as it would be, were it not keyed
	c.seat(c.stamp).Publish(1, &names.Published{Row: near, Subject: &s, Signature: valid})
	f := c.ask(wire.Prepare, disputing, func(q *wire.Question) { q.Message, q.MessageHash = other, sha256.Sum256(other) })
	c.expect("a higher ballot for a second message", f.Verdict, wire.Conflict)
}
