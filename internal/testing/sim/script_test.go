package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/hostile"
)

var errScript = errors.New("the scenario did not go as it must")

// scenario runs a script on a 4-of-7 cluster under each binding. The referee
// watches it as it would any seed.
func scenario(t *testing.T, script func(*world)) {
	t.Helper()
	if testing.Short() {
		t.Skip("a scenario runs in one goroutine, and takes long under the race detector")
	}
	t.Parallel()
	for _, binding := range []frost.Binding{frost.RFC9591, frost.FROST3} {
		var story bytes.Buffer
		r := play(1, shape{4, 7, binding}, Options{Log: &story}, script)
		if r.Err != nil {
			t.Errorf("%v: %v\n%s", binding, r.Err, story.Bytes()[max(0, story.Len()-6000):])
		}
	}
}

func set(parties ...ident.Party) (s ident.PartySet) {
	for _, p := range parties {
		s = s.With(p)
	}
	return s
}

func (w *world) require(ok bool, format string, args ...any) {
	if !ok {
		w.fail(errScript, format, args...)
	}
}

func (w *world) reached(marks ...Mark) {
	for _, m := range marks {
		w.require(w.marks[m] > 0, "never reached: %s", m)
	}
}

func (w *world) first(p ident.Party) *process { return w.runsOf(p)[0] }

// open boots a cluster with two coordinators, and lets every pool fill.
func (w *world) open() (c1, c2 *process) {
	w.boot(2)
	w.fill()
	return w.coordinators()[0], w.coordinators()[1]
}

func (w *world) fill() {
	w.run(300 * ms)
	full := w.runUntil(mending, func() bool {
		return !slices.ContainsFunc(w.parties(), func(p *process) bool {
			s := p.party.Status()
			return !s.PoolFull || !s.Reserve.Whole
		})
	})
	w.require(full, "the pools do not fill")
}

func (w *world) grantAll(liars ...ident.Party) {
	w.attackers.liars, w.attackers.lies = set(liars...), hostile.LiarConfig{Lies: hostile.GrantAll}
}

// fresh is a new request, made once the coordinator has a stamp.
func (w *world) fresh(via *process) (r request) {
	w.require(w.runUntil(recovery, func() (ok bool) {
		r, ok = w.newRequest(via, w.confirmed[w.names%len(w.confirmed)])
		return ok
	}), "%v has no stamp", via)
	return r
}

func (w *world) await(calls ...*call) {
	w.require(w.runUntil(recovery, func() bool {
		return !slices.ContainsFunc(calls, func(c *call) bool { return !c.answered })
	}), "a call has no answer")
}

func (w *world) ask(via *process, r request) *call {
	c := w.submit(via, r)[0]
	w.await(c)
	return c
}

func (w *world) mustSign(via *process, r request) [64]byte {
	c := w.ask(via, r)
	w.require(c.signed(), "%q was refused: %v", r.id.Name, c.Refusal)
	return c.Signature
}

func (w *world) mustRefuse(via *process, r request, codes ...service.Code) {
	c := w.ask(via, r)
	w.require(c.Refusal != nil && slices.Contains(codes, c.Refusal.Code), "%q got %v, not one of %v", r.id.Name, c.Refusal, codes)
}

// load sends each coordinator some batches of two, all at the same time, and
// returns how many signatures each gave.
func (w *world) load(batches int, vias ...*process) []int {
	signed := make([]int, len(vias))
	var calls []*call
	for range batches {
		for _, via := range vias {
			calls = append(calls, w.submit(via, w.fresh(via), w.fresh(via))...)
		}
		w.run(20 * ms)
	}
	w.await(calls...)
	for _, c := range calls {
		if c.signed() {
			signed[slices.Index(vias, c.via)]++
		}
	}
	return signed
}

func (w *world) mustCarry(batches int, vias ...*process) {
	signed := w.load(batches, vias...)
	w.require(slices.Min(signed) == 2*batches, "of %d requests each, %v were signed", 2*batches, signed)
}

// settle gives everyone time to notice who has come and gone.
func (w *world) settle() { w.run(1500 * ms) }

