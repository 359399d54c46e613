// Package relay spreads every operator's newest policy to every node (rule 16),
// so that a host cannot hide one by cutting its own party's links.
//
// Nodes tell each other which versions they have, and fetch a later one from one
// peer at a time. A policy is signed, so it does not matter which peer that is.
package relay

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	// patience is how long a peer has to send a copy before the next is asked.
	patience = 500 * time.Millisecond
	// repeatEvery makes up for lost announcements.
	repeatEvery = 2 * time.Second
)

// Relay is one node's copies.
type Relay struct {
	host     host.Host
	manifest *manifest.Manifest
	adopted  func(*policy.Signed)
	topics   []topic // by party, less one
	peers    []*peer
}

// topic is one operator's policy.
type topic struct {
	newest *policy.Signed
	askAt  time.Duration
	asks   int
}

type peer struct {
	ident.Peer
	has    []uint64
	owes   ident.PartySet // copies that it was asked for
	tellAt time.Duration
	sent   [ident.MaxParties + 1]delivery
}

type delivery struct {
	version uint64
	at      time.Duration
}

// New starts a relay, which calls adopted with each policy later than it had.
func New(h host.Host, m *manifest.Manifest, adopted func(*policy.Signed)) *Relay {
	r := &Relay{host: h, manifest: m, adopted: adopted, topics: make([]topic, m.Cluster().Parties)}
	host.Every(h, patience, r.tend)
	return r
}

// Newest is the latest policy seen of a party's operator, or nil.
func (r *Relay) Newest(p ident.Party) *policy.Signed {
	if p < 1 || int(p) > len(r.topics) {
		return nil
	}
	return r.topics[p-1].newest
}

// All is the latest policy of every operator that has been heard of.
func (r *Relay) All() (held []*policy.Signed) {
	for _, t := range r.topics {
		if t.newest != nil {
			held = append(held, t.newest)
		}
	}
	return held
}

// Version is that of Newest, or zero.
func (r *Relay) Version(p ident.Party) uint64 {
	if s := r.Newest(p); s != nil {
		return s.Version()
	}
	return 0
}

// Adopt keeps a policy and passes it on, if it is later than any seen.
func (r *Relay) Adopt(s *policy.Signed) {
	if s.Version() <= r.Version(s.Party()) {
		return
	}
	t := &r.topics[s.Party()-1]
	t.newest, t.askAt = s, 0
	r.adopted(s)
	for _, p := range r.peers {
		r.tell(p, 0)
	}
}

// LinkUp takes any peer, of any cell.
func (r *Relay) LinkUp(id ident.Peer) {
	r.LinkDown(id)
	r.peers = append(r.peers, &peer{Peer: id})
	r.tell(r.peers[len(r.peers)-1], 0)
}

// LinkDown forgets a peer.
func (r *Relay) LinkDown(id ident.Peer) {
	r.peers = slices.DeleteFunc(r.peers, func(p *peer) bool { return p.Peer == id })
}

// Receive reports whether the message was one of the relay's.
func (r *Relay) Receive(from ident.Peer, message wire.Message) bool {
	if t := message.Type(); t != wire.TypePolicies && t != wire.TypePolicyCopy {
		return false
	}
	i := slices.IndexFunc(r.peers, func(p *peer) bool { return p.Peer == from })
	if i < 0 {
		return true
	}
	switch p := r.peers[i]; m := message.(type) {
	case *wire.Policies:
		p.has = m.Versions
		r.give(p, m.Wanted)
		r.fetch()
	case *wire.PolicyCopy:
		r.take(p, m)
	}
	return true
}

func (r *Relay) tend() {
	r.fetch()
	for _, p := range r.peers {
		if r.host.Now() >= p.tellAt {
			r.tell(p, 0)
		}
	}
}

func (r *Relay) tell(p *peer, wanted ident.PartySet) {
	m := &wire.Policies{Versions: make([]uint64, len(r.topics)), Wanted: wanted}
	for i := range m.Versions {
		m.Versions[i] = r.Version(ident.Party(i + 1))
	}
	p.tellAt, p.owes = r.host.Now()+repeatEvery, p.owes|wanted
	r.host.Send(p.Peer, m)
}

// fetch goes round the peers that claim a later version, so a liar costs one turn.
func (r *Relay) fetch() {
	for i := range r.topics {
		t, party := &r.topics[i], ident.Party(i+1)
		if r.host.Now() < t.askAt {
			continue
		}
		var ahead []*peer
		for _, p := range r.peers {
			if i < len(p.has) && p.has[i] > r.Version(party) {
				ahead = append(ahead, p)
			}
		}
		if len(ahead) > 0 {
			r.tell(ahead[t.asks%len(ahead)], ident.PartySet(0).With(party))
			t.askAt, t.asks = r.host.Now()+patience, t.asks+1
		}
	}
}

func (r *Relay) give(p *peer, wanted ident.PartySet) {
	for party := range (wanted & r.manifest.Cluster().Everyone()).All() {
		s, last := r.Newest(party), &p.sent[party]
		if s != nil && (s.Version() > last.version || r.host.Now()-last.at >= patience/2) {
			*last = delivery{s.Version(), r.host.Now()}
			r.host.Send(p.Peer, &wire.PolicyCopy{Party: party, Signed: s.Bytes()})
		}
	}
}

// take checks a copy outside the step, since a large one takes tens of milliseconds.
func (r *Relay) take(p *peer, m *wire.PolicyCopy) {
	if !p.owes.Has(m.Party) {
		return
	}
	p.owes = p.owes.Without(m.Party)
	var signed *policy.Signed
	r.host.Work(host.Refill, func() { signed, _ = policy.Parse(r.manifest, m.Party, m.Signed) }, func() {
		if signed != nil {
			r.Adopt(signed)
		}
	})
}
