package copying_test

import (
	"crypto/sha512"
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/copying"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	parties   = 7
	retention = time.Hour
	step      = 2 * time.Millisecond // and so the delay of a message
)

var everyone = ident.Cluster{Parties: parties}.Everyone()

// cell is seven stores and their copiers.
type cell struct {
	*testing.T
	nodes [parties + 1]*node
	runs  byte
	now   time.Duration

	quota, memory int64
	slowdown      float64
	// meddle, if set, sees each message on its way, and returns what is to arrive.
	meddle func(from, to ident.Party, m wire.Message) wire.Message
	sent   map[wire.Type]int
	rows   int // that were sent
}

type node struct {
	*copying.Copier
	host *hosttest.Host
	disk *memdisk.Disk
	peer ident.Peer
	down bool
}

func newCell(t *testing.T, changes ...func(*cell)) *cell {
	t.Parallel()
	c := &cell{T: t, quota: 1 << 30, memory: 1 << 20, sent: map[wire.Type]int{}}
	for _, change := range changes {
		change(c)
	}
	for p := range everyone.All() {
		c.start(p, memdisk.New(nil))
	}
	c.awaitAll(time.Second)
	return c
}

// start abandons the party's process, and starts another on a disk.
func (c *cell) start(p ident.Party, disk *memdisk.Disk) *node {
	c.runs++
	n := &node{host: hosttest.New(uint64(c.runs)), disk: disk, peer: ident.Peer{Party: p, Incarnation: ident.Incarnation{c.runs}}}
	keys := results.Keys{Names: seal.Key{byte(p)}, Peers: map[ident.Party]seal.Key{}}
	for peer := range everyone.Without(p).All() {
		keys.Peers[peer] = seal.Key{byte(min(p, peer)), byte(max(p, peer))}
	}
	n.Copier = copying.New(copying.Config{
		Host:  n.host,
		Store: results.Open(n.host, wal.Open(n.host, disk, seal.NewBox(&seal.Key{byte(p)}, p, 0)), seal.NewBox(&seal.Key{byte(p)}, p, 0), keys, c.quota, retention),
		Peers: everyone.Without(p), Threshold: 4,
		Reach: func(peer ident.Party) (ident.Peer, time.Duration, bool) {
			return c.nodes[peer].peer, 2 * step, !c.nodes[peer].down
		},
		Trusts:   func(ident.Peer) bool { return true },
		Slowdown: func() float64 { return max(c.slowdown, 1) },
		Memory:   c.memory,
	})
	host.Every(n.host, host.Phase, n.Tick)
	c.nodes[p] = n
	return n
}

func (c *cell) restart(p ident.Party) *node { return c.start(p, c.nodes[p].disk) }

func (c *cell) replaceDisk(p ident.Party) *node { return c.start(p, memdisk.New(nil)) }

func (c *cell) step(d time.Duration) {
	c.now += d
	for _, n := range c.nodes[1:] {
		if !n.down {
			n.host.Advance(d)
		}
	}
	var outboxes [parties + 1][]hosttest.Sent
	for p := range everyone.All() {
		outboxes[p] = c.nodes[p].host.Outbox
		c.nodes[p].host.Outbox = nil
	}
	for p := range everyone.All() {
		for _, sent := range outboxes[p] {
			c.deliver(c.nodes[p].peer, sent.To, sent.Message)
		}
	}
}

func (c *cell) deliver(from, to ident.Peer, m wire.Message) {
	c.sent[m.Type()]++
	if rows, ok := m.(*wire.Copy); ok {
		c.rows += len(rows.Rows)
	}
	if c.meddle != nil {
		m = c.meddle(from.Party, to.Party, m)
	}
	if n := c.nodes[to.Party]; m != nil && n.peer == to && !n.down {
		n.Receive(from, m)
	}
}

// run lets time pass in long steps.
func (c *cell) run(d time.Duration) {
	for end := c.now + d; c.now < end; {
		c.step(100 * time.Millisecond)
	}
}

// await returns how long it took.
func (c *cell) await(limit time.Duration, what string, done func() bool) time.Duration {
	c.Helper()
	start := c.now
	for !done() {
		if c.now-start > limit {
			c.Fatalf("after %v it is not so that %s", limit, what)
		}
		c.step(step)
	}
	return c.now - start
}

func (c *cell) awaitAll(limit time.Duration) time.Duration {
	c.Helper()
	return c.await(limit, "every party has copied from every other", func() bool {
		return !slices.ContainsFunc(c.nodes[1:], func(n *node) bool { return n.Uncopied() != 0 })
	})
}

func stamp(n int) ident.PanelID { return ident.PanelID{byte(n), byte(n >> 8), 1} }

// row is the i'th signature under stamp s.
func row(s, i int) wire.Row {
	sum := sha512.Sum512(fmt.Append(nil, s, i))
	return wire.Row{Handle: wire.Handle{Name: [8]byte(sum[:]), Request: [4]byte(sum[8:])}, Signature: frost.Signature(sum)}
}

func records(s, from, to int) (recs []results.Record) {
	for i := from; i < to; i++ {
		r := row(s, i)
		recs = append(recs, results.Record{Name: results.Name(r.Signature[:]), Handle: r.Handle, Result: wire.Result{Signature: r.Signature}})
	}
	return recs
}

// sign gives some parties a seat in a stamp, which stores some of its rows and closes.
func (c *cell) sign(at ident.PartySet, s, from, to int) {
	for p := range at.All() {
		table := c.nodes[p].Store.Begin(stamp(s))
		table.Put(records(s, from, to))
		table.Close()
		c.nodes[p].host.Run()
	}
}

// has counts those of a stamp's rows that a lookup finds, as a result or as a copy.
func (n *node) has(s, from, to int) (count int) {
	var queries []results.Query
	for _, r := range records(s, from, to) {
		queries = append(queries, results.Query{Stamp: stamp(s), Name: r.Name, Bare: true}, n.Store.CopiesOf(stamp(s), r.Handle))
	}
	n.Store.Get(queries, func(own []*results.Record) {
		for i := range to - from {
			copied := slices.ContainsFunc(queries[2*i+1].Copies.Found, func(o results.Copy) bool { return o.Row == row(s, from+i) })
			if copied || own[2*i] != nil {
				count++
			}
		}
	})
	n.host.Run()
	return count
}

func (c *cell) expect(p ident.Party, s, from, to int) {
	c.Helper()
	if got := c.nodes[p].has(s, from, to); got != to-from {
		c.Fatalf("party %d has %d of stamp %d's rows %d to %d", p, got, s, from, to)
	}
}

func set(list ...ident.Party) (s ident.PartySet) {
	for _, p := range list {
		s = s.With(p)
	}
	return s
}
