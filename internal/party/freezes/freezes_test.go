package freezes

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

var coordinator = ident.Peer{Coordinator: 1}

// cell is seven keepers whose client owns group "a", and may have five freezes there.
type cell struct {
	*fixture.Cluster
	t         *testing.T
	tagger    *approval.Tagger
	nodes     []*node
	successor *manifest.Manifest
	revision  *manifest.Manifest // or nil for the first
	starts    byte
	nonce     freeze.Nonce
	lost      func(wire.Message) bool
	fetched   int // records
}

type node struct {
	*Keeper
	host        *hosttest.Host
	disk        *memdisk.Disk
	listing     wire.Listing
	twinWholeAt uint64
	unfilled    bool
	auditErr    error
	replies     []*wire.FreezeReply
}

func newCell(t *testing.T) *cell {
	c := &cell{Cluster: fixture.Seeded(1), t: t, nodes: make([]*node, 7)}
	c.tagger = approval.NewTagger(c.Client, c.Manifest)
	c.grant(policy.Tenancy{Own: []string{"a"}, MaxFreezes: 5})
	for i := range c.nodes {
		c.restart(i, nil)
	}
	c.gossip()
	return c
}

func (c *cell) grant(rights policy.Tenancy) {
	for p := range c.Manifest.Cluster().Everyone().All() {
		if err := c.Amend(p, func(r *policy.Rules) { r.Clients[0].Tenancy = rights }); err != nil {
			c.t.Fatal(err)
		}
	}
}

// start has an empty disk if d is nil.
func (c *cell) start(number ident.Cell, p ident.Party, d *memdisk.Disk) *node {
	c.starts++
	n := &node{host: hosttest.New(uint64(c.starts)), disk: cmp.Or(d, memdisk.New(time.Now))}
	own := c.Parties[p-1]
	n.Keeper = Open(Config{
		Host: n.host, Disk: n.disk, Box: seal.NewBox(own.Sealing(), p, number), Secret: own, Cluster: c.Manifest.Cluster(), Memory: 1 << 20,
		Self:           ident.Peer{Cell: number, Party: p, Incarnation: ident.Incarnation{c.starts}},
		Gate:           func() *policy.Gate { return c.Gate(p) },
		Latest:         func() *manifest.Manifest { return cmp.Or(c.successor, c.Manifest) },
		Succeeded:      func() bool { return c.successor != nil },
		Strangers:      func(_ string, _ []ident.Key, done func(*big.Int, bool)) { done(new(big.Int), true) },
		Audit:          func(done func(error), _ ...event.Event) { done(n.auditErr) },
		Damaged:        func(string) {},
		Revision:       func() *manifest.Manifest { return cmp.Or(c.revision, c.Manifest) },
		LastListed:     func() uint64 { return cmp.Or(c.revision, c.Manifest).Revision },
		SyncedRevision: func() uint64 { return cmp.Or(c.revision, c.Manifest).Revision },
		Unfilled:       func() bool { return n.unfilled },
		TwinWholeAt:    func() uint64 { return n.twinWholeAt },
		Linked:         func() []ident.Peer { return c.twinsOf(n) },
		Announce:       func(head ident.Edition, weight uint64) { n.listing = wire.Listing{Freezes: head, FreezeWeight: weight} },
	})
	return n
}

func (c *cell) restart(i int, d *memdisk.Disk) *node {
	for _, n := range c.nodes {
		if n != nil && c.nodes[i] != nil {
			n.LinkDown(c.nodes[i].cfg.Self)
		}
	}
	c.nodes[i] = c.start(0, ident.Party(i+1), d)
	return c.nodes[i]
}

// run delivers messages until none is left.
func (c *cell) run() {
	for busy := true; busy; {
		busy = false
		for _, from := range c.nodes {
			from.host.Run()
			outbox := from.host.Outbox
			from.host.Outbox = nil
			for _, sent := range outbox {
				busy = true
				c.deliver(from, sent)
			}
		}
	}
}

