package marks_test

import (
	"encoding/binary"
	"errors"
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
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const threshold, file = 4, "policies/marks"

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
	a.disk, a.keeper = disk, marks.Open(marks.Config{
		Host: a.host, Disk: disk, Box: seal.NewBox(new(seal.Key), party, cell), Self: a.Peer, Threshold: threshold, Serving: func() bool { return !a.unready },
	})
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

func (n *network) wait(d time.Duration) {
	for ; d > 0; d -= 100 * time.Millisecond {
		n.settle()
		for _, a := range n.nodes {
			a.host.Advance(100 * time.Millisecond)
		}
	}
	n.settle()
}

// poll returns all that the parties show, and why the poll failed.
func (n *network) poll(by *node, store mark.Store, shown ...mark.Signed) (set mark.Set, no *service.Refusal) {
	ended := false
	by.desk.Show(store, shown, func(lists [][]mark.Signed, refusal *service.Refusal) {
		for _, s := range slices.Concat(lists...) {
			set, _ = set.With(s)
		}
		no, ended = refusal, true
	})
	if n.settle(); !ended {
		n.wait(time.Second)
	}
	if !ended {
		n.Fatal("a poll took over a second")
	}
	return set, no
}

func (n *network) show(by *node, shown ...mark.Signed) mark.Set {
	n.Helper()
	set, no := n.poll(by, key.Store(), shown...)
	if no != nil {
		n.Fatal(no)
	}
	return set
}

func (n *network) wantShown(by *node, s mark.Signed) {
	n.Helper()
	if !n.show(by).Implies(s.Mark) {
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
	if _, no := n.poll(second, key.Store()); no == nil {
		t.Error("three parties made a poll")
	}
}

func TestAPollWaitsAWhileForFourDisksAndThenNeedsTwo(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	for p := range ident.Party(5) {
		n.party(0, p+1).disk.SetReadOnly("policies")
	}
	if n.show(c, signed(1, 1)); c.host.Now() == 0 {
		t.Error("it did not wait")
	}
	n.restartAll()
	n.settle()
	n.wantShown(c, signed(1, 1))
	n.party(0, 6).disk.FailSyncs(errors.New("worn out"))
	if _, no := n.poll(c, key.Store(), signed(1, 2)); no == nil {
		t.Error("one disk was enough")
	}
	n.party(0, 6).disk.FailSyncs(nil)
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
	if _, no := n.poll(c, key.Store()); no == nil {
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
		if _, no := n.poll(c, other.Store(), other.Sign(markOf(1, 1), nil)); no != nil {
			t.Fatal(no)
		}
	}
	n.show(c, signed(1, 1))
	for p := range ident.Party(7) {
		n.stop(p + 1)
		n.start(0, p+1, memdisk.New(nil))
		n.settle()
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
	if _, no := n.poll(n.coordinator(0, 1), key.Store()); no == nil {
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
	successor.restartAll()
	if set := successor.show(to); len(set) != 2*wire.MaxCopiedMarks {
		t.Errorf("it has %d marks", len(set))
	}
}

func TestNobodyElseAddsOrDropsAStoresMarks(t *testing.T) {
	n := newNetwork(t, 0)
	c, stranger := n.coordinator(0, 1), n.coordinator(0, 2)
	n.show(c, signed(1, 1))
	altered := signed(2, 1)
	altered.Found = []mark.Mark{markOf(1, 1)}
	for _, forged := range []mark.Signed{mark.NewKey("theirs").Sign(markOf(1, 2), nil), altered} {
		if _, no := n.poll(stranger, key.Store(), forged); no == nil {
			t.Error("a forged mark was witnessed")
		}
		stranger.desk.Deliver(&wire.MarkCopy{Marks: []wire.KeptMark{{Store: key.Store(), Signed: forged}}})
	}
	if n.wait(time.Second); !slices.EqualFunc(n.show(c), []mark.Mark{markOf(1, 1)}, func(s mark.Signed, m mark.Mark) bool { return s.Mark == m }) {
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
		_, no = n.poll(flooder, other.Store(), shown...)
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
	set, no := n.poll(c, key.Store(), signed(-1, 1))
	if no == nil || len(set) != wire.MaxStoreMarks {
		t.Fatalf("the parties showed %d marks: %v", len(set), no)
	}
	n.show(c, signed(-1, 2, set[0].Mark))
}

func TestDamageCostsOnlyTheMarksThatItTouches(t *testing.T) {
	n := newNetwork(t, 0)
	c := n.coordinator(0, 1)
	for writer := range 10 {
		n.show(c, signed(writer, 1))
	}
	for _, a := range n.nodes[:7] {
		a.disk.Corrupt(file, 8)
	}
	if n.restartAll(); len(n.show(c)) != 9 {
		t.Errorf("%d of 10 marks are left", len(n.show(c)))
	}
}

// Writers come and go, while parties restart and messages are lost.
func TestTheListStaysShortAndImpliesAllThatWasWitnessed(t *testing.T) {
	n, random := newNetwork(t, 0), rand.New(rand.NewPCG(1, 0))
	c := n.coordinator(0, 1)
	var known mark.Set
	var last mark.Mark // that was witnessed
	for i := range 1500 {
		if p := ident.Party(1 + random.IntN(70)); p <= 7 {
			n.start(0, p, n.stop(p)[0])
		}
		n.lost = func(_, _ ident.Peer, _ wire.Message) bool { return random.IntN(5) == 0 }
		if set, no := n.poll(c, key.Store()); no == nil && i > 0 && !slices.ContainsFunc(set, func(s mark.Signed) bool { return s.Number >= last.Number }) {
			t.Fatalf("nothing as late as mark %d was shown", last.Number)
		}
		var found []mark.Mark
		for _, s := range known {
			found = append(found, s.Mark)
		}
		own := signed(i/10+random.IntN(4), uint64(i+1), found...)
		set, no := n.poll(c, key.Store(), own)
		if no == nil || i == 0 {
			last = own.Mark
		}
		for _, s := range append(set, own) {
			known, _ = known.With(s)
		}
		if len(known) > mark.MaxFound {
			t.Fatalf("after %d transactions, the gateway knows %d marks", i, len(known))
		}
	}
}

func TestTheFileStaysSmall(t *testing.T) {
	n := newNetwork(t, 0)
	n.stop(5, 6, 7)
	c := n.coordinator(0, 1)
	found := slices.Repeat([]mark.Mark{{Number: 1 << 63, Time: 1 << 62}}, mark.MaxFound)
	for i := range uint64(2000) {
		n.show(c, signed(1, i+1, found...))
	}
	if size := n.party(0, 1).disk.Files()[0].Size; size > 1100<<10 {
		t.Errorf("it has %d bytes", size)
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
	var left []mark.Mark
	for _, s := range n.show(c, signed(3, 1, markOf(1, 5), markOf(2, 4))) {
		left = append(left, s.Mark)
	}
	if !slices.Equal(left, []mark.Mark{markOf(2, 5), markOf(3, 1)}) {
		t.Errorf("the list is %v", left)
	}
}
