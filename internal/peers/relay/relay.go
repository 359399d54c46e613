// Package relay spreads every operator's newest policy, and the manifest's revisions,
// successors and retirement, to every node (rule 27), so that a host cannot hide one by cutting
// its own party's links or by restoring its disk.
//
// Nodes list what they have to each other, and fetch what they lack from one peer at a
// time. The files are signed, so it does not matter which peer that is. Only a whole
// file counts: what a peer merely lists is kept with that peer, and goes with its link.
//
// The files, in a party's data directory:
//
//   - policies/N (version 1): party N's latest policy. If lost or damaged: fetched from a peer.
//   - policies/earlier (version 1): in a successor, those of the epoch before, until that is retired, and which of
//     the party's own grants they bind. If lost or damaged: the same.
//   - policies/manifests (version 1): the latest revision, any rival that removes more, the last that
//     lists the party's cell, and the epoch's successor and retirement. If lost or damaged: the same.
package relay

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/ask"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	// patience is how long a peer has to send a copy before the next is asked.
	patience = 500 * time.Millisecond
	// repeatEvery makes up for lost listings.
	repeatEvery = 2 * time.Second
)

// A topic is a party's number, for its policy, or one of these.
const (
	manifests ident.Party = 0
	earlier   ident.Party = ident.MaxParties // plus a party's number, for its policy in the epoch before
	topics                = earlier + ident.MaxParties + 1
)

// Relay is one node's copies.
type Relay struct {
	// Revised, if set, is called when the history has changed.
	Revised func()
	// Acknowledge, if set, answers a challenge.
	Acknowledge func(policy.Challenge) []byte

	host    host.Host
	epoch   *manifest.Manifest
	adopted func(*policy.Signed)

	policies [ident.MaxParties + 1]*policy.Signed
	history  manifest.History
	examined map[ident.Edition]bool // valid manifests, kept or not
	has      policy.Holding
	earlier  []*policy.Signed // party p's at index p-1, or nil; empty unless there is a source

	freezes      ident.Edition
	freezeWeight uint64

	askAt   [topics]time.Duration
	probeAt time.Duration
	turns   uint64 // numbers each question
	peers   []*peer
	level   map[ident.Cell]ident.PartySet
	polls   ask.Book[*poll]
}

type peer struct {
	ident.Peer
	has     *policy.Holding // nil until it has said
	earlier []ident.Edition
	level   bool
	tellAt  time.Duration
	owes    [topics]bool
	sent    [topics]delivery
	errand
}

type delivery struct {
	edition ident.Edition
	at      time.Duration
}

// New starts a relay, which calls adopted, unless that is nil, with each policy later than it had.
func New(h host.Host, m *manifest.Manifest, adopted func(*policy.Signed)) *Relay {
	r := &Relay{
		host: h, epoch: m, adopted: adopted, history: manifest.NewHistory(m), level: map[ident.Cell]ident.PartySet{}, polls: ask.Book[*poll]{},
		has: policy.Holding{Manifests: []ident.Edition{m.Edition()}}, examined: map[ident.Edition]bool{m.Edition(): true},
	}
	if source := m.Source(); source != nil && !m.Retired {
		r.earlier = make([]*policy.Signed, len(source.Parties))
	}
	host.Every(h, patience, r.tend)
	return r
}

// Newest is the latest policy seen of a party's operator, or nil.
func (r *Relay) Newest(p ident.Party) *policy.Signed {
	if int(p) >= len(r.policies) {
		return nil
	}
	return r.policies[p]
}

// All is the latest policy of every operator that has been heard of.
func (r *Relay) All() []*policy.Signed {
	return slices.DeleteFunc(slices.Clone(r.policies[:]), func(s *policy.Signed) bool { return s == nil })
}

// Source is the epoch that this one took its keys from, or nil if there is none or it is retired.
func (r *Relay) Source() *manifest.Manifest {
	if r.earlier == nil {
		return nil
	}
	return r.epoch.Source()
}

// Earlier is All for that epoch.
func (r *Relay) Earlier() []*policy.Signed {
	return slices.DeleteFunc(slices.Clone(r.earlier), func(s *policy.Signed) bool { return s == nil })
}

// Listed reports whether t of this epoch's policies name a client.
func (r *Relay) Listed(client ident.Client) bool {
	naming := 0
	for _, s := range r.policies {
		if s != nil && s.Client(client) != nil {
			naming++
		}
	}
	return naming >= r.epoch.Threshold
}

// Version is that of Newest, or zero.
func (r *Relay) Version(p ident.Party) uint64 {
	if s := r.Newest(p); s != nil {
		return s.Version()
	}
	return 0
}

// History is what has been seen of the manifest.
func (r *Relay) History() manifest.History { return r.history }

// Examined reports whether the relay has had that manifest.
func (r *Relay) Examined(e ident.Edition) bool { return r.examined[e] }

