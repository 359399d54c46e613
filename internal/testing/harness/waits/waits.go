// Package waits checks, from outside, that no process releases a share before
// its peers have confirmed that it may.
//
// A share needs a receipt for its batch from each other seat of its lane, which
// must seat this very incarnation (rule 8). If its nonce was born anywhere but in
// that lane, the same incarnation must have had a quorum of receipts for drawing
// it into that lane (rule 5), even to offer it. This is asked of every process, so it covers those
// that were restored, wiped or forked.
package waits

import (
	"fmt"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Result is what a checker has seen so far.
type Result struct {
	Batches  int64    `json:"batches_checked"`
	Early    int64    `json:"batches_released_early"`
	Examples []string `json:"examples,omitempty"`
}

// Checker is safe for concurrent use, and keeps no reference to messages.
type Checker struct {
	cluster ident.Cluster

	mu          sync.Mutex
	result      Result
	lanes       map[ident.PanelID]*ident.Panel
	claims, old map[claimKey]*claim
	drawn       map[draw]bool
	offered     map[ident.Block]ident.PanelID // the lane of each stored block that was leased
}

type claimKey struct {
	process ident.Peer
	ticket  wire.Ticket
}

// claim is a spend that a process was sent, or a draw that it asked for.
type claim struct {
	lane     ident.PanelID
	spans    []ident.Span // of a draw
	receipts []receipt
}

type receipt struct {
	issuer  ident.Peer
	kind    wire.ClaimKind
	panel   ident.PanelID
	digest  ident.Digest
	granted wire.Bits
}

type draw struct {
	process ident.Peer
	lane    ident.PanelID
	block   ident.Block
}

// maxClaims bounds those that never came to anything, in each of two generations.
const maxClaims = 200_000

// New returns a checker that has seen nothing.
func New(cluster ident.Cluster) *Checker {
	return &Checker{cluster: cluster, lanes: map[ident.PanelID]*ident.Panel{}, claims: map[claimKey]*claim{}, drawn: map[draw]bool{}, offered: map[ident.Block]ident.PanelID{}}
}

// Wants reports whether Sent has any use for messages of this type.
func Wants(t wire.Type) bool {
	return t == wire.TypeLanes || t == wire.TypeSpend || t == wire.TypeWithdrawal || t == wire.TypeShares || t == wire.TypeLeased
}

func (c *Checker) claim(key claimKey) *claim {
	if found := c.claims[key]; found != nil {
		return found
	}
	if found := c.old[key]; found != nil {
		return found
	}
	if len(c.claims) >= maxClaims {
		c.claims, c.old = map[claimKey]*claim{}, c.claims
	}
	c.claims[key] = &claim{receipts: make([]receipt, 0, c.cluster.Threshold-1)}
	return c.claims[key]
}

// Sent takes a message as it leaves its sender.
func (c *Checker) Sent(from, to ident.Peer, message wire.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch m := message.(type) {
	case *wire.Lanes:
		for _, panel := range m.Panels {
			panel.Seats = slices.Clone(panel.Seats)
			c.lanes[panel.ID()] = &panel
		}
	case *wire.Spend:
		c.claim(claimKey{to, m.Ticket}).lane = m.Lane
	case *wire.Withdrawal:
		if m.Kind == wire.ClaimDraw {
			asked := c.claim(claimKey{from, m.Ticket})
			asked.lane, asked.spans = m.Target, slices.Clone(m.Spans)
		}
	case *wire.Leased:
		if m.Block.Birth != m.Lane {
			c.offer(from, m)
		}
	case *wire.Shares:
		if len(m.Shares) > 0 {
			c.release(from, m)
		}
	}
}

// Delivered takes a receipt just before its recipient can read it.
func (c *Checker) Delivered(from, to ident.Peer, m *wire.Receipt) {
	if m.Kind == wire.ClaimMove || from.Party == to.Party {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	asked := c.claim(claimKey{to, m.Ticket})
	asked.receipts = append(asked.receipts, receipt{from, m.Kind, m.Panel, m.Claim, slices.Clone(m.Granted)})
	for i, span := range asked.spans {
		var granters ident.PartySet
		for _, r := range asked.receipts {
			if r.kind == wire.ClaimDraw && r.digest == m.Claim && r.granted.Has(i) {
				granters = granters.With(r.issuer.Party)
			}
		}
		start, end := span.Bounds()
		for at := start; at < end && granters.Len() >= c.cluster.DrawQuorum(); at += ident.MaxBlockSize {
			span.Block.Index = uint32(at / ident.MaxBlockSize)
			c.drawn[draw{to, asked.lane, span.Block}] = true
		}
	}
}

func (c *Checker) release(from ident.Peer, m *wire.Shares) {
	key := claimKey{from, m.Ticket}
	c.result.Batches++
	if lack := c.lack(from, c.claim(key), m); lack != "" {
		c.note("%v released %d shares %s", from, len(m.Shares), lack)
	}
	delete(c.claims, key)
	delete(c.old, key)
}

// offer checks a stored block as soon as it is leased, whether or not it is ever spent.
func (c *Checker) offer(from ident.Peer, m *wire.Leased) {
	switch lane, offered := c.offered[m.Block]; {
	case !c.drawn[draw{from, m.Lane, m.Block}]:
		c.note("%v offered stored nonces without a quorum's receipts for drawing them", from)
	case offered && lane != m.Lane:
		c.note("%v offered stored nonces that had gone to another lane", from)
	}
	c.offered[m.Block] = m.Lane
}

func (c *Checker) note(format string, args ...any) {
	if c.result.Early++; len(c.result.Examples) < 10 {
		c.result.Examples = append(c.result.Examples, fmt.Sprintf(format, args...))
	}
}

// lack says what confirmation the shares went without, if any.
func (c *Checker) lack(from ident.Peer, spend *claim, m *wire.Shares) string {
	lane := c.lanes[spend.lane]
	switch {
	case lane == nil || !lane.Valid(c.cluster) || lane.Index(from) < 0:
		return "outside any lane that seats it"
	case m.Block.Birth != spend.lane && !c.drawn[draw{from, spend.lane, m.Block}]:
		return "under stored nonces without a quorum's receipts for drawing them"
	}
	lack := "before it had any receipt"
	for _, r := range spend.receipts { // a dishonest coordinator may give several claims one ticket
		if lack = spend.unconfirmed(lane, from, r.digest, m); lack == "" {
			break
		}
	}
	return lack
}

// unconfirmed says what the receipts for one claim leave out, if anything.
func (spend *claim) unconfirmed(lane *ident.Panel, from ident.Peer, digest ident.Digest, m *wire.Shares) string {
	for seat := range lane.Seats {
		peer := lane.Peer(seat)
		if peer == from {
			continue
		}
		at := slices.IndexFunc(spend.receipts, func(r receipt) bool {
			return r.issuer == peer && r.kind == wire.ClaimSpend && r.panel == spend.lane && r.digest == digest
		})
		if at < 0 {
			return fmt.Sprintf("before it had a receipt for that claim from %v", peer)
		}
		for i, verdict := range m.Verdicts {
			if verdict == wire.Released && !spend.receipts[at].granted.Has(i) {
				return fmt.Sprintf("for a name that %v had not admitted", peer)
			}
		}
	}
	return ""
}

// Result returns the findings so far.
func (c *Checker) Result() Result {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.result
}
