package desk

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/ask"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	maxPolls = wire.KeyRequestQuota - 2*runsAtOnce
	// A large question counts as many, since each party reads it in a step (rule 33).
	bytesPerPoll = 4 << 10
	pollTimeout  = 900 * time.Millisecond
	// A party's first listing sorts all its keys, and a page may be large. So a listing
	// goes on for longer, but only while enough parties show that they are alive.
	listTimeout = 5 * time.Second
	listWatch   = 100 * time.Millisecond
)

// ownShare is that of the coordinator's own questions.
var ownShare = ident.Client{1}

// poll is one question put to every party. Nothing is believed on the word of
// fewer than t, since a false key for a label would send money to a thief.
type poll struct {
	ask.Poll
	denials int
	doubts  [ident.MaxParties + 1]*wire.KeyAnswer // those that give a reason, by party
	answers []*wire.KeyAnswer
	same    []*wire.KeyAnswer // t of those, once there are so many
	// sound, if set, judges each voucher in a job, and an answer with a bad one is ignored.
	sound    func(service.Voucher) bool
	vouchers []service.Voucher // that are sound
	unjudged []offered
}

type offered struct {
	service.Voucher
	answer *wire.KeyAnswer
}

// ask returns the poll, to which no answer can come before the step ends. Done gets t answers that are the same, or else all that came, if t did.
func (d *Desk) ask(kind wire.QueryKind, request []byte, a service.Approval, done func([]*wire.KeyAnswer, bool, *service.Refusal)) *poll {
	share := d.share(a)
	if kind == wire.QueryShares {
		share = ownShare
	}
	weight := 1 + len(request)/bytesPerPoll
	p := &poll{Poll: ask.Poll{ByParty: true}}
	switch {
	case d.linked().Len() < d.cluster.Threshold:
		done(nil, false, refuse(service.Retry, "fewer than %d parties can be reached", d.cluster.Threshold))
		return p
	case !d.asking.Take(share, weight):
		done(nil, false, refuse(service.Retry, "too many questions about keys are in flight"))
		return p
	}
	timeout := pollTimeout
	if kind == wire.QueryList {
		timeout = listTimeout
	}
	d.polls.Ask(d.host, p, d.links, timeout, func(t wire.Ticket, peer ident.Peer) wire.Message {
		return &wire.KeyQuery{Ticket: t, Kind: kind, Client: a.Client, Tag: a.Tags[peer.Party-1], Request: request, Lowest: a.Lowest}
	}, func() {
		answers, refusal := d.outcome(p)
		if d.asking.Give(share, weight); refusal == nil {
			d.Clients.Accept(a.Client)
		}
		done(answers, p.same != nil, refusal)
	})
	if kind == wire.QueryList {
		p.Watch(pollTimeout, listWatch, func() bool { return len(p.answers)+(p.Awaited()&d.Alive()).Len() >= d.cluster.Threshold })
	}
	return p
}

func (d *Desk) answer(p *poll, from ident.Party, m *wire.KeyAnswer) {
	if m.Doubt != "" {
		p.doubts[from] = m
	}
	switch {
	case m.Verdict == wire.KeyDenied:
		if p.denials++; d.denied(p) {
			p.End()
		}
	case m.Verdict != wire.KeyDone:
	case p.sound != nil && len(m.Voucher) > 0:
		o := offered{service.Voucher{Party: from}, m}
		copy(o.Signature[:], m.Voucher)
		p.unjudged = append(p.unjudged, o)
	default:
		d.count(p, m)
	}
	d.judge(p)
}

// count ends the poll if m makes t answers the same.
func (d *Desk) count(p *poll, m *wire.KeyAnswer) {
	p.answers = append(p.answers, m)
	same := slices.DeleteFunc(slices.Clone(p.answers), func(o *wire.KeyAnswer) bool {
		return o.More != m.More || len(o.Voucher) != len(m.Voucher) ||
			!slices.EqualFunc(o.Keys, m.Keys, sameKey) || !slices.Equal(o.Each, m.Each) || !slices.Equal(o.Shares, m.Shares)
	})
	if len(same) >= d.cluster.Threshold {
		p.same = same
		p.End()
	}
}

// sameKey lets parties differ on a freeze, so that one which is under way hides no key.
func sameKey(a, b wire.KeyEntry) bool {
	a.Frozen = b.Frozen
	return a == b
}

// judge has as many vouchers judged as may still be needed.
func (d *Desk) judge(p *poll) {
	for p.Open() && len(p.unjudged) > 0 && len(p.vouchers)+p.Jobs < d.cluster.Threshold {
		o, sound := p.unjudged[0], false
		p.unjudged, p.Jobs = p.unjudged[1:], p.Jobs+1
		d.host.Work(host.Refill, func() { sound = p.sound(o.Voucher) }, func() {
			if p.Jobs--; sound && p.Open() {
				p.vouchers = append(p.vouchers, o.Voucher)
				d.count(p, o.answer)
			}
			d.judge(p)
			p.Review()
		})
	}
}

func (d *Desk) denied(p *poll) bool { return p.denials > d.cluster.Parties-d.cluster.Threshold }

func (d *Desk) outcome(p *poll) ([]*wire.KeyAnswer, *service.Refusal) {
	switch {
	case p.same != nil:
		return p.same, nil
	case d.denied(p):
		return nil, denied()
	case len(p.answers) < d.cluster.Threshold:
		return nil, p.explain(refuse(service.Retry, "fewer than %d parties can answer yet; some may be down or catching up", d.cluster.Threshold))
	}
	return p.answers, nil
}

