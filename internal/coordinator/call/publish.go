package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A signature is published once it is taken (rule 12). The members that made it need
// only its sum, and repeats wait at their seats, so they are told at once. So are parties
// that are nearer, since callers wait for two copies (rule 30). The rest get it as news (news.go).

// Parcel is the verified signatures of one batch.
type Parcel struct {
	ticket  wire.Ticket
	members []ident.Peer
	size    int // of the batch
	entries []entry

	madeAt time.Duration
	open   int // entries that are offered to their callers
	taken  int // entries that the members have yet to be told of
}

type entry struct {
	request *Request
	index   int // in the batch
	taken   bool
}

type outbox struct {
	parcels []*Parcel     // with entries that are open or taken; oldest first
	taken   int           // of all of them
	takenAt time.Duration // of the first of those
	whole   bool          // one of those parcels has no more to wait for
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
		// This coordinator takes what no caller can try again: also a signature that has come
		// too late, unless a retry has become the call's next try.
		if r := p.entries[i].request; !r.callerDecides() && (r.lapse == nil || t.lapses.End(r.lapse)) {
			o.take(p, i, now)
		}
	}
	if p.taken > 0 {
		t.sendSums()
	}
	for i := range p.entries {
		r := p.entries[i].request
		if r.answered() {
			continue
		}
		t.Totals.SignedTotal++
		r.learn(false)
		doubted |= r.doubted
		if r.callerDecides() {
			t.offer(r, p, i)
		} else {
			t.store(r, max(timing.Straggler, timing.Deadline/2-r.Age(now)))
		}
	}
	return doubted
}

// offer answers a try with its signature, which is published only if the caller takes it.
func (t *Table) offer(r *Request, p *Parcel, place int) {
	r.Call.Offer = true
	t.answer(r, r.signature, nil)
	r.move(offered)
	r.offer = p
	r.place = place
	p.open++
}

func (o *outbox) take(p *Parcel, place int, now time.Duration) {
	if o.taken == 0 {
		o.takenAt = now
	}
	p.entries[place].taken = true
	p.taken++
	o.taken++
}

// expireOffers drops the tries whose callers have said nothing for too long.
func (t *Table) expireOffers(now time.Duration) {
	o := &t.outbox
	for _, p := range o.parcels {
		if now-p.madeAt < timing.Offer {
			break
		}
		for i := range p.entries {
			if r := p.entries[i].request; r.offer == p {
				t.abandon(r)
			}
		}
	}
	o.parcels = slices.DeleteFunc(o.parcels, func(p *Parcel) bool { return p.open+p.taken == 0 })
}

// Tell sends the members the sums that are due, where batches go out with the given spacing, and returns when
// more will be, or zero. Callers wait for that trip (rule 30), so it does not wait for the next batch. But a member
// does least work if it hears of a batch's sums together, so the first callers wait a moment for the others.
func (t *Table) Tell(spacing time.Duration) (next time.Duration) {
	t.spacing = spacing
	o := &t.outbox
	if o.taken == 0 {
		return 0
	}
	if at := o.takenAt + min(spacing, timing.Spacing)/4; !o.whole && t.Host.Now() < at {
		return at
	}
	t.sendSums()
	return 0
}

// Flush sends all that the parties are owed.
func (t *Table) Flush() {
	t.sendSums()
	t.sendNews(len(t.news.list), wire.AtOnce)
}

// sendSums tells the members what has been taken since they were last told.
func (t *Table) sendSums() {
	o := &t.outbox
	for _, p := range o.parcels {
		if p.taken > 0 {
			t.replicate(p)
		}
	}
	o.taken = 0
	o.whole = false
}

// replicate starts a parcel's taken signatures on their way to every party, as one group.
func (t *Table) replicate(p *Parcel) {
	g, sums := p.collect()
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
}

// collect removes the entries that have been taken.
func (p *Parcel) collect() (*group, wire.Sums) {
	rows := make([]*Request, 0, p.taken)
	sums := wire.Sums{Ticket: p.ticket, Signed: wire.NewBits(p.size), Sums: make([]frost.Share, 0, p.taken)}
	for i := range p.entries {
		e := &p.entries[i]
		if !e.taken {
			continue
		}
		e.taken = false
		rows = append(rows, e.request)
		sums.Signed.Set(e.index)
		sums.Sums = append(sums.Sums, frost.Share(e.request.signature[len(frost.Share{}):]))
	}
	p.taken = 0
	return newGroup(rows...), sums
}
