package marks_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/marking"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/party/marks"
	"keelway.example/oncesig/internal/party/wal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const threshold = 4

var key = mark.NewKey("ours")

// network is parties and coordinators' desks, whose messages arrive at once unless they are lost.
type network struct {
	*testing.T
	nodes []*node
	lost  func(from, to ident.Peer, m wire.Message) bool
	sent  int
	runs  uint64
}

type node struct {
	ident.Peer
	host    *hosttest.Host
	disk    *memdisk.Disk
	keeper  *marks.Keeper
	log     *wal.Log
	desk    *marking.Desk
	unready bool
}

func newNetwork(t *testing.T, cells ...ident.Cell) *network {
	n := &network{T: t}
	for _, cell := range cells {
		for p := range ident.Party(7) {
			n.start(cell, p+1, memdisk.New(nil))
		}
	}
	return n
}

func linked(a, b *node) bool {
	return a != b && a.IsParty() && a.Party == b.Party || a.Cell == b.Cell && a.Party != b.Party
}

func (n *network) add(peer ident.Peer) *node {
	n.runs++
	binary.BigEndian.PutUint64(peer.Incarnation[:], n.runs)
	return &node{Peer: peer, host: hosttest.New(n.runs)}
}

func (n *network) link(a *node) *node {
	for _, b := range n.nodes {
		for _, ends := range [][2]*node{{a, b}, {b, a}} {
			if linked(a, b) && ends[0].IsParty() {
				ends[0].keeper.LinkUp(ends[1].Peer)
			}
		}
	}
	n.nodes = append(n.nodes, a)
	return a
}

func (n *network) start(cell ident.Cell, party ident.Party, disk *memdisk.Disk) {
	a := n.add(ident.Peer{Cell: cell, Party: party})
	box := seal.NewBox(new(seal.Key), party, cell)
	a.disk, a.log = disk, wal.Open(a.host, disk, box)
	a.keeper = marks.Open(marks.Config{Host: a.host, Log: a.log, Box: box, Self: a.Peer, Threshold: threshold, Serving: func() bool { return !a.unready }})
	host.Every(a.host, 100*time.Millisecond, a.keeper.Tick)
	n.link(a)
}

func (n *network) coordinator(cell ident.Cell, number uint16) *node {
	a := n.add(ident.Peer{Cell: cell, Coordinator: number})
	a.desk = marking.New(a.host, threshold, func() (parties []ident.Peer) {
		for _, b := range n.nodes {
			if linked(a, b) {
				parties = append(parties, b.Peer)
			}
		}
		return parties
	})
	return n.link(a)
}

func (n *network) party(cell ident.Cell, p ident.Party) *node {
	return n.nodes[slices.IndexFunc(n.nodes, func(a *node) bool { return a.Cell == cell && a.Party == p })]
}

// stop cuts the power of some parties of cell 0, and returns their disks.
func (n *network) stop(parties ...ident.Party) (disks []*memdisk.Disk) {
	for _, p := range parties {
		a := n.party(0, p)
		n.nodes = slices.DeleteFunc(n.nodes, func(b *node) bool { return a == b })
		for _, b := range n.nodes {
			if b.IsParty() {
				b.keeper.LinkDown(a.Peer)
			} else {
				b.desk.LinkDown(a.Peer)
			}
		}
		a.disk.LoseUnsynced(nil)
		disks = append(disks, a.disk)
	}
	return disks
}

func (n *network) restartAll() {
	for i, disk := range n.stop(1, 2, 3, 4, 5, 6, 7) {
		n.start(0, ident.Party(i+1), disk)
	}
}

// settle runs all that needs no time.
func (n *network) settle() {
	for before := -1; before != n.sent; {
		before = n.sent
		for _, from := range n.nodes {
			from.host.Run()
			outbox := from.host.Outbox
			from.host.Outbox = nil
			for _, sent := range outbox {
				n.sent++
				if i := slices.IndexFunc(n.nodes, func(a *node) bool { return a.Peer == sent.To }); i >= 0 && (n.lost == nil || !n.lost(from.Peer, sent.To, sent.Message)) {
					n.nodes[i].receive(from.Peer, sent.Message)
				}
			}
		}
	}
}

