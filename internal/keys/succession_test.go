package keys

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/desk"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var handoverSeeds = flag.Uint64("seeds", 40, "how many handovers to simulate under faults")

func partySet(parties ...ident.Party) (set ident.PartySet) {
	for _, p := range parties {
		set = set.With(p)
	}
	return set
}

func (n *network) draft(old *fixture.Cluster, t, parties int, givers ident.PartySet) *fixture.Cluster {
	return must(old.Succeed(rand.NewChaCha8([32]byte{1, byte(len(n.later)), byte(givers)}), t, parties, givers))
}

// succeed starts the parties of a successor, in a cell whose number no rival has.
func (n *network) succeed(old *fixture.Cluster, t, parties int, givers ident.PartySet) *fixture.Cluster {
	next := n.draft(old, t, parties, givers)
	cell := next.Manifest.Cells[0]
	for n.later[cell.Number] != nil {
		cell.Number++
	}
	if err := next.SetCells(cell); err != nil {
		n.t.Fatal(err)
	}
	n.later[cell.Number] = next
	n.startCell(cell.Number)
	return next
}

func (n *network) partiesOf(e *fixture.Cluster) []*node {
	return slices.DeleteFunc(n.parties(), func(x *node) bool { return n.epochOf(x.peer.Cell) != e })
}

func (n *network) handOver(next *fixture.Cluster) {
	n.t.Helper()
	x := n.startCourier(next.Manifest)
	n.awaitEnd(x)
	n.kill(x)
}

func (n *network) awaitEnd(x *node) {
	n.t.Helper()
	for end := n.now + 10*time.Minute; !x.courier.Progress().Ended; {
		if !n.step() {
			if n.tick(); n.now > end {
				n.t.Fatalf("the handover is stuck: %+v", x.courier.Progress())
			}
		}
	}
}

// retire destroys all but one epoch, which the network's other methods then address.
func (n *network) retire(keep *fixture.Cluster) *desk.Desk {
	for _, x := range slices.Clone(n.nodes) {
		if n.epochOf(x.peer.Cell) != keep || x.courier != nil {
			n.kill(x)
		}
	}
	n.Cluster, n.tagger = keep, approval.NewTagger(keep.Client, keep.Manifest)
	return n.startDesk(keep.Manifest.Cells[0].Number, 1).desk
}

// interpolates reports whether the shares of some parties, taken as one sharing, give a key.
func interpolates(holders []*node, key ident.Key) bool {
	var numbers []uint8
	for _, x := range holders {
		numbers = append(numbers, uint8(x.peer.Party))
	}
	sum, point, encoded := make([]curve.Scalar, 1), make([]curve.Eighth, 1), make([]curve.Encoded, 1)
	for i, x := range holders {
		lambda, share := curve.Scalar(frost.Lagrange(ec.Ed25519, numbers, numbers[i])), curve.Scalar(x.Find(key).Secret.Scalar(ec.Ed25519))
		sum[0].MultiplyAdd(&lambda, &share, &sum[0])
	}
	curve.BaseMult(point, sum)
	return curve.Encode(encoded, point) == nil && ident.Key(encoded[0]) == key
}

// checkInherited retires the rest, and demands that the successor has just these keys, at its own threshold.
func (n *network) checkInherited(next *fixture.Cluster, keys []service.KeyInfo) {
	n.t.Helper()
	n.retire(next)
	n.pass(2 * catchup.RemindEvery)
	n.checkSettled(keys)
	for _, key := range keys {
		n.checkShares(key.ID)
		some := slices.DeleteFunc(n.parties(), func(x *node) bool { return x.peer.Cell != next.Manifest.Cells[0].Number })
		n.rng.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
		if t := next.Manifest.Threshold; !interpolates(some[:t], key.ID) || interpolates(some[:t-1], key.ID) {
			n.t.Fatalf("%v is not shared at threshold %d", key, t)
		}
	}
}

func (n *network) someKeys() []service.KeyInfo {
	other := call(n, n.coordinator(1).create, service.CreateKeys{Group: "h", Labels: []string{"a"}}).value
	return slices.Concat(n.create("a", "b"), n.create("c"), other)
}

