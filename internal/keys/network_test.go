package keys

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/desk"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/handover"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var otherSeeds = flag.Uint64("other-seeds", 0, "the fewest seeds for each test that has no flag of its own")

func seedCount(usual uint64) uint64 { return max(usual, *otherSeeds) }

// node is a process of the test network.
type node struct {
	*hosttest.Host
	*Holder
	store   blocking
	peer    ident.Peer
	machine host.Machine
	disk    *memdisk.Disk
	desk    *desk.Desk
	courier *handover.Courier
	cells   []ident.Cell // that a courier links to
	alarms  []status.AlarmKind
	paused  bool     // it takes no step, and its packets wait
	stalled bool     // its disk never answers
	stuck   []func() // the jobs that wait for it
	unstuck []func() // the steps that would follow them

	gaps           []status.Gap // in what it stores besides keys
	freezesUnheard ident.PartySet
	weight         uint64 // of its freezes

	searched   map[ident.Key]bool
	writesHang bool // its disk answers only reads
}

// stallable is a node's host, with a disk that may be stalled.
type stallable struct {
	host.Host
	of *node
}

func (s stallable) Work(class host.Class, job, done func()) {
	if class == host.IO && s.of.stalled {
		s.of.stuck = append(s.of.stuck, job)
		s.of.unstuck = append(s.of.unstuck, done)
		return
	}
	if class == host.IO && s.of.writesHang {
		s.readOnly(job, done)
		return
	}
	s.Host.Work(class, job, done)
}

// readOnly never ends a job that changes the disk.
func (s stallable) readOnly(job, done func()) {
	wrote := false
	s.Host.Work(host.IO, func() {
		before := s.of.disk.Files()
		job()
		wrote = !slices.Equal(before, s.of.disk.Files())
	}, func() {
		if !wrote {
			done()
		}
	})
}

type packet struct {
	from, to *node
	m        wire.Message
}

// network runs holders and desks on one goroutine, in an order drawn from a seed.
type network struct {
	*fixture.Cluster
	t       testing.TB
	rng     *rand.Rand
	tagger  *approval.Tagger
	later   map[ident.Cell]*fixture.Cluster // the epoch of each cell that is not of the first
	begun   []*fixture.Cluster              // the epochs that have started a cell
	notes   map[uint16]*facts.Memo          // by coordinator
	nodes   []*node
	flying  []packet
	now     time.Duration
	limits  store.Limits
	proofs  bool         // tallies keep their signatures
	ofOld   handover.Old // what couriers are told
	relayed bool         // whether parties hold each other's policies
	// meddle sees each packet as it is sent, may change it, and says whether it arrives.
	meddle func(p *packet) bool
}

func newNetwork(tb testing.TB, threshold, parties int, seed uint64) *network {
	return newLimitedNetwork(tb, threshold, parties, seed, limitsFor(seed))
}

func newLimitedNetwork(tb testing.TB, threshold, parties int, seed uint64, limits store.Limits) *network {
	n := &network{
		Cluster: must(fixture.New(rand.NewChaCha8([32]byte{}), threshold, parties, 2, frost.FROST3)),
		notes:   map[uint16]*facts.Memo{},
		later:   map[ident.Cell]*fixture.Cluster{},
		t:       tb, rng: rand.New(rand.NewPCG(seed, 1)), limits: limits,
	}
	n.tagger = approval.NewTagger(n.Client, n.Manifest)
	n.startCell(0)
	n.startDesk(0, 1)
	n.startDesk(0, 2)
	n.pass(0)
	return n
}

func (n *network) epochOf(cell ident.Cell) *fixture.Cluster { return cmp.Or(n.later[cell], n.Cluster) }

// startCell starts a cell on empty disks. The first cell of an epoch is marked as new, but only once.
func (n *network) startCell(cell ident.Cell) {
	e := n.epochOf(cell)
	first := !slices.Contains(n.begun, e)
	n.begun = append(n.begun, e)
	for p := range e.Manifest.Cluster().Everyone().All() {
		if first {
			n.startParty(cell, p, newDisk())
		} else {
			n.startParty(cell, p, memdisk.New(nil))
		}
	}
}

// rollBackToFirstStart puts every party back on the disk that the cluster began with, and lets nothing notice.
func (n *network) rollBackToFirstStart() {
	parties := n.parties()
	for _, x := range parties {
		n.kill(x)
	}
	n.giveUpLost()
	for _, x := range parties {
		n.startParty(x.peer.Cell, x.peer.Party, newDisk())
	}
}

