// Package freezing is a coordinator's side of freezing keys in one cell (rule 36).
package freezing

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	// patience is how long a poll waits for parties that are linked and silent.
	patience = time.Second
	// grace is how much longer a change that is done waits, since each further party makes it withstand one more host.
	grace = 250 * time.Millisecond
)

// Desk puts each step to all the linked parties of a cell. Its methods are steps, and each calls done once.
type Desk struct {
	host    host.Host
	epoch   *manifest.Manifest
	cell    ident.Cell
	parties func() []ident.Peer
	polls   map[wire.Ticket]*poll
}

// New returns a desk with no call under way.
func New(h host.Host, epoch *manifest.Manifest, cell ident.Cell, parties func() []ident.Peer) *Desk {
	return &Desk{host: h, epoch: epoch, cell: cell, parties: parties, polls: map[wire.Ticket]*poll{}}
}

type poll struct {
	// hear takes a party's reply, unless that is a refusal, and reports whether there are enough.
	hear  func(ident.Party, *wire.FreezeReply) bool
	grace time.Duration
	done  func(*service.Refusal)

	awaited  []ident.Peer
	heard    ident.PartySet
	refusals [ident.MaxParties + 1]*wire.FreezeReply
	enough   bool
}

// Read passes done the states on which t parties agree.
func (d *Desk) Read(q *freeze.Query, a *service.Approval, done func(service.Shown, *service.Refusal)) {
	said := map[ident.Digest]service.Shown{}
	var last service.Shown
	d.start(wire.FreezeCall{Step: wire.FreezeRead, Request: codec.Append(nil, q.Fields)}, a, &poll{
		hear: func(p ident.Party, m *wire.FreezeReply) bool {
			digest := m.States.Digest(d.epoch.Cluster().ID, q)
			last = service.Shown{States: m.States, By: said[digest].By}
			enough := d.collect(freeze.Shown, digest, &last.By, d.epoch.Threshold)(p, m)
			said[digest] = last
			return enough
		},
		done: func(no *service.Refusal) { done(last, no) },
	})
}

// Certify passes done the change with t parties' signatures.
func (d *Desk) Certify(ch *freeze.Change, a *service.Approval, done func(*freeze.Record, *service.Refusal)) {
	r := &freeze.Record{Change: *ch, Epoch: d.epoch.Cluster().ID}
	d.start(wire.FreezeCall{Step: wire.FreezeCertify, Request: codec.Append(nil, ch.Fields)}, a, &poll{
		hear: d.collect(freeze.Certified, r.ID(), &r.Certificate, d.epoch.Threshold),
		done: func(no *service.Refusal) { done(r, no) },
	})
}

// Store gives every party the record, and succeeds once every lane has one that has synced it.
func (d *Desk) Store(r *freeze.Record, done func(service.Changed, *service.Refusal)) {
	var result service.Changed
	cluster := d.epoch.Cluster()
	d.start(wire.FreezeCall{Step: wire.FreezeStore, Records: [][]byte{codec.Append(nil, r.Fields)}}, new(service.Approval), &poll{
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

func (d *Desk) start(m wire.FreezeCall, a *service.Approval, p *poll) {
	m.Ticket = host.NewTicket(d.host)
	m.Client = a.Client
	p.awaited = d.parties()
	d.polls[m.Ticket] = p
	for _, peer := range p.awaited {
		m.Tag = a.Tags[peer.Party-1]
		d.host.Send(peer, &m)
	}
	if len(p.awaited) == 0 {
		d.finish(m.Ticket)
		return
	}
	d.finishAfter(patience, m.Ticket)
}

// Receive takes a party's reply.
func (d *Desk) Receive(from ident.Peer, m *wire.FreezeReply) {
	p := d.polls[m.Ticket]
	if p == nil || !slices.Contains(p.awaited, from) {
		return
	}
	p.awaited = slices.DeleteFunc(p.awaited, func(peer ident.Peer) bool { return peer == from })
	p.heard = p.heard.With(from.Party)
	if m.Verdict != wire.FreezeDone {
		p.refusals[from.Party] = m
	} else if p.hear(from.Party, m) && !p.enough {
		p.enough = true
		d.finishAfter(p.grace, m.Ticket)
	}
	if len(p.awaited) == 0 {
		d.finish(m.Ticket)
	}
}

// LinkDown waits no more for a party.
func (d *Desk) LinkDown(peer ident.Peer) {
	for _, ticket := range slices.Sorted(maps.Keys(d.polls)) {
		d.Receive(peer, &wire.FreezeReply{Ticket: ticket, Verdict: wire.FreezeLater, Detail: "its link was lost"})
	}
}

func (d *Desk) finishAfter(wait time.Duration, ticket wire.Ticket) {
	if wait == 0 {
		d.finish(ticket)
		return
	}
	d.host.After(wait, func() { d.finish(ticket) })
}

func (d *Desk) finish(ticket wire.Ticket) {
	p := d.polls[ticket]
	if p == nil {
		return
	}
	delete(d.polls, ticket)
	if p.enough {
		p.done(nil)
		return
	}
	p.done(d.refusal(p))
}

var finalCodes = map[wire.FreezeVerdict]service.Code{
	wire.FreezeDenied: service.Denied, wire.FreezeNoKey: service.UnknownKey, wire.FreezeOvertaken: service.Conflict,
}

// refusal is final only if t parties agree, since fewer might all be lying.
func (d *Desk) refusal(p *poll) *service.Refusal {
	var reason string
	for party, m := range p.refusals {
		if m == nil {
			continue
		}
		alike := count(p.refusals[:], func(other *wire.FreezeReply) bool { return other != nil && other.Verdict == m.Verdict })
		if code, final := finalCodes[m.Verdict]; final && alike >= d.epoch.Threshold {
			return &service.Refusal{Code: code, Message: strings.ToValidUTF8(m.Detail, "")}
		}
		reason = cmp.Or(reason, fmt.Sprintf("party %d says %q", party, m.Detail))
	}
	if unheard := d.epoch.Cluster().Everyone() &^ p.heard; unheard != 0 {
		reason = cmp.Or(reason, fmt.Sprintf("parties %v have not answered", unheard))
	}
	return &service.Refusal{Code: service.Retry, Message: fmt.Sprintf("too few parties of cell %d agree: %s", d.cell, cmp.Or(reason, "they are merging their freezes"))}
}

func count[T any](all []T, match func(T) bool) (n int) {
	for _, one := range all {
		if match(one) {
			n++
		}
	}
	return n
}
