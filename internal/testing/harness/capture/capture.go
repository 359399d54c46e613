// Package capture looks for nonce reuse in the messages that pass between
// parties and coordinators. Feed a [Capture] every message as it is sent,
// delivered or not, and then call [Judge].
//
// Each share is filed under the point that its hiding commitment stands for, so
// neither a new name nor another encoding hides a reuse. That takes 16 bytes a
// nonce, on disk if need be. Only recent batches, and those that touch a suspect
// block, are kept whole for the solver.
package capture

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"os"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// Process is one end of a link. Copy tells memory clones apart.
type Process struct {
	ident.Peer
	Copy int
}

// Config describes a capture.
type Config struct {
	Binding frost.Binding
	// Public gives verification shares. Without it no share is checked.
	Public solver.PublicShares
	// One share in SampleEvery is checked against the commitment that its party
	// names; 0 means none. Seed picks which, and parties must not know it.
	SampleEvery int
	Seed        uint64
	// Background checks those shares in goroutines of their own.
	Background bool
	// WindowBytes bounds the recent batches, and again the suspect ones and the
	// unanswered ones; 0 means 256 MiB.
	WindowBytes int
	// Spill takes the blocks beyond Resident (0 means 8,192). Without it, all
	// stay in memory.
	Spill    *os.File
	Resident int
}

// Tally counts what a capture saw.
type Tally struct {
	Shares  int64 `json:"shares"`
	Sampled int64 `json:"shares_checked_against_commitment"`
	// Misnamed shares were not made with the nonce that their party named.
	Misnamed int64 `json:"misnamed_shares"`
	// Orphans are shares under a commitment that the capture never saw.
	Orphans  int64    `json:"shares_without_commitment"`
	Examples []string `json:"examples,omitempty"`
}

const maxExamples = 10

func (t *Tally) note(format string, args ...any) {
	if len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, fmt.Sprintf(format, args...))
	}
}

// Capture is the record of one vantage point. It is safe for concurrent use.
type Capture struct {
	cfg    Config
	checks sync.WaitGroup

	mu      sync.Mutex
	tally   Tally
	blocks  blockStore
	window  window
	early   []*release                    // their block's commitments have not been seen yet
	extra   []Mark                        // shares whose place in a block was taken by another
	leasing map[ident.Block]chan struct{} // closed once the block's leases so far are filed
}

// release is one party's shares from one batch.
type release struct {
	from   Process
	name   ident.Block
	offset int
	items  []int
	shares []frost.Share
	block  *block // nil until filed
}

// New returns an empty capture.
func New(cfg Config) *Capture {
	if cfg.WindowBytes == 0 {
		cfg.WindowBytes = 256 << 20
	}
	if cfg.Resident == 0 {
		cfg.Resident = 8192
	}
	c := &Capture{cfg: cfg, leasing: map[ident.Block]chan struct{}{}}
	c.blocks = blockStore{cfg: &c.cfg, byName: map[ident.Block][]*block{}, byFirst: map[solver.Nonce]*block{}}
	c.window = window{limit: cfg.WindowBytes, byTicket: map[ticketKey][]*batch{}}
	return c
}

// Wants reports whether Observe has any use for messages of this type.
func Wants(t wire.Type) bool {
	return t == wire.TypeLeased || t == wire.TypeSpend || t == wire.TypeShares
}

// Observe records a message. It keeps no reference to it.
func (c *Capture) Observe(from, to Process, message wire.Message) {
	switch m := message.(type) {
	case *wire.Leased:
		c.leased(from, m)
	case *wire.Spend:
		c.spend(from.Peer, to, m)
	case *wire.Shares:
		c.shares(from, to.Peer, m)
	}
}

