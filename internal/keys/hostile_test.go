package keys

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/keys/create"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// redeal returns another dealing that party p might sign for a run of one label.
func (n *network) redeal(p ident.Party, ticket wire.Ticket, label string, lie func(*dkg.Dealing)) []byte {
	run := &dkg.Run{Serial: uint64(ticket), Client: n.tagger.Client(), Group: "g", Labels: []string{label}}
	member := NewMember(n.Manifest, n.Parties[p-1])
	d := must(member.Deal(run, [32]byte{}))
	lie(d)
	return member.Publish(run, d)
}

func TestLyingDealerIsNamedAndNothingIsKept(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(*dkg.Dealing){
		"an extra commitment":   func(d *dkg.Dealing) { d.Commitments = append(d.Commitments, d.Commitments[0]) },
		"garbage for one party": func(d *dkg.Dealing) { d.Shares[6][0][0] ^= 1 },
	} {
		n := newNetwork(t, 4, 7, 1)
		n.meddle = func(p *packet) bool {
			if m, ok := p.m.(*wire.RunReply); ok && m.Step == wire.TypeDeal && p.from.peer.Party == 5 {
				m.Dealing = n.redeal(5, m.Ticket, "a", lie)
			}
			return p.m.Type() != wire.TypeCheck || p.to.peer.Party != 5
		}
		if o := n.tryCreate("a"); o.code() != service.Retry || !strings.Contains(o.refusal.Message, "dealing of party 5") {
			t.Errorf("%s: got %v", name, o)
		}
		n.meddle = nil
		n.checkSettled(nil)
		n.checkSettled(n.create("a"))
	}
}

// puppet is a coordinator that sends whatever the test likes.
type puppet struct {
	*network
	request service.CreateKeys // at first, for the label "a"
	ticket  wire.Ticket
	call    wire.Ticket                    // runs of one call displace each other at once
	replies map[wire.Type][]*wire.RunReply // the parties that did each step
}

func (n *network) newPuppet() *puppet {
	return &puppet{network: n, request: wanting("a"), ticket: wire.Ticket(n.rng.Uint64()), replies: map[wire.Type][]*wire.RunReply{}}
}

func (c *puppet) send(to ident.Party, m wire.Message) (reply *wire.RunReply) {
	c.meddle = func(p *packet) bool {
		r, isReply := p.m.(*wire.RunReply)
		if isReply {
			reply = r
		}
		return !isReply
	}
	c.coordinator(1).Send(c.party(to).peer, m)
	c.pass(0)
	c.meddle = nil
	if c.replies[m.Type()] == nil {
		c.replies[m.Type()] = make([]*wire.RunReply, len(c.Parties))
	}
	if reply.Verdict == wire.KeyDone {
		c.replies[m.Type()][to-1] = reply
	}
	return reply
}

// message is the run's message for a step, built from the replies so far.
func (c *puppet) message(step wire.Type, to ident.Party) wire.Message {
	var dealings [][]byte
	var endorsements []dkg.Endorsement
	var id ident.Digest
	for _, r := range c.replies[step-1] {
		if r != nil {
			dealings, endorsements, id = append(dealings, r.Dealing), append(endorsements, r.Endorsement), r.ID
		}
	}
	switch step {
	case wire.TypeDeal:
		r := c.request
		a := c.approve(r)
		m := &wire.Deal{Ticket: c.ticket, Call: c.call, Client: a.Client, Request: codec.Append(nil, r.Fields),
			Parts: []wire.DealPart{{Labels: len(r.Labels), Tag: a.Tags[to-1]}}}
		if r.Import != nil {
			m.Import = codec.Append(nil, r.Import.Fields)
		}
		return m
	case wire.TypeCheck:
		m := &wire.Check{Ticket: c.ticket, Dealings: dealings}
		if c.request.Import != nil {
			m.Imported = c.request.Import.Dealings
		}
		return m
	case wire.TypeStore:
		return &wire.Store{Ticket: c.ticket, Checked: dkg.Record{Endorsements: endorsements}}
	default:
		return &wire.Certify{Ticket: c.ticket, ID: id, Stored: endorsements}
	}
}

