package keys

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestCreateIsIdempotentLabelByLabel(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	first := n.create("a", "b")
	n.checkSettled(first)
	n.checkShares(first[1].ID)
	more := call(n, n.coordinator(2).create, wanting("c", "b", "a")).value
	if len(more) != 3 || more[1] != first[1] || more[2] != first[0] {
		t.Fatalf("got %v after %v", more, first)
	}
	other := call(n, n.coordinator(2).create, service.CreateKeys{Group: "h", Labels: []string{"a"}}).value
	n.checkSettled(append(more, other...))
}

func TestCreateRefusesBadRequestsAndAbsentParties(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	for _, r := range []service.CreateKeys{
		wanting(), wanting("a", "a"), wanting(""), wanting("a "), wanting("a\r"), wanting("\ufeffa"), wanting("\xff"),
		wanting(strings.Repeat("x", 129)), wanting(make([]string, 1001)...),
		{Labels: []string{"a"}}, {Group: "*", Labels: []string{"a"}},
	} {
		if o := begin(n, n.coordinator(1).create, r); o.code() != service.Invalid {
			t.Errorf("%.40v: got %v", r, o.refusal)
		}
	}
	n.kill(n.party(2))
	n.pass(0)
	before := n.now
	if o := n.tryCreate("a"); n.now != before || o.code() != service.Retry || !strings.Contains(o.refusal.Message, "{2}") {
		t.Errorf("with party 2 down: got %v", o.refusal)
	}
}

func TestEachPartyChecksApprovalAndPolicy(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	var refusal *service.Refusal
	n.coordinator(1).create(wanting("a", "b"), n.approve(wanting("a")), func(_ []service.KeyInfo, r *service.Refusal) { refusal = r })
	if n.pass(0); refusal == nil || refusal.Code != service.Denied {
		t.Errorf("with tags for other labels: got %v", refusal)
	}
	if err := n.Amend(3, func(r *policy.Rules) { r.Clients[0].Create = []string{"h"} }); err != nil {
		t.Fatal(err)
	}
	if o := n.tryCreate("a"); o.code() != service.Denied || !strings.Contains(o.refusal.Message, "party 3") {
		t.Errorf("against the policy of party 3: got %v", o.refusal)
	}
	n.checkSettled(nil)
}

// Power is cut after each event of a call in turn, until the call gets through.
func TestCrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string]func(*network) []*node{
		"coordinator": func(n *network) []*node { return []*node{n.coordinator(1)} },
		"party":       func(n *network) []*node { return []*node{n.party(2)} },
		"everyone":    func(n *network) []*node { return slices.Clone(n.nodes) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			adopted := false
			for cut, finished := 0, false; !finished; cut++ {
				n := newNetwork(t, 2, 3, 1)
				var stored []*wire.RunReply
				n.meddle = func(p *packet) bool {
					if m, ok := p.m.(*wire.RunReply); ok && m.Step == wire.TypeStore && m.Verdict == wire.KeyDone {
						stored = append(stored, m)
					} else if ok && len(m.Unfinished.Transcript) > 0 {
						adopted = true
					}
					return true
				}
				first := begin(n, n.coordinator(1).create, wanting("a", "b"))
				for range cut {
					n.step()
				}
				finished = first.done
				for _, x := range victims(n) {
					n.restart(x)
				}
				again := call(n, n.coordinator(2).create, wanting("a", "b"))
				if again.refusal != nil || first.value != nil && !slices.Equal(first.value, again.value) {
					t.Fatalf("cut at %d: first %v, then %v", cut, first, again)
				}
				n.pass(0)
				n.checkSettled(again.value)
				if slices.ContainsFunc(stored, func(m *wire.RunReply) bool { return m.ID != stored[0].ID }) {
					t.Fatalf("cut at %d: two transcripts were stored", cut)
				}
			}
			if !adopted {
				t.Error("no cut left a run to be finished")
			}
		})
	}
}

