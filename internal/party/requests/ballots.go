package requests

import (
	"bytes"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/prefetch"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Bid is a ballot's attempt at a name. The caller has checked its approval.
type Bid struct {
	Sender  uint16 // the coordinator that pays for a new name
	Stamp   ident.PanelID
	Name    results.Name
	Digest  ident.Digest // covers the key and the message
	Ballot  ident.Ballot
	Attempt uint32

	admittedAs *entry // which spares the second Admit a look-up
}

// Expect adds what a second Admit will read.
func (bid *Bid) Expect(soon *prefetch.List) { prefetch.Whole(soon, bid.admittedAs) }

// Admission is a seat's leave to release one share, valid only within the step
// that obtained it.
type Admission struct {
	// First reports that the seat had admitted no bid for the name before.
	First bool
	entry *entry
}

// bind returns the bid's entry, tying a new name to its digest for good, or
// else the reason why the seat refuses.
func (b *Book) bind(bid *Bid) (*stamp, *entry, wire.Verdict) {
	s := b.open(bid.Stamp)
	if s == nil {
		return nil, nil, wire.Closed
	}
	e := bid.admittedAs
	if e == nil || e.stamp != s || e.name != bid.Name {
		e = s.pending.find(bid.Name)
	}
	switch {
	case s.hasResult(bid.Name, e):
		return s, nil, wire.Settled
	case b.barred[bid.Sender]:
		return s, nil, wire.Withheld
	case e == nil:
		e = b.add(s, bid.Name, bid.Digest, bid.Sender)
	case e.digest != bid.Digest:
		return s, nil, wire.Conflict
	}
	return s, e, wire.Withheld
}

// Admit applies rule 11 to a spend on the given lane. It changes no holder.
// Without ok, the verdict says why not.
func (b *Book) Admit(bid *Bid, lane *safety.Seat) (a Admission, verdict wire.Verdict, ok bool) {
	s, e, verdict := b.bind(bid)
	switch {
	case e == nil:
		return a, verdict, false
	case e.holder != (ident.Ballot{}) && e.holder != bid.Ballot:
		return a, wire.Held, false
	case e.kept.Members != 0 && e.kept.Ballot == bid.Ballot && e.kept.Number >= bid.Attempt:
		return a, wire.Withheld, false
	case !s.seats(lane):
		return a, wire.Withheld, false
	}
	a, e.admitted, bid.admittedAs = Admission{First: !e.admitted, entry: e}, true, e
	e.admittedAt = b.host.Now()
	return a, wire.Withheld, true
}

// Follow notes which batch was admitted, and returns the one before it.
func (a Admission) Follow(t wire.Ticket) (earlier wire.Ticket) {
	earlier, a.entry.ticket = a.entry.ticket, t
	return earlier
}

// Keep records a share that is being released: its ballot becomes the holder.
func (a Admission) Keep(kept wire.Kept, message []byte) {
	a.entry.holder, a.entry.kept = kept.Ballot, kept
	if a.entry.message == nil {
		a.entry.message = bytes.Clone(message)
		a.entry.payer.unsettled += int64(len(message))
	}
}

// seats reports whether every member of the lane sits in the stamp's panel.
func (s *stamp) seats(lane *safety.Seat) bool {
	if s.lane == lane.ID() {
		return true
	}
	members, panel := lane.Panel(), s.seat.Panel()
	for i := range members.Seats {
		if panel.Index(members.Peer(i)) < 0 {
			return false
		}
	}
	s.lane = lane.ID()
	return true
}

// Seize applies rule 13: unless a higher ballot holds the name, the bid's
// becomes its holder and learns the share kept.
func (b *Book) Seize(bid *Bid) wire.Finding {
	s, e, verdict := b.bind(bid)
	switch {
	case verdict == wire.Conflict:
		return s.pending.find(bid.Name).conflict()
	case e == nil:
		return wire.Finding{Verdict: verdict}
	case e.holder.Compare(bid.Ballot) > 0:
		return wire.Finding{Verdict: wire.Held, Round: e.holder.Round}
	}
	e.holder = bid.Ballot
	return wire.Finding{Verdict: wire.Seized, Kept: e.kept}
}

// Peek says how a name stands, and changes nothing. A nil digest matches any.
func (b *Book) Peek(id ident.PanelID, name results.Name, digest *ident.Digest) wire.Finding {
	s := b.open(id)
	if s == nil {
		return wire.Finding{Verdict: wire.Closed}
	}
	switch e := s.pending.find(name); {
	case s.hasResult(name, e):
		return wire.Finding{Verdict: wire.Settled}
	case e != nil && digest != nil && e.digest != *digest:
		return e.conflict()
	case e != nil && e.holder != (ident.Ballot{}):
		return wire.Finding{Verdict: wire.Held, Round: e.holder.Round}
	}
	return wire.Finding{Verdict: wire.Vacant}
}

// conflict answers for another message than the entry's. A kept share shows that
// a whole lane admitted the entry's, so that no other can have been signed.
func (e *entry) conflict() wire.Finding {
	return wire.Finding{Verdict: wire.Conflict, Unsigned: e.kept.Members == 0}
}