func (c *cell) deliver(from *node, sent hosttest.Sent) {
	reply, _ := sent.Message.(*wire.FreezeReply)
	i := slices.IndexFunc(c.nodes, func(n *node) bool { return n.cfg.Self == sent.To })
	switch {
	case sent.To == coordinator:
		from.replies = append(from.replies, reply)
	case i >= 0 && (c.lost == nil || !c.lost(sent.Message)):
		if reply != nil {
			c.fetched += len(reply.Records)
		}
		c.nodes[i].Receive(from.cfg.Self, sent.Message)
	}
}

func (c *cell) list(to *node, from ...*node) {
	for _, n := range from {
		if n != to {
			n.host.Send(to.cfg.Self, &n.listing)
		}
	}
	c.run()
}

// gossip lets time pass, and has every party list its log to every other.
func (c *cell) gossip() {
	for range 2 {
		for _, n := range c.nodes {
			n.host.Advance(longestWait)
			n.Tick()
		}
		for _, n := range c.nodes {
			c.list(n, c.nodes...)
		}
	}
}

func (c *cell) call(n *node, m wire.FreezeCall) *wire.FreezeReply {
	n.replies = nil
	n.Receive(coordinator, &m)
	until := n.host.Now() + claimWait + crowdWait
	for c.run(); len(n.replies) == 0; c.run() {
		if m.Step != wire.FreezeCertify || n.host.Now() >= until { // only a claim waits, for its peers
			c.t.Fatalf("step %d has no reply in time", m.Step)
		}
		n.host.Advance(crowdWait)
		n.Tick()
	}
	return n.replies[0]
}

func (c *cell) ask(n *node, ch freeze.Change) *wire.FreezeReply {
	return c.call(n, c.certifying(n, ch))
}

func (c *cell) certifying(n *node, ch freeze.Change) wire.FreezeCall {
	var tags ident.Tags
	c.tagger.Tags(ch.Digest(n.cfg.Cluster.ID), &tags)
	return wire.FreezeCall{Step: wire.FreezeCertify, Client: c.Client.ID(), Tag: tags[n.cfg.Self.Party-1], Request: codec.Append(nil, ch.Fields)}
}

func (c *cell) expect(reply *wire.FreezeReply, verdict wire.FreezeVerdict, detail string) {
	c.t.Helper()
	signed := reply.Signature != freeze.Signature{}
	if reply.Verdict != verdict || !strings.Contains(reply.Detail, detail) || signed && verdict != wire.FreezeDone {
		c.t.Fatalf("got verdict %d and %q, want %d and %q", reply.Verdict, reply.Detail, verdict, detail)
	}
}

func (c *cell) certify(ch freeze.Change) *freeze.Record {
	c.t.Helper()
	r := &freeze.Record{Change: ch, Epoch: c.Manifest.Cluster().ID}
	for i, n := range c.nodes[:4] {
		reply := c.ask(n, ch)
		for tries := 0; tries < 10 && reply.Detail == errUncounted.Error(); tries++ { // messages may be lost
			reply = c.ask(n, ch)
		}
		c.expect(reply, wire.FreezeDone, "")
		r.Certificate[i] = reply.Signature
	}
	return r
}

func (c *cell) store(n *node, r *freeze.Record) *wire.FreezeReply {
	return c.call(n, wire.FreezeCall{Step: wire.FreezeStore, Records: [][]byte{codec.Append(nil, r.Fields)}})
}

// make has the first four parties certify and store a change.
func (c *cell) make(ch freeze.Change) *freeze.Record {
	c.t.Helper()
	r := c.certify(ch)
	for _, n := range c.nodes[:4] {
		c.expect(c.store(n, r), wire.FreezeDone, "")
		n.Tick()
	}
	return r
}

func paths(group string, names ...any) freeze.Query {
	q := freeze.Query{Group: group}
	for _, name := range names {
		q.Targets = append(q.Targets, freeze.Target{Path: fmt.Sprint(name)})
	}
	return q
}

