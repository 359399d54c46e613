package ballot

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxUnproposed bounds the ballots that an issuer remembers.
const maxUnproposed = 1 << 16

// Issuer hands out one incarnation's ballots, none of them twice, and lets each propose once (rule 12).
//
// A ballot that declares few seats holds up all later ones once fewer than t of those live, since the others' votes may have
// chosen. Only its owner can know that it never proposed. So the issuer remembers those that are left so, and
// tells the seats that ask.
type Issuer struct {
	Owner     ident.Incarnation
	Threshold int

	issued     uint64
	unproposed map[uint64]*leftover // by serial
	order      []*leftover          // oldest first
}

type leftover struct {
	serial      uint64
	disregarded bool // so it must never propose
}

// First is the ballot for a request that has just been taken up.
func (is *Issuer) First(round uint32) Ballot {
	is.issued++
	return Ballot{Turn: wire.Turn{Round: round, Serial: is.issued}}
}

// Raise replaces a ballot with one that pre-empts it, and those that it has met.
func (is *Issuer) Raise(b *Ballot) {
	is.Leave(b)
	*b = is.First(min(max(b.highRound, b.Turn.Round, wire.PoliteRound), ident.LastRound-1) + 1)
	b.Raised = true
}

// Ask readies a ballot for questions to every seat. One that has had no spend declares the whole stamp, for good.
func (b *Ballot) Ask() { b.used, b.fixed = true, b.fixed || !b.used }

// Declare readies a ballot for a spend on a lane, with the seats to declare. A declaration that seats may have
// heard is changed only by a new ballot, and a narrow one is kept for as long as it covers the lane.
func (is *Issuer) Declare(b *Ballot, lane, seats ident.PartySet) {
	if b.fixed || b.used && (b.Turn.Seats == seats || b.Turn.Seats.Covers(lane)) {
		return
	}
	if round := b.Turn.Round; b.used {
		if round == wire.PoliteRound { // or it would yield to itself
			round++
		}
		is.Leave(b)
		raised := b.Raised
		*b = is.First(round)
		b.Raised = raised
	}
	b.Turn.Seats, b.used = seats, true
}

// Leave notes that nobody waits for a ballot any more. It may still propose, unless another disregards it first.
func (is *Issuer) Leave(b *Ballot) {
	if b.Turn.Seats == 0 || b.proposed {
		return
	}
	if is.unproposed == nil {
		is.unproposed = map[uint64]*leftover{}
	}
	l := &leftover{serial: b.Turn.Serial}
	is.unproposed[l.serial], is.order = l, append(is.order, l)
	b.left = l
	if len(is.order) > maxUnproposed {
		delete(is.unproposed, is.order[0].serial)
		is.order[0], is.order = nil, is.order[1:]
	}
}

// Prepared reports whether a ballot has the promises to propose: t from seats whose pasts hold it up no longer. An
// earlier declaration does so until t of its seats have promised, unless a vote is as high. Any t honest seats tell of
// every ballot that can have proposed, so the others' words may be ignored.
func (is *Issuer) Prepared(b *Ballot) bool {
	content := b.Promised
	for p, d := range b.earlier {
		if (b.Promised&d.Seats).Len() < is.Threshold && !is.Disregard(d.Ballot) {
			content = content.Without(p)
		}
	}
	return content.Len() >= is.Threshold
}

// Voters is the seats declared by the earlier ballots that may have chosen a signature of which this one has not heard.
// Two votes can choose there, and one may be a memory clone's, so a canvass waits for each of them.
func (is *Issuer) Voters(b *Ballot) (seats ident.PartySet) {
	for _, d := range b.earlier {
		if is.leftover(d.Ballot) == nil {
			seats |= d.Seats
		}
	}
	return seats
}

// earlier yields the declarations above the highest vote, each with a seat that told of it.
func (b *Ballot) earlier(yield func(ident.Party, wire.Declaration) bool) {
	if b.pasts == nil {
		return
	}
	var floor ident.Ballot
	if v := b.Highest(); v != nil {
		floor = v.Ballot
	}
	for p := range b.Promised.All() {
		for _, d := range b.pasts[p].Declared {
			if d.Ballot.Compare(floor) > 0 && !yield(p, d) {
				return
			}
		}
	}
}

func (is *Issuer) leftover(earlier ident.Ballot) *leftover {
	if earlier.Owner != is.Owner {
		return nil
	}
	return is.unproposed[earlier.Serial]
}

// Disregard reports whether a ballot is one of this issuer's that was left before it proposed, and then holds it never to.
func (is *Issuer) Disregard(earlier ident.Ballot) bool {
	l := is.leftover(earlier)
	if l != nil {
		l.disregarded = true
	}
	return l != nil
}

// Propose reports whether a ballot may propose a signature, and holds it to have done so.
func (is *Issuer) Propose(b *Ballot, signature frost.Signature) bool {
	if v := b.Highest(); v != nil && v.Signature != signature {
		return false
	}
	if b.proposed || b.left != nil && b.left.disregarded || !is.Prepared(b) {
		return false
	}
	if b.proposed = true; b.left != nil {
		delete(is.unproposed, b.left.serial)
	}
	return true
}