// newDisk is that of a new epoch's party.
func newDisk() *memdisk.Disk {
	d := memdisk.New(nil)
	return must(d, store.FirstStart.Put(d))
}

func (n *network) newCell(cell ident.Cell) manifest.Cell {
	addresses := slices.Clone(n.Manifest.Cells[0].Addresses)
	for i := range addresses {
		addresses[i] = fmt.Sprintf("cell%d.invalid:%d", cell, i+1)
	}
	return manifest.Cell{Number: cell, Addresses: addresses}
}

func (n *network) addCell(cell ident.Cell) {
	if err := n.SetCells(append(slices.Clone(n.Manifest.Cells), n.newCell(cell))...); err != nil {
		n.t.Fatal(err)
	}
	for _, p := range n.parties() {
		p.SetManifest(n.Manifest)
	}
	n.startCell(cell)
}

func (n *network) newNode(peer ident.Peer) *node {
	binary.BigEndian.PutUint64(peer.Incarnation[:], n.rng.Uint64())
	return &node{Host: hosttest.New(n.rng.Uint64()), peer: peer, searched: map[ident.Key]bool{}}
}

func (n *network) startParty(cell ident.Cell, p ident.Party, d *memdisk.Disk) *node {
	x := n.newNode(ident.Peer{Cell: cell, Party: p})
	e := n.epochOf(cell)
	var gate *policy.Gate
	var applied []*policy.Signed
	alarm := func(kind status.AlarmKind, _ string) { x.alarms = append(x.alarms, kind) }
	x.disk, x.Holder = d, Open(stallable{x.Host, x}, d, Config{Manifest: e.Manifest, Secret: e.Parties[p-1], Self: x.peer, Alarm: alarm, Limits: n.limits, Gate: func() *policy.Gate {
		if !slices.Equal(applied, e.Policies) {
			if applied, gate = slices.Clone(e.Policies), e.Gate(p); n.relayed {
				gate = gate.Among(e.Manifest, applied)
			}
		}
		return gate
	}, Freezes: func() Freezes {
		return Freezes{Weight: x.weight, Synced: true, Level: func(ident.Peer) bool { return true }}
	}, Unstored: func() []status.Gap { return x.gaps }, FreezesUnheard: func() ident.PartySet { return x.freezesUnheard }})
	x.machine = x.Holder
	x.follow()
	return n.join(x)
}

func (n *network) startDesk(cell ident.Cell, number uint16) *node {
	x := n.newNode(ident.Peer{Cell: cell, Coordinator: number})
	n.openDesk(x)
	return n.join(x)
}

func (n *network) openDesk(x *node) {
	m := n.epochOf(x.peer.Cell).Manifest
	of := x.peer.Coordinator
	n.notes[of] = cmp.Or(n.notes[of], new(facts.Memo))
	x.desk = desk.New(x.Host, m, x.peer.Cell)
	x.desk.Facts, x.machine = n.notes[of], x.desk
}

// giveUpLost gives every coordinator a new desk, and no note.
func (n *network) giveUpLost() {
	clear(n.notes)
	for _, x := range n.nodes {
		if x.desk == nil {
			continue
		}
		old := x.desk
		n.openDesk(x)
		for _, p := range n.parties() {
			old.LinkDown(p.peer)
			p.LinkDown(x.peer)
			p.LinkUp(x.peer)
			x.desk.LinkUp(p.peer)
		}
	}
}

func (n *network) startCourier(successor *manifest.Manifest) *node {
	x := n.newNode(ident.Peer{Cell: successor.Cells[0].Number, Coordinator: 9})
	x.courier, x.cells = handover.New(x.Host, successor, n.ofOld), []ident.Cell{successor.Source().Cells[0].Number, x.peer.Cell}
	x.machine = x.courier
	return n.join(x)
}

func (n *network) adjacent(x, o *node) bool {
	a, b := x.peer, o.peer
	if x.courier != nil || o.courier != nil {
		return b.IsParty() && slices.Contains(x.cells, b.Cell) || a.IsParty() && slices.Contains(o.cells, a.Cell)
	}
	return n.epochOf(a.Cell) == n.epochOf(b.Cell) && (a.Cell == b.Cell) == (a.Party != b.Party) && a.Party+b.Party > 0
}

func (n *network) join(x *node) *node {
	for _, o := range n.nodes {
		if n.adjacent(x, o) {
			x.machine.LinkUp(o.peer)
			o.machine.LinkUp(x.peer)
		}
	}
	n.nodes = append(n.nodes, x)
	return x
}