func (c *cell) freezing(names ...any) freeze.Change {
	q := paths("a", names...)
	c.nonce[0]++
	return q.Freezing(c.nodes[0].Table.States(&q), c.nonce, time.Time{})
}

func (c *cell) thawing(names ...any) freeze.Change {
	q := paths("a", names...)
	return q.Thawing(c.nodes[0].Table.States(&q))
}

func (n *node) stops(name any) bool { return n.Table.Stops("a", ident.Key{}, fmt.Sprint(name)) }

func TestAPartySignsForItsClockOnAChallenge(t *testing.T) {
	c := newCell(t)
	q, challenge := c.freezing(1).Query, freeze.Mark{7}
	var tags ident.Tags
	c.tagger.Tags(q.Digest(c.Manifest.Cluster().ID), &tags)
	reply := c.call(c.nodes[0], wire.FreezeCall{Step: wire.FreezeRead, Client: c.Client.ID(), Tag: tags[0], Request: codec.Append(nil, q.Fields), Challenge: challenge})
	if !freeze.Timed.By(c.Manifest, 1, freeze.Clock{UnixMilli: reply.Clock}.Digest(c.Manifest.Cluster().ID, challenge), reply.Timed) {
		t.Errorf("the reply is %+v", reply)
	}
}

func TestOnlyAnOwnersChangeIsCertified(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	ch := c.freezing(1)
	c.expect(c.call(n, wire.FreezeCall{Step: wire.FreezeCertify, Client: c.Client.ID(), Request: codec.Append(nil, ch.Fields)}), wire.FreezeDenied, "owner")
	c.expect(c.call(n, wire.FreezeCall{Step: wire.FreezeRead, Client: c.Client.ID(), Request: codec.Append(nil, ch.Query.Fields)}), wire.FreezeDenied, "")
	ch.Group = "b"
	c.expect(c.ask(n, ch), wire.FreezeDenied, "owner")
	n.auditErr = errors.New("no journal")
	c.expect(c.ask(n, c.freezing(1)), wire.FreezeLater, "no journal")
	n.auditErr = nil

	c.make(c.freezing(1))
	c.grant(policy.Tenancy{})
	c.expect(c.ask(n, c.thawing(1)), wire.FreezeDenied, "owner")
	c.gossip()
	if !c.nodes[6].stops(1) {
		t.Error("a freeze does not outlast its owner")
	}
}

func TestOnlyTheNextChangeIsCertified(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	first := c.make(c.freezing(1, 2))
	c.make(c.thawing(2))
	skipping := c.freezing(1)
	skipping.Marks[0][0] = 0xff
	future := c.freezing(1)
	future.Thaw = true
	for _, ch := range []freeze.Change{skipping, future, first.Change} {
		c.expect(c.ask(n, ch), wire.FreezeLater, "meanwhile")
	}
	c.expect(c.store(n, first), wire.FreezeLater, "meanwhile")
	c.make(c.thawing(2, 3))
}

func TestAFreezeThatFreezesNothingIsNeitherCertifiedNorAcknowledged(t *testing.T) {
	c := newCell(t)
	empty := freeze.Change{Query: paths("a", 1), Marks: make([]freeze.Mark, 1)}
	c.expect(c.ask(c.nodes[0], empty), wire.FreezeLater, "marks")
	c.expect(c.store(c.nodes[0], &freeze.Record{Change: empty, Epoch: c.Manifest.Cluster().ID}), wire.FreezeLater, "marks")
}

func TestAThawThatALaterFreezeOvertookIsRefusedForGood(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	c.make(c.freezing(1, 2))
	late := c.certify(c.thawing(1, 2))
	c.make(c.freezing(2))
	c.expect(c.ask(n, late.Change), wire.FreezeOvertaken, "frozen again")
	c.expect(c.store(n, late), wire.FreezeLater, "meanwhile")
	if !n.stops(2) {
		t.Fatal("the later freeze has ended")
	}
	c.make(c.thawing(1, 2))
	c.make(late.Change)
}