// explain adds to a refusal the reason that most parties give for being unsure, if any does.
func (p *poll) explain(refusal *service.Refusal) *service.Refusal {
	best, votes := 0, map[string]int{}
	for party, m := range p.doubts {
		if m == nil {
			continue
		}
		if votes[m.Doubt]++; best == 0 || votes[m.Doubt] > votes[p.doubts[best].Doubt] {
			best = party
		}
	}
	if best != 0 {
		refusal.Message += fmt.Sprintf("; party %d says %q", best, p.doubts[best].Doubt)
	}
	return refusal
}

// awaits reports whether a party is unsure for want of word from any of some others, or a quorum for want of their twins'.
func (p *poll) awaits(others ident.PartySet, quorum int) bool {
	for party, m := range p.doubts {
		switch {
		case m == nil:
		case m.Unheard&others != 0:
			return true
		case m.Unheard.Has(ident.Party(party)):
			quorum--
		}
	}
	return quorum <= 0
}

// Find looks up the key with a label.
func (d *Desk) Find(r service.FindKey, a service.Approval, done func(service.KeyInfo, *service.Refusal)) {
	if refusal := r.Check(); refusal != nil {
		done(service.KeyInfo{}, refusal)
		return
	}
	d.lookUp(wire.QueryFind, codec.Append(nil, r.Fields), a, unlabelled(r), done)
}

func unlabelled(r service.FindKey) *service.Refusal {
	return refuse(service.UnknownKey, "group %q has no key labelled %q", r.Group, r.Label)
}

func unknown(r service.GetKey) *service.Refusal {
	return refuse(service.UnknownKey, "there is no key %v", r.ID)
}

func denied() *service.Refusal {
	return refuse(service.Denied, "the parties' policies do not let this client see that")
}

// Get looks up the key with an ID.
func (d *Desk) Get(r service.GetKey, a service.Approval, done func(service.KeyInfo, *service.Refusal)) {
	d.lookUp(wire.QueryGet, codec.Append(nil, r.Fields), a, unknown(r), done)
}

func (d *Desk) lookUp(kind wire.QueryKind, request []byte, a service.Approval, unknown *service.Refusal,
	done func(service.KeyInfo, *service.Refusal),
) {
	d.ask(kind, request, a, func(answers []*wire.KeyAnswer, same bool, refusal *service.Refusal) {
		switch {
		case refusal != nil:
			done(service.KeyInfo{}, refusal)
		case !same:
			done(service.KeyInfo{}, refuse(service.Retry, "the parties do not agree on that key yet"))
		case len(answers[0].Keys) == 0:
			done(service.KeyInfo{}, cmp.Or(d.Doubt(), unknown))
		default:
			key := service.KeyInfo(answers[0].Keys[0])
			key.Frozen = slices.ContainsFunc(answers, func(a *wire.KeyAnswer) bool { return a.Keys[0].Frozen })
			done(key, nil)
		}
	})
}

// VerificationShares passes done the public side of each party's share of a
// key, with party p at index p-1, or nil if t parties do not agree on them.
func (d *Desk) VerificationShares(key ident.Key, done func(byParty []curve.Eighth)) {
	d.ask(wire.QueryShares, key[:], service.Approval{}, func(answers []*wire.KeyAnswer, same bool, _ *service.Refusal) {
		if !same || len(answers[0].Shares) != d.cluster.Parties {
			done(nil)
			return
		}
		done(answers[0].Shares)
	})
}

// NoCell passes done whether t parties say that a cell is in neither their manifest nor a successor's.
// A cell that is added or listed again signs only once t parties of some other cell know of it.
func (d *Desk) NoCell(cell ident.Cell, done func(bool)) {
	request := codec.Append(nil, func(c *codec.Codec) { codec.Uint(c, &cell) })
	d.ask(wire.QueryNoCell, request, service.Approval{Unproven: true}, func(_ []*wire.KeyAnswer, same bool, _ *service.Refusal) { done(same) })
}

// NoKey passes done whether t parties are sure that there is no key with an ID. If they
// wait for a party that is away, it also passes the refusal for a request that brings the key.
func (d *Desk) NoKey(key ident.Key, a service.Approval, done func(bool, *service.Refusal)) {
	p := new(poll)
	p = d.ask(wire.QueryNoKey, key[:], a, func(_ []*wire.KeyAnswer, same bool, _ *service.Refusal) {
		away := d.cluster.Everyone() &^ d.Alive()
		switch {
		case same:
			done(d.Doubt() == nil, d.DoubtAboutID())
		case p.awaits(away, d.cluster.Threshold):
			done(false, inDoubt(p.explain(refuse(service.Retry, "the parties in reach lack this key, and cannot tell whether it exists")), away))
		default:
			done(false, d.DoubtAboutID())
		}
	})
}

// Vouch gathers t parties' signatures on some keys.
func (d *Desk) Vouch(r service.VouchKeys, a service.Approval, done func([]service.Voucher, *service.Refusal)) {
	if refusal := r.Check(); refusal != nil {
		done(nil, refusal)
		return
	}
	p := new(poll)
	p = d.ask(wire.QueryVouch, codec.Append(nil, r.Fields), a, func(_ []*wire.KeyAnswer, same bool, refusal *service.Refusal) {
		switch {
		case len(p.vouchers) >= d.cluster.Threshold:
			done(p.vouchers, nil)
		case refusal != nil:
			done(nil, refusal)
		case same:
			done(nil, cmp.Or(d.Doubt(), refuse(service.UnknownKey, "one of the keys does not exist, or has another group, label or state")))
		default:
			done(nil, refuse(service.Retry, "the parties do not agree on those keys yet"))
		}
	})
	digest := r.Digest(d.cluster.ID)
	p.sound = func(v service.Voucher) bool { return v.Valid(d.manifest, digest) }
}
