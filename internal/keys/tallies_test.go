package keys

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

// unsign keeps one coordinator's tallies from counting for the others, unless a test is about
// that. They would otherwise hide whether the parties notice a loss by themselves.
func (n *network) unsign(p *packet) {
	var noted wire.Noted
	if m, is := p.m.(*wire.KeyQuery); is && !n.proofs && m.Kind == wire.QueryTallies && codec.Decode(m.Request, noted.Fields) == nil {
		for i := range noted.Tallies {
			clear(noted.Tallies[i].Signature[:])
		}
		m.Request = codec.Append(nil, noted.Fields)
	}
}

// losers is the parties that have raised the alarm for a loss.
func (n *network) losers() (parties ident.PartySet) {
	for _, x := range n.parties() {
		if slices.Contains(x.alarms, status.RolledBack) {
			parties = parties.With(x.peer.Party)
		}
	}
	return parties
}

// claiming is a memo that says, with some signature, that every party has had so many runs.
func (n *network) claiming(runs uint64, signature byte) *facts.Memo {
	memo, e := new(facts.Memo), facts.Tallied{Epoch: n.Manifest.Cluster().ID}
	for p := range n.Manifest.Cluster().Everyone().All() {
		e.Tallies = append(e.Tallies, wire.Tally{Party: p, Count: runs, Signature: [64]byte{signature}})
	}
	memo.RecallTallies(e)
	return memo
}

func (n *network) tellCourierOfRuns(runs uint64) { n.ofOld.Facts = n.claiming(runs, 0) }

func TestWhatOneCoordinatorHasSeenHoldsForAnother(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.proofs = true
	n.kill(n.coordinator(2))
	n.create("base")
	n.pass(time.Second)
	n.loseAKey("lost")
	n.kill(n.coordinator(1))
	other := n.startDesk(0, 3)
	if o := call(n, other.create, wanting("lost")); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "as coordinator 1 shows") {
		t.Errorf("the label gets %v, %v", o.value, o.refusal)
	}
	if denials := n.denials(other, service.KeyInfo{ID: ident.Key{1}, Group: "g", Label: "lost"}); denials > 0 {
		t.Errorf("the key is hidden in %d ways", denials)
	}
	if verdict := n.party(1).Missing(ident.Key{1}); verdict != wire.Unsure {
		t.Errorf("a request for the key gets verdict %v", verdict)
	}
	n.checkWaits(n.succeed(n.Cluster, 2, 3, partySet(1, 2)), "restore the latest backup")
}

func TestAnAbsentCoordinatorsProofEndsWhenTheKeysAreBack(t *testing.T) {
	t.Parallel()
	n, _, _, keeper := rollBackTwo(t)
	n.proofs = true
	n.pass(2 * time.Second)
	n.killAll([]*node{n.coordinator(1), n.coordinator(2)})
	if n.party(1).forgotten(wire.OfKeys) == nil {
		t.Fatal("the party has no proof")
	}
	n.revive([]*node{keeper})
	n.pass(time.Second)
	if o := call(n, n.startDesk(0, 3).create, wanting("new")); o.refusal != nil {
		t.Error(o.refusal)
	}
}

func TestWhatACoordinatorHasSeenHoldsInTheSuccessor(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.proofs = true
	n.kill(n.coordinator(2))
	n.create("base")
	n.pass(time.Second)
	n.loseAKey("lost")
	n.kill(n.coordinator(1))
	for _, x := range n.parties() { // so that no running node knows
		n.restart(x)
	}
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.handOver(next)
	n.retire(next)
	knowing, other := n.coordinator(1), n.startDesk(next.Manifest.FirstCell, 3)
	n.pass(time.Second)
	for _, x := range []*node{knowing, other} {
		if o := call(n, x.create, wanting("lost")); o.code() != service.Retry {
			t.Fatalf("through %v the label gets %v, %v", x.peer, o.value, o.refusal)
		}
	}
	n.giveUpLost()
	if o := call(n, other.create, wanting("lost")); o.refusal != nil {
		t.Errorf("once the key is given up, its label gets %v", o.refusal)
	}
}

func TestTalliesThatTooFewHaveSignedHoldUpOnlyTheirCoordinator(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.proofs = true
	n.notes[3] = n.claiming(9, 1)
	broken := wire.Tally{Party: 3, Count: 9}
	broken.Sign(n.Manifest.Cluster().ID, n.Parties[2].Identity())
	n.notes[4] = new(facts.Memo)
	n.notes[4].RecallTallies(facts.Tallied{Epoch: n.Manifest.Cluster().ID, Tallies: wire.Tallies{broken, {Party: 1, Count: 9, Signature: broken.Signature}}})
	for _, liar := range []*node{n.startDesk(0, 3), n.startDesk(0, 4)} {
		if o := call(n, liar.create, wanting("a")); o.code() != service.Retry {
			t.Errorf("its own call gets %v, %v", o.value, o.refusal)
		}
	}
	keys := n.create("a")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.handOver(next)
	if n.checkInherited(next, keys); n.losers() != 0 {
		t.Errorf("parties %v raise an alarm", n.losers())
	}
}

func TestAPartyThatRebuildsItsSharesDeniesNoKey(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(8) {
		n := newNetwork(t, 2, 3, seed)
		n.proofs = true
		for i := range 10 {
			n.create(fmt.Sprint(i))
		}
		n.beat()
		all := n.parties()
		n.killAll(all)
		for _, x := range all {
			x.disk = without(x.disk, "keys/shares")
		}
		n.meddle = func(p *packet) bool {
			if m, is := p.m.(*wire.KeyAnswer); is && slices.Contains(m.Each, wire.KeyFailed) {
				t.Errorf("seed %d: %v says that it lacks keys", seed, p.from.peer)
			}
			return true
		}
		n.revive(all)
		if n.beat(); n.losers() != 0 {
			t.Errorf("seed %d: parties %v raise the alarm", seed, n.losers())
		}
	}
}

func TestFreezesThatAreNotSyncedAreInNoTally(t *testing.T) {
	t.Parallel()
	x := newNetwork(t, 2, 3, 1).party(1)
	for synced, tallies := range map[bool]int{false: 1, true: 2} {
		if x.cfg.Freezes = func() Freezes { return Freezes{Weight: 1, Synced: synced} }; len(x.Tallies()) != tallies {
			t.Errorf("with synced %t, it signs %v", synced, x.Tallies())
		}
	}
}

func TestLostFreezesStopAHandoverButNoNewKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.proofs = true
	for _, x := range n.parties() {
		x.weight = 1
	}
	n.beat()
	all := n.parties()
	n.killAll(all)
	n.revive(all)
	if n.beat(); n.losers().Len() != len(all) {
		t.Errorf("only parties %v raise the alarm", n.losers())
	}
	n.create("a")
	n.checkWaits(n.succeed(n.Cluster, 2, 3, partySet(1, 2)), "fewer freezes than the cluster had")
}

func TestAPartyThatCopiesKeysNamesTheSameLastRun(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	labels := make([]string, dkg.MaxKeys) // which fill a fetch
	for i := range labels {
		labels[i] = fmt.Sprint("bulk-", i)
	}
	n.create(labels...)
	n.create("last")
	for range 4 {
		x := n.restartOn(n.party(1), newDisk())
		n.until("it has copied the keys", func() bool { return x.RecordedRuns() == 2 })
		if got, want := x.LastRun(), n.party(2).LastRun(); got != want {
			t.Fatalf("its tally names run %v, want %v", got, want)
		}
	}
}
