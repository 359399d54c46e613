package call

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
)

// meetTry drops an earlier try of a call that arrives, or refuses the call if it is no later.
func (t *Table) meetTry(call *service.Call) *service.Refusal {
	if call.Try.Number == 0 {
		return nil
	}
	switch other := t.tries[call.Try.Call]; {
	case other == nil:
	case other.Call.Client != call.Client || other.Call.ID != call.ID:
		return errCallInUse
	case call.Try.Follows(other.Call.Try):
		t.abandon(other)
	default:
		return errAbandoned
	}
	return nil
}

// takeUp gives a request to sign its ballot and its try.
func (t *Table) takeUp(r *Request) {
	r.ballot, r.try = t.ballots.First(), r.Call.Try
	if r.try.Number != 0 {
		t.tries[r.try.Call] = r
	} else {
		r.try = t.drawTry(r)
	}
	r.askFirst = t.guess(r)
}

// drawTry plays the caller's part for one that brings no try. Clients never see
// these call IDs, so counting from a random start is as good as drawing each.
func (t *Table) drawTry(r *Request) ident.Try {
	if next := t.lapses.Resume(r.Call); next.Number != 0 {
		return next
	}
	if t.calls == 0 {
		t.calls = host.Uint64(t.Host)
	}
	t.calls++
	return ident.Try{Call: t.calls, Number: 1}
}

// lapse keeps, for its caller's retry, a try that was drawn here for a request which is now refused.
func (t *Table) lapse(r *Request) {
	if r.try.Number != 0 && !r.callerDecides() && (r.ballot.Attempt > 0 || r.try.Number > 1) {
		r.lapse = t.lapses.Keep(r.Call, r.try, t.Host.Now())
	}
}

// Conclude hears which tries a client has taken the answers of, and which it has abandoned (rule 12).
func (t *Table) Conclude(client ident.Client, took, abandoned []ident.Try) {
	for _, try := range abandoned {
		if r := t.find(client, try); r != nil {
			t.abandon(r)
		}
	}
	for _, try := range took {
		if r := t.find(client, try); r != nil && r.state == offered {
			if !r.last {
				t.outbox.take(r.offer, r.place, t.Host.Now())
			}
			t.outbox.decided(r.offer)
			t.startRatifying(r, taken)
		}
	}
}

func (t *Table) find(client ident.Client, try ident.Try) *Request {
	if r := t.tries[try.Call]; r != nil && r.Call.Try == try && r.Call.Client == client {
		return r
	}
	return nil
}

// abandon drops a try. Its signature, if it gets one, is never published, and nothing is taken over for it.
func (t *Table) abandon(r *Request) {
	if r.state == offered || r.state == taken {
		t.finish(r)
	} else {
		t.refuse(r, errAbandoned)
	}
}