// Level is the parties of a cell that have given a listing of which the relay has every file.
// Links do not outlive a process, so each gave it after the relay started.
func (r *Relay) Level(cell ident.Cell) ident.PartySet { return r.level[cell] }

// Outbid reports whether a party lists a policy of its own that has lost to a rival of the same version.
func (r *Relay) Outbid(id ident.Peer) bool {
	p := r.find(id)
	if p == nil || p.has == nil {
		return false
	}
	listed, known := p.has.Policies[id.Party], r.has.Policies[id.Party]
	return listed.Version == known.Version && listed.Compare(known) < 0
}

// Adopt keeps a policy and passes it on, if it is of this epoch or its source, and later than any seen.
func (r *Relay) Adopt(s *policy.Signed) {
	switch party := s.Party(); {
	case s.Of(r.epoch) && s.Edition().Compare(r.has.Policies[party]) > 0:
		r.policies[party], r.has.Policies[party], r.askAt[party] = s, s.Edition(), 0
	case s.Of(r.Source()) && s.Edition().Compare(editionOf(r.earlier[party-1])) > 0:
		r.earlier[party-1], r.askAt[earlier+party] = s, 0
	default:
		return
	}
	if r.adopted != nil {
		r.adopted(s)
	}
	r.announce()
}

func editionOf(s *policy.Signed) ident.Edition {
	if s == nil {
		return ident.Edition{}
	}
	return s.Edition()
}

// parse reads the policy of a topic. It may be called outside a step.
func (r *Relay) parse(topic ident.Party, signed []byte) (*policy.Signed, error) {
	if topic > earlier { // which was asked for, so there is such an epoch
		return policy.Parse(r.epoch.Source(), topic-earlier, signed)
	}
	return policy.Parse(r.epoch, topic, signed)
}

// AdoptManifest keeps a signed manifest and passes it on, if it adds to the history.
func (r *Relay) AdoptManifest(m *manifest.Manifest) {
	if !r.history.Concerns(m) {
		return
	}
	var kept bool
	r.examined[m.Edition()], r.askAt[manifests] = true, 0
	if r.history, kept = r.history.With(m); !kept {
		return
	}
	if r.earlier != nil && r.history.InForce().Retired {
		r.earlier = nil
	}
	if r.has.Manifests = manifest.Editions(r.history.Files()); r.Revised != nil {
		r.Revised()
	}
	r.announce()
}

// NoteSucceeded tells the peers that this party has a successor's manifest on its disk.
func (r *Relay) NoteSucceeded() {
	if !r.has.Succeeded {
		r.has.Succeeded = true
		r.announce()
	}
}

// SetFreezes changes what the listings say of this node's freezes, and tells its peers.
func (r *Relay) SetFreezes(head ident.Edition, weight uint64) {
	r.freezes = head
	r.freezeWeight = weight
	r.announce()
}

// Succeeded reports whether a party of some cell is linked, and has said that.
func (r *Relay) Succeeded(cell ident.Cell, party ident.Party) bool {
	return slices.ContainsFunc(r.peers, func(p *peer) bool { return p.Cell == cell && p.Party == party && p.has != nil && p.has.Succeeded })
}

func (r *Relay) announce() {
	for _, p := range r.peers {
		r.tell(p, wire.Listing{})
	}
}

func (r *Relay) find(id ident.Peer) *peer {
	if i := slices.IndexFunc(r.peers, func(p *peer) bool { return p.Peer == id }); i >= 0 {
		return r.peers[i]
	}
	return nil
}

// LinkUp takes any peer, of any cell.
func (r *Relay) LinkUp(id ident.Peer) {
	r.LinkDown(id)
	r.peers = append(r.peers, &peer{Peer: id, errand: newErrand(r.turns)})
	r.tell(r.peers[len(r.peers)-1], wire.Listing{})
}

// LinkDown forgets a peer.
func (r *Relay) LinkDown(id ident.Peer) {
	r.peers = slices.DeleteFunc(r.peers, func(p *peer) bool { return p.Peer == id })
	r.polls.LinkDown(id, nil)
}

// Receive reports whether the message was one of the relay's.
func (r *Relay) Receive(from ident.Peer, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Listing:
		if p := r.find(from); p != nil {
			r.takeListing(p, m)
		}
	case *wire.PolicyCopy:
		if m.Echo != 0 {
			r.takeEcho(from, m.Echo)
		} else if m.Party != manifests && r.collect(from, m.Party) {
			examine(r, func() (*policy.Signed, error) { return r.parse(m.Party, m.Signed) }, r.Adopt)
		}
	case *wire.ManifestCopy:
		if r.collect(from, manifests) {
			examine(r, func() (*manifest.Manifest, error) { return manifest.Parse(m.Text) }, r.AdoptManifest)
		}
	case *wire.Challenge:
		if r.Acknowledge != nil {
			r.host.Send(from, &wire.Acknowledgement{Ticket: m.Ticket, Signed: r.Acknowledge(m.Fresh)})
		}
	case *wire.Acknowledgement:
		r.takeAcknowledgement(from, m)
	default:
		return false
	}
	return true
}