// hold keeps back the messages that match, until the result is called.
func (w *world) hold(match func(parcel) bool) (release func()) {
	var held []parcel
	w.filter = func(pc parcel) bool {
		if !match(pc) {
			return true
		}
		held = append(held, pc)
		return false
	}
	return func() {
		w.filter = nil
		w.require(len(held) > 0, "no message was held")
		for _, pc := range held {
			w.after(0, pc.deliver)
		}
	}
}

// loseResults has signatures chosen and given that no party stores, as if the two that had synced them had lost their
// disks. Members get no sums, so every seat is asked to vote. It lasts until w.eaten is changed.
func (w *world) loseResults() {
	w.eaten = 1 << wire.TypePropose
	w.censor = func(message wire.Message) {
		if m, ok := message.(*wire.Publish); ok && !m.Proposed && w.eaten&(1<<wire.TypePropose) != 0 {
			word := wire.Append(nil, &wire.Synced{Ticket: m.Ticket, Rows: bytes.Repeat([]byte{0xff}, len(wire.NewBits(len(m.Outcomes))))})
			for _, c := range w.coordinators() { // of which only the sender knows the ticket
				for _, party := range w.parties() {
					w.after(0, func() { c.step(func(p *process) { p.receive(party.peer, word) }) })
				}
			}
			m.Outcomes = nil
		}
	}
}

// halt has a lane release its shares for a request, and pauses their coordinator before it has them.
func (w *world) halt(via *process, r request) *call {
	replies := tap[*wire.Shares](w)
	w.when(wire.TypeShares, func(*process, ident.Peer) { via.pause() })
	c := w.submit(via, r)[0]
	w.require(w.runUntil(promise, func() bool { return sharesIn(replies) == w.cluster.Threshold }), "no lane signed")
	return c
}

// haltAfterVote has a lane vote for a request's signature, and pauses their coordinator. Nobody hears that it is chosen.
func (w *world) haltAfterVote(via *process, r request) *call {
	votes, eaten := tap[*wire.Voted](w), w.eaten
	w.eaten |= 1 << wire.TypeVoted
	w.shortly(wire.TypePropose, via.pause)
	c := w.submit(via, r)[0]
	t := w.cluster.Threshold
	w.require(w.runUntil(promise, func() bool { return len(*votes) >= t*(t-1) }), "no lane voted")
	w.eaten = eaten
	return c
}

// informs reports whether a message may lead its recipient to store a signature, short of a copy.
func informs(pc parcel) bool {
	m, _ := wire.Decode(pc.encoded)
	published, ok := m.(*wire.Publish)
	return ok && !published.Proposed || pc.kind == wire.TypeVoted && pc.to.owner.peer.IsParty() || pc.kind == wire.TypeOrphans || pc.kind == wire.TypeSpread
}

// watchTakeovers counts the ballots that pre-empt others after a wait, at the coordinators that are up.
func (w *world) watchTakeovers() (count func() int) {
	watched := w.coordinators()
	total := func() (n int) {
		for _, c := range watched {
			n += int(c.coordinator.Local().TakeoversTotal)
		}
		return n
	}
	before := total()
	return func() int { return total() - before }
}

// tap collects every message of one type that is sent from now on.
func tap[M wire.Message](w *world) *[]sighting[M] {
	seen := new([]sighting[M])
	w.spies = append(w.spies, func(from *process, to ident.Peer, message wire.Message) {
		if _, ok := message.(M); ok {
			twin, _ := wire.Decode(wire.Append(nil, message))
			*seen = append(*seen, sighting[M]{from, to, twin.(M)})
		}
	})
	return seen
}

type sighting[M wire.Message] struct {
	from *process
	to   ident.Peer
	m    M
}

func sharesIn(replies *[]sighting[*wire.Shares]) (n int) {
	for _, s := range *replies {
		n += len(s.m.Shares)
	}
	return n
}

// sever cuts a process off from some parties, both ways.
func (w *world) sever(p *process, parties ...ident.Party) {
	for _, o := range w.all(func(o *process) bool { return slices.Contains(parties, o.peer.Party) }) {
		w.cuts = append(w.cuts, cut{p, o}, cut{o, p})
	}
}

// shortly runs f just after the next message of a type has been sent.
func (w *world) shortly(kind wire.Type, f func()) {
	w.when(kind, func(*process, ident.Peer) { w.after(time.Microsecond, f) })
}
