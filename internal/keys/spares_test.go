package keys

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// ask sends a party one step from the second coordinator, and returns its answer.
func (n *network) ask(p ident.Party, m wire.Message) (reply *wire.RunReply) {
	n.meddle = func(p *packet) bool {
		if r, ok := p.m.(*wire.RunReply); ok {
			reply = r
		}
		return true
	}
	n.coordinator(2).Send(n.party(p).peer, m)
	n.pass(0)
	n.meddle = nil
	return reply
}

func (n *network) dealFor(p ident.Party, ticket wire.Ticket, labels ...string) *wire.Deal {
	r := wanting(labels...)
	return &wire.Deal{
		Ticket: ticket, Call: 1, Client: n.tagger.Client(), Request: codec.Append(nil, r.Fields),
		Parts: []wire.DealPart{{Labels: len(labels), Tag: n.approve(r).Tags[p-1]}},
	}
}

func (n *network) makeSpares(ticket wire.Ticket) {
	check := &wire.Check{Ticket: ticket}
	for p := range n.Manifest.Cluster().Everyone().All() {
		m := n.dealFor(p, ticket, "any")
		m.Ahead = true
		check.Dealings = append(check.Dealings, n.ask(p, m).Dealing)
	}
	for p := range n.Manifest.Cluster().Everyone().All() {
		if r := n.ask(p, check); r.Verdict != wire.KeyDone || r.Endorsement != (dkg.Endorsement{}) {
			n.t.Fatalf("party %d refused a set of spares, or endorsed it: %+v", p, r)
		}
	}
}

// takes reports whether a party signs "checked" for keys from a set of spares.
func (n *network) takes(p ident.Party, ticket, spares wire.Ticket, first int, labels ...string) bool {
	m := n.dealFor(p, ticket, labels...)
	m.Call, m.Spares, m.First = ticket, spares, first
	return n.ask(p, m).Endorsement != dkg.Endorsement{}
}

func TestASpareKeyGoesToOneLabelOnly(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.makeSpares(1)
	if !n.takes(1, 10, 1, 4, "a", "b") || !n.takes(1, 11, 1, 3, "c") || !n.takes(1, 12, 1, wire.SpareKeys-1, "d") {
		t.Fatal("the party refused keys that were free")
	}
	if n.takes(1, 13, 1, 5, "e") || n.takes(1, 14, 1, 2, "f", "g") || n.takes(2, 15, 1, wire.SpareKeys-1, "h", "i") {
		t.Error("the party gave out a key twice, or one that the set of spares lacks")
	}
	unapproved := n.dealFor(2, 16, "j")
	unapproved.Spares = 1
	if n.ask(3, unapproved).Verdict != wire.KeyDenied {
		t.Error("the party took keys from spares without the client's approval")
	}
	n.restart(n.party(1))
	if n.pass(0); n.takes(1, 17, 1, 50, "k") {
		t.Error("a set of spares outlived the memory of what was taken from it")
	}
}

// If party 1 checked U and then T, and party 2 T and then U, each could store its last, and the label
// would be stuck for ever.
func TestKeysDealtBeforeARunWasCheckedCannotReplaceIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	n.makeSpares(1)
	if !n.takes(1, 10, 1, 0, "a") || !n.takes(2, 11, 1, 1, "a") {
		t.Fatal("the party refused keys that were free")
	}
	n.pass(2 * create.LeaseBase)
	n.ask(2, &wire.Abandon{Ticket: 11})
	if n.takes(1, 11, 1, 1, "a") || n.takes(2, 10, 1, 0, "a") {
		t.Error("a party checked both runs")
	}
}

func TestSparesAreBoundedAndExpire(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	spares := func() int { _, sets := n.party(1).maker.Open(); return sets }
	for ticket := range wire.Ticket(wire.SpareQuota + 2) {
		n.makeSpares(ticket + 1)
	}
	held := spares()
	if n.pass(create.SessionGrace + time.Second); held != wire.SpareQuota || spares() > 0 {
		t.Errorf("%d sets of spares were held, and %d are left", held, spares())
	}
}

// crowd asks for a key for each of so many labels at once.
func (n *network) crowd(via uint16, from, count int) (calls []*outcome[[]service.KeyInfo]) {
	for i := range count {
		calls = append(calls, begin(n, n.coordinator(via).create, wanting(fmt.Sprint(from+i))))
	}
	return calls
}

// cuts counts the answers to a Deal that came from spares.
func cuts(p *packet) int {
	if r, ok := p.m.(*wire.RunReply); ok && r.Step == wire.TypeDeal && r.ID != (ident.Digest{}) && len(r.Unfinished.Transcript) == 0 {
		return 1
	}
	return 0
}