func (a *node) receive(from ident.Peer, m wire.Message) {
	if a.IsParty() {
		a.keeper.Receive(from, m)
	} else if kept, ok := m.(*wire.MarksKept); ok {
		a.desk.Kept(from, kept)
	} else {
		a.desk.Copied(from, m.(*wire.MarkCopy))
	}
}

func (n *network) step(d time.Duration) {
	for _, a := range n.nodes {
		a.host.Advance(d)
	}
	n.settle()
}

func (n *network) wait(d time.Duration) {
	for n.settle(); d > 0; d -= 100 * time.Millisecond {
		n.step(100 * time.Millisecond)
	}
}

// heard is the latest mark of each writer that some parties have shown.
type heard map[mark.Writer]mark.Mark

func (h heard) has(m mark.Mark) bool { return h[m.Writer].Reaches(m) }

func (h heard) hear(list []mark.Tagged) {
	for _, t := range list {
		if !h.has(t.Mark) {
			h[t.Writer] = t.Mark
		}
	}
}

// gateway hears all its polls with one ear.
type gateway struct {
	*marking.Gateway
	hear marking.Ear
}

func (h heard) gateway(key *mark.Key) gateway { return gateway{&marking.Gateway{Key: key}, h.hear} }

// poll returns all that the parties show to a new gateway, and why the poll failed.
func (n *network) poll(by *node, key *mark.Key, shown ...mark.Signed) (heard, *service.Refusal) {
	h := heard{}
	return h, n.pollAs(by, h.gateway(key), shown...)
}

func (n *network) pollAs(by *node, g gateway, shown ...mark.Signed) (no *service.Refusal) {
	ended, began := false, by.host.Now()
	by.desk.Show(g.Gateway, shown, g.hear, func(refusal *service.Refusal) { no, ended = refusal, true })
	for n.settle(); !ended; n.step(5 * time.Millisecond) {
		if by.host.Now()-began > time.Second {
			n.Fatal("a poll took over a second")
		}
	}
	return no
}

func (n *network) show(by *node, shown ...mark.Signed) heard {
	n.Helper()
	h, no := n.poll(by, key, shown...)
	if no != nil {
		n.Fatal(no)
	}
	return h
}

func (n *network) wantShown(by *node, s mark.Signed) {
	n.Helper()
	if !n.show(by).has(s.Mark) {
		n.Fatal("the parties do not show the mark")
	}
}

// only lets coordinators reach some parties, and parties each other if they may gossip.
func (n *network) only(gossip bool, parties ...ident.Party) {
	n.lost = func(from, to ident.Peer, _ wire.Message) bool {
		if from.IsParty() {
			return to.IsParty() && !gossip
		}
		return !slices.Contains(parties, to.Party)
	}
}

func markOf(writer int, number uint64) (m mark.Mark) {
	binary.BigEndian.PutUint64(m.Writer[:], uint64(writer))
	m.Number = number
	return m
}

func signed(writer int, number uint64, found ...mark.Mark) mark.Signed {
	return key.Sign(markOf(writer, number), found)
}

func TestPartiesThatHearOfNoStoreSendAndWriteNothing(t *testing.T) {
	n := newNetwork(t, 0, 1)
	n.coordinator(0, 1)
	if n.wait(time.Minute); n.sent != 0 || len(n.party(0, 1).disk.Files()) != 0 {
		t.Errorf("they sent %d messages", n.sent)
	}
}

func TestOfTwoPollsTheLaterHearsOfTheEarlier(t *testing.T) {
	n := newNetwork(t, 0)
	first, second := n.coordinator(0, 1), n.coordinator(0, 2)
	n.show(first)
	n.only(false, 1, 2, 3, 4)
	n.show(first, signed(1, 1))
	n.only(false, 4, 5, 6, 7)
	n.wantShown(second, signed(1, 1))
	n.only(false, 5, 6, 7)
	if _, no := n.poll(second, key); no == nil {
		t.Error("three parties made a poll")
	}
}