// transcript is what party 1 makes of the run's dealings.
func (c *puppet) transcript() *dkg.Transcript {
	run := &dkg.Run{Serial: uint64(c.ticket), Client: c.tagger.Client(), Group: "g", Labels: []string{"a"}, Revision: c.Manifest.Revision}
	t, _, err := c.party(1).member.Check(run, c.message(wire.TypeCheck, 1).(*wire.Check).Dealings)
	if err != nil || t.ID != c.replies[wire.TypeCheck][0].ID {
		c.t.Fatalf("that is not the transcript that was checked (%v)", err)
	}
	return t
}

func (c *puppet) do(step wire.Type, to ident.Party) bool {
	return c.send(to, c.message(step, to)).Verdict == wire.KeyDone
}

func (c *puppet) all(steps ...wire.Type) {
	for _, step := range steps {
		for p := range c.Manifest.Cluster().Everyone().All() {
			if !c.do(step, p) {
				c.t.Fatalf("party %d refused step %d", p, step)
			}
		}
	}
}

func TestEquivocatingDealerGetsNothingStored(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	c := n.newPuppet()
	c.all(wire.TypeDeal)
	c.do(wire.TypeCheck, 1)
	c.do(wire.TypeCheck, 3)
	c.replies[wire.TypeDeal][2].Dealing = n.redeal(3, c.ticket, "a", func(*dkg.Dealing) {})
	if !c.do(wire.TypeCheck, 2) {
		t.Fatal("the second dealing should be sound in itself")
	}
	if c.do(wire.TypeStore, 1) || c.do(wire.TypeStore, 2) {
		t.Fatal("a party stored a transcript that another has not checked")
	}
	n.checkSettled(nil)
}

func TestCoordinatorCannotSkipOrReplaySteps(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	c := n.newPuppet()
	c.all(wire.TypeDeal)
	old := c.message(wire.TypeCheck, 1)
	c.do(wire.TypeDeal, 1)
	if r := c.send(1, old); r.Verdict != wire.KeyFailed {
		t.Error("a party checked a run that lacks its present dealing")
	}
	c.all(wire.TypeDeal, wire.TypeCheck)
	store := c.message(wire.TypeStore, 1).(*wire.Store)
	store.Checked.Transcript, store.Witness, store.Stored = c.transcript().Bytes, 2, store.Checked.Endorsements[1]
	if r := c.send(1, store); r.Verdict != wire.KeyFailed {
		t.Error("a party adopted a transcript that nobody has stored")
	}
	c.do(wire.TypeStore, 1)
	c.do(wire.TypeStore, 2)
	if c.do(wire.TypeCertify, 1) || n.party(1).Count() > 0 {
		t.Error("a party took a certificate that lacks a signature")
	}
}

// A broken party can vouch for a run that was given up. A party that has stored
// another transcript for the label must still refuse it.
func TestPartyStoresOneTranscriptForALabel(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	given, kept := n.newPuppet(), n.newPuppet()
	given.all(wire.TypeDeal, wire.TypeCheck)
	store, old := given.message(wire.TypeStore, 1).(*wire.Store), given.transcript()
	store.Checked.Transcript, store.Witness, store.Stored = old.Bytes, 3, n.party(3).member.Endorse(dkg.Stored, old.ID)
	kept.all(wire.TypeDeal, wire.TypeCheck, wire.TypeStore)
	n.restart(n.party(1))
	if given.send(1, store).Verdict != wire.KeyFailed {
		t.Error("a party stored a second transcript while the first was pending")
	}
	kept.all(wire.TypeCertify)
	if given.send(1, store).Verdict != wire.KeyFailed {
		t.Error("a party stored a second transcript for a certified label")
	}
}

