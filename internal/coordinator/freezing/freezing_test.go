package freezing

import (
	"fmt"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

var cluster = fixture.Seeded(1)

func newDesk() (*Desk, *hosttest.Host) {
	h := hosttest.New(1)
	d := New(h, cluster.Manifest, 0, func() (all []ident.Peer) {
		for p := range cluster.Manifest.Cluster().Everyone().All() {
			all = append(all, ident.Peer{Party: p}, ident.Peer{Party: p, Incarnation: ident.Incarnation{1}})
		}
		return all
	})
	return d, h
}

// play starts a step, and has parties 1 and up give the replies, each twice. The rest are silent.
func play(step func(*Desk), replies ...wire.FreezeReply) {
	d, h := newDesk()
	step(d)
	for _, sent := range h.Outbox[:2*len(replies)] {
		reply := replies[sent.To.Party-1]
		reply.Ticket = sent.Message.(*wire.FreezeCall).Ticket
		d.Receive(sent.To, &reply)
	}
	h.Advance(patience)
}

func TestAChangeIsDoneOnFourPartiesGoodSignatures(t *testing.T) {
	r := &freeze.Record{Epoch: cluster.Manifest.Cluster().ID}
	for signers := 3; signers <= 7; signers++ {
		replies := make([]wire.FreezeReply, 7)
		for i := range replies {
			replies[i].Signature = freeze.Synced.Sign(cluster.Parties[min(i, signers-1)].Identity(), r.ID())
		}
		calls := 0
		play(func(d *Desk) {
			d.Store(r, new(Call), func(result service.Changed, no *service.Refusal) {
				calls++
				if (no == nil) != (signers >= 4) || result.Withstands != signers-4 {
					t.Errorf("with %d signers it withstands %d: %v", signers, result.Withstands, no)
				}
			})
		}, replies...)
		if calls != 1 {
			t.Errorf("%d answers", calls)
		}
	}
}

// signed has parties 1 and up sign for the states in their replies.
func signed(q *freeze.Query, replies ...wire.FreezeReply) []wire.FreezeReply {
	for i := range replies {
		replies[i].Signature = freeze.Shown.Sign(cluster.Parties[i].Identity(), replies[i].States.Digest(cluster.Manifest.Cluster().ID, q))
	}
	return replies
}

func TestThreeLiarsDecideNothing(t *testing.T) {
	q := &freeze.Query{Targets: make([]freeze.Target, 1)}
	truth := wire.FreezeReply{States: freeze.States{{Mark: freeze.Mark{3: 1}}}}
	for _, lie := range []wire.FreezeReply{{States: make(freeze.States, 1)}, {Verdict: wire.FreezeDenied}, {Verdict: wire.FreezeNoKey}} {
		var got freeze.States
		var no *service.Refusal
		read := func(d *Desk) {
			d.Read(q, new(Call), func(shown service.Shown, why *service.Refusal) {
				got = shown.States
				no = why
			})
		}
		play(read, signed(q, lie, lie, lie, truth, truth, truth)...)
		if no == nil || no.Code != service.Retry {
			t.Errorf("three against three: %v", no)
		}
		play(read, signed(q, lie, lie, lie, truth, truth, truth, truth)...)
		if no != nil || !got[0].Frozen() {
			t.Errorf("three against four: %v, %v", got, no)
		}
	}
}

func TestAFloodOfQuestionsFillsNoLinkAndShutsOutNoOtherClient(t *testing.T) {
	d, h := newDesk()
	flooder, other := ident.Client{2}, ident.Client{3}
	d.Clients.Accept(flooder)
	d.Clients.Accept(other)
	ask := func(client ident.Client, targets int) (sent bool) {
		before := len(h.Outbox)
		d.Read(&freeze.Query{Targets: make([]freeze.Target, targets)}, &Call{Approval: service.Approval{Client: client}}, func(service.Shown, *service.Refusal) {})
		return len(h.Outbox) > before
	}
	for i := range byte(200) {
		ask(flooder, freeze.MaxItems)
		ask(ident.Client{4, i}, freeze.MaxItems)
	}
	cost := 0
	for _, sent := range h.Outbox {
		if sent.To == (ident.Peer{Party: 1}) {
			cost += sent.Message.(*wire.FreezeCall).Cost()
		}
	}
	if served := ask(other, 10); cost > wire.FreezeQuota || !served {
		t.Errorf("a party was sent calls that cost %d; another client is served: %v", cost, served)
	}
	if h.Advance(patience); !ask(flooder, freeze.MaxItems) {
		t.Error("the client is still refused once its calls have ended")
	}
}

func TestWithThePartiesOfFourCellsPausedACallIsRefusedWithinASecond(t *testing.T) {
	d, h := newDesk()
	began := h.Now()
	waited := func() time.Duration {
		from, answered := h.Now(), false
		d.Read(new(freeze.Query), &Call{Age: from - began}, func(service.Shown, *service.Refusal) { answered = true })
		for !answered {
			h.Advance(time.Millisecond)
		}
		return h.Now() - from
	}
	d.Alive = func() ident.PartySet { return 0 }
	if all := waited() + waited() + waited() + waited(); all >= time.Second {
		t.Errorf("it took %v", all)
	}
	d.Alive = cluster.Manifest.Cluster().Everyone
	if waited(); h.Now()-began != service.FreezePatience {
		t.Errorf("parties that are only slow had until %v", h.Now()-began)
	}
}

func TestOnlyAnAnswerThatCouldMatterIsWaitedFor(t *testing.T) {
	q := &freeze.Query{Targets: make([]freeze.Target, 1)}
	shown, later, denied := wire.FreezeReply{States: make(freeze.States, 1)}, wire.FreezeReply{Verdict: wire.FreezeLater}, wire.FreezeReply{Verdict: wire.FreezeDenied}
	for name, c := range map[string]struct {
		replies       []wire.FreezeReply // the other parties are alive, and slow
		reserve, want time.Duration
	}{
		"three agree":             {replies: []wire.FreezeReply{shown, shown, shown, later, later, later}, want: patience},
		"three deny":              {replies: []wire.FreezeReply{denied, denied, denied, later, later, later}, want: patience},
		"four deny":               {replies: []wire.FreezeReply{denied, denied, denied, denied}, want: hurryAfter},
		"four are not ready":      {replies: []wire.FreezeReply{later, later, later, later}, want: hurryAfter},
		"another cell is to come": {reserve: patience / 2, want: patience / 2},
	} {
		d, h := newDesk()
		began, took := h.Now(), time.Duration(0)
		d.Read(q, &Call{Reserve: c.reserve}, func(service.Shown, *service.Refusal) { took = h.Now() - began })
		for _, sent := range h.Outbox[:2*len(c.replies)] {
			reply := signed(q, c.replies...)[sent.To.Party-1]
			reply.Ticket = sent.Message.(*wire.FreezeCall).Ticket
			d.Receive(sent.To, &reply)
		}
		if h.Advance(2 * patience); took != c.want {
			t.Errorf("%s: it took %v", name, took)
		}
	}
}

func TestARefusalNamesTheKeysThatTooFewPartiesHave(t *testing.T) {
	q := &freeze.Query{Targets: make([]freeze.Target, 4)}
	honest, liar := wire.FreezeReply{Verdict: wire.FreezeLater, Lacked: []byte{0b1010}}, wire.FreezeReply{Verdict: wire.FreezeLater, Lacked: []byte{0b0111}}
	var refusal *service.Refusal
	play(func(d *Desk) {
		d.Read(q, new(Call), func(_ service.Shown, no *service.Refusal) { refusal = no })
	}, liar, liar, liar, honest, honest, honest, honest)
	if parts, told := service.Apart([]int{0, 1, 2, 3}, refusal); !told || fmt.Sprint(parts) != "[[0 2] [1 3]]" {
		t.Errorf("%v gives %v", refusal, parts)
	}
}

func TestAChallengeReachesThePartiesAndTheirClocksComeBack(t *testing.T) {
	q, call := &freeze.Query{}, &Call{Approval: service.Approval{Challenge: freeze.Mark{7}}}
	d, h := newDesk()
	if d.Read(q, call, func(service.Shown, *service.Refusal) {}); h.Outbox[0].Message.(*wire.FreezeCall).Challenge != call.Challenge {
		t.Error("the party is not given the challenge")
	}
	reply := wire.FreezeReply{Clock: 5, Timed: freeze.Signature{6}}
	var shown service.Shown
	play(func(d *Desk) {
		d.Read(q, call, func(s service.Shown, _ *service.Refusal) { shown = s })
	}, signed(q, reply, reply, reply, reply)...)
	if len(shown.Clocks) != 4 || shown.Clocks[3] != (freeze.Clock{Party: 4, UnixMilli: 5, Signature: reply.Timed}) {
		t.Errorf("the clocks are %v", shown.Clocks)
	}
}
