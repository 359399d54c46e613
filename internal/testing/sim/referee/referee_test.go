package referee_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/testing/sim/referee"
)

var (
	private = ed25519.NewKeyFromSeed(make([]byte, 32))
	key     = ident.Key(private[32:])
	party   = capture.Process{Peer: ident.Peer{Party: 1}}
	asker   = ident.Peer{Coordinator: 1}
)

func signed(message string) *service.Call {
	return &service.Call{ID: ident.RequestID{Name: "job"}, Key: key, Message: []byte(message), Signature: [64]byte(ed25519.Sign(private, []byte(message)))}
}

func refused(code service.Code) *service.Call {
	call := signed("pay")
	if call.Refusal = (&service.Refusal{Code: code}); code == service.NotFound || code == service.MessageDropped {
		call.Op = service.Lookup
	}
	return call
}

func answer(r *referee.Referee, calls ...*service.Call) {
	for _, call := range calls {
		r.Approve(call)
		r.Answer(r.Ask(call))
	}
}

// lease has the party publish its one nonce for a lane.
func lease(r *referee.Referee, lane byte) {
	m := &wire.Leased{Lane: ident.PanelID{lane}, Block: ident.Block{Party: 1}, Commitments: make([]frost.Commitment, 1)}
	frost.FROST3.NewNonces(&frost.Seed{}, nil).Commit(m.Commitments)
	r.Sent(party, asker, m)
}

// release has the party answer a batch with a share under that nonce, and no receipts.
func release(r *referee.Referee, message string, share byte) {
	lease(r, 1)
	item := wire.Item{Subject: wire.Subject{Name: "job", Key: key}, Message: []byte(message)}
	r.Deliver(asker, party, &wire.Spend{Blocks: []ident.Block{{Party: 1}}, Items: []wire.Item{item}}, func() {})
	r.Sent(party, asker, &wire.Shares{Block: ident.Block{Party: 1}, Verdicts: []wire.Verdict{wire.Released}, Shares: []frost.Share{{share}}})
}

// signAll has parties 1 and 2 release shares. They have no receipts, which the referee objects to unless some party is broken.
func signAll(r *referee.Referee) {
	r.Approve(signed("pay"))
	r.Threat.Broken = 1 << 3
	spend := &wire.Spend{Items: []wire.Item{{Subject: wire.Subject{Name: "job", Key: key}, Message: []byte("pay")}}}
	for _, p := range []ident.Party{1, 2} {
		member := capture.Process{Peer: ident.Peer{Party: p}}
		r.Deliver(asker, member, spend, func() {})
		r.Sent(member, asker, &wire.Shares{Verdicts: []wire.Verdict{wire.Released}})
	}
	r.Threat.Broken = 0
}

// dropped has parties 1 and 2 release shares, some parties end after a while, and a lookup hear that the message is gone.
func dropped(made bool, after time.Duration, ended ...ident.Party) func(*referee.Referee) {
	return func(r *referee.Referee) {
		signAll(r)
		if made {
			answer(r, signed("pay"))
		}
		r.Now = func() time.Duration { return after }
		for _, p := range ended {
			r.End(ident.Peer{Party: p})
		}
		answer(r, refused(service.MessageDropped))
	}
}

func TestACopyOfADiskExcusesAMessageOnlyIfItWasThenUnwritten(t *testing.T) {
	for taken, want := range map[time.Duration]error{-1: referee.ErrFalseRefusal, time.Second: nil, time.Second + 1: referee.ErrFalseRefusal} {
		r := referee.New(ident.Cluster{Threshold: 2, Parties: 3}, capture.Config{Binding: frost.FROST3})
		r.Rewind(2, taken)
		if dropped(true, 0, 1)(r); !errors.Is(r.Err(), want) {
			t.Errorf("with a copy from %v: got %v", taken, r.Err())
		}
	}
}

func TestAMessageIsDroppedOnlyIfEveryMemberMayHaveLostIt(t *testing.T) {
	for _, c := range []struct {
		made  bool
		after time.Duration
		ended []ident.Party
		want  error
	}{
		{true, 0, nil, referee.ErrFalseRefusal},
		{true, 0, []ident.Party{1, 3}, referee.ErrFalseRefusal},
		{true, 2 * time.Second, []ident.Party{1, 2}, referee.ErrFalseRefusal},
		{false, 0, []ident.Party{1, 2}, referee.ErrFalseRefusal},
		{true, time.Second, []ident.Party{1, 2}, nil},
	} {
		r := referee.New(ident.Cluster{Threshold: 2, Parties: 3}, capture.Config{Binding: frost.FROST3})
		if dropped(c.made, c.after, c.ended...)(r); !errors.Is(r.Err(), c.want) {
			t.Errorf("%+v: got %v", c, r.Err())
		}
	}
}

