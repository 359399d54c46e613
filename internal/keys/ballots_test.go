package keys

import (
	"os"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// keyOf is the key that a party has for a label, confirmed or not.
func (x *node) keyOf(label string) service.KeyInfo {
	return service.KeyInfo(x.store.Entry(x.store.Named("g", label)))
}

// runOf is a party's run of a key.
func (x *node) runOf(key service.KeyInfo) *store.Run { return x.store.RunOf(x.Find(key.ID)) }

// hideConfirmations keeps from other cells all that a cell says once it has confirmed every run.
func hideConfirmations(cell ident.Cell) func(*packet) bool {
	return func(p *packet) bool {
		m, ok := p.m.(*wire.Catalog)
		crosses := p.from.peer.Cell == cell && p.to.peer.Cell != cell
		return !ok || !crosses || m.State == nil || m.Total == 0 || len(m.State.Unconfirmed) > 0
	}
}

// voteForAnything makes a party sign whatever ballot a peer asks for, if the packet is such a query.
func (n *network) voteForAnything(p *packet, liar ident.Party) {
	m, ok := p.m.(*wire.BallotQuery)
	if !ok || p.to.peer.Party != liar || p.from.peer.Party == liar {
		return
	}
	reply := new(wire.Ballots)
	for _, b := range m.Runs {
		b.Ballot = b.Ballot.Next(p.from.copier.Revision())
		reply.Votes = append(reply.Votes, wire.SignedBallot{RunBallot: b, Signatures: []dkg.Endorsement{p.to.store.Files.Vote(b)}})
	}
	n.flying = append(n.flying, packet{p.to, p.from, reply})
}

// runWithoutVolumes strands a key in the first cell, and starts that cell on empty disks. The result is its parties as they were.
func (n *network) runWithoutVolumes() (mounted []*node) {
	n.addCell(1)
	n.pass(time.Second)
	mounted = n.cell(0)
	n.strand(0, "a")
	n.startCell(0)
	n.pass(2 * time.Second)
	return mounted
}

func TestARemountedCellConfirmsNoKeyThatTheSecondHasReplaced(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(8) {
		n := newNetwork(t, 2, 3, seed)
		mounted := n.runWithoutVolumes()
		keys := n.create("a")
		n.pass(time.Second)
		n.killAll(n.cell(0))
		n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched || p.to.peer.Cell != 0 }
		n.revive(mounted)
		n.pass(5 * catchup.FetchTimeout)
		if slices.ContainsFunc(n.cell(0), func(x *node) bool { return x.runOf(x.keyOf("a")).Standing() == store.Confirmed }) {
			t.Fatalf("seed %d: the stranded key is confirmed while the copying stalls", seed)
		}
		n.meddle = nil
		n.until("the copying", func() bool {
			return !slices.ContainsFunc(n.cell(0), func(x *node) bool { return x.Find(keys[0].ID) == nil })
		})
		n.checkNamed(0, keys)
		n.checkNamed(1, keys)
	}
}

// One operator's twin is down while the label gets its key, and is the first to copy the stranded one.
func TestARemountedPartyConfirmsNoKeyOnItsTwinsWordAlone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	mounted := n.runWithoutVolumes()
	n.meddle = func(p *packet) bool {
		return p.m.Type() != wire.TypeFetched || p.to.peer.Party != 1 || p.to.peer.Cell != 1
	}
	keys := n.create("a")
	n.pass(time.Second)
	others := n.cell(1)[1:]
	n.killAll(slices.Concat(n.cell(0), others))
	n.meddle = nil
	n.revive(mounted)
	n.pass(5 * catchup.FetchTimeout)
	n.revive(others)
	n.checkNamed(0, keys)
}

// Both runs were made under one revision, and the only word that one is confirmed was on the disks that are put away.
func TestTheLastKeyOfACellThatRanWithoutItsVolumesKeepsItsLabel(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(16) {
		n := newNetwork(t, 3, 5, seed)
		mounted := n.runWithoutVolumes()
		n.meddle = hideConfirmations(0)
		keys := n.create("a")
		n.killAll(n.cell(0))
		n.meddle = nil
		cell := ident.Cell(seed % 2)
		if cell == 1 { // the second cell takes over, and holds the key back until it has the rival too
			n.addCell(2)
			third := n.cell(2)
			n.killAll(third)
			n.settle(1, 2)
			mounted = append(mounted, third...)
			n.revive(mounted[:5])
			mounted = mounted[5:]
		}
		n.revive(mounted)
		n.pass(2 * time.Second)
		n.checkNamed(cell, keys)
	}
}

