// Package copying brings a party the signatures that its peers have and it lacks (rule 30), so
// that disks can be replaced one after another.
//
// A party pulls from each peer by itself, so one that lies or stalls holds up no other:
//
//  1. It has the peer list its stamps, each with a summary of its rows.
//  2. Where that is not the party's own summary, it fetches the peer's rows, a few at a time.
//  3. It stores those that it lacks, and goes on only once they are synced.
//
// The first pass covers every stamp, and the party is copying until it has ended with every peer. Nothing
// records how far it has come: after a restart, the stamps that were done have equal summaries. Later
// passes cover only stamps that the peer has closed since. They bring what was missed without a restart,
// which the next start would otherwise have to wait for.
//
// The steps of that are in pull.go and fetch.go, and the peer's side in serve.go. A row that one call is
// waiting for is sent unasked (push.go).
package copying

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Config is what a Copier is built from.
type Config struct {
	Host  host.Host
	Store *results.Store
	Peers ident.PartySet
	// Threshold is how many peers are sure to include an honest one.
	Threshold int
	// Reach returns the incarnation of a peer to copy from, if one answers, and the round trip to it.
	Reach func(ident.Party) (peer ident.Peer, roundTrip time.Duration, ok bool)
	// Trusts reports whether rows may be exchanged with an incarnation.
	Trusts func(ident.Peer) bool
	// Slowdown is how many times as slowly the copying is to go, for signing's sake.
	Slowdown func() float64
	// Memory is for telling which rows the party has, under the stamps that it is fetching.
	Memory int64
}

// Copier is one party's side of the copying. Its methods are steps.
type Copier struct {
	Config
	pulls    []*pull
	uncopied ident.PartySet
	losses   int // of the store, when the first passes began
	pace     pace
	serving  [ident.MaxParties + 1]serving
	pushed   [ident.MaxParties + 1]pushed

	// Copied counts the rows that it has stored.
	Copied uint64
}

// New returns a Copier, which starts at its first Tick.
func New(cfg Config) *Copier {
	c := &Copier{Config: cfg, uncopied: cfg.Peers}
	for party := range cfg.Peers.All() {
		c.pulls = append(c.pulls, &pull{Copier: c, party: party})
	}
	return c
}

// Uncopied is the peers that may have signatures which this party has lost, or missed while it was down.
func (c *Copier) Uncopied() ident.PartySet {
	if c.Store.Losses() != c.losses || !c.Store.Counted() {
		return c.Peers
	}
	return c.uncopied
}

// Tick follows the peers as they come and go, and asks again what has had no answer.
func (c *Copier) Tick() {
	if !c.Store.Counted() {
		return
	}
	if c.Store.Losses() != c.losses {
		c.losses = c.Store.Losses()
		c.uncopied = c.Peers
		for _, p := range c.pulls {
			p.restart(p.peer)
		}
	}
	for _, p := range c.pulls {
		p.tick()
		c.serve(p.party)
	}
}

// Receive takes a message of the copying.
func (c *Copier) Receive(from ident.Peer, message wire.Message) {
	if !c.Peers.Has(from.Party) {
		return
	}
	switch m := message.(type) {
	case *wire.ListStamps, *wire.FetchRows:
		c.serving[from.Party].asker = from
		c.serving[from.Party].question = m
		c.serve(from.Party)
	case *wire.StampList:
		if p := c.answered(from, m.Ticket, wire.TypeListStamps); p != nil {
			p.listed(m)
		}
	case *wire.Copy:
		if m.Ticket == 0 {
			c.takePushed(from, m)
		} else if p := c.answered(from, m.Ticket, wire.TypeFetchRows); p != nil {
			p.fetch.fetched(m)
		}
	}
}

// answered returns the pull that was waiting for this answer, or nil.
func (c *Copier) answered(from ident.Peer, ticket wire.Ticket, kind wire.Type) *pull {
	for _, p := range c.pulls {
		if p.peer == from && p.question != nil && p.question.Type() == kind && p.ticket == ticket {
			p.question = nil
			return p
		}
	}
	return nil
}

// recall calls known, perhaps at once, in a step in which the store can describe some stamps whole. If its disk does not allow that, it calls failed.
func (c *Copier) recall(stamps []ident.PanelID, known, failed func()) {
	c.Store.Recall(stamps, func(err error) {
		if err != nil || !c.Store.Counted() {
			failed()
			return
		}
		known()
	})
}

// The pace of all that a party reads and fetches for the copying, in both directions together.
const (
	rowTime = 5 * time.Microsecond // 200,000 rows a second, which is 15 MB of network and 21 MB of disk
	ownRead = time.Microsecond     // for a row that is read and not sent
	// leastTime is charged for any message, since one with rows costs a sync.
	leastTime = 4 * time.Millisecond
)

type pace struct{ freeAt time.Duration }

// paced calls do, perhaps at once, when the work that was charged before it has had its time.
func (c *Copier) paced(do func()) {
	wait := c.pace.freeAt - c.Host.Now()
	if wait <= 0 {
		do()
		return
	}
	c.Host.After(min(wait, time.Second), do)
}

func (c *Copier) charge(cost time.Duration) {
	cost = time.Duration(float64(cost) * c.Slowdown())
	c.pace.freeAt = max(c.pace.freeAt, c.Host.Now()) + cost
}