func TestAnUnfinishedFreezeBlocksNoLaterOne(t *testing.T) {
	for _, nonce := range []byte{0, 200} { // its mark loses to the later one, or wins
		c := newCell(t)
		c.nonce[0] = nonce
		unfinished := c.certify(c.freezing(1))
		for _, n := range c.nodes[4:] {
			c.store(n, unfinished)
		}
		c.nonce[0] = 100
		c.make(c.freezing(1))
		for _, next := range []func(...any) freeze.Change{c.thawing, c.freezing} {
			c.gossip()
			r := c.make(next(1))
			c.gossip()
			if slices.ContainsFunc(c.nodes, func(n *node) bool { return n.stops(1) == r.Thaw }) {
				t.Errorf("nonce %d: some party does not obey %+v", nonce, r.Change)
			}
		}
	}
}

// A coordinator holds a thaw back, and then tells the owner that the key was never frozen.
func TestAFreezeThatAHeldBackThawWouldEndIsNotAcknowledged(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	c.make(c.freezing(1))
	c.make(c.freezing(1))
	heldBack := c.certify(c.thawing(1))
	misled := paths("a", 1).Freezing(make(freeze.States, 1), freeze.Nonce{9}, time.Time{})
	reply := c.store(n, &freeze.Record{Change: misled, Epoch: heldBack.Epoch})
	c.expect(c.store(n, heldBack), wire.FreezeDone, "")
	if n.stops(1) {
		t.Fatal("the thaw was not taken")
	}
	c.expect(reply, wire.FreezeLater, "meanwhile")
}

func TestThreePartiesCanNeitherFreezeNorThaw(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	for _, ch := range []freeze.Change{c.thawing(1), c.freezing(2)} {
		r := c.certify(ch)
		r.Certificate[0] = freeze.Signature{}
		c.expect(c.store(c.nodes[0], r), wire.FreezeLater, "certificate")
	}
	if !c.nodes[0].stops(1) || c.nodes[0].stops(2) {
		t.Error("the table changed")
	}
}

func TestFreezesAreBoundedAndThawsAreNot(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	c.make(c.freezing(1, 2))
	heldBack := c.freezing(3, 4)
	c.certify(heldBack)
	c.expect(c.ask(n, c.freezing(5, 6)), wire.FreezeDenied, "more than 5 freezes")
	c.make(heldBack)
	c.make(c.freezing(7))
	c.make(c.thawing(1, 2))
	c.expect(c.ask(n, c.freezing(8)), wire.FreezeDenied, "more than 5 freezes")
	c.grant(policy.Tenancy{Own: []string{"a"}})
	n.cfg.Memory = 6 * freeze.TargetMemory
	c.expect(c.ask(n, c.freezing(5, 6)), wire.FreezeDenied, "no room")
	c.make(c.freezing(5))
}

func TestARepeatedOrFailedFreezeCountsOnce(t *testing.T) {
	for _, fails := range []bool{false, true} {
		c := newCell(t)
		for range 10 {
			if fails {
				c.expect(c.ask(c.nodes[0], c.freezing(1, 2, 3, 4)), wire.FreezeDone, "")
			} else {
				c.make(c.freezing(1, 2, 3, 4))
			}
		}
		c.make(c.freezing(1, 2, 3, 4, 5))
		c.expect(c.ask(c.nodes[0], c.freezing(6)), wire.FreezeDenied, "more than 5 freezes")
		c.make(c.thawing(1))
		c.make(c.freezing(1))
	}
}

