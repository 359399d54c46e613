package requests_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/protocol/wire"
)

var (
	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	payment    = []byte("pay")
	valid      = frost.Signature(ed25519.Sign(signingKey, payment))
)

// lawsuit is one real request at a seat.
type lawsuit struct {
	*clerk
	subject wire.Subject
}

func newLawsuit(t *testing.T) lawsuit {
	c := newClerk(t, memdisk.New(nil))
	return lawsuit{c, c.subject()}
}

func (l lawsuit) bid(ballot ident.Ballot, attempt uint32) *requests.Bid {
	p := l.PrintOf(doorman{}, l.subject, sha256.Sum256(payment))
	return &requests.Bid{Sender: 1, Stamp: l.stamp, Name: p.Name(), Digest: p.Digest, Ballot: ballot, Attempt: attempt}
}

func (l lawsuit) publish(signature frost.Signature) {
	l.Settle(1, []wire.Outcome{{Subject: l.subject, MessageHash: sha256.Sum256(payment), Signature: signature, Tag: goodTag}}, doorman{})
	l.host.Advance(time.Second)
}

func (l lawsuit) ask(purpose wire.Purpose, change func(*wire.Question)) wire.Finding {
	return l.clerk.ask(purpose, func(q *wire.Question) {
		q.Subject, q.MessageHash, q.Disputes, q.Message = l.subject, sha256.Sum256(payment), true, payment
		if change != nil {
			change(q)
		}
	})
}

// A seat that has undone a result is compared with one that never got it.
func TestAnInvalidResultIsUndoneWhole(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	ballot := func() ident.Ballot {
		return ident.Ballot{Round: dice.Uint32N(3), Serial: 1 + dice.Uint64N(2)<<60, Owner: ident.Incarnation{byte(dice.IntN(2))}}
	}
	for range 300 {
		poisoned, clean := newLawsuit(t), newLawsuit(t)
		step := func() {
			b, attempt, seize, r := ballot(), dice.Uint32N(3), dice.IntN(2) == 0, byte(dice.IntN(2))
			var findings [2]wire.Finding
			for i, l := range []lawsuit{poisoned, clean} {
				bid := l.bid(b, attempt)
				if seize {
					findings[i] = l.Seize(bid)
				} else if admission, verdict, ok := l.Admit(bid, l.lane); ok {
					kept := keptFor(bid)
					kept.R[0], kept.Share[0] = r, byte(attempt)
					admission.Keep(kept, payment)
				} else {
					findings[i] = wire.Finding{Verdict: verdict, Round: 1}
				}
			}
			if findings[0] != findings[1] {
				t.Fatalf("the seat says %+v, and without the result it would say %+v", findings[0], findings[1])
			}
		}
		for range dice.IntN(4) {
			step()
		}
		poisoned.publish(frost.Signature{1})
		poisoned.ask(wire.Recall, nil)
		poisoned.publish(frost.Signature{2})
		for range 6 {
			step()
		}
	}
}

func TestAValidResultWithstandsADispute(t *testing.T) {
	l := newLawsuit(t)
	l.release(l.bid(ident.Ballot{Serial: 1}, 1), payment)
	l.publish(valid)
	l.publish(frost.Signature{1})
	for what, change := range map[string]func(*wire.Question){
		"its message":     nil,
		"another message": func(q *wire.Question) { q.Message = []byte("other") },
		"another request": func(q *wire.Question) { q.Message, q.MessageHash = nil, sha256.Sum256(nil) },
		"another key":     func(q *wire.Question) { q.Key[0]++ },
	} {
		l.ask(wire.Takeover, change)
		if f := l.ask(wire.Recall, func(q *wire.Question) { q.Disputes = false }); f.Result == nil || f.Result.Signature != valid {
			t.Errorf("after a dispute with %s, a recall got %+v", what, f)
		}
	}
}

func TestAValidResultReplacesAnInvalidOneForGood(t *testing.T) {
	l := newLawsuit(t)
	l.release(l.bid(ident.Ballot{Serial: 1}, 1), payment)
	for _, signature := range []frost.Signature{{1}, {2}, valid, {3}} {
		l.publish(signature)
	}
	l.expect("a spend", l.release(l.bid(ident.Ballot{Serial: 1}, 2), payment), wire.Settled)
	if f := l.ask(wire.Takeover, nil); f.Result == nil || f.Result.Signature != valid {
		t.Errorf("a takeover got %+v", f)
	}
	l.host.Advance(2 * time.Minute)
	l.Expire()
	if f := l.ask(wire.Lookup, nil); f.Result == nil || f.Result.Signature != valid {
		t.Errorf("once the stamp had closed, a lookup got %+v", f)
	}
}

func TestAResultForAnotherMessageDisplacesNothing(t *testing.T) {
	l := newLawsuit(t)
	l.release(l.bid(ident.Ballot{Serial: 1}, 1), payment)
	l.Settle(1, []wire.Outcome{{Subject: l.subject, Tag: goodTag}}, doorman{})
	if f := l.Seize(l.bid(ident.Ballot{Round: 1}, 0)); f.Kept.Members == 0 {
		t.Errorf("a takeover got %+v", f)
	}
}

// A client could find two requests for one ID whose digests begin alike, in 2^48 hashes.
func TestAResultIsNotUndoneByARequestWithANearDigest(t *testing.T) {
	l, other := newLawsuit(t), []byte("pay more")
	near := l.PrintOf(doorman{}, l.subject, sha256.Sum256(other))
	near.Digest[len(near.Digest)-1]++
	l.Record(1, []requests.Published{{Stamp: l.stamp, Name: near.Name(), Digest: near.Digest, Key: l.subject.Key, Signature: valid}})
	f := l.ask(wire.Takeover, func(q *wire.Question) { q.Message, q.MessageHash = other, sha256.Sum256(other) })
	if f.Verdict != wire.Conflict {
		t.Errorf("a takeover for a second message got %+v", f)
	}
}