func TestFourOldPartiesHandEveryKeyToAnotherShape(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	keys := n.someKeys()
	for _, p := range []ident.Party{1, 4, 7} {
		n.kill(n.party(p))
	}
	for _, shape := range [][2]int{{3, 5}, {5, 9}, {2, 3}} {
		next := n.succeed(n.Cluster, shape[0], shape[1], n.Manifest.Cluster().Everyone())
		n.handOver(next)
		n.checkInherited(next, keys)
		keys = append(keys, n.create(fmt.Sprint("made by ", shape))...)
		slices.SortFunc(keys, func(a, b service.KeyInfo) int { return wire.KeyEntry(a).Compare(wire.KeyEntry(b)) })
		if listed := n.listAll(service.ListKeys{}); !slices.Equal(listed, keys) || n.create("a")[0] != keys[0] {
			t.Fatalf("%v lists %v", shape, listed)
		}
	}
}

func TestAnEpochWithNoKeysCanBeSucceeded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.handOver(next)
	n.retire(next)
	n.checkSettled(n.create("a"))
}

func TestSharesOfTwoEpochsDoNotCombine(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	key := n.create("a")[0].ID
	next := n.succeed(n.Cluster, 4, 7, partySet(1, 2, 3, 4))
	var captured []byte
	n.meddle = func(p *packet) bool { captured = wire.Append(captured, p.m); return true }
	n.handOver(next)
	for _, x := range n.parties() {
		for _, f := range x.disk.Files() {
			captured = append(captured, must(x.disk.Read(f.Name))...)
		}
	}
	for _, x := range n.parties() {
		if share := curve.Scalar(x.Find(key).Secret.Scalar(ec.Ed25519)); bytes.Contains(captured, share.Bytes()[:8]) || !bytes.Contains(captured, x.Find(key).Point[:]) {
			t.Fatalf("the capture has the share of %v, or lacks what is public", x.peer)
		}
	}
	epochs := [2][]*node{n.partiesOf(n.Cluster), n.partiesOf(next)}
	for choice := range 2187 { // each number is left out, or taken from one epoch
		var holders []*node
		var taken [2]int
		for p, rest := 0, choice; p < 7; p, rest = p+1, rest/3 {
			if e := rest % 3; e < 2 {
				holders = append(holders, epochs[e][p])
				taken[e]++
			}
		}
		if want := min(taken[0], taken[1]) == 0 && len(holders) >= 4; interpolates(holders, key) != want {
			t.Fatalf("%d old and %d new shares: want the key %t", taken[0], taken[1], want)
		}
	}
}

// A host has its party's disk, but no admin key.
func TestOnlyASignedSuccessorIsDealtTo(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	n.create("a")
	courier := n.coordinator(2)
	dealers := func(text []byte) (dealt ident.PartySet) {
		n.meddle = func(p *packet) bool {
			if r, ok := p.m.(*wire.HandoverReply); ok && len(r.Dealing) > 0 {
				dealt = dealt.With(p.from.peer.Party)
			}
			return true
		}
		for _, x := range n.parties() {
			set := partySet(1, 2, 3, max(4, x.peer.Party))
			courier.Send(x.peer, &wire.Bequeath{Successor: text, Dealers: set, Sources: []ident.Digest{x.store.Runs()[0].ID}})
		}
		n.pass(0)
		return dealt
	}
	unsigned := func(givers ident.PartySet, takers int) []byte {
		next := n.draft(n.Cluster, 4, 7, n.Manifest.Cluster().Everyone())
		m := must(manifest.New(next.Manifest.Contents))
		for _, admin := range slices.Concat(n.Admins[:givers.Len()], next.Admins[:takers]) {
			if err := admin.Sign(m); err != nil {
				t.Fatal(err)
			}
		}
		return m.Bytes()
	}
	stranger := n.draft(fixture.Seeded(9), 4, 7, partySet(1, 2, 3, 4, 5, 6, 7))
	for name, text := range map[string][]byte{
		"no old operator": unsigned(0, 7), "three old operators": unsigned(partySet(1, 2, 3), 7), "six new operators": unsigned(partySet(1, 2, 3, 4), 6),
		"another cluster's": stranger.Manifest.Bytes(), "its own manifest": n.Manifest.Bytes(),
	} {
		if got := dealers(text); got != 0 {
			t.Errorf("%s: %v dealt", name, got)
		}
		if _, err := manifest.Parse(text); strings.Contains(name, "operator") && !errors.Is(err, manifest.ErrUnsigned) {
			t.Errorf("%s: reading it gave %v", name, err)
		}
	}
	n.create("b") // none of them has stopped the making of keys
	if got, want := dealers(n.draft(n.Cluster, 4, 7, partySet(1, 3, 5, 6)).Manifest.Bytes()), partySet(1, 3, 5, 6); got != want {
		t.Errorf("%v dealt, and the operators of %v signed", got, want)
	}
}