func TestDamageExcusesOnlyTheMessagesThatItCanHaveReached(t *testing.T) {
	another := ident.Peer{Party: 2, Incarnation: ident.Incarnation{1}}
	for _, c := range []struct {
		under ident.Peer
		at    time.Duration // since the release
		want  error
	}{
		{ident.Peer{Party: 2}, -time.Second, nil},
		{another, time.Second, nil},
		{another, -time.Second, referee.ErrFalseRefusal},
		{ident.Peer{Party: 3}, time.Second, referee.ErrFalseRefusal},
	} {
		r, now := referee.New(ident.Cluster{Threshold: 2, Parties: 3}, capture.Config{Binding: frost.FROST3}), c.at
		r.Now = func() time.Duration { return now }
		r.DamageMessages(c.under)
		now = 0
		if dropped(true, 0, 1)(r); !errors.Is(r.Err(), c.want) {
			t.Errorf("%+v: got %v", c, r.Err())
		}
	}
}

func TestASecondSignatureAndTheRefusalOfAValidCallAreFaults(t *testing.T) {
	// The second signature's nonce is the secret itself.
	second, digest := signed("pay"), sha512.Sum512(private.Seed())
	secret, _ := edwards25519.NewScalar().SetBytesWithClamping(digest[:32])
	digest = sha512.Sum512(slices.Concat(key[:], key[:], second.Message))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	second.Signature = [64]byte(slices.Concat(key[:], challenge.MultiplyAdd(challenge, secret, secret).Bytes()))
	for call, want := range map[*service.Call]error{second: referee.ErrTwoSignatures, refused(service.Invalid): referee.ErrFalseRefusal} {
		r := referee.New(ident.Cluster{Threshold: 2, Parties: 3}, capture.Config{Binding: frost.FROST3})
		signAll(r)
		if answer(r, signed("pay"), call); !errors.Is(r.Err(), want) {
			t.Errorf("got %v, want %v", r.Err(), want)
		}
	}
}

// stored has parties 1 and 2 say that they have synced a result that the asker published.
func stored(r *referee.Referee) {
	publish := &wire.Publish{Outcomes: []wire.Outcome{{Subject: wire.Subject{Name: "job", Key: key}}}}
	for _, p := range []ident.Party{1, 2} {
		holder := capture.Process{Peer: ident.Peer{Party: p}}
		r.Deliver(asker, holder, publish, func() {})
		r.Sent(holder, asker, &wire.Synced{Rows: wire.Bits{1}})
	}
}

// closedAt has some parties tell the asker that they have no seat and no result.
func closedAt(r *referee.Referee, parties ident.PartySet) {
	for p := range parties.All() {
		asked := capture.Process{Peer: ident.Peer{Party: p}}
		r.Deliver(asker, asked, &wire.Inquiry{Questions: []wire.Question{{Subject: wire.Subject{Name: "job"}}}}, func() {})
		r.Sent(asked, asker, &wire.Findings{Findings: []wire.Finding{{Verdict: wire.Closed}}})
	}
}

func TestAFinalAnswerTakesItsProofAndIsNotTakenBack(t *testing.T) {
	cluster := ident.Cluster{Threshold: 2, Parties: 3}
	cancel := refused(service.NeverSigned)
	cancel.Op = service.Cancel
	unknown := refused(service.OutcomeUnknown)
	for name, c := range map[string]struct {
		closed, tampered ident.PartySet
		calls            []*service.Call
		want             error
	}{
		"unknown, on every party's word":        {cluster.Everyone(), 0, []*service.Call{unknown}, nil},
		"unknown, with one unheard":             {0b0110, 0, []*service.Call{unknown}, referee.ErrFalseRefusal},
		"a signature after unknown":             {cluster.Everyone(), 0, []*service.Call{unknown, signed("pay")}, referee.ErrTakenBack},
		"the same, from a disk that was hidden": {cluster.Everyone(), 0b0010, []*service.Call{unknown, signed("pay")}, nil},
		"not found after unknown":               {cluster.Everyone(), 0b0010, []*service.Call{unknown, refused(service.NotFound)}, referee.ErrTakenBack},
		"never signed after unknown":            {cluster.Everyone(), 0, []*service.Call{unknown, cancel}, referee.ErrTakenBack},
		"a signature after never signed":        {0, cluster.Everyone(), []*service.Call{cancel, signed("pay")}, referee.ErrTakenBack},
	} {
		r := referee.New(cluster, capture.Config{Binding: frost.FROST3})
		r.Threat.Tampered = c.tampered
		closedAt(r, c.closed)
		answer(r, c.calls...)
		if !errors.Is(r.Err(), c.want) {
			t.Errorf("%s: got %v", name, r.Err())
		}
	}
}

