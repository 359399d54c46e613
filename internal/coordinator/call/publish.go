package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A signature is published once it is taken, and ratified if need be (rule 12). The members that made it need
// only its sum, and repeats wait at their seats, so they are told at once. So are parties
// that are nearer, since callers wait for two copies (rule 30). The rest get it as news (news.go).

// Parcel is the verified signatures of one batch.
type Parcel struct {
	ticket  wire.Ticket
	members []ident.Peer
	size    int // of the batch
	entries []entry

	madeAt   time.Duration
	patience time.Duration // for the members to ratify, once that has been worked out
	open     int           // entries that wait to be taken or ratified
	offered  int           // those whose callers have yet to decide
	taken    wire.Bits     // the items that the members have yet to be asked to ratify, or nil
	chosen   int           // entries that the members have yet to be told of
}

type entry struct {
	request *Request
	index   int // in the batch
	chosen  bool
}

type outbox struct {
	parcels []*Parcel     // with entries that are open or chosen; oldest first
	taken   bool          // some of them have items to be ratified
	takenAt time.Duration // of the first of those
	whole   bool          // one of those parcels has no more to wait for
	chosen  bool          // some have entries to be published
	handed  []*group      // hand-overs that are to be
	polls   bool          // questions wait that are to ratify signatures
}

// NewParcel begins the parcel of a batch of the given size.
func NewParcel(ticket wire.Ticket, members []ident.Peer, size int) *Parcel {
	return &Parcel{ticket: ticket, members: members, size: size, entries: make([]entry, 0, size)}
}

// Put adds the verified signature of the batch's request at the index. Indexes must rise.
func (p *Parcel) Put(index int, r *Request, signature frost.Signature, hint *wire.Points) {
	p.entries = append(p.entries, entry{request: r, index: index})
	r.signature = signature
	if !r.answered() {
		r.Call.Hint = hint
	}
}

// Signed publishes or offers the signatures of a parcel's requests.
// It returns the parties that had refused any of them.
func (t *Table) Signed(p *Parcel) (doubted ident.PartySet) {
	o := &t.outbox
	now := t.Host.Now()
	p.madeAt = now
	o.parcels = append(o.parcels, p)
	for i := range p.entries {
		switch r := p.entries[i].request; {
		case r.callerDecides():
		case t.mayHaveRival(r, p.members):
			if !r.answered() {
				p.hold(i)
				t.startRatifying(r, canvassing)
			}
		// This coordinator takes what no caller can try again: also a signature that has come
		// too late, unless a retry has become the call's next try.
		case r.lapse == nil || t.lapses.End(r.lapse):
			o.choose(p, i)
		}
	}
	t.sendSums()
	for i := range p.entries {
		r := p.entries[i].request
		if r.answered() {
			continue
		}
		t.Totals.SignedTotal++
		r.learn(false)
		doubted |= r.Doubted
		if r.callerDecides() {
			t.offer(r, p, i)
		} else if !r.ratifying() {
			t.awaitCopies(r)
		}
	}
	return doubted
}

// awaitCopies is store for a signature whose sum the members are being sent.
func (t *Table) awaitCopies(r *Request) {
	t.store(r, max(timing.Straggler, timing.Deadline/2-r.Age(t.Host.Now())))
}

// offer answers a try with its signature, which is published only if the caller takes it.
func (t *Table) offer(r *Request, p *Parcel, place int) {
	r.Call.Offer = true
	t.answer(r, r.signature, nil)
	r.move(offered)
	p.hold(place)
	p.offered++
}

// hold keeps an entry until its request leaves.
func (p *Parcel) hold(place int) {
	r := p.entries[place].request
	r.offer, r.place = p, place
	p.open++
}

func (r *Request) leaveParcel() {
	if r.offer != nil {
		r.offer.open--
		r.offer = nil
	}
}

// take notes a signature that the members are to ratify.
func (o *outbox) take(p *Parcel, place int, now time.Duration) {
	if !o.taken {
		o.taken, o.takenAt = true, now
	}
	if p.taken == nil {
		p.taken = wire.NewBits(p.size)
	}
	p.taken.Set(p.entries[place].index)
}

// decided ends one of a parcel's offers.
func (o *outbox) decided(p *Parcel) {
	if p.offered--; p.offered == 0 && p.taken != nil {
		o.whole = true
	}
}