func TestNoKeyIsMadeDuringAHandover(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeClose }
	courier := n.startCourier(next.Manifest)
	n.until("the keys are handed over", func() bool { return courier.courier.Progress().Handed == 1 })
	n.kill(courier)
	for _, x := range n.parties() {
		n.restart(x)
	}
	n.pass(time.Second)
	if o := n.tryCreate("b"); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "has a successor") || n.create("a")[0] != keys[0] {
		t.Fatalf("the old epoch: got %v, %v", o.value, o.refusal)
	}
	old, tagger := n.Cluster, n.tagger
	n.Cluster, n.tagger = next, approval.NewTagger(next.Client, next.Manifest)
	n.later[0] = old
	desk := n.startDesk(next.Manifest.Cells[0].Number, 1).desk
	if o := call(n, desk.Create, wanting("b")); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "awaits the keys") {
		t.Fatalf("the successor: got %v, %v", o.value, o.refusal)
	}
	if o := call(n, desk.Get, service.GetKey{}); o.code() != service.Retry || slices.ContainsFunc(n.partiesOf(next), (*node).Usable) {
		t.Fatalf("the successor signs, or knows which keys there are not: %v", o.refusal)
	}
	n.Cluster, n.tagger, n.meddle = old, tagger, nil
	n.handOver(next)
	n.checkInherited(next, keys)
}

// A dishonest courier would have the successor give an old label a second key.
func TestAHandoverEndsOnlyWithEveryKey(t *testing.T) {
	t.Parallel()
	for _, forge := range []bool{false, true} {
		n := newNetwork(t, 2, 3, 1)
		n.create("a")
		next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
		roster, closing := NewRoster(next.Manifest), &wire.Close{}
		closing.Estate = roster.Estate([]ident.Key{n.create("a")[0].ID})
		witnesses := n.Parties
		if forge {
			closing.Estate, witnesses = roster.Estate(nil), n.Parties[:1]
		}
		for _, s := range witnesses {
			closing.Left = append(closing.Left, NewMember(n.Manifest, s).Endorse(dkg.Left, roster.Closing(closing.Estate).ID))
		}
		refusals := 0
		n.meddle = func(p *packet) bool {
			if r, ok := p.m.(*wire.HandoverReply); ok && r.Endorsement == (dkg.Endorsement{}) {
				refusals++
			}
			return true
		}
		for _, x := range n.partiesOf(next) {
			n.coordinator(2).Send(x.peer, closing)
		}
		if n.pass(0); refusals != 3 {
			t.Errorf("with a forged estate %t, %d of 3 refused to end the handover", forge, refusals)
		}
	}
}

func TestRepeatedRunsLeaveEveryoneOnTheLowestSharing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a", "b")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3))
	// Each of three runs is certified to one party only, whose disk is then put aside.
	var disks []*memdisk.Disk
	var ids []ident.Digest
	for i := range 3 {
		receivers := n.partiesOf(next)
		n.meddle = func(p *packet) bool {
			return p.m.Type() != wire.TypeFetched && (p.m.Type() != wire.TypeCertify || p.to == receivers[i])
		}
		courier := n.startCourier(next.Manifest)
		n.until("a certificate", func() bool { return len(receivers[i].store.Runs()) > 0 && receivers[i].store.Runs()[0].OnDisk() })
		n.kill(courier)
		disks, ids = append(disks, receivers[i].disk), append(ids, receivers[i].store.Runs()[0].ID)
		for _, x := range receivers {
			n.wipe(x)
		}
	}
	n.meddle = nil
	for i, x := range n.partiesOf(next) {
		n.restartOn(x, disks[i])
	}
	n.handOver(next)
	n.checkInherited(next, keys)
	lowest := slices.MinFunc(ids, func(a, b ident.Digest) int { return bytes.Compare(a[:], b[:]) })
	for _, x := range n.parties() {
		x = n.restart(x)
		if n.pass(0); len(must(x.store.Files.List())) != 4 || x.store.RunOf(x.Find(keys[0].ID)).ID != lowest {
			t.Errorf("%v has dropped a sharing, or does not use the lowest", x.peer)
		}
	}
	if n.pass(time.Second); !slices.Equal(n.listAll(service.ListKeys{}), keys) {
		t.Error("a key is listed twice")
	}
	third := n.succeed(next, 2, 3, partySet(1, 2))
	n.handOver(third)
	n.checkInherited(third, keys)
}