// kill is a power cut. What the node had already sent may still arrive.
func (n *network) kill(x *node) {
	n.nodes = slices.DeleteFunc(n.nodes, func(o *node) bool { return o == x })
	if x.disk != nil {
		x.disk.LoseUnsynced(func(unsynced int) int { return n.rng.IntN(unsynced + 1) })
	}
	for _, o := range n.nodes {
		if n.adjacent(x, o) {
			o.machine.LinkDown(x.peer)
		}
	}
}

func (n *network) restart(x *node) *node {
	if x.courier != nil {
		n.kill(x)
		return n.startCourier(n.epochOf(x.peer.Cell).Manifest)
	}
	if x.desk != nil {
		n.kill(x)
		return n.startDesk(x.peer.Cell, x.peer.Coordinator)
	}
	return n.restartOn(x, x.disk)
}

func (n *network) restartOn(x *node, d *memdisk.Disk) *node {
	n.kill(x)
	return n.startParty(x.peer.Cell, x.peer.Party, d)
}

func (n *network) find(match func(ident.Peer) bool) *node {
	if i := slices.IndexFunc(n.nodes, func(x *node) bool { return match(x.peer) }); i >= 0 {
		return n.nodes[i]
	}
	return nil
}

func (n *network) party(p ident.Party) *node {
	return n.find(func(o ident.Peer) bool { return o.Identity() == ident.Peer{Party: p} })
}

func (n *network) coordinator(number uint16) *node {
	return n.find(func(o ident.Peer) bool { return o.Coordinator == number })
}

func (n *network) parties() []*node {
	return slices.DeleteFunc(slices.Clone(n.nodes), func(x *node) bool { return x.Holder == nil })
}

// step makes one thing happen, if anything can without time passing.
func (n *network) step() bool {
	for _, x := range n.nodes {
		for _, sent := range x.Outbox {
			p := packet{x, n.find(func(o ident.Peer) bool { return o == sent.To }), sent.Message}
			if n.unsign(&p); p.to != nil && (n.meddle == nil || n.meddle(&p)) {
				n.flying = append(n.flying, p)
			}
		}
		x.Outbox = nil
	}
	for _, i := range n.rng.Perm(len(n.nodes) + len(n.flying)) {
		if i < len(n.nodes) {
			if x := n.nodes[i]; !x.paused && x.Step() {
				x.follow()
				return true
			}
			continue
		}
		p := n.flying[i-len(n.nodes)]
		if p.to.paused && slices.Contains(n.nodes, p.to) {
			continue
		}
		n.flying = slices.Delete(n.flying, i-len(n.nodes), i-len(n.nodes)+1)
		if !slices.Contains(n.nodes, p.to) {
			return true
		}
		if fetch, is := p.m.(*wire.FetchMarks); is { // these parties witness no job store
			p.to.Send(p.from.peer, &wire.MarkCopy{Ticket: fetch.Ticket})
		} else {
			p.to.machine.Receive(p.from.peer, p.m)
		}
		return true
	}
	return false
}

func (n *network) tick() {
	const quantum = 20 * time.Millisecond
	n.now += quantum
	for _, x := range n.nodes {
		x.Skip(quantum)
	}
}

// pass runs the network for a while, and until it is quiet.
func (n *network) pass(d time.Duration) {
	for end := n.now + d; ; {
		if !n.step() {
			if n.now >= end {
				return
			}
			n.tick()
		}
	}
}

func (n *network) until(what string, done func() bool) {
	n.t.Helper()
	for end := n.now + time.Minute; !done(); {
		if !n.step() {
			if n.tick(); n.now > end {
				n.t.Fatalf("never happened: %s", what)
			}
		}
	}
}

type request interface {
	Digest(ident.ClusterID) ident.Digest
}

func (n *network) approve(r request) service.Approval {
	a := service.Approval{Client: n.tagger.Client()}
	n.tagger.Tags(r.Digest(n.Manifest.Cluster().ID), &a.Tags)
	return a
}

// outcome is the answer to a call, once it is done.
type outcome[T any] struct {
	done    bool
	value   T
	refusal *service.Refusal
}

func (o *outcome[T]) code() service.Code {
	if o.refusal == nil {
		return ""
	}
	return o.refusal.Code
}

func begin[R request, T any](n *network, call func(R, service.Approval, func(T, *service.Refusal)), r R) *outcome[T] {
	o := new(outcome[T])
	call(r, n.approve(r), func(value T, refusal *service.Refusal) {
		if o.done {
			n.t.Error("a call was answered twice")
		}
		*o = outcome[T]{true, value, refusal}
	})
	return o
}