// ObserveLease is Observe for the lease of a block, which it decodes and files in the background.
// Only the shares under that block wait for it.
func (c *Capture) ObserveLease(from Process, name ident.Block, decode func() wire.Message) {
	filed := make(chan struct{})
	c.mu.Lock()
	earlier := c.leasing[name]
	c.leasing[name] = filed
	c.mu.Unlock()
	go func() {
		defer close(filed)
		if earlier != nil {
			<-earlier
		}
		if m, ok := decode().(*wire.Leased); ok {
			c.leased(from, m)
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.leasing[name] == filed {
			delete(c.leasing, name)
		}
	}()
}

// awaitLeases returns once the leases so far of the blocks that it wants are filed.
func (c *Capture) awaitLeases(wants func(ident.Block) bool) {
	var pending []chan struct{}
	c.mu.Lock()
	for name, filed := range c.leasing {
		if wants(name) {
			pending = append(pending, filed)
		}
	}
	c.mu.Unlock()
	for _, filed := range pending {
		<-filed
	}
}

func (c *Capture) leased(from Process, m *wire.Leased) {
	b := newBlock(&c.cfg, m)
	if b == nil {
		return // shares under points that are not on the curve count as orphans
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks.add(from, b)
}

func (c *Capture) shares(from Process, to ident.Peer, m *wire.Shares) {
	if len(m.Shares) == 0 {
		c.mu.Lock()
		defer c.mu.Unlock()
		if batches := c.window.byTicket[ticketKey{to, m.Ticket}]; len(batches) == 1 && len(batches[0].sentTo) <= len(batches[0].blocks) {
			batches[0].heard(from)
		}
		return
	}
	c.awaitLeases(func(name ident.Block) bool { return name == m.Block })
	r := &release{from: from, name: m.Block, offset: int(m.Offset), shares: append([]frost.Share(nil), m.Shares...)}
	r.items = make([]int, 0, len(r.shares))
	for i, verdict := range m.Verdicts {
		if verdict == wire.Released {
			r.items = append(r.items, i)
		}
	}
	c.mu.Lock()
	c.tally.Shares += int64(len(r.shares))
	asked, fitting := c.window.answer(ticketKey{to, m.Ticket}, r)
	switch {
	case len(r.items) != len(r.shares):
		c.tally.Orphans += int64(len(r.shares))
		c.tally.note("%v sent %d shares for %d items", from, len(r.shares), len(r.items))
		r.items, r.shares = nil, nil
	case asked && len(fitting) == 0:
		c.tally.Misnamed += int64(len(r.shares))
		c.tally.note("%v answered a batch with shares under other nonces than it names", from)
	}
	if !c.file(r) {
		c.early = append(c.early, r)
	}
	samples := r.samples(&c.cfg, fitting)
	c.mu.Unlock()
	if len(samples) > 0 && c.cfg.Background {
		c.checks.Go(func() { c.check(samples) })
	} else {
		c.check(samples)
	}
}

// file puts each share in its place in its block, if that is known.
func (c *Capture) file(r *release) bool {
	b := c.blocks.find(r.from, r.name)
	if b == nil || len(r.items) > 0 && r.offset+r.items[len(r.items)-1] >= b.count {
		return false
	}
	r.block = b
	marks := c.blocks.load(b)
	for i, item := range r.items {
		mark, share := &marks[r.offset+item], fingerprint(&r.shares[i])
		switch mark.share() {
		case 0:
			mark.setShare(share)
		case share:
		default:
			b.suspect = true
			c.extra = append(c.extra, *mark)
			c.extra[len(c.extra)-1].setShare(share)
		}
	}
	return true
}

// Mark says that a share was made under a commitment: 80 bits of the point,
// then 48 bits of a hash of the share, which are zero only if there is none.
type Mark [16]byte

func (m *Mark) nonce() solver.Nonce { return solver.Nonce(m[:]) }

func (m *Mark) share() uint64 { return binary.BigEndian.Uint64(m[8:]) & (1<<48 - 1) }

func (m *Mark) setShare(share uint64) {
	binary.BigEndian.PutUint64(m[8:], uint64(binary.BigEndian.Uint16(m[8:]))<<48|share)
}

func fingerprint(share *frost.Share) uint64 {
	var h uint64
	for i := 0; i < len(share); i += 8 {
		hi, lo := bits.Mul64(h^binary.LittleEndian.Uint64(share[i:]), 0x9e3779b97f4a7c15)
		h = hi ^ lo
	}
	return max(h>>16, 1)
}