func TestEndlessRepeatsArePacedAndHoldUpNoOtherChange(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	names := make([]any, freeze.MaxItems)
	for i := range names {
		names[i] = -i
	}
	repeat := func() freeze.Change { // each is audited, since it differs from the rest
		names[0] = names[0].(int) + 10
		return c.thawing(names...)
	}
	for range 2 * policy.DefaultMaxFreezes / freeze.MaxItems {
		c.expect(c.ask(n, repeat()), wire.FreezeDone, "")
	}
	c.expect(c.ask(n, repeat()), wire.FreezeLater, "ten seconds")
	c.make(c.freezing(1))
	c.make(c.thawing(1))
	c.make(c.freezing(1))
	n.host.Advance(10 * time.Second)
	c.expect(c.ask(n, repeat()), wire.FreezeDone, "")
}

func TestOnlyWhatIsSyncedIsAcknowledged(t *testing.T) {
	c := newCell(t)
	n := c.nodes[6]
	r := c.certify(c.freezing(1))
	n.disk.FailSyncs(errors.New("broken"))
	c.expect(c.store(n, r), wire.FreezeLater, "cannot write")
	c.expect(c.store(n, r), wire.FreezeLater, "cannot write")
	n.disk.FailSyncs(nil)
	c.expect(c.store(n, r), wire.FreezeDone, "")
	n.disk.LoseUnsynced(func(int) int { return 0 })
	if !c.restart(6, n.disk).stops(1) {
		t.Error("a power cut lost the freeze")
	}
}

func TestAFreezeThatTheDiskRefusesIsObeyedAndCountsForNothingElse(t *testing.T) {
	c, memo := newCell(t), new(facts.Memo)
	r := c.make(c.freezing(1))
	if err := memo.RecallFreezes([][]byte{codec.Append(nil, r.Fields)}); err != nil {
		t.Fatal(err)
	}
	c.nodes[6].disk.SetReadOnly(Dir)
	n, given := c.restart(6, c.nodes[6].disk), false
	c.gossip()
	if c.tell(n, memo); !n.CaughtUp() || !n.stops(1) {
		t.Fatal("it does not obey the freeze, and sign on")
	}
	n.After(c.nodes[0].cfg.Self, c.nodes[0].Head(), func() { given = true })
	c.gossip()
	if c.expect(c.store(n, r), wire.FreezeLater, "cannot write"); given || n.Synced() || len(n.Unstored()) == 0 {
		t.Fatal("it takes the freeze for synced")
	}

	n.disk.SetReadOnly("")
	if c.gossip(); !given || !n.Synced() || len(n.Unstored()) > 0 {
		t.Fatal("it does not write the freeze once it can")
	}
	if n.disk.LoseUnsynced(func(int) int { return 0 }); !c.restart(6, n.disk).stops(1) {
		t.Error("a power cut lost the freeze")
	}
}

func TestOnlySoManyFreezesWaitForTheDisk(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	c.gossip()
	n := c.nodes[6]
	n.cfg.Memory = unwrittenShare * n.log.size
	n.disk.SetReadOnly(Dir)
	for name := 2; name <= 3; name++ {
		c.expect(c.store(n, c.make(c.freezing(name))), wire.FreezeLater, "cannot write")
	}
	if err := n.Unread(coordinator); !n.stops(2) || n.stops(3) || !strings.Contains(fmt.Sprint(err), "cannot write") {
		t.Errorf("it holds %d, and tells a coordinator: %v", len(n.unwritten), err)
	}
}

func TestARolledBackPartySignsNothingUntilItHasAllThatThreePeersList(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	n := c.restart(0, nil)
	c.list(n, c.nodes[4:6]...)
	c.lost = func(m wire.Message) bool { return m.Type() == wire.TypeFreezeReply }
	c.list(n, c.nodes[3])
	if n.CaughtUp() {
		t.Fatal("it has caught up on the word of two peers")
	}
	c.expect(c.ask(n, c.freezing(1)), wire.FreezeLater, "catching up")
	c.lost = nil
	n.host.Advance(firstWait)
	n.Tick()
	c.run()
	if !n.CaughtUp() || !n.stops(1) {
		t.Error("it did not ask again")
	}
}