func TestADeadCellsLastKeyIsFoundByTParties(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	n.pass(time.Second)
	n.meddle = hideConfirmations(0)
	keys := n.create("a")
	four := n.cell(1)[:4]
	n.killAll(n.parties())
	n.meddle = nil
	n.settle(1)
	n.revive(four)
	n.checkListedOnceAllAreUp(1, keys, "{5,6,7}")
}

func TestACellThatCannotConfirmTheLastKeyOfADeadOneListsNothingWithoutIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.addCell(2)
	n.pass(time.Second)
	n.meddle = hideConfirmations(0)
	keys := n.create("a")
	third := n.cell(2)
	n.killAll(slices.Concat(n.cell(0), third))
	n.meddle = nil
	n.settle(1, 2)
	if listed, err := n.listIn(1); err == nil {
		t.Errorf("with the second cell down, it lists %v", listed)
	}
	n.revive(third)
	n.checkNamed(1, keys)
}

// Party 1 confirms the later key and goes down. Its peers have only stored that, when the earlier key reaches them.
func TestAKeyIsNotConfirmedBesideALockOnItsRival(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.pass(time.Second)
	revive := n.strand(0, "a")
	n.settle(1)
	n.meddle = func(p *packet) bool {
		return p.m.Type() != wire.TypeFetched && (p.m.Type() != wire.TypeCertify || p.to.peer.Party == 1)
	}
	desk := n.startDesk(1, 3)
	begin(n, desk.create, wanting("a"))
	n.pass(0)
	lone := n.cell(1)[:1]
	n.killAll(append(slices.Clone(lone), desk))
	n.meddle = nil
	revive()
	n.pass(2 * catchup.FetchTimeout)
	n.revive(lone)
	n.checkNamed(1, []service.KeyInfo{lone[0].keyOf("a")})
}

// The backup does not say which keys were confirmed. The rival is of a later revision.
func TestAnOldBackupComesBackBesideARemovedCellsStrandedKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	earlier, later := n.twoStranded()
	n.revive(earlier)
	keys := n.create("a")
	dir := n.export(n.party(1), true)
	n.wipeAll(n.parties())
	n.revive(later)
	n.restoreOn(n.party(1), dir, memdisk.New(nil))
	n.pass(catchup.RemindEvery)
	n.checkNamed(0, keys)
}

// The operator restores its dead party's run with a list that says that clients know it.
func TestOneOperatorsFalseRestoreGivesNoLabelToAStrandedKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.addCell(1)
	n.addCell(2)
	n.pass(time.Second)
	dead := n.party(7)
	n.strand(0, "a")
	n.settle(1, 2)
	n.meddle = hideConfirmations(1)
	given := call(n, n.startDesk(1, 3).create, wanting("a")).value[0]
	n.killAll(n.cell(1))
	n.meddle = nil
	dir := n.export(dead, false)
	stranded := keysIn(must(n.operator(dead.peer).Verify(t.Context(), os.DirFS(dir))))[0]
	liar := n.cell(2)[6]
	n.restoreOn(liar, dir, liar.disk, stranded.ID)
	n.settle(2)
	n.meddle = func(p *packet) bool {
		n.voteForAnything(p, 7)
		return true
	}
	n.pass(5 * time.Second)
	if o := call(n, n.startDesk(2, 3).desk.Find, service.FindKey{Group: "g", Label: "a"}); o.value != given {
		t.Errorf("the label gave %v, and now gives %v, %v", given, o.value, o.refusal)
	}
}