// However a coordinator interleaves two runs for one label, it cannot get some
// parties to store one and some the other, which would block the label for good.
func TestInterleavedRunsNeverSplitTheParties(t *testing.T) {
	t.Parallel()
	for seed := range seedCount(150) {
		n := newNetwork(t, 2, 3, seed)
		runs := []*puppet{n.newPuppet(), n.newPuppet()}
		var done [2]int
		order := [2][]int{n.rng.Perm(3), n.rng.Perm(3)}
		for i := 0; done[0] < 9 || done[1] < 9; done[i]++ {
			if n.rng.IntN(5) == 0 || done[i] == 9 {
				i = 1 - i
			}
			if done[i] == 9 {
				i = 1 - i
			}
			runs[i].do(wire.TypeDeal+wire.Type(done[i]/3), ident.Party(order[i][done[i]%3]+1))
		}
		stored := func(c *puppet) bool {
			return slices.ContainsFunc(c.replies[wire.TypeStore], func(r *wire.RunReply) bool { return r != nil })
		}
		if stored(runs[0]) && stored(runs[1]) {
			t.Fatalf("seed %d: both runs were stored", seed)
		}
		n.checkSettled(n.create("a"))
	}
}

func TestFrozenCoordinatorHoldsALabelOnlyBriefly(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	c := n.newPuppet()
	c.all(wire.TypeDeal, wire.TypeCheck)
	o := call(n, n.coordinator(2).create, wanting("a"))
	if o.refusal != nil || c.do(wire.TypeStore, 1) {
		t.Fatalf("got %v, or the frozen run went on", o)
	}
	n.checkSettled(o.value)
}

func TestRunThatLostItsLeaseCannotBeStored(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, 3, 1)
	slow, rival := n.newPuppet(), n.newPuppet()
	rival.call++
	slow.all(wire.TypeDeal, wire.TypeCheck)
	if rival.do(wire.TypeDeal, 1) {
		t.Error("a rival took a label under lease")
	}
	n.pass(2 * create.LeaseBase)
	if !rival.do(wire.TypeDeal, 1) || slow.do(wire.TypeStore, 1) {
		t.Error("the label did not pass to the rival, and to it alone")
	}
}

func TestARunThatIsGivenUpDuringASlowReadIsNotStored(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	keys := n.indexed("old", 2)
	slow := n.newPuppet()
	slow.all(wire.TypeDeal, wire.TypeCheck)
	x := n.party(1)
	x.stalled = true
	n.coordinator(1).Send(x.peer, slow.message(wire.TypeStore, 1))
	n.pass(0)
	x.stalled = false
	if len(x.stuck) == 0 {
		t.Fatal("the party did not read its index")
	}
	rival := n.newPuppet()
	rival.all(wire.TypeDeal, wire.TypeCheck)
	if !rival.do(wire.TypeStore, 2) {
		t.Fatal("the rival was not stored")
	}
	for i, job := range x.stuck {
		job()
		x.unstuck[i]()
	}
	n.pass(0)
	n.checkSettled(append(keys, n.create("a")...))
}

func TestForgedTranscriptsFromAPeerAreRefused(t *testing.T) {
	t.Parallel()
	for name, forge := range map[string]func(n *network, rec *dkg.Record){
		"a signature short": func(_ *network, rec *dkg.Record) { rec.Endorsements = rec.Endorsements[:2] },
		"another share":     func(_ *network, rec *dkg.Record) { rec.Transcript[len(rec.Transcript)-90] ^= 1 },
		"a wrong share that all signed": func(n *network, rec *dkg.Record) {
			rec.Transcript[len(rec.Transcript)-90] ^= 1
			for i, p := range n.Parties {
				member := NewMember(n.Manifest, p)
				rec.Endorsements[i] = member.Endorse(dkg.Stored, member.Identify(rec.Transcript))
			}
		},
	} {
		n := newNetwork(t, 2, 3, 1)
		keys := n.create("a")
		honest := n.party(3)
		n.kill(honest)
		n.meddle = func(p *packet) bool {
			if m, ok := p.m.(*wire.Fetched); ok && p.from.peer.Party == 2 {
				forge(n, &m.Records[0])
			}
			return true
		}
		x := n.wipe(n.party(1))
		if n.pass(5 * time.Second); x.Count() > 0 || x.copier.Certain() || !strings.Contains(x.Logged(), "false key transcript") {
			t.Fatalf("%s: the party took it, or said nothing", name)
		}
		n.startParty(0, 3, honest.disk)
		n.until("recovery from the honest peer", x.copier.Certain)
		n.checkShares(keys[0].ID)
	}
}