// choose notes a signature that is to be published.
func (o *outbox) choose(p *Parcel, place int) {
	p.entries[place].chosen = true
	p.chosen++
	o.chosen = true
}

// expireOffers drops the tries whose callers have said nothing for too long.
func (t *Table) expireOffers(now time.Duration) {
	o := &t.outbox
	for _, p := range o.parcels {
		if now-p.madeAt < timing.Offer {
			break
		}
		for i := range p.entries {
			if r := p.entries[i].request; r.offer == p && (r.state == offered || now-r.since >= timing.Offer) {
				t.abandon(r)
			}
		}
	}
	o.parcels = slices.DeleteFunc(o.parcels, func(p *Parcel) bool { return p.open+p.chosen == 0 })
}

// Tell sends what callers wait for, where batches go out with the given spacing, and returns when more will be due,
// or zero. None of it waits for the next batch. But a member does least work if it hears of a batch's
// signatures together, so the first callers to take theirs wait a moment for the others.
func (t *Table) Tell(spacing time.Duration) (next time.Duration) {
	t.spacing = spacing
	t.sendSums()
	o := &t.outbox
	if at := o.takenAt + min(spacing, timing.Spacing)/4; o.taken && !o.whole && t.Host.Now() < at {
		return at
	}
	t.sendRatifications()
	return 0
}

// sendRatifications asks the seats about the signatures that have come to wait for them.
func (t *Table) sendRatifications() {
	o := &t.outbox
	if o.polls {
		o.polls = false
		t.SendQuestions(false)
	}
	if !o.taken {
		return
	}
	for _, p := range o.parcels {
		if p.taken == nil {
			continue
		}
		m := &wire.RatifyBatch{Ticket: p.ticket, Items: p.taken, Forward: t.sendAhead(p)}
		for _, peer := range p.members {
			t.Host.Send(peer, m)
		}
		p.taken = nil
	}
	o.taken, o.whole = false, false
}

// Flush sends all that the parties are owed.
func (t *Table) Flush() {
	t.sendRatifications()
	t.sendSums()
	t.sendNews(len(t.news.list), wire.AtOnce)
}

// sendSums publishes what has been chosen since it was last called.
func (t *Table) sendSums() {
	o := &t.outbox
	t.announce(o.handed...)
	if o.handed = nil; !o.chosen {
		return
	}
	for _, p := range o.parcels {
		if p.chosen > 0 {
			t.replicate(p)
		}
	}
	o.chosen = false
}

// replicate starts a parcel's chosen signatures on their way to every party, as one group.
func (t *Table) replicate(p *Parcel) {
	rows, sums := p.collect(func(e *entry) bool { return e.chosen })
	for i := range p.entries {
		p.entries[i].chosen = false
	}
	p.chosen = 0
	g := newGroup(rows...)
	m := wire.Publish{Ticket: t.expect([]*group{g}, p.members...), Sums: []wire.Sums{sums}}
	prompt := t.prompt(g, p.members)
	for _, peer := range p.members {
		own := m
		own.Reply = t.haste(peer.Party, prompt, len(p.members))
		t.Host.Send(peer, &own)
	}
	nearer := t.Judge.Nearer(p.members)
	for _, peer := range nearer {
		t.sendWhole(peer, wire.AtOnce, g)
	}
	t.news.add(news{group: g, told: append(slices.Clip(p.members), nearer...), toldAt: t.Host.Now()})
	for _, r := range rows {
		t.countAhead(r)
	}
}

// collect returns the requests of some entries, and their sums.
func (p *Parcel) collect(wanted func(*entry) bool) ([]*Request, wire.Sums) {
	most := max(p.chosen, p.open)
	rows := make([]*Request, 0, most)
	sums := wire.Sums{Ticket: p.ticket, Signed: wire.NewBits(p.size), Sums: make([]frost.Share, 0, most)}
	for i := range p.entries {
		if e := &p.entries[i]; wanted(e) {
			rows = append(rows, e.request)
			sums.Signed.Set(e.index)
			sums.Sums = append(sums.Sums, frost.Share(e.request.signature[len(frost.Share{}):]))
		}
	}
	return rows, sums
}