func (r *Relay) takeListing(p *peer, m *wire.Listing) {
	if p.has, p.earlier = &m.Has, m.Earlier; m.Ask {
		r.tell(p, wire.Listing{})
	}
	r.give(p, m)
	if r.noteLevel(p) { // fetch looks at every peer, and each repeats its listing
		r.fetch()
	}
}

// collect reports whether a peer was asked for a copy, and takes that as given.
func (r *Relay) collect(from ident.Peer, topic ident.Party) (owed bool) {
	if p := r.find(from); p != nil && int(topic) < len(p.owes) {
		owed, p.owes[topic] = p.owes[topic], false
		p.settle(p.asked[topic])
	}
	return owed
}

// examine checks a copy outside the step, since a large one takes tens of milliseconds.
func examine[File any](r *Relay, parse func() (File, error), adopt func(File)) {
	var file File
	var err error
	r.host.Work(host.Refill, func() { file, err = parse() }, func() {
		if err != nil {
			return
		}
		adopt(file)
		for _, p := range r.peers {
			r.noteLevel(p)
		}
		r.fetch()
	})
}

func (r *Relay) tend() {
	r.fetch()
	for _, p := range r.peers {
		if r.noteLevel(p); p.has == nil || r.host.Now() >= p.tellAt {
			r.tell(p, wire.Listing{})
		}
	}
}

// tell sends the listing, with what m asks for.
func (r *Relay) tell(p *peer, m wire.Listing) {
	m.Has, m.Ask, p.tellAt = r.has, p.has == nil, r.host.Now()+repeatEvery
	for _, s := range r.earlier {
		m.Earlier = append(m.Earlier, editionOf(s))
	}
	m.Freezes = r.freezes
	m.FreezeWeight = r.freezeWeight
	r.host.Send(p.Peer, &m)
}

// lacks returns a file of one topic that a peer lists and the relay has not had, or zero.
func (r *Relay) lacks(p *peer, topic ident.Party) ident.Edition {
	switch {
	case p.has == nil:
	case topic == manifests:
		if i := slices.IndexFunc(p.has.Manifests, func(e ident.Edition) bool { return !r.examined[e] }); i >= 0 {
			return p.has.Manifests[i]
		}
	case topic > earlier:
		if i := int(topic - earlier - 1); i < min(len(p.earlier), len(r.earlier)) && p.earlier[i].Compare(editionOf(r.earlier[i])) > 0 {
			return p.earlier[i]
		}
	case int(topic) <= len(r.epoch.Parties) && p.has.Policies[topic].Compare(r.has.Policies[topic]) > 0:
		return p.has.Policies[topic]
	}
	return ident.Edition{}
}

// noteLevel reports whether the peer lists a file that the relay has not had.
func (r *Relay) noteLevel(p *peer) (ahead bool) {
	if p.has == nil {
		return false
	}
	for topic := range topics {
		if r.lacks(p, topic).Version != 0 {
			return true
		}
	}
	if p.level = true; p.IsParty() {
		r.level[p.Cell] = r.level[p.Cell].With(p.Party)
	}
	return false
}

// HasAllOf reports whether the relay has every file of some listing that came over a link.
func (r *Relay) HasAllOf(id ident.Peer) bool {
	p := r.find(id)
	return p != nil && p.level
}

func (r *Relay) give(p *peer, asked *wire.Listing) {
	for party := range (asked.Wanted & r.epoch.Cluster().Everyone()).All() {
		if s := r.policies[party]; s != nil && r.due(&p.sent[party], s.Edition()) {
			r.host.Send(p.Peer, &wire.PolicyCopy{Party: party, Signed: s.Bytes()})
		}
	}
	for _, s := range r.earlier {
		if s != nil && asked.WantedEarlier.Has(s.Party()) && r.due(&p.sent[earlier+s.Party()], s.Edition()) {
			r.host.Send(p.Peer, &wire.PolicyCopy{Party: earlier + s.Party(), Signed: s.Bytes()})
		}
	}
	// Manifests have no order in which a peer must ask, so each one waits its turn.
	if i := slices.Index(r.has.Manifests, asked.WantedManifest); i >= 0 && r.due(&p.sent[manifests], r.has.Manifests[0]) {
		r.host.Send(p.Peer, &wire.ManifestCopy{Text: r.history.Files()[i].Bytes()})
	}
	if asked.Echo != 0 {
		r.host.Send(p.Peer, &wire.PolicyCopy{Echo: asked.Echo})
	}
}

// due keeps a peer from drawing the same large file again and again.
func (r *Relay) due(last *delivery, e ident.Edition) bool {
	if e == last.edition && r.host.Now()-last.at < patience/2 {
		return false
	}
	*last = delivery{e, r.host.Now()}
	return true
}