func TestAPollHearsAPartyWhoseFirstReplyIsLost(t *testing.T) {
	n := newNetwork(t, 0)
	first, second := n.coordinator(0, 1), n.coordinator(0, 2)
	n.show(first)
	n.only(false, 1, 2, 3, 4)
	n.show(first, signed(1, 1))
	n.only(false, 4, 5, 6, 7)
	shared, others, lost := n.party(0, 4), n.lost, false
	shared.disk.FailSyncs(errors.New("late"))
	n.lost = func(from, to ident.Peer, m wire.Message) bool {
		if kept, ok := m.(*wire.MarksKept); ok && kept.Keeping == wire.MarksHeld && from == shared.Peer {
			shared.disk.FailSyncs(nil)
			lost = true
			return true
		}
		return others(from, to, m)
	}
	if h, no := n.poll(second, key, signed(2, 1)); !lost || no != nil || !h.has(markOf(1, 1)) {
		t.Errorf("it heard %v: %v", h, no)
	}
}

func TestAPollWaitsAWhileForFourDisksAndThenNeedsTwo(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	for p := range ident.Party(5) {
		n.party(0, p+1).disk.FailSyncs(errors.New("worn out"))
	}
	if n.show(c, signed(1, 1)); c.host.Now() < 40*time.Millisecond {
		t.Error("it did not wait")
	}
	n.restartAll()
	n.settle()
	n.wantShown(c, signed(1, 1))
	n.party(0, 6).disk.FailSyncs(errors.New("worn out"))
	if _, no := n.poll(c, key, signed(1, 2)); no == nil {
		t.Error("one disk was enough")
	}
	n.party(0, 6).disk.FailSyncs(nil)
	n.wait(time.Second)
	n.show(c, signed(1, 2))
}

func TestAnEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	n.show(c)
	n.only(false, 1, 2, 3, 4)
	n.show(c, signed(1, 1))
	n.stop(4)
	n.start(0, 4, memdisk.New(nil))
	n.only(false, 4, 5, 6, 7)
	if _, no := n.poll(c, key); no == nil {
		t.Error("a party answered before it had heard its peers")
	}
	n.only(true, 4, 5, 6, 7)
	n.wait(time.Second)
	n.wantShown(c, signed(1, 1))
}

func TestMarksOutlastEveryDiskInTurnWithNoGateway(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	for i := range 3 * wire.MaxCopiedMarks {
		other := mark.NewKey(strconv.Itoa(i))
		if _, no := n.poll(c, other, other.Sign(markOf(1, 1), nil)); no != nil {
			t.Fatal(no)
		}
	}
	n.show(c, signed(1, 1))
	for p := range ident.Party(7) {
		n.stop(p + 1)
		n.start(0, p+1, memdisk.New(nil))
		n.wait(100 * time.Millisecond)
	}
	n.restartAll()
	n.wantShown(c, signed(1, 1))
}

func TestTwinsPassMarksOn(t *testing.T) {
	n := newNetwork(t, 0, 1)
	n.show(n.coordinator(0, 1), signed(1, 1))
	n.wait(time.Second)
	n.stop(1, 2, 3, 4, 5, 6, 7)
	n.wantShown(n.coordinator(1, 1), signed(1, 1))
}

func TestAPartyThatIsUnreadyIsNoWitness(t *testing.T) {
	n := newNetwork(t, 0)
	for p := range ident.Party(4) {
		n.party(0, p+1).unready = true
	}
	if _, no := n.poll(n.coordinator(0, 1), key); no == nil {
		t.Error("it answered")
	}
}

func TestACoordinatorCarriesMarksToALaterEpoch(t *testing.T) {
	old, successor := newNetwork(t, 0), newNetwork(t, 0)
	from, to := old.coordinator(0, 1), successor.coordinator(0, 1)
	for writer := range 2 * wire.MaxCopiedMarks {
		old.show(from, signed(writer, 1))
	}
	from.desk.Carry = func(page *wire.MarkCopy) {
		to.desk.Deliver(page)
		successor.settle()
	}
	from.desk.Tick()
	old.settle()
	successor.wait(100 * time.Millisecond)
	successor.restartAll()
	if set := successor.show(to); len(set) != 2*wire.MaxCopiedMarks {
		t.Errorf("it has %d marks", len(set))
	}
}