func TestANewCellWaitsForItsTwins(t *testing.T) {
	c := newCell(t)
	c.revise(1)
	c.make(c.freezing(1))
	for p := range ident.Party(4) {
		c.nodes = append(c.nodes, c.start(1, p+1, nil))
	}
	n := c.nodes[7]
	c.lost = func(m wire.Message) bool { return m.Type() == wire.TypeFreezeReply }
	c.list(n, c.nodes[8:]...)
	c.list(n, c.nodes[0])
	c.list(c.nodes[0], n)
	if n.CaughtUp() || !c.nodes[0].CaughtUp() {
		t.Fatal("the new party must wait, and the old one must not")
	}
	c.lost = nil
	n.host.Advance(firstWait)
	c.list(n, c.nodes[0])
	if !n.CaughtUp() || !n.stops(1) {
		t.Error("the new party has not caught up")
	}
}

// A successor's cells have met before the freezes are carried to the first, and the end of the handover follows those at once.
func TestKeysFromATwinWaitForTheFreezesThatItHad(t *testing.T) {
	c := newCell(t)
	c.revise(1)
	twin := c.nodes[0]
	n := c.start(1, 1, nil)
	c.nodes = append(c.nodes, n)
	c.list(n, twin)
	taken := 0
	sendKeys := func(frozen int) {
		n.After(twin.cfg.Self, twin.Head(), func() {
			taken++
			if !n.stops(frozen) {
				t.Errorf("keys are taken before freeze %d", frozen)
			}
		})
		c.run()
	}
	first, second := c.certify(c.freezing(1)), c.certify(c.freezing(2))
	var page wire.Message
	c.lost = func(m wire.Message) bool {
		page = m
		return m.Type() == wire.TypeFreezeReply
	}
	c.expect(c.store(twin, first), wire.FreezeDone, "")
	sendKeys(1)
	c.expect(c.store(twin, second), wire.FreezeDone, "")
	for range maxHeld {
		sendKeys(2)
	}
	c.lost = nil
	n.Receive(twin.cfg.Self, page)
	c.run()
	n.Tick()
	c.run()
	if taken != maxHeld {
		t.Fatalf("%d messages were taken", taken)
	}
	c.lost = func(wire.Message) bool { return true }
	sendKeys(2)
	if taken != maxHeld+1 {
		t.Error("keys wait although the party has every freeze")
	}
}

func TestARestartFetchesOnlyWhatIsNewOrDamaged(t *testing.T) {
	c := newCell(t)
	c.grant(policy.Tenancy{Own: []string{"a"}})
	const count = wire.MaxFreezeRecords + 10
	for i := range count {
		c.make(c.freezing(i))
	}
	c.gossip()
	c.gossip()
	c.fetched = 0
	n := c.restart(6, c.nodes[6].disk)
	c.gossip()
	if c.fetched != 0 || !n.CaughtUp() || n.Table.Len() != count {
		t.Errorf("after a plain restart: %d records were fetched, and it has %d", c.fetched, n.Table.Len())
	}
	n.disk.Corrupt(logName, 8000)
	n = c.restart(6, n.disk)
	if n.Table.Len() != count-1 {
		t.Errorf("one flipped bit left %d of %d", n.Table.Len(), count)
	}
	c.gossip()
	fresh := c.restart(0, nil)
	c.list(fresh, n)
	if n.Table.Len() != count || fresh.Table.Len() != count {
		t.Errorf("the damaged party has %d, and has given an empty one %d", n.Table.Len(), fresh.Table.Len())
	}
}