func TestNoSignatureMayFollowAConflictNorAMessageItsLoss(t *testing.T) {
	lookup := signed("pay")
	lookup.Op = service.Lookup
	for name, before := range map[string]func(*referee.Referee){
		"id_conflict": func(r *referee.Referee) {
			r.Approve(signed("other"))
			answer(r, refused(service.Conflict))
		},
		"message_dropped": dropped(true, time.Second, 1, 2),
	} {
		r := referee.New(ident.Cluster{Threshold: 2, Parties: 3}, capture.Config{Binding: frost.FROST3})
		before(r)
		answer(r, lookup)
		if !errors.Is(r.Err(), referee.ErrTakenBack) {
			t.Errorf("after %s: got %v", name, r.Err())
		}
	}
}

func TestLiarsAndCheatsExcuseOnlyWhatTheThreatModelLists(t *testing.T) {
	const holders, third = 0b0110, 0b1000
	liar, cheat := referee.Threat{Broken: third, Reached: holders}, referee.Threat{Dishonest: true, Cheat: 2, Reached: holders}
	for name, c := range map[string]struct {
		threat referee.Threat
		stored bool
		code   service.Code
		untrue bool
	}{
		"a liar calls a signature that others hold a conflict":    {liar, true, service.Conflict, true},
		"a liar hides a signature that another holds too":         {referee.Threat{Broken: 0b0010}, true, service.OutcomeUnknown, true},
		"liars hide a signature that only they hold":              {referee.Threat{Broken: holders}, true, service.OutcomeUnknown, false},
		"a liar calls one a conflict, with the other holder away": {referee.Threat{Broken: 0b0010, Reached: 0b0010}, true, service.Conflict, false},
		"a liar cancels":                                        {liar, false, service.Cancelled, true},
		"a liar turns doubt into a conflict":                    {liar, false, service.Conflict, false},
		"one liar denies":                                       {liar, false, service.Denied, true},
		"two deny, and two others are up":                       {referee.Threat{Broken: 0b11000, Well: 0b11110}, false, service.Denied, true},
		"two deny, and one other is up":                         {referee.Threat{Broken: 0b11000, Well: 0b11010}, false, service.Denied, false},
		"a liar calls a key unknown":                            {liar, false, service.UnknownKey, true},
		"a cheat makes another coordinator lose a signature":    {cheat, true, service.OutcomeUnknown, true},
		"what a cheat has published may have been no signature": {referee.Threat{Dishonest: true, Cheat: 1, Reached: holders}, true, service.OutcomeUnknown, false},
		"a cheat causes a conflict":                             {cheat, false, service.Conflict, true},
		"a cheat causes a denial":                               {cheat, false, service.Denied, true},
		"a cheat cancels":                                       {cheat, false, service.Cancelled, true},
		"a policy denies":                                       {referee.Threat{Denying: true}, false, service.Denied, false},
	} {
		r := referee.New(ident.Cluster{Threshold: 3, Parties: 5}, capture.Config{Binding: frost.FROST3})
		if r.Threat = c.threat; c.stored {
			stored(r)
		}
		closedAt(r, 0b111110)
		if answer(r, refused(c.code)); errors.Is(r.Err(), referee.ErrFalseRefusal) != c.untrue {
			t.Errorf("%s: got %v", name, r.Err())
		}
	}
}