func TestAFloodThatWasCarriedLeavesAHandoverItsRoom(t *testing.T) {
	n := newNetwork(t, 0)
	n.stop(5, 6, 7)
	c, to := n.coordinator(0, 1), n.party(0, 1)
	var reply wire.Keeping
	n.lost = func(from, _ ident.Peer, m wire.Message) bool {
		if kept, ok := m.(*wire.MarksKept); ok {
			reply = kept.Keeping
		}
		page, copied := m.(*wire.MarkCopy)
		return copied && from.IsParty() && len(page.Marks) > 0 // which only saves time
	}
	n.show(c)
	carry := func(ticket wire.Ticket, count int, of func(int) (*mark.Key, mark.Mark)) wire.Keeping {
		page := &wire.MarkCopy{Ticket: ticket}
		for i := range count {
			key, m := of(i)
			if page.Marks = append(page.Marks, wire.KeptMark{Store: key.Store(), Signed: key.Sign(m, nil)}); len(page.Marks) == wire.MaxCopiedMarks || i == count-1 {
				c.host.Send(to.Peer, page)
				n.wait(10 * time.Millisecond)
				page = &wire.MarkCopy{Ticket: ticket}
			}
		}
		return reply
	}
	stores := func(name string) func(int) (*mark.Key, mark.Mark) {
		return func(i int) (*mark.Key, mark.Mark) { return mark.NewKey(name + strconv.Itoa(i/128)), markOf(i, 1) }
	}
	carry(0, wire.MaxAccountMarks+1, stores("flood"))
	if carry(1, wire.MaxStoreMarks+1, func(i int) (*mark.Key, mark.Mark) { return key, markOf(i, 1) }) != wire.MarksSynced {
		t.Error("a store that has more than its share would stop the handover")
	}
	if carry(1, wire.MaxAccountMarks-wire.MaxStoreMarks, stores("sound")) != wire.MarksSynced {
		t.Error("the flood has taken the handover's room")
	}
	if carry(1, 1, stores("more")) != wire.MarksOverflow {
		t.Error("that room has no end")
	}
}

func TestNobodyElseAddsOrDropsAStoresMarks(t *testing.T) {
	n := newNetwork(t, 0)
	c, stranger := n.coordinator(0, 1), n.coordinator(0, 2)
	n.show(c, signed(1, 1))
	altered := signed(2, 1)
	altered.Found = []mark.Mark{markOf(1, 1)}
	theirs := mark.NewKey("theirs")
	for _, forged := range []mark.Signed{theirs.Sign(markOf(1, 2), nil), altered} {
		for _, to := range n.nodes[:7] {
			another := n.party(0, to.Party%7+1) // which may be broken
			for _, password := range []mark.Password{theirs.Password(to.Peer), key.Password(another.Peer)} {
				_, _ = n.poll(stranger, theirs)
				stranger.host.Send(to.Peer, &wire.ShowMarks{Store: key.Store(), Password: password, Marks: []mark.Signed{forged}})
			}
		}
		stranger.desk.Deliver(&wire.MarkCopy{Marks: []wire.KeptMark{{Store: key.Store(), Signed: forged}}})
	}
	if n.wait(time.Second); !slices.Equal(slices.Collect(maps.Values(n.show(c))), []mark.Mark{markOf(1, 1)}) {
		t.Error("the list has changed")
	}
}

func TestACoordinatorFillsOnlyItsOwnQuota(t *testing.T) {
	n := newNetwork(t, 0)
	n.stop(5, 6, 7)
	c, flooder := n.coordinator(0, 1), n.coordinator(0, 2)
	n.show(flooder, signed(1, 1))
	var no *service.Refusal
	for i := 0; no == nil; i++ {
		if i > 2048/wire.MaxShownMarks {
			t.Fatal("there is no quota")
		}
		other := mark.NewKey(strconv.Itoa(i))
		var shown []mark.Signed
		for writer := range wire.MaxShownMarks {
			shown = append(shown, other.Sign(markOf(writer, 1), nil))
		}
		_, no = n.poll(flooder, other, shown...)
	}
	if !strings.Contains(no.Message, "no more job stores") {
		t.Error(no)
	}
	n.wantShown(c, signed(1, 1))
	n.show(c, signed(2, 1))
	n.show(flooder, signed(3, 1, markOf(1, 1))) // a store that is in use goes on
}