func TestRunThatAllSignedOutlivesItsCertificate(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	var lost *wire.Certify
	n.meddle = func(p *packet) bool {
		m, certifies := p.m.(*wire.Certify)
		if certifies {
			lost = m
		}
		return !certifies
	}
	begin(n, n.coordinator(1).create, wanting("a", "b"))
	n.until("a certificate", func() bool { return lost != nil })
	for _, x := range slices.Clone(n.nodes) {
		n.restart(x)
	}
	n.meddle = nil
	n.wipe(n.party(1))
	keys := n.create("b", "c")
	if x := n.party(1); x.Count() != 3 || x.store.RunOf(x.Find(keys[0].ID)).ID != lost.ID {
		t.Fatal("the signed run was not the one finished")
	}
	n.checkSettled(n.create("a", "b", "c"))
}

func TestRivalCoordinatorsUnderLossAndCrashes(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(40) {
		n := newNetwork(t, 2, 3, seed)
		n.meddle = func(p *packet) bool {
			if n.rng.IntN(50) == 0 {
				n.flying = append(n.flying, *p)
			}
			return n.rng.IntN(50) != 0
		}
		var calls []*outcome[[]service.KeyInfo]
		for range 8 {
			i := n.rng.IntN(4)
			calls = append(calls, begin(n, n.coordinator(uint16(1+n.rng.IntN(2))).create, wanting(fmt.Sprint(i), fmt.Sprint(i+1))))
			n.stir(100, 2)
		}
		n.meddle = nil
		n.pass(10 * time.Second)
		keys := n.create("0", "1", "2", "3", "4")
		n.pass(0)
		n.checkSettled(keys)
		for _, o := range calls {
			for _, key := range o.value {
				if !slices.Contains(keys, key) {
					t.Fatalf("seed %d: %v was confirmed, and then another key for its label", seed, key)
				}
			}
		}
	}
}

func TestSimultaneousCallsAllSucceed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	var calls []*outcome[[]service.KeyInfo]
	for i := range uint16(4) {
		calls = append(calls, begin(n, n.coordinator(1+i%2).create, wanting("a")))
	}
	for _, o := range calls {
		n.until("an answer", func() bool { return o.done })
		if o.refusal != nil || o.value[0] != calls[0].value[0] {
			t.Fatalf("got %v and %v", o, calls[0])
		}
	}
	n.checkSettled(calls[0].value)
}

func TestKeyIsConfirmedOnlyOnceEveryDiskHasIt(t *testing.T) {
	t.Parallel()
	for _, step := range []wire.Type{wire.TypeStore, wire.TypeCertify} {
		n := newNetwork(t, 2, 3, 1)
		d := n.party(3).disk
		n.meddle = func(p *packet) bool {
			if p.m.Type() == step {
				d.SetCapacity(d.Used())
			}
			return true
		}
		for range 2 {
			if o := n.tryCreate("a"); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "party 3 says \"it cannot write") {
				t.Fatalf("with a full disk: got %v", o)
			}
		}
		n.meddle = nil
		d.SetCapacity(1 << 30)
		n.pass(2 * store.SaveRetry)
		n.checkSettled(n.create("a"))
	}
}

func TestForkedPartyDoesNotStopOrSplitCreation(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.startParty(0, 2, n.party(2).disk.Snapshot())
	keys := n.create("a")
	n.pass(time.Second)
	n.checkSettled(keys)
}

