// Package desk is a coordinator's side of making and finding keys. It carries the
// parties' messages, and believes nothing on the word of fewer than t of them.
package desk

import (
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/ask"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Desk is a coordinator's side of making and finding keys in one cell. It is a
// host.Machine, its methods are steps, and it keeps nothing that matters.
// Callbacks run exactly once, perhaps before the method returns.
type Desk struct {
	// Clients are those with a share of their own, here and in signing.
	Clients admit.Roll
	// Alive is the parties whose heartbeats come. Unless it is set, that is all that are linked.
	Alive func() ident.PartySet
	// AskLowest, if set, passes done, in a step, whether the two lowest cells both lack a key. It must not block.
	AskLowest func(key ident.Key, done func(absent bool))
	// Facts is what this process knows. Unless it is set, that is what this desk has heard.
	Facts *facts.Memo
	// Lowest is the cell that makes keys. Unless it is set, that never changes.
	Lowest func() ident.Cell

	host     host.Host
	manifest *manifest.Manifest // for the parties' cards, which no revision changes
	cluster  ident.Cluster
	cell     ident.Cell
	links    []ident.Peer // oldest first

	queued      []*order
	running     []*creation
	keysAtOnce  int
	spares      []*spareSet // oldest first
	sparesAfter time.Duration
	polls       ask.Book[*poll]

	ordering, asking admit.Pool // of labels and of questions under way
	comparing
	searches
}

// New returns the desk for one cell.
func New(h host.Host, m *manifest.Manifest, cell ident.Cell) *Desk {
	d := &Desk{
		host: h, manifest: m, cluster: m.Cluster(), cell: cell, polls: ask.Book[*poll]{},
		Clients: admit.Roll{}, Facts: new(facts.Memo), asking: admit.Pool{Size: maxPolls},
	}
	d.Alive, d.unasked = d.linked, map[ident.Key]*Search{}
	d.Lowest = func() ident.Cell { return m.Cells[0].Number }
	d.debts, d.began = map[ident.Peer]*debt{}, h.Now()
	d.Fit(ampleMemory)
	return d
}

// share is whose share a call takes.
func (d *Desk) share(a service.Approval) ident.Client {
	if a.Unproven {
		return admit.Strangers
	}
	return d.Clients.Share(a.Client)
}

// LinkUp implements host.Machine.
func (d *Desk) LinkUp(peer ident.Peer) {
	if d.serves(peer) && !slices.Contains(d.links, peer) {
		d.followNote()
		d.links = append(d.links, peer)
		d.demandTallies(peer)
	}
}

func (d *Desk) serves(peer ident.Peer) bool {
	return peer.Cell == d.cell && d.cluster.Everyone().Has(peer.Party)
}

// LinkDown implements host.Machine.
func (d *Desk) LinkDown(peer ident.Peer) {
	d.links = slices.DeleteFunc(d.links, func(p ident.Peer) bool { return p == peer })
	delete(d.debts, peer)
	d.spares = slices.DeleteFunc(d.spares, func(s *spareSet) bool { return slices.Contains(s.peers, peer) })
	for _, c := range slices.Clone(d.running) {
		if slices.Contains(c.peers, peer) {
			d.retry(c, fmt.Sprintf("party %d went away", peer.Party))
		}
	}
	d.polls.LinkDown(peer, nil)
}

// Receive implements host.Machine.
func (d *Desk) Receive(from ident.Peer, m wire.Message) {
	if !d.serves(from) {
		return
	}
	switch m := m.(type) {
	case *wire.RunReply:
		if d.NoteTallies(from, m.Tallies); !d.sparesReply(from, m) {
			d.runReply(from, m)
		}
	case *wire.KeyAnswer:
		d.takeAnswer(from, m)
	}
}

// linked is the set of parties that the desk has a link to.
func (d *Desk) linked() (set ident.PartySet) {
	for _, peer := range d.links {
		set = set.With(peer.Party)
	}
	return set
}

func refuse(code service.Code, format string, args ...any) *service.Refusal {
	return &service.Refusal{Code: code, Message: fmt.Sprintf(format, args...)}
}