func TestOldMarksThatAreReplayedStopNoStore(t *testing.T) {
	n := newNetwork(t, 0)
	n.stop(5, 6, 7)
	c, replayer := n.coordinator(0, 1), n.coordinator(0, 2)
	for writer := range wire.MaxStoreMarks {
		n.show(replayer, signed(writer, 1))
	}
	set, no := n.poll(c, key, signed(-1, 1))
	if no == nil || len(set) != wire.MaxStoreMarks {
		t.Fatalf("the parties showed %d marks: %v", len(set), no)
	}
	n.show(c, signed(-1, 2, markOf(0, 1)))
}

func TestPartiesThatReturnWithAFullListKeepTheNewestMark(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	for writer := range wire.MaxStoreMarks {
		n.show(c, signed(writer, 1))
	}
	n.wait(100 * time.Millisecond)
	disks := n.stop(5, 6, 7)
	n.show(c, signed(1000, 1, markOf(0, 1)))
	newest := markOf(1001, 1)
	newest.Time = 1
	n.show(c, key.Sign(newest, []mark.Mark{markOf(1000, 1)}))
	for i, disk := range disks {
		n.start(0, ident.Party(5+i), disk)
	}
	n.wait(time.Second)
	disks = n.stop(1, 2, 3, 4, 5, 6, 7)
	disks[3] = memdisk.New(nil)
	for i, disk := range disks[3:] {
		n.start(0, ident.Party(4+i), disk)
	}
	if !n.show(c).has(newest) {
		t.Error("a poll succeeded without the newest mark")
	}
}

func TestAPartyFetchesAgainWhatItHadNoRoomFor(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	for writer := range wire.MaxStoreMarks {
		n.show(c, signed(writer, 1))
	}
	n.wait(100 * time.Millisecond)
	disk := n.stop(7)[0]
	n.show(c, signed(1000, 1, markOf(0, 1)))
	newest := signed(1001, 1, markOf(1000, 1))
	n.show(c, newest)
	n.start(0, 7, disk)
	n.stop(1, 2, 3)
	if _, no := n.poll(c, key); no == nil {
		t.Error("it witnessed without the newest mark")
	}
	if _, no := n.poll(c, mark.NewKey("another")); no != nil {
		t.Errorf("another store: %v", no)
	}
	_, _ = n.poll(c, key, signed(1002, 1, markOf(0, 1), markOf(1, 1)))
	n.wait(2 * time.Second)
	n.wantShown(c, newest)
}

func TestANewCellAnswersOnlyOnceItHasItsTwinsMarks(t *testing.T) {
	n := newNetwork(t, 0)
	n.show(n.coordinator(0, 1), signed(1, 1))
	n.lost = func(from, to ident.Peer, _ wire.Message) bool { return from.Cell != to.Cell }
	for p := range ident.Party(7) {
		n.start(1, p+1, memdisk.New(nil))
	}
	c := n.coordinator(1, 1)
	if _, no := n.poll(c, key); no == nil || n.party(1, 1).keeper.Unstored() == nil {
		t.Error("it answered, or reports no gap")
	}
	n.lost = nil
	n.wait(time.Second)
	if n.wantShown(c, signed(1, 1)); n.party(1, 1).keeper.Unstored() != nil {
		t.Error("it still reports a gap")
	}
}

func TestDamageCostsOnlyTheMarksThatItTouches(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	for writer := range 10 {
		n.show(c, signed(writer, 1))
	}
	n.wait(3 * time.Second)
	for _, a := range n.nodes[:7] {
		listing, _ := a.disk.List("journal/marks")
		a.disk.Corrupt("journal/marks/"+listing[0].Name, 40)
	}
	if n.restartAll(); len(n.show(c)) != 9 {
		t.Errorf("%d of 10 marks are left", len(n.show(c)))
	}
}