func TestACrowdIsServedFromSparesAndItsKeysAreLikeAnyOthers(t *testing.T) {
	t.Parallel()
	n, taken := newNetwork(t, 2, 3, 1), 0
	n.meddle = func(p *packet) bool { taken += cuts(p); return true }
	var keys []service.KeyInfo
	for wave := range 12 {
		calls := n.crowd(1, len(keys), 12)
		n.pass(0)
		for _, o := range calls {
			keys = append(keys, o.value...)
		}
		if wave == 0 {
			taken = 0
		}
	}
	if len(keys) != 144 || taken != 3*11*9 {
		t.Fatalf("%d keys, and %d answers from spares", len(keys), taken)
	}
	n.meddle = nil
	n.checkSettled(keys)
	n.untilCertain(n.wipe(n.party(1)), keys)
	for _, key := range keys {
		n.checkShares(key.ID)
	}
	next := n.succeed(n.Cluster, 2, 3, partySet(1, 2))
	n.handOver(next)
	n.checkInherited(next, keys)
}

func TestRivalCrowdsUnderLossAndCrashes(t *testing.T) {
	t.Parallel()
	taken := 0
	for seed := range seedCount(12) {
		n := newNetwork(t, 2, 3, seed)
		n.meddle = func(p *packet) bool {
			if taken += cuts(p); n.rng.IntN(300) == 0 {
				n.flying = append(n.flying, *p)
			}
			return n.rng.IntN(300) != 0
		}
		var calls []*outcome[[]service.KeyInfo]
		for wave := range 12 {
			calls = append(calls, n.crowd(uint16(1+n.rng.IntN(2)), 4*wave, 6)...)
			n.stir(500, 4)
		}
		n.meddle = nil
		n.pass(10 * time.Second)
		labels := make([]string, 50)
		for i := range labels {
			labels[i] = fmt.Sprint(i)
		}
		keys := n.create(labels...)
		n.pass(0)
		n.checkSettled(keys)
		for _, o := range calls {
			if len(o.value) > 0 && !slices.Contains(keys, o.value[0]) {
				t.Fatalf("seed %d: %v was confirmed, and then another key for its label", seed, o.value)
			}
		}
	}
	if taken < 100 {
		t.Errorf("only %d answers came from spares", taken)
	}
}

func TestPeersHearOfACrowdsRunsTogether(t *testing.T) {
	t.Parallel()
	inRAMAndIndexed(t, func(t *testing.T, limits store.Limits) {
		n, catalogs, empty, told := newLimitedNetwork(t, 2, 3, 1, limits), 0, 0, 0
		n.ask(1, n.dealFor(1, 1, "stuck")) // so that party 1 always has a run under way
		x := n.party(1)
		n.meddle = func(p *packet) bool {
			if m, ok := p.m.(*wire.Catalog); ok && p.from == x {
				if len(m.Entries) == 0 {
					empty++
				} else if catalogs++; p.to == n.party(2) && m.From == told {
					told += len(m.Entries)
				}
			}
			return true
		}
		n.crowd(1, 0, 10)
		states := map[store.Limits]int{tiny: 2}[limits] // messages with its state and no run
		if n.pass(2 * catchup.Period); len(x.store.Runs()) < 4 || catalogs != 2 || empty > states || told != len(x.store.Runs()) {
			t.Errorf("%d messages told two peers of %d runs, of which one has read %d; %d told of none", catalogs, len(x.store.Runs()), told, empty)
		}
	})
}

func TestACrowdsKeysAreConfirmedOnlyOnceTheNextCellHasThem(t *testing.T) {
	t.Parallel()
	n, taken := newNetwork(t, 2, 3, 1), 0
	n.addCell(1)
	n.pass(0)
	n.crowd(1, 0, 12)
	n.pass(time.Second)
	n.meddle = func(p *packet) bool { taken += cuts(p); return p.m.Type() != wire.TypeFetched }
	calls := n.crowd(1, 12, 6)
	answered := func(o *outcome[[]service.KeyInfo]) bool { return o.done }
	if n.pass(time.Second); taken == 0 || slices.ContainsFunc(calls, answered) {
		t.Fatalf("%d answers came from spares, or a call did not wait", taken)
	}
	n.meddle = nil
	for _, o := range calls {
		if n.until("an answer", func() bool { return o.done }); o.refusal != nil {
			t.Error(o.refusal)
		}
	}
}