func call[R request, T any](n *network, method func(R, service.Approval, func(T, *service.Refusal)), r R) *outcome[T] {
	n.t.Helper()
	o := begin(n, method, r)
	n.until("an answer", func() bool { return o.done })
	return o
}

// create and recall are the desk's, without the vouchers.
func (x *node) create(r service.CreateKeys, a service.Approval, done func([]service.KeyInfo, *service.Refusal)) {
	x.desk.Create(r, a, func(made service.Created, refusal *service.Refusal) { done(made.Keys, refusal) })
}

func (x *node) recall(r service.CreateKeys, a service.Approval, done func([]service.KeyInfo, *service.Refusal)) {
	x.desk.Recall(r, a, func(made service.Created, refusal *service.Refusal) { done(made.Keys, refusal) })
}

// Unknown reports whether the party calls a key unknown: unasked, or in answer to the search that an earlier call began.
func (x *node) Unknown(key ident.Key) bool {
	absent, asked := x.searched[key]
	if absent || x.Missing(key) == wire.UnknownKey {
		return true
	}
	if !asked && !x.store.Broken() {
		x.searched[key] = false
		x.lookUp(byKey(key), [2]ident.Cell{}, func(a wire.KeyAnswer) {
			if delete(x.searched, key); a.Verdict == wire.KeyDone {
				x.searched[key] = true
			}
		}, func(l look) wire.KeyAnswer { return l.noKey(key) })
	}
	return false
}

// searchFails reports whether a request that came to a desk now would be told that its key is unknown.
func (n *network) searchFails(d *desk.Desk, key ident.Key) bool {
	s := d.Search(key)
	n.until("the end of a search", func() bool { return s.Ended })
	return s.Absent
}

func wanting(labels ...string) service.CreateKeys {
	return service.CreateKeys{Group: "g", Labels: labels}
}

func (n *network) tryCreate(labels ...string) *outcome[[]service.KeyInfo] {
	n.t.Helper()
	return call(n, n.coordinator(1).create, wanting(labels...))
}

func (n *network) create(labels ...string) []service.KeyInfo {
	n.t.Helper()
	o := n.tryCreate(labels...)
	if o.refusal != nil {
		n.t.Fatalf("create %v: %v", labels, o.refusal)
	}
	return o.value
}

// checkHeld demands that a party has exactly these keys, each with a share that
// is the one the cluster dealt it.
func (n *network) checkHeld(x *node, keys []service.KeyInfo) {
	n.t.Helper()
	if x.Count() != len(keys) {
		n.t.Fatalf("%v holds %d keys, want %d", x.peer, x.Count(), len(keys))
	}
	for _, key := range keys {
		s := x.Find(key.ID)
		if s == nil || service.KeyInfo(x.store.Entry(s)) != key {
			n.t.Fatalf("%v lacks %v", x.peer, key)
		}
	}
}

// checkShares compares every party's share of a key with its verification share.
func (n *network) checkShares(key ident.Key) {
	n.t.Helper()
	var public []curve.Eighth
	n.coordinator(1).desk.VerificationShares(key, func(byParty []curve.Eighth) { public = byParty })
	n.until("verification shares", func() bool { return public != nil })
	for _, x := range n.parties() {
		points, encoded := []curve.Eighth{{}, public[x.peer.Party-1], x.Find(key).Point}, make([]curve.Encoded, 3)
		curve.BaseMult(points[:1], []curve.Scalar{curve.Scalar(x.Find(key).Secret.Scalar(ec.Ed25519))})
		if err := curve.Encode(encoded, points); err != nil || encoded[0] != encoded[1] || ident.Key(encoded[2]) != key {
			n.t.Fatalf("%v has a wrong share of %v (%v)", x.peer, key, err)
		}
	}
}

// checkSettled demands that every party, now and from its disk alone, has just
// these keys.
func (n *network) checkSettled(keys []service.KeyInfo) {
	n.t.Helper()
	for _, x := range n.parties() {
		n.checkHeld(x, keys)
		alone := &network{Cluster: n.Cluster, later: n.later, t: n.t, rng: n.rng, limits: n.limits}
		d := x.disk.Snapshot()
		d.LoseUnsynced(nil)
		reborn := alone.startParty(x.peer.Cell, x.peer.Party, d)
		alone.pass(0)
		n.checkHeld(reborn, keys)
		if pending := must(d.List(pendingDir)); len(pending)+x.store.Unfinished()+reborn.store.Unfinished() > 0 {
			n.t.Fatalf("%v is left with an unfinished run", x.peer)
		}
	}
}