// Writers come and go, while parties restart and messages are lost. The reader's polls bring only what is new to it.
func TestAGatewayHearsAllThatWasWitnessedBeforeItsPoll(t *testing.T) {
	n, random := newNetwork(t, 0), rand.New(rand.NewPCG(1, 0))
	c, reader, read := n.coordinator(0, 1), n.coordinator(0, 2), heard{}
	known, reading := heard{}, read.gateway(key)
	var last mark.Mark // that was witnessed
	for i := range 500 {
		if p := ident.Party(1 + random.IntN(70)); p <= 7 {
			n.start(0, p, n.stop(p)[0])
		}
		n.lost = func(_, _ ident.Peer, _ wire.Message) bool { return random.IntN(10) == 0 }
		no := n.pollAs(reader, reading)
		if no == nil && last.Number > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(read)), func(m mark.Mark) bool { return m.Number >= last.Number }) {
			t.Fatalf("nothing as late as mark %d was shown", last.Number)
		}
		own := signed(i/10+random.IntN(4), uint64(i+1), slices.SortedFunc(maps.Values(known), func(a, b mark.Mark) int { return cmp.Compare(a.Number, b.Number) })...)
		if known, no = n.poll(c, key, own); no == nil {
			last = own.Mark
		}
		if len(known) > mark.MaxFound {
			t.Fatalf("after %d transactions, the parties have %d marks", i, len(known))
		}
	}
}

func TestAPartyRepeatsNoMarkToAGateway(t *testing.T) {
	n, told := newNetwork(t, 0), 0
	n.stop(5, 6, 7)
	c, g := n.coordinator(0, 1), gateway{&marking.Gateway{Key: key}, func(list []mark.Tagged) { told += len(list) }}
	for writer := range 50 {
		_ = n.pollAs(c, g, signed(writer, 1))
	}
	if told != 4*50 {
		t.Errorf("four parties told it of 50 marks %d times", told)
	}
}

// claim is another writer's part of a commit.
type claim struct{}

func (claim) Stage(*wal.Record) {}
func (claim) Done()             {}

func TestMarksShareAnotherWritersCommit(t *testing.T) {
	n := newNetwork(t, 0)
	c, ended := n.coordinator(0, 1), false
	n.show(c)
	c.desk.Show(&marking.Gateway{Key: key}, []mark.Signed{signed(1, 1)}, heard{}.hear, func(no *service.Refusal) { ended = no == nil })
	if n.settle(); ended {
		t.Fatal("they had a commit of their own")
	}
	for _, a := range n.nodes[:threshold] {
		a.log.Join(wal.Owner{Dir: "claims", Take: func() wal.Write { return claim{} }}).Commit()
	}
	if n.settle(); !ended {
		t.Error("they were left out")
	}
}

func TestTheFileStaysSmall(t *testing.T) {
	n := newNetwork(t, 0)
	n.stop(5, 6, 7)
	c := n.coordinator(0, 1)
	g := heard{}.gateway(key)
	for i := range uint64(2000) {
		var shown []mark.Signed
		for writer := range wire.MaxShownMarks {
			shown = append(shown, signed(writer, i+1))
		}
		_ = n.pollAs(c, g, shown...)
	}
	n.wait(3 * time.Second)
	if files := n.party(0, 1).disk.Files(); len(files) != 1 || files[0].Size > 1300<<10 {
		t.Errorf("it has %v", files)
	}
	for i, disk := range n.stop(1, 2, 3, 4) {
		n.start(0, ident.Party(i+1), disk)
	}
	n.wantShown(c, signed(1, 2000))
}

func TestAMarkDropsOnlyThoseThatItsTransactionFound(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	n.show(c, signed(1, 5), signed(2, 5))
	left := n.show(c, signed(3, 1, markOf(1, 5), markOf(2, 4)))
	if len(left) != 2 || !left.has(markOf(2, 5)) || !left.has(markOf(3, 1)) {
		t.Errorf("the list is %v", left)
	}
}
