// Package freezing is a coordinator's side of freezing keys in one cell (rule 36).
package freezing

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/ask"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	// patience is how long a call's polls wait, in all, for parties that are alive.
	patience = service.FreezePatience
	// Once its call is hurryAfter old, a poll waits only for answers that can come and matter, as it finds every watchEvery.
	hurryAfter, watchEvery = 600 * time.Millisecond, 50 * time.Millisecond
	// grace is how much longer a change that is done waits, since each further party makes it withstand one more host.
	grace = 250 * time.Millisecond
)

// Desk puts each step to all the linked parties of a cell. Its methods are steps, and each calls done once.
type Desk struct {
	// Clients are those with a share of their own.
	Clients admit.Roll
	// Alive is the parties whose heartbeats come. Unless it is set, that is all.
	Alive func() ident.PartySet
	// DoubtKeys, if set, returns any refusal that takes the place of the parties' word that a key is unknown.
	DoubtKeys func() *service.Refusal

	host    host.Host
	epoch   *manifest.Manifest
	cell    ident.Cell
	parties func() []ident.Peer
	polls   ask.Book[*poll]
	room    admit.Pool // for what they cost the parties
}

// New returns a desk with no call under way.
func New(h host.Host, epoch *manifest.Manifest, cell ident.Cell, parties func() []ident.Peer) *Desk {
	return &Desk{
		Clients: admit.Roll{}, Alive: epoch.Cluster().Everyone,
		host: h, epoch: epoch, cell: cell, parties: parties, polls: ask.Book[*poll]{}, room: admit.Pool{Size: wire.FreezeQuota},
	}
}

// Call is the client's call that a step belongs to.
type Call struct {
	service.Approval
	Age     time.Duration     // that its earlier steps took, in any cell
	Reserve time.Duration     // of the rest of its time, for other cells
	Taken   freeze.Signatures // a successor's word that it has synced the record to be stored, if that is known
}

type poll struct {
	ask.Poll
	// hear takes a party's reply, unless that is a refusal, and reports whether there are enough.
	hear  func(ident.Party, *wire.FreezeReply) bool
	grace time.Duration
	done  func(*service.Refusal)

	targets  int // whose keys a party must have
	heard    ident.PartySet
	agreed   ident.PartySet // those that did not refuse
	refusals [ident.MaxParties + 1]*wire.FreezeReply
	enough   bool
}

// Read passes done the states on which t parties agree.
func (d *Desk) Read(q *freeze.Query, call *Call, done func(service.Shown, *service.Refusal)) {
	said := map[ident.Digest]service.Shown{}
	var last service.Shown
	var reasons [ident.MaxParties + 1][]string
	d.start(wire.FreezeCall{Step: wire.FreezeRead, Request: codec.Append(nil, q.Fields), Challenge: call.Challenge}, call, &poll{
		targets: len(q.Targets),
		hear: func(p ident.Party, m *wire.FreezeReply) bool {
			digest := m.States.Digest(d.epoch.Cluster().ID, q)
			clock := freeze.Clock{Party: p, UnixMilli: m.Clock, Signature: m.Timed}
			others := slices.DeleteFunc(said[digest].Clocks, func(c freeze.Clock) bool { return c.Party == p }) // it may have a clone
			last = service.Shown{States: m.States, By: said[digest].By, Clocks: append(others, clock)}
			enough := d.collect(freeze.Shown, digest, &last.By, d.epoch.Threshold)(p, m)
			said[digest], reasons[p] = last, m.Reasons
			return enough
		},
		done: func(no *service.Refusal) {
			last.Reasons = commonReasons(&reasons, last.By.Present(), len(last.States))
			done(last, no)
		},
	})
}

// commonReasons gives each target the reason that over half of some parties give, or none.
func commonReasons(said *[ident.MaxParties + 1][]string, parties ident.PartySet, targets int) map[int]string {
	common, votes := map[int]string{}, map[string]int{}
	for i := range targets {
		clear(votes)
		for p := range parties.All() {
			if i < len(said[p]) {
				if votes[said[p][i]]++; 2*votes[said[p][i]] > parties.Len() {
					common[i] = said[p][i]
				}
			}
		}
	}
	return common
}

// Certify passes done the change with t parties' signatures.
func (d *Desk) Certify(ch *freeze.Change, call *Call, done func(*freeze.Record, *service.Refusal)) {
	r := &freeze.Record{Change: *ch, Epoch: d.epoch.Cluster().ID}
	d.start(wire.FreezeCall{Step: wire.FreezeCertify, Request: codec.Append(nil, ch.Fields)}, call, &poll{
		targets: len(ch.Targets),
		hear:    d.collect(freeze.Certified, r.ID(), &r.Certificate, d.epoch.Threshold),
		done:    func(no *service.Refusal) { done(r, no) },
	})
}

// Store gives every party the record, and succeeds once every lane has one that has synced it.
func (d *Desk) Store(r *freeze.Record, call *Call, done func(service.Changed, *service.Refusal)) {
	var result service.Changed
	cluster := d.epoch.Cluster()
	m := wire.FreezeCall{Step: wire.FreezeStore, Records: [][]byte{codec.Append(nil, r.Fields)}}
	if call.Taken.Present() != 0 {
		m.Taken = call.Taken[:]
	}
	d.start(m, call, &poll{
		hear:  d.collect(freeze.Synced, r.ID(), &result.Synced, policy.Revokers(cluster)),
		grace: grace,
		done: func(no *service.Refusal) {
			result.Withstands = policy.Withstands(cluster, result.Synced.Present().Len())
			done(result, no)
		},
	})
}

