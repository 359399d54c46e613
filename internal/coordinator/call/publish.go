package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A signature is published once it is taken (rule 12). The members that made it need
// only its sum, and repeats wait at their seats, so they are told at once. So are those
// that are nearer, since callers wait for two copies (rule 30). The other parties may have
// nothing else to wake for, so they get several batches' news together.
const (
	// newsBatches is how many batches' news travels together under load.
	newsBatches = 4
	// maxUnsent is the most bytes waiting for a link that one dispatch explains.
	maxUnsent = 512 << 10
)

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
	request   *Request
	signature frost.Signature
	index     int // in the batch
	taken     bool
}

// news is a request's signature, for the parties that did not make it.
type news struct {
	request *Request
	members []ident.Peer // those who have been told; nil unless a batch has just made it
}

type outbox struct {
	parcels []*Parcel     // with entries that are open or taken; oldest first
	taken   int           // of all of them
	takenAt time.Duration // of the first of those
	whole   bool          // one of those parcels has no more to wait for
	news    []news
	newsAt  time.Duration
	sums    []told         // scratch
	results []wire.Outcome // scratch
}

// told is some of a batch's sums, on their way to its members.
type told struct {
	sums    wire.Sums
	members []ident.Peer
	rows    []*Request
}

// NewParcel begins the parcel of a batch of the given size.
func NewParcel(ticket wire.Ticket, members []ident.Peer, size int) *Parcel {
	return &Parcel{ticket: ticket, members: members, size: size, entries: make([]entry, 0, size)}
}

// Put adds the verified signature of the batch's request at the index. Indexes must rise.
func (p *Parcel) Put(index int, r *Request, signature frost.Signature, hint *wire.Points) {
	if p.entries = append(p.entries, entry{request: r, signature: signature, index: index}); !r.answered() {
		r.Call.Hint = hint
	}
}

// Signed publishes or offers the signatures of a parcel's requests.
// It returns the parties that had refused any of them.
func (t *Table) Signed(p *Parcel) (doubted ident.PartySet) {
	o, now := &t.outbox, t.Host.Now()
	p.madeAt, o.parcels = now, append(o.parcels, p)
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
		if doubted |= r.doubted; r.callerDecides() {
			r.Call.Offer = true
			t.answer(r, p.entries[i].signature, nil)
			r.state, r.offer, r.place = offered, p, i
			p.open++
		} else {
			t.awaitAcknowledgements(r)
		}
	}
	return doubted
}

func (o *outbox) take(p *Parcel, place int, now time.Duration) {
	if o.taken == 0 {
		o.takenAt = now
	}
	e := &p.entries[place]
	e.request.hold(e.signature)
	e.taken, p.taken, o.taken = true, p.taken+1, o.taken+1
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

// Publish sends the other parties their news, if that is due.
func (t *Table) Publish(spacing time.Duration) {
	o, now := &t.outbox, t.Host.Now()
	if len(o.news) > 0 && (now >= o.newsAt || len(o.news) >= wire.MaxBatch/2) {
		if spacing > 0 {
			o.newsAt = host.Next(now, newsBatches*spacing)
		}
		t.sendNews()
	}
}

// Flush sends all that the parties are owed.
func (t *Table) Flush() {
	t.outbox.newsAt = 0
	t.Tell(0)
	t.Publish(0)
}

// sendSums tells the members what has been taken since they were last told.
func (t *Table) sendSums() {
	o := &t.outbox
	for _, p := range o.parcels {
		if p.taken == 0 {
			continue
		}
		rows, nearer := make([]*Request, 0, p.taken), t.Judge.Nearer(p.members)
		first := append(slices.Clip(p.members), nearer...)
		sums := wire.Sums{Ticket: p.ticket, Signed: wire.NewBits(p.size), Sums: make([]frost.Share, 0, p.taken)}
		for i := range p.entries {
			if e := &p.entries[i]; e.taken {
				o.news, rows = append(o.news, news{e.request, first}), append(rows, e.request)
				sums.Signed.Set(e.index)
				sums.Sums, e.taken = append(sums.Sums, frost.Share(e.signature[len(frost.Share{}):])), false
			}
		}
		o.sums, o.taken, p.taken = append(o.sums, told{sums, p.members, rows}), o.taken-p.taken, 0
		for _, peer := range nearer {
			t.sendWhole(peer, rows)
		}
	}
	for group := range slices.Chunk(o.sums, wire.MaxBatch/8) {
		for _, l := range t.Links.All() {
			var sums []wire.Sums
			var rows []*Request
			for i := range group {
				if slices.Contains(group[i].members, l.Peer) {
					sums, rows = append(sums, group[i].sums), append(rows, group[i].rows...)
				}
			}
			if sums != nil {
				t.consign(l.Peer, &wire.Publish{Sums: sums}, rows)
			}
		}
	}
	clear(o.sums)
	o.sums, o.whole = o.sums[:0], false
}

func (t *Table) sendNews() {
	o := &t.outbox
	t.announce(o.news...)
	clear(o.news)
	o.news = o.news[:0]
}

// announce tells every party of the signatures that it did not make. One without the seat ignores them.
// A party that has likely died, or whose link is behind, is spared those that other parties have.
// Otherwise, the less it were used the more it would be sent, and it would never catch up.
func (t *Table) announce(all ...news) {
	now, punctual := t.Host.Now(), t.Judge.Punctual()
	for group := range slices.Chunk(all, wire.MaxBatch) {
		for _, l := range t.Links.All() {
			if !l.Alive(now) {
				continue
			}
			behind := t.Judge.Outage() && !punctual.Has(l.Peer.Party) || t.Host.Path(l.Peer).Unsent > maxUnsent
			if rows := lacking(group, l.Peer, behind); len(rows) > 0 {
				t.sendWhole(l.Peer, rows)
			}
		}
	}
	for _, n := range all {
		n.request.spread = true
		t.review(n.request)
	}
}

func (t *Table) sendWhole(to ident.Peer, rows []*Request) {
	o := &t.outbox
	o.results = outcomes(o.results[:0], rows, to.Party)
	t.consign(to, &wire.Publish{Outcomes: o.results}, rows)
}

// lacking is the requests whose news a party is to be sent.
func lacking(all []news, to ident.Peer, behind bool) (rows []*Request) {
	var members *ident.Peer // of the run of news that skip is for
	skip := false
	for i := range all {
		n := &all[i]
		if n.members == nil {
			members, skip = nil, n.request.holders.Has(to.Party)
		} else if members != &n.members[0] {
			members, skip = &n.members[0], behind || slices.Contains(n.members, to)
		}
		if !skip {
			rows = append(slices.Grow(rows, len(all)-i), n.request)
		}
	}
	return rows
}

func outcomes(dst []wire.Outcome, rows []*Request, to ident.Party) []wire.Outcome {
	for _, r := range rows {
		dst = append(dst, wire.Outcome{Subject: r.subject(), MessageHash: r.Call.MessageHash, Signature: r.signature, Tag: r.Call.Tags[to-1], HandedOver: r.unclaimed})
	}
	return dst
}