func TestALabelThatExistsNeedsOnlyTheThreshold(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*network){
		"one is down":   func(n *network) { n.kill(n.party(7)) },
		"one is silent": func(n *network) { n.meddle = func(p *packet) bool { return p.from.peer.Party != 7 } },
		"one cannot catch up": func(n *network) {
			n.meddle = func(p *packet) bool { return p.m.Type() != wire.TypeFetched }
			n.wipe(n.party(7))
		},
		"three are down, and the rest restart": func(n *network) {
			for _, x := range n.parties() {
				if x.peer.Party > 4 {
					n.kill(x)
				} else {
					n.restart(x)
				}
			}
		},
		"the second cell is down": func(n *network) {
			n.addCell(1)
			n.pass(time.Second)
			for _, x := range n.parties()[7:] {
				n.kill(x)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 7, 1)
			keys := n.create("a", "b")
			fail(n)
			n.pass(time.Second)
			if o := n.tryCreate("a", "b"); !slices.Equal(o.value, keys) {
				t.Errorf("got %v, %v", o.value, o.refusal)
			}
			if o := n.tryCreate("a", "c"); o.code() != service.Retry {
				t.Errorf("with a new label: got %v, %v", o.value, o.refusal)
			}
			want := service.UnknownKey
			if len(n.Manifest.Cells) > 1 || len(n.parties()) == 4 { // the absent may have it
				want = service.Retry
			}
			if o := call(n, n.coordinator(1).desk.Get, service.GetKey{}); o.code() != want {
				t.Errorf("a key that does not exist: got %v", o.refusal)
			}
		})
	}
}

func TestThreeLiarsCannotDenyALabelThatExists(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	keys := n.create("a")
	n.meddle = func(p *packet) bool {
		switch m := p.m.(type) {
		case *wire.RunReply:
			if p.from.peer.Party <= 3 {
				m.Verdict = wire.KeyDenied
			}
		case *wire.KeyAnswer:
			if p.from.peer.Party <= 3 {
				m.Verdict = wire.KeyDenied
			}
		}
		return true
	}
	if o := n.tryCreate("a"); !slices.Equal(o.value, keys) {
		t.Errorf("got %v, %v", o.value, o.refusal)
	}
}

func TestWaitingCallsShareARunAndNotADenial(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	ask := func(prefix string) (calls []*outcome[[]service.KeyInfo]) {
		for i := range 50 {
			calls = append(calls, begin(n, n.coordinator(1).create, wanting(fmt.Sprint(prefix, i))))
		}
		return calls
	}
	var keys []service.KeyInfo
	await := func(prefix string, calls []*outcome[[]service.KeyInfo]) {
		for i, o := range calls {
			if n.until("an answer", func() bool { return o.done }); len(o.value) != 1 || o.value[0].Label != fmt.Sprint(prefix, i) {
				t.Fatalf("call %d: got %v, %v", i, o.value, o.refusal)
			}
			keys = append(keys, o.value...)
		}
	}
	await("a", ask("a"))
	if runs := len(n.party(1).store.Runs()); runs > 4 {
		t.Errorf("50 calls took %d runs", runs)
	}
	calls := ask("b")
	var refusal *service.Refusal
	n.coordinator(1).create(wanting("forged"), n.approve(wanting("b0")), func(_ []service.KeyInfo, r *service.Refusal) { refusal = r })
	await("b", calls)
	if n.pass(0); refusal == nil || refusal.Code != service.Denied {
		t.Errorf("with tags for another label: got %v", refusal)
	}
	n.checkSettled(keys)
}

func TestARunTakesFourTripsAndSendsNobodyItsOwnDealing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	var trips []wire.Type
	n.meddle = func(p *packet) bool {
		if p.from.desk != nil && p.to.peer.Party == 3 {
			trips = append(trips, p.m.Type())
			if m, ok := p.m.(*wire.Check); ok && len(m.Dealings[2]) > 0 {
				t.Error("a party was sent its own dealing")
			}
		}
		return true
	}
	keys := n.create("a", "b")
	if want := []wire.Type{wire.TypeDeal, wire.TypeCheck, wire.TypeStore, wire.TypeCertify}; !slices.Equal(trips, want) {
		t.Errorf("the trips were %v, want %v", trips, want)
	}
	n.checkSettled(keys)
}

// stir runs for fewer than so many steps, and then restarts a node one time in odds.
func (n *network) stir(steps, odds int) {
	for range n.rng.IntN(steps) {
		if !n.step() {
			n.tick()
		}
	}
	if n.rng.IntN(odds) == 0 {
		n.restart(n.nodes[n.rng.IntN(len(n.nodes))])
	}
}