func TestFewerThanThresholdCannotMisleadALookUp(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	keys := n.create("a", "b")
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.KeyAnswer); ok && p.from.peer.Party <= 3 && len(m.Keys) > 0 {
			m.Keys[0].ID = ident.Key{1}
			m.Keys = append(m.Keys, m.Keys[0])
		}
		return true
	}
	find := service.FindKey{Group: "g", Label: "a"}
	if o := call(n, n.coordinator(1).desk.Find, find); o.value != keys[0] {
		t.Errorf("find: got %v", o)
	}
	if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); !slices.Equal(o.value.Keys, keys) {
		t.Errorf("list: got %v", o)
	}
	findAll := service.FindKeys{Names: []service.FindKey{find}}
	if o := call(n, n.coordinator(1).desk.FindAll, findAll); !slices.Equal(o.value, []service.Finding{{Key: keys[0]}}) {
		t.Errorf("find all: got %v", o)
	}
	n.kill(n.party(7))
	if o := call(n, n.coordinator(1).desk.FindAll, findAll); o.value[0].Refusal == nil || o.value[0].Refusal.Code != service.Retry {
		t.Errorf("find all among three honest parties: got %v", o)
	}
	if o := call(n, n.coordinator(1).desk.Find, find); o.code() != service.Retry {
		t.Errorf("find among three honest parties: got %v", o)
	}
	if o := call(n, n.coordinator(1).desk.List, service.ListKeys{}); o.code() != service.Retry {
		t.Errorf("list among three honest parties: got %v", o)
	}
}

func TestPartiesVouchOnlyForTheirOwnKeys(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, 7, 1)
	keys, desk := n.create("a", "b"), n.coordinator(1).desk
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.KeyAnswer); ok && p.from.peer.Party <= 3 {
			m.Voucher = make([]byte, 64)
		}
		return true
	}
	r := service.VouchKeys{Keys: keys}
	good := call(n, desk.Vouch, r).value
	if !r.Vouched(n.Manifest, good) {
		t.Fatalf("got %v", good)
	}
	if r.Vouched(n.Manifest, good[:3]) || r.Vouched(n.Manifest, append(good[:3:3], good[0])) {
		t.Error("three parties were enough")
	}
	for _, other := range []service.KeyInfo{
		{ID: ident.Key{1}, Group: "g", Label: "b"}, {ID: keys[0].ID, Group: "g", Label: "b"}, {ID: keys[1].ID, Group: "h", Label: "b"},
	} {
		r := service.VouchKeys{Keys: []service.KeyInfo{keys[0], other}}
		if o := call(n, desk.Vouch, r); o.code() != service.UnknownKey || r.Vouched(n.Manifest, good) {
			t.Errorf("%v: got %v", other, o)
		}
	}
}

// FuzzMessages hands a party and a desk any message from either kind of peer.
func FuzzMessages(f *testing.F) {
	seeds := newNetwork(f, 2, 3, 1)
	seen := map[wire.Type]int{}
	seeds.meddle = func(p *packet) bool {
		if seen[p.m.Type()]++; seen[p.m.Type()] <= 2 {
			f.Add(wire.Append(nil, p.m))
		}
		return true
	}
	seeds.create("a")
	seeds.wipe(seeds.party(1))
	seeds.pass(0)
	call(seeds, seeds.coordinator(1).desk.List, service.ListKeys{Cursor: wire.FormatCursor(wire.KeyEntry{Group: "g"})})
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := wire.Decode(b)
		if err != nil {
			return
		}
		n := newNetwork(t, 2, 3, 1)
		o := begin(n, n.coordinator(1).create, wanting("a"))
		for !o.done && n.now < time.Minute {
			if n.rng.IntN(8) == 0 {
				n.party(1).Receive(n.party(2).peer, m)
				n.party(1).Receive(n.coordinator(1).peer, m)
				n.coordinator(1).desk.Receive(n.party(2).peer, m)
			}
			if !n.step() {
				n.tick()
			}
		}
		n.restart(n.coordinator(1))
		n.checkSettled(n.create("a"))
	})
}