// The cell with the stranded key is listed again, so its parties are not whole when they hear of the restore.
func TestAFalseRestoreMovesNoLabelInACellThatIsStillCopying(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(8) {
		n := newNetwork(t, 3, 5, seed)
		n.addCell(1)
		n.addCell(2)
		n.pass(time.Second)
		first := n.cell(0)
		n.strand(0, "a")
		n.settle(1, 2)
		n.meddle = hideConfirmations(1)
		given := call(n, n.startDesk(1, 3).create, wanting("a")).value[0]
		n.killAll(n.cell(1))
		n.settle(0, 2)
		liar := first[4]
		n.restore(liar.peer, n.export(liar, false), liar.disk, liar.keyOf("a").ID)
		if seed%2 == 1 { // only the liar's own twin is up
			n.killAll(n.cell(2)[:4])
		}
		n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
		n.revive(first)
		n.meddle = nil
		n.pass(5 * catchup.FetchTimeout)
		if o := call(n, n.startDesk(0, 4).desk.Find, service.FindKey{Group: "g", Label: "a"}); o.refusal == nil && o.value != given {
			t.Fatalf("seed %d: the label gave %v, and now gives %v", seed, given, o.value)
		}
	}
}

// twoStranded leaves keys for one label in cells 0 and 1, both dead, and lists cells 0 and 2.
func (n *network) twoStranded() (earlier, later []*node) {
	n.addCell(1)
	n.addCell(2)
	n.pass(time.Second)
	earlier = n.cell(0)
	n.strand(0, "a")
	n.settle(1, 2)
	later = n.cell(1)
	n.strand(1, "a")
	n.settle(0, 2)
	return earlier, later
}

// Only party 1 gets the votes for the earlier key, and confirms it. Its peers then get the later key before they hear of that.
func TestPeersFollowABallotThatOnlyOnePartyHas(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3, 5, 1)
	earlier, later := n.twoStranded()
	key := earlier[0].keyOf("a")
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeBallots || p.to.peer.Party == 1 }
	n.revive(earlier)
	n.revive(later)
	if n.party(1).runOf(key).Standing() != store.Confirmed || n.party(2).keyOf("a") == key {
		t.Fatal("the parties do not differ")
	}
	n.restart(n.party(1))
	n.meddle = nil
	n.pass(2 * time.Second)
	for _, x := range n.cell(0) {
		if x.keyOf("a") != key || x.runOf(key).Standing() != store.Confirmed {
			t.Errorf("%v has not confirmed the key", x.peer)
		}
	}
}

// All vote for the earlier key and then for the later one, under one revision. A liar keeps both sets of votes.
func TestABallotThatARivalMayShareConfirmsNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	earlier, later := n.twoStranded()
	votes := map[wire.RunBallot][]dkg.Endorsement{}
	n.meddle = func(p *packet) bool {
		m, ok := p.m.(*wire.Ballots)
		if !ok {
			return true
		}
		for _, vote := range m.Votes {
			if votes[vote.RunBallot] == nil {
				votes[vote.RunBallot] = make([]dkg.Endorsement, 3)
			}
			votes[vote.RunBallot][p.from.peer.Party-1] = vote.Signatures[0]
		}
		return false
	}
	n.revive(earlier)
	n.revive(later)
	for i, holder := range []*node{earlier[0], later[0]} {
		key := holder.keyOf("a")
		b := wire.RunBallot{Run: holder.runOf(key).ID, Ballot: wire.Ballot{Revision: n.Manifest.Revision, Round: 1}}
		told := n.partiesNumbered(ident.Party(i + 2))
		told = slices.DeleteFunc(told, func(x *node) bool { return x.peer.Cell == 1 })
		for _, x := range told {
			x.Receive(n.party(1).peer, &wire.Ballots{Higher: []wire.SignedBallot{{RunBallot: b, Signatures: votes[b]}}})
		}
		n.pass(2 * time.Second)
		if r := told[0].runOf(key); r.Ballot != b.Ballot || r.Standing() != store.Unconfirmed {
			t.Fatalf("party %d has ballot %v and standing %v", i+2, r.Ballot, r.Standing())
		}
	}
	n.meddle = nil
	n.pass(2 * time.Second)
	n.checkNamed(0, n.create("a"))
}