// Each change reaches four parties, and then up to three parties lose something, with messages lost throughout.
func TestNoPartyThatMaySignLacksAChange(t *testing.T) {
	for seed := range uint64(10) {
		c := newCell(t)
		c.grant(policy.Tenancy{Own: []string{"a"}})
		dice := rand.New(rand.NewPCG(seed, 0))
		c.lost = func(wire.Message) bool { return dice.IntN(5) == 0 }
		var old [7]*memdisk.Disk
		for range 20 {
			if name := dice.IntN(4); dice.IntN(3) == 0 {
				c.make(c.thawing(name))
			} else {
				c.make(c.freezing(name))
			}
			want := c.nodes[0].Table.Digest()
			for tries := 0; slices.ContainsFunc(c.nodes, func(n *node) bool { return n.Table.Digest() != want }); tries++ {
				if tries == 20 {
					t.Fatalf("seed %d: the tables do not meet", seed)
				}
				c.gossip()
			}
			for _, i := range dice.Perm(7)[:dice.IntN(4)] {
				d := c.nodes[i].disk
				now := d.Snapshot()
				if dice.IntN(2) == 0 {
					d = old[i]
				} else if size := c.nodes[i].log.size; size > 0 {
					d.Truncate(logName, dice.Int64N(size))
				}
				old[i] = now
				c.restart(i, d)
			}
			for slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.CaughtUp() }) {
				n := c.nodes[dice.IntN(7)]
				n.host.Advance(longestWait)
				c.list(n, c.nodes[dice.IntN(7)])
				if n.CaughtUp() && n.Table.Digest() != want {
					t.Fatalf("seed %d: party %d may sign on an old table", seed, n.cfg.Self.Party)
				}
			}
		}
	}
}

func TestAnOldPartyLetsNoFreezeFallBetweenTwoEpochs(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	c.make(c.freezing(1))
	late := c.certify(c.freezing(2))
	c.expect(c.call(n, wire.FreezeCall{Step: wire.FreezeFetch}), wire.FreezeLater, "no succession")
	next, err := c.Succeed(rand.NewChaCha8([32]byte{9}), 2, 3, 0b11110)
	if err != nil {
		t.Fatal(err)
	}
	c.successor = next.Manifest
	q := paths("a", 1)
	c.expect(c.ask(n, q.Thawing(n.Table.States(&q))), wire.FreezeLater, "successor")

	show := func(p, signer ident.Party, sum ident.Digest) bool {
		c.call(n, wire.FreezeCall{Step: wire.FreezeCarried, Party: p, Digest: sum, Signature: freeze.Holds.Sign(next.Parties[signer-1].Identity(), sum)})
		return n.Carried(next.Manifest.Cluster())
	}
	sum := c.call(n, wire.FreezeCall{Step: wire.FreezeSum}).Digest
	if show(1, 1, sum) || show(2, 2, sum) || show(3, 3, new(freeze.Table).Digest()) || show(3, 1, sum) || show(200, 1, sum) {
		t.Error("the freezes count as carried while a new party lacks them")
	}
	if !show(3, 3, sum) {
		t.Error("they never count as carried")
	}
	c.call(n, wire.FreezeCall{Step: wire.FreezeCarried, Party: 2})
	if n.Carried(next.Manifest.Cluster()) || !show(2, 2, sum) {
		t.Error("a new party must sign again once its courier has lost it")
	}
	if n.LinkDown(coordinator); show(1, 1, sum) || show(2, 2, sum) || !show(3, 3, sum) {
		t.Error("every new party must sign again for another courier")
	}
	c.expect(c.store(n, late), wire.FreezeLater, "successor")
	if !n.stops(2) || n.Carried(next.Manifest.Cluster()) {
		t.Error("a late freeze must hold, and be carried too")
	}
}

func TestOneCoordinatorCannotQueueWithoutBound(t *testing.T) {
	c := newCell(t)
	n := c.nodes[0]
	for range 100 {
		n.Receive(coordinator, &wire.FreezeCall{Step: wire.FreezeStore, Records: [][]byte{make([]byte, freeze.MaxBytes)}})
	}
	if refused := len(n.host.Outbox); refused < 90 {
		t.Errorf("only %d were refused at once", refused)
	}
	c.run()
	c.make(c.freezing(1))
}
