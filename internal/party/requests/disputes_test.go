package requests

import (
	"crypto/sha256"
	"math/rand/v2"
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

// A seat that has undone a result is compared with one that never got it.
func TestAnInvalidResultIsUndoneWhole(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		poisoned, clean := newClerk(t), newClerk(t)
		var last *spent
		step := func() {
			from := ident.Peer{Coordinator: 1, Incarnation: ident.Incarnation{byte(dice.IntN(2))}}
			bid, seize, r := clean.bid(dice.Uint32N(3), dice.Uint32N(3)), dice.IntN(2) == 0, byte(dice.IntN(2))
			bid.Turn.Serial += dice.Uint64N(2) << 60
			var findings [2]wire.Finding
			for i, c := range []*clerk{clean, poisoned} {
				if last = nil; seize {
					findings[i] = c.put(from, c.question(wire.Takeover, about(bid)))[0]
					findings[i].Age = 0 // an undo keeps no times
					continue
				}
				last = c.admitFrom(from, bid)
				last.shares[0].R = [32]byte{r}
				findings[i].Verdict = last.release()
			}
			if findings[0] != findings[1] {
				t.Fatalf("the seat says %+v, and without the result it would say %+v", findings[1], findings[0])
			}
		}
		for range dice.IntN(4) {
			step()
		}
		if last != nil && last.Verdicts[0] == wire.Released && dice.IntN(2) == 0 {
			last.sum(0) // which is invalid, with that R
		} else {
			poisoned.publish(frost.Signature{1})
		}
		poisoned.ask(wire.Recall, disputing)
		poisoned.publish(frost.Signature{2})
		for range 6 {
			step()
		}
	}
}

func TestACancellationOutlastsAnInvalidResult(t *testing.T) {
	c := newClerk(t)
	c.publish(frost.Signature{1})
	c.expect("a cancel", c.ask(wire.Cancel).Verdict, wire.Settled)
	c.expect("a takeover that undoes the result", c.ask(wire.Takeover, disputing).Verdict, wire.Cancelled)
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
		c.ask(wire.Takeover, disputing, change)
		c.expectResult("after a dispute with "+what+", a recall", c.ask(wire.Recall), valid)
	}
}

func TestAClosedStampShowsAShareAndTakesAResultOnlyForAnInvalidOne(t *testing.T) {
	closedWith := func(signature frost.Signature) *clerk {
		c := newClerk(t)
		c.release(c.bid(0, 1))
		c.publish(signature)
		c.host.Advance(2 * time.Minute)
		c.Expire()
		return c
	}
	instead := func(signature frost.Signature) func(*wire.Question) {
		return func(q *wire.Question) { q.Instead = &signature }
	}
	c := closedWith(valid)
	c.expectResult("a dispute of a valid result", c.ask(wire.Recall, disputing, instead(frost.Signature{1})), valid)

	c = closedWith(frost.Signature{1})
	if f := c.ask(wire.Recall, disputing, func(q *wire.Question) { q.Tag = badTag }); f.Kept.Members != 0 {
		t.Errorf("a stranger got %+v", f)
	}
	if f := c.ask(wire.Recall, disputing, instead(frost.Signature{2})); f.Kept.Share != c.keptFor(c.bid(0, 1)).Share || f.Result.Signature != (frost.Signature{1}) {
		t.Errorf("a dispute with another invalid result got %+v", f)
	}
	c.ask(wire.Recall, disputing, instead(valid))
	c.host.Advance(2 * time.Minute)
	c.expectResult("once it was replaced, a lookup", c.ask(wire.Lookup), valid)
}

func TestAValidResultReplacesAnInvalidOneForGood(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	for _, signature := range []frost.Signature{{1}, {2}, valid, {3}} {
		c.publish(signature)
	}
	c.expect("a spend", c.release(c.bid(0, 2)), wire.Settled)
	c.expectResult("a takeover", c.ask(wire.Takeover, disputing), valid)
	c.host.Advance(2 * time.Minute)
	c.Expire()
	c.expectResult("once the stamp had closed, a lookup", c.ask(wire.Lookup), valid)
}

func TestAResultForAnotherMessageDisplacesNothing(t *testing.T) {
	c := newClerk(t)
	c.release(c.bid(0, 1))
	c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{{Subject: c.subject()}}})
	if f := c.ask(wire.Takeover); f.Kept.Members == 0 {
		t.Errorf("a takeover got %+v", f)
	}
}

func TestAnInvalidResultOfAnotherMessageLeavesTheSeatBound(t *testing.T) {
	for _, held := range []bool{false, true} {
		c := newClerk(t)
		rival := c.bid(0, 1)
		rival.Message = []byte("other")
		if c.admits(rival); held {
			c.ask(wire.Takeover, func(q *wire.Question) { q.MessageHash = sha256.Sum256(rival.Message) })
		}
		c.publish(frost.Signature{1})
		c.expect("a recall", c.ask(wire.Recall).Verdict, wire.Settled)
		c.expect("a dispute", c.ask(wire.Takeover, disputing).Verdict, wire.Conflict)
		c.publish(frost.Signature{2})
		c.Publish(first, &wire.Publish{Outcomes: []wire.Outcome{{Subject: c.subject(), MessageHash: sha256.Sum256(rival.Message)}}})
		if c.host.Advance(time.Second); c.admits(rival) == held {
			t.Errorf("held %v: the seat is not as it was", held)
		}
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
	f := c.ask(wire.Takeover, disputing, func(q *wire.Question) { q.Message, q.MessageHash = other, sha256.Sum256(other) })
	c.expect("a takeover for a second message", f.Verdict, wire.Conflict)
}