// Power is cut after each event of a handover in turn.
func TestAHandoverSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for name, hit := range map[string]func(*node) bool{
		"courier":   func(x *node) bool { return x.courier != nil },
		"old party": func(x *node) bool { return x.peer.Cell == 0 && x.peer.Party == 2 },
		"new party": func(x *node) bool { return x.peer.Cell != 0 && x.peer.Party == 2 },
		"everyone":  func(*node) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stride := 1
			if testing.Short() {
				stride = 7
			}
			for cut, finished := 0, false; !finished; cut += stride {
				n := newNetwork(t, 2, 3, 1)
				keys := n.create("a")
				next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
				n.pass(0)
				courier := n.startCourier(next.Manifest)
				for steps := 0; steps < cut && !courier.courier.Progress().Ended; {
					if n.step() {
						steps++
					} else {
						n.tick()
					}
				}
				finished = courier.courier.Progress().Ended
				for _, x := range slices.Clone(n.nodes) {
					if hit(x) {
						n.restart(x)
					}
				}
				n.awaitEnd(n.coordinator(9))
				n.checkInherited(next, keys)
			}
		})
	}
}

// lie returns a well-signed and wrong answer in place of an old party's.
func (n *network) lie(x *node, asked *wire.Bequeath, r *wire.HandoverReply) {
	switch {
	case len(r.Lots) > 0 && n.rng.IntN(2) == 0:
		r.Lots = r.Lots[1:]
	case len(r.Lots) > 0:
		r.Lots[0].ID[0]++
	case len(r.Sources) > 0 && n.rng.IntN(2) == 0:
		r.Sources[0].Transcript[40]++
	case len(r.Dealing) > 0 && asked != nil:
		successor := NewRoster(must(manifest.Parse(asked.Successor)))
		run := &dkg.Run{Serial: asked.Serial, Handover: dkg.Handover{Dealers: asked.Dealers, Sources: asked.Sources}}
		var shares []frost.KeyShare
		for _, id := range asked.Sources {
			for i := range x.store.Run(id).Keys {
				s := x.store.ShareOf(x.store.Run(id), i)
				run.Group, run.Labels, shares = x.Group(s), append(run.Labels, x.store.Entry(s).Label), append(shares, s.Secret)
			}
		}
		kind := n.rng.IntN(4)
		if kind == 0 {
			shares[0] = frost.NewKeyShare([32]byte{7})
		}
		d := must(x.member.Bequeath(successor, run, shares, [32]byte{}))
		switch kind {
		case 1:
			d.Shares[n.rng.IntN(len(d.Shares))][0][0] ^= 1
		case 2:
			d.Commitments = append(d.Commitments, d.Commitments[1])
		case 3:
			d.Commitments = d.Commitments[:len(d.Commitments)-1]
		}
		r.Dealing = x.member.PublishTo(successor, run, d)
	default:
		r.Estate.Keys += n.rng.IntN(2)
	}
}

// markIfUnfounded is for a successor that lost disks before all its parties had met. The handover
// must then wait, and name the file that is missing. Its operators make that, as the runbook says.
func (n *network) markIfUnfounded(next *fixture.Cluster) {
	parties := n.partiesOf(next)
	if slices.ContainsFunc(parties, func(x *node) bool { return x.copier.Whole() }) || !slices.ContainsFunc(parties, func(x *node) bool { return !x.Blank() }) {
		return
	}
	x := n.startCourier(next.Manifest)
	n.until("a call for the marks", func() bool { return strings.Contains(x.courier.Progress().Trouble, string(store.FirstStart)) })
	n.kill(x)
	for _, x := range slices.DeleteFunc(parties, func(x *node) bool { return !x.Blank() }) {
		n.restartOn(x, must(x.disk, store.FirstStart.Put(x.disk)))
	}
}