func (d *Desk) collect(s freeze.Statement, id ident.Digest, into *freeze.Signatures, needed int) func(ident.Party, *wire.FreezeReply) bool {
	return func(p ident.Party, m *wire.FreezeReply) bool {
		if s.By(d.epoch, p, id, m.Signature) {
			into[p-1] = m.Signature
		}
		return into.Present().Len() >= needed
	}
}

func (d *Desk) start(m wire.FreezeCall, call *Call, p *poll) {
	share, cost := d.Clients.Share(call.Client), m.Cost()
	if call.Unproven && m.Step != wire.FreezeStore { // a certificate is proof
		share = admit.Strangers
	}
	if !d.room.Take(share, cost) {
		p.done(&service.Refusal{Code: service.Retry, Message: "too many calls about freezes are in flight"})
		return
	}
	d.polls.Ask(d.host, p, d.parties(), max(patience-call.Age-call.Reserve, watchEvery), func(t wire.Ticket, peer ident.Peer) wire.Message {
		m.Ticket, m.Client, m.Tag = t, call.Client, call.Tags[peer.Party-1]
		return &m
	}, func() {
		if d.room.Give(share, cost); !p.enough {
			p.done(d.refusal(p))
			return
		}
		d.Clients.Accept(call.Client)
		p.done(nil)
	})
	p.Watch(max(hurryAfter-call.Age, watchEvery), watchEvery, func() bool { return d.undecided(p) })
}

// undecided reports whether a party that is alive owes an answer, and the answers that are owed could still give more than a retry.
func (d *Desk) undecided(p *poll) bool {
	most := p.agreed.Len()
	for verdict := range finalCodes {
		if p.alike(verdict) >= d.epoch.Threshold {
			return false
		}
		most = max(most, p.alike(verdict))
	}
	return p.Awaited()&d.Alive() != 0 && most+p.Awaited().Len() >= d.epoch.Threshold
}

// alike counts the parties that have refused with a verdict.
func (p *poll) alike(verdict wire.FreezeVerdict) (parties int) {
	for _, m := range p.refusals {
		if m != nil && m.Verdict == verdict {
			parties++
		}
	}
	return parties
}

// Receive takes a party's reply.
func (d *Desk) Receive(from ident.Peer, m *wire.FreezeReply) {
	d.polls.Hear(m.Ticket, from, func(p *poll) { p.take(from.Party, m) })
}

// LinkDown waits no more for a party.
func (d *Desk) LinkDown(peer ident.Peer) {
	d.polls.LinkDown(peer, func(p *poll) {
		p.take(peer.Party, &wire.FreezeReply{Verdict: wire.FreezeLater, Detail: "its link was lost"})
	})
}

func (p *poll) take(from ident.Party, m *wire.FreezeReply) {
	p.heard = p.heard.With(from)
	if m.Verdict != wire.FreezeDone {
		p.refusals[from] = m
		return
	}
	if p.agreed = p.agreed.With(from); !p.hear(from, m) || p.enough {
		return
	}
	if p.enough = true; p.grace == 0 {
		p.End()
		return
	}
	p.EndAfter(p.grace)
}

var finalCodes = map[wire.FreezeVerdict]service.Code{
	wire.FreezeDenied: service.Denied, wire.FreezeNoKey: service.UnknownKey, wire.FreezeOvertaken: service.Conflict,
}

// lacking names the targets whose keys too few parties have, so that the caller can send the others apart.
func (d *Desk) lacking(p *poll) string {
	var lacked []*big.Int
	for _, m := range p.refusals {
		if m != nil && len(m.Lacked) > 0 {
			lacked = append(lacked, new(big.Int).SetBytes(m.Lacked))
		}
	}
	return service.Lacking(p.targets, func(i int) bool {
		holders := p.agreed.Len()
		for _, bits := range lacked {
			holders += 1 - int(bits.Bit(i))
		}
		return holders < d.epoch.Threshold
	})
}

// refusal is final only if t parties agree, since fewer might all be lying.
func (d *Desk) refusal(p *poll) *service.Refusal {
	var reason string
	lacking := d.lacking(p)
	if lacking != "" {
		reason = "this cell " + service.LacksKey + "s that the call names, or not yet" + lacking
	}
	for party, m := range p.refusals {
		if m == nil {
			continue
		}
		if code, final := finalCodes[m.Verdict]; final && p.alike(m.Verdict) >= d.epoch.Threshold {
			if code == service.UnknownKey && d.DoubtKeys != nil && d.DoubtKeys() != nil {
				doubt := *d.DoubtKeys()
				doubt.Message = "this cell " + service.LacksKey + "s that the call names, but " + doubt.Message + lacking
				return &doubt
			}
			return &service.Refusal{Code: code, Message: strings.ToValidUTF8(m.Detail, "") + lacking}
		}
		reason = cmp.Or(reason, fmt.Sprintf("party %d says %q", party, m.Detail))
	}
	if unheard := d.epoch.Cluster().Everyone() &^ p.heard; unheard != 0 {
		reason = cmp.Or(reason, fmt.Sprintf("parties %v have not answered", unheard))
	}
	return &service.Refusal{Code: service.Retry, Message: fmt.Sprintf("too few parties of cell %d agree: %s", d.cell, cmp.Or(reason, "they are merging their freezes"))}
}