func TestFewerThanAllSignaturesRaiseNoBallot(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	earlier, _ := n.twoStranded()
	n.revive(earlier[:2])
	x := n.party(2)
	r := x.runOf(x.keyOf("a"))
	b := wire.RunBallot{Run: r.ID, Ballot: r.Ballot.Next(n.Manifest.Revision)}
	two := []dkg.Endorsement{n.party(1).store.Files.Vote(b), x.store.Files.Vote(b)}
	for _, signatures := range [][]dkg.Endorsement{two, {two[0], two[1], two[0]}} {
		x.Receive(n.party(1).peer, &wire.Ballots{Higher: []wire.SignedBallot{{RunBallot: b, Signatures: signatures}}})
		n.pass(time.Second)
		if r.Ballot.Round > 0 {
			t.Fatalf("%d signatures of two parties raise the ballot", len(signatures))
		}
	}
}

func TestNoKeyIsConfirmedBeforeTheSecondCellHasItsBallotOnDisk(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	earlier, _ := n.twoStranded()
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeBallots }
	n.revive(earlier)
	for _, x := range n.cell(2) {
		x.stalled = true
	}
	n.meddle = nil
	n.pass(5 * time.Second)
	x := n.party(1)
	if r := x.runOf(x.keyOf("a")); r.Ballot.Round == 0 || r.Standing() == store.Confirmed {
		t.Errorf("the run has ballot %v and standing %v", r.Ballot, r.Standing())
	}
}

func TestNoPartyVotesForARunThatItsTwinLacks(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	earlier, _ := n.twoStranded()
	lacking := n.cell(2)[0]
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched || p.to != lacking }
	n.revive(earlier)
	n.pass(5 * time.Second)
	if x := n.party(2); x.runOf(x.keyOf("a")).Ballot.Round > 0 {
		t.Error("the run has a new ballot")
	}
}

// The cell with the rival is listed again. It copies the settled run, but not its ballot, and is then left alone.
func TestACellIsNotWholeUntilItHasItsTwinsBallots(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	given, _, backer, rival := n.showSettledKey()
	n.settle(1, 2)
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeBallots }
	n.revive(backer)
	rival()
	n.killAll(n.cell(2))
	n.meddle = nil
	n.settle(1)
	n.pass(5 * time.Second)
	if o := call(n, n.startDesk(1, 5).desk.Find, service.FindKey{Group: "g", Label: "a"}); o.code() != service.Retry {
		t.Errorf("the label gave %v, and now gives %v, %v", given, o.value, o.refusal)
	}
}

// A coordinator could otherwise collect "stored" from parties that do not know which labels are free.
func TestOnlyAWholePartyOfTheFirstCellStoresARun(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.addCell(1)
	n.pass(time.Second)
	c := n.newPuppet()
	c.all(wire.TypeDeal, wire.TypeCheck)
	stored := c.send(1, c.message(wire.TypeStore, 1))
	l := n.party(1).store.MakingLocks()[0]
	m := &wire.Store{Checked: dkg.Record{Endorsements: l.Checked, Transcript: l.Transcript.Bytes}, Witness: 1, Stored: stored.Endorsement}
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeCatalog }
	blank := n.restartOn(n.party(3), memdisk.New(nil))
	for x, want := range map[*node]int{n.party(2): 1, n.cell(1)[1]: 0, blank: 0} {
		x.Receive(n.startDesk(x.peer.Cell, 3).peer, m)
		n.pass(0)
		if x.store.Unfinished() != want {
			t.Errorf("%v has %d locks", x.peer, x.store.Unfinished())
		}
	}
}

func TestARemountedCellHandsNothingOverUntilItHasCopiedTheSecond(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	mounted := n.runWithoutVolumes()
	keys := n.create("a", "b")
	n.pass(time.Second)
	n.killAll(n.cell(0))
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched || p.to.peer.Cell != 0 }
	n.revive(mounted)
	next := n.succeed(n.Cluster, 2, 3, n.Manifest.Cluster().Everyone())
	x := n.startCourier(next.Manifest)
	n.pass(5 * catchup.FetchTimeout)
	if x.courier.Progress().Ended {
		t.Fatal("the handover has ended without the keys that the second cell lists")
	}
	n.meddle = nil
	n.awaitEnd(x)
	n.retire(next)
	n.pass(time.Second)
	n.checkNamed(next.Manifest.Cells[0].Number, keys)
}