// Two couriers serve each of two rival successors, while hosts crash, roll back,
// wipe and fork parties, the network loses and repeats, and old parties lie for good.
func TestHandoversUnderEveryFault(t *testing.T) {
	t.Parallel()
	for seed := range *handoverSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shapes := [][2]int{{2, 3}, {3, 5}, {4, 7}}
			from, to := shapes[seed%3], shapes[seed/3%3]
			n := newNetwork(t, from[0], from[1], seed)
			stale := map[ident.Peer]*memdisk.Disk{}
			for _, x := range n.parties() {
				stale[x.peer.Identity()] = x.disk.Snapshot()
			}
			keys, everyone := n.someKeys(), n.Manifest.Cluster().Everyone()
			rivals := []*fixture.Cluster{n.succeed(n.Cluster, to[0], to[1], everyone), n.succeed(n.Cluster, 2, 3, everyone.Without(1))}
			liars := ident.Party(n.rng.IntN(from[0])) // those numbered up to this
			asked, stormy := map[wire.Ticket]*wire.Bequeath{}, true
			n.meddle = func(p *packet) bool {
				if m, ok := p.m.(*wire.Bequeath); ok {
					asked[m.Ticket] = m
				}
				if r, ok := p.m.(*wire.HandoverReply); ok && p.from.peer.Cell == 0 && p.from.peer.Party <= liars && r.Verdict == wire.KeyDone {
					n.lie(p.from, asked[r.Ticket], r)
				}
				if stormy && n.rng.IntN(100) == 0 {
					n.flying = append(n.flying, *p)
				}
				return !stormy || n.rng.IntN(200) != 0
			}
			for _, next := range slices.Concat(rivals, rivals) {
				n.startCourier(next.Manifest)
			}
			late := begin(n, n.coordinator(1).create, wanting("late"))
			for range 30 {
				for range n.rng.IntN(400) {
					if !n.step() {
						n.tick()
					}
				}
				x := n.nodes[n.rng.IntN(len(n.nodes))]
				kept := x.Holder == nil || x.peer.Cell == 0 && int(x.peer.Party) == from[1] // one old disk stays whole
				switch fault := n.rng.IntN(5); {
				case x.desk != nil:
				case kept || fault == 0:
					n.restart(x)
				case fault == 1:
					stale[x.peer.Identity()] = x.disk.Snapshot()
				case fault == 2 && stale[x.peer.Identity()] != nil:
					n.restartOn(x, stale[x.peer.Identity()].Snapshot())
				case fault == 3:
					n.startParty(x.peer.Cell, x.peer.Party, x.disk.Snapshot())
				default:
					n.wipe(x)
				}
			}
			stormy = false
			seen := map[ident.Peer]bool{}
			for _, x := range slices.Clone(n.nodes) {
				if x.courier != nil || seen[x.peer.Identity()] {
					n.kill(x)
				}
				seen[x.peer.Identity()] = true
			}
			n.until("the late call's answer", func() bool { return late.done })
			n.pass(2 * catchup.RemindEvery)
			next := rivals[seed%2]
			n.markIfUnfounded(next)
			n.handOver(next)
			if s := n.party(ident.Party(from[1])).store.Named("g", "late"); s != nil {
				keys = append(keys, service.KeyInfo{ID: s.Key(), Group: "g", Label: "late"})
			}
			if late.value != nil && !slices.Contains(keys, late.value[0]) {
				t.Fatal("a key that was confirmed as the handover began is lost")
			}
			n.checkInherited(next, keys)
		})
	}
}

func TestAFrozenOldPartyHardlyDelaysAHandover(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	keys := n.create("a")
	next := n.succeed(n.Cluster, 4, 7, n.Manifest.Cluster().Everyone())
	n.meddle = func(p *packet) bool { return p.from.peer.Cell != 0 || p.from.peer.Party > 3 }
	began := n.now
	if n.handOver(next); n.now-began > 2*time.Second {
		t.Errorf("it took %v of simulated time", n.now-began)
	}
	n.checkInherited(next, keys)
}

func TestKeysThatAreHeldAreNotInheritedAgain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.create("a")
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	var replay *wire.Inherit
	n.meddle = func(p *packet) bool {
		m, inherits := p.m.(*wire.Inherit)
		if inherits && (replay == nil || m.Serial == replay.Serial) {
			replay = m
			return false
		}
		return true
	}
	n.handOver(next)
	n.meddle = nil
	for _, x := range n.partiesOf(next) {
		n.coordinator(2).Send(x.peer, replay)
	}
	n.pass(0)
	n.checkInherited(next, keys)
}

// It may have been certified as the handover began, or come back from a backup.
func TestAKeyThatTurnsUpLateIsHandedOverToo(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	keys := n.someKeys()
	whole := n.party(3).disk.Snapshot()
	n.rollBackToFirstStart()
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.handOver(next)
	n.restartOn(n.party(3), whole)
	n.pass(time.Second)
	n.handOver(next)
	n.checkInherited(next, keys)
}