func TestEveryCheckCanFail(t *testing.T) {
	broken := referee.Threat{Broken: 1 << 2}
	unknownKey := func(r *referee.Referee) { answer(r, refused(service.UnknownKey)) }
	for _, c := range []struct {
		name   string
		threat referee.Threat
		want   error
		play   func(*referee.Referee)
	}{
		{name: "a retry", play: func(r *referee.Referee) { answer(r, refused(service.Retry), signed("pay"), signed("pay")) }},
		{name: "an invalid signature", threat: broken, want: referee.ErrInvalid, play: func(r *referee.Referee) {
			call := signed("pay")
			call.Signature[40]++
			answer(r, call)
		}},
		{name: "two messages", threat: referee.Threat{Dishonest: true}, want: referee.ErrTwoMessages, play: func(r *referee.Referee) {
			answer(r, signed("pay"), signed("steal"))
		}},
		{name: "two messages among liars", threat: broken, play: func(r *referee.Referee) { answer(r, signed("pay"), signed("steal")) }},
		{name: "an unapproved signature", want: referee.ErrUnapproved, play: func(r *referee.Referee) { r.Answer(r.Ask(signed("steal"))) }},
		{name: "no answer", want: referee.ErrAnswers, play: func(r *referee.Referee) { r.Overdue(r.Ask(signed("pay"))) }},
		{name: "two answers", want: referee.ErrAnswers, play: func(r *referee.Referee) {
			asked := r.Ask(refused(service.Retry))
			r.Answer(asked)
			r.Answer(asked)
		}},
		{name: "a false conflict", want: referee.ErrFalseRefusal, play: func(r *referee.Referee) { answer(r, refused(service.Conflict)) }},
		{name: "a true conflict", play: func(r *referee.Referee) { answer(r, signed("other"), refused(service.Conflict)) }},
		{name: "a false denial", want: referee.ErrFalseRefusal, play: func(r *referee.Referee) { answer(r, refused(service.Denied)) }},
		{name: "a false unknown key", want: referee.ErrFalseRefusal, play: unknownKey},
		{name: "an unknown key that a party in reach has", threat: referee.Threat{Tampered: 0b0110}, want: referee.ErrFalseRefusal, play: unknownKey},
		{name: "an unknown key that too few have lost", threat: referee.Threat{Tampered: 0b0010, Lost: 0b1100}, want: referee.ErrFalseRefusal, play: unknownKey},
		{name: "an unknown key that all in reach have lost", threat: referee.Threat{Tampered: 0b0110, Lost: 0b1000}, play: unknownKey},
		{name: "a false not found", want: referee.ErrFalseRefusal, play: func(r *referee.Referee) {
			answer(r, signed("pay"), refused(service.NotFound))
		}},
		{name: "never signed, of a signature that nobody was given", want: referee.ErrFalseRefusal, play: func(r *referee.Referee) {
			signAll(r)
			call := refused(service.NeverSigned)
			call.Op = service.Cancel
			answer(r, call)
		}},
		{name: "a false alarm", threat: referee.Threat{Tampered: 1 << 2}, want: referee.ErrFalseAlarm, play: func(r *referee.Referee) {
			r.Alarm(status.RolledBack, 1, "")
		}},
		{name: "a true alarm", threat: referee.Threat{Tampered: 1 << 2}, play: func(r *referee.Referee) { r.Alarm(status.Forked, 2, "") }},
		{name: "an honest party blamed", threat: referee.Threat{Tampered: 1 << 2}, want: referee.ErrFalseAlarm, play: func(r *referee.Referee) {
			r.Alarm(status.BadShare, 2, "")
		}},
		{name: "a block in two lanes", threat: broken, want: referee.ErrTwoLanes, play: func(r *referee.Referee) {
			lease(r, 1)
			lease(r, 2)
		}},
		{name: "a share without receipts", want: referee.ErrUnwitnessed, play: func(r *referee.Referee) { release(r, "pay", 1) }},
		{name: "an unapproved share", threat: broken, want: referee.ErrUnapproved, play: func(r *referee.Referee) { release(r, "steal", 1) }},
		{name: "a nonce used twice", threat: broken, want: capture.ErrReuse, play: func(r *referee.Referee) {
			r.Approve(signed("pay"))
			release(r, "pay", 1)
			release(r, "pay", 2)
		}},
	} {
		unknown := func(solver.Unknown) (curve.Eighth, bool) { return curve.Eighth{}, false }
		r := referee.New(ident.Cluster{Threshold: 2, Parties: 3}, capture.Config{Binding: frost.FROST3, Public: unknown})
		r.Threat = c.threat
		c.play(r)
		if _, err := r.Judge(); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, not %v", c.name, err, c.want)
		}
	}
}
