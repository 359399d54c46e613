package handlers

import (
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/apiserver/connections"
	"keelway.example/oncesig/internal/node/apiserver/refusal"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

// Bounds on one stream.
const (
	maxOwedCalls = 16384
	maxOwedBytes = 16 << 20
	// burst is how long a full stream holds its client back. A longer crowd is
	// an overload, whose calls would wait unseen and unbounded on the client's side.
	burst = 100 * time.Millisecond
	// A batch that has been left unread for unreadFor is refused. It may have waited as long again before it was counted.
	unreadFor      = 200 * time.Millisecond
	batchesPerStep = 64
	// refusedCost is what a call that found no room holds until it has been told so.
	refusedCost = 128
)

const stopping = "this coordinator is stopping; send the same ID to another"

// The refusals of calls that are not taken up.
var (
	errCrowded  = refusal.New(service.Retry, "too many calls on this stream are unanswered")
	errStopping = refusal.New(service.Retry, stopping)
)

var features = []string{pb.FeatureStored, pb.FeatureCancel, pb.FeatureApprovals}

// stream is one SignStream. The coordinator's step queues its answers, and all the
// rest happens in steps of its own, which the crew takes. Those never wait: they read
// only what has come whole, and send only when gRPC has written the batch before.
type stream struct {
	mu       sync.Mutex
	answered []*service.Call
	stored   []storedRef // for the next batch that is not ahead of their answers
	given    uint64      // answers, in all
	queued   atomic.Bool // a step is
	beat     atomic.Bool // a heartbeat is due
	cut      atomic.Bool // the call may go no further
	api      *API
	task     func() // step, bound once

	turn      sync.Mutex // held for a step, and guards the rest
	pass      *admission.Pass
	arrival   *connections.Arrival
	wire      pb.Signer_SignStreamServer
	parcel    connections.Parcel
	proofs    *credential.Stream // nil for the bearer of a token
	greeting  *pb.AnswerBatch    // until it is sent
	ready     []*service.Call    // answers that have been taken from answered
	sent      uint64             // of those, in all
	rejected  []rejection
	owedCalls int
	owedBytes int
	unread    int // batches that are left of those that had come by unreadAt
	unreadAt  time.Time
	told      news
	lot       uint32 // the turn by which its stamp was drawn
	pace      pace
	slack     int  // ticks, as the last batch said
	heartbeat bool // the client wants them
	awaited   bool // one is planned
	due       bool // a batch is, even with nothing to say
	hints     bool // the client wants them

	// Since when it has been at least half full, has had part of a batch, and has been unable to send.
	crowded, starved, stuck time.Time
	alarm                   *time.Timer
	alarmAt                 time.Time

	last error      // why the stream ends once nothing is owed
	done chan error // nil once it has ended
}

// rejection is a call that was not taken up. As an answer it would take more than it is charged.
type rejection struct {
	ref uint64
	why *pb.Refusal
}

// SignStream implements pb.SignerServer.
func (a *API) SignStream(wire pb.Signer_SignStreamServer) error {
	p, done := admission.PassOf(wire.Context()), make(chan error, 1)
	if no := p.Covers(func() credential.Subject { return credential.SignStream }); no != nil {
		return no
	}
	s := &stream{api: a, pass: p, arrival: connections.ArrivalOf(wire.Context()), wire: wire, done: done, due: true, lot: a.opened.Add(1), greeting: &pb.AnswerBatch{Coordinator: a.identity.Number, Features: features}}
	if s.task, s.parcel.Wake = s.step, s.wake; p.Key != nil {
		s.greeting.Challenge = []byte(rand.Text())
		s.proofs = credential.NewStream(a.origin, p.Key, s.greeting.Challenge)
	}
	s.parcel.Pass = p
	p.Outlast(true)
	a.streams.add(s)
	defer a.streams.remove(s)
	s.arrival.OnInput(s.parcel.Wake)
	s.wake()
	select {
	case err := <-done:
		return err
	case <-wire.Context().Done():
		s.cut.Store(true)
		s.wake()
		return <-done
	}
}

func (s *stream) wake() {
	if !s.queued.Swap(true) {
		s.api.crew.Add(s.task)
	}
}

// Answer implements service.Caller.
func (s *stream) Answer(call *service.Call) {
	s.mu.Lock()
	s.answered = append(s.answered, call)
	s.given++
	s.mu.Unlock()
	s.wake()
}

// storedRef is word of a stored signature. It must not overtake its answer, or the client would go on waiting for it.
type storedRef struct {
	ref    uint64
	behind uint64 // how many answers the stream had been given by then
}

// Stored implements service.Keeper.
func (s *stream) Stored(call *service.Call) {
	s.mu.Lock()
	s.stored = append(s.stored, storedRef{call.Ref, s.given})
	s.mu.Unlock()
}

// takeRefs adds as many refs as suit one batch.
func (s *stream) takeRefs(batch *pb.AnswerBatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stored := range s.stored[:min(len(s.stored), maxOwedCalls)] {
		if stored.behind > s.sent {
			break
		}
		batch.Stored = append(batch.Stored, stored.ref)
	}
	s.stored = rest(s.stored, len(batch.Stored))
}

// step sends what has gathered and takes up what has come, as far as there is room.
func (s *stream) step() {
	s.turn.Lock()
	defer s.turn.Unlock()
	switch s.queued.Store(false); {
	case s.done == nil:
		s.linger()
		return
	case s.cut.Load():
		s.end(s.arrival.Refusal())
		return
	case s.last == nil && s.pass.Lapsed() != nil:
		s.last = s.pass.Lapsed()
	}
	taken := s.last == nil && s.greeting == nil && s.readSome()
	sent, err := s.write()
	if s.last == nil && s.api.closing.Err() != nil && s.owedCalls == 0 {
		s.last = errStopping
	}
	switch readable := s.arrival.Readable(); {
	case err != nil:
		s.end(err)
	case s.last != nil && s.owedCalls == 0:
		s.end(s.last)
	case (taken || sent) && (readable && s.last == nil || len(s.ready)+len(s.rejected) > 0):
		s.wake() // behind the others, so that no stream keeps a worker
	case !readable && s.owedCalls == 0 && s.pass.Unread() > 0 && s.lasted(&s.starved, connections.ReadTimeout):
		s.end(connections.ErrCutShort())
	}
}

func (s *stream) end(err error) {
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if s.done <- err; s.alarm != nil {
		s.alarm.Stop()
	}
	s.done = nil
	s.linger()
}

// linger keeps an ended stream's calls on its caller's account for as long as the coordinator has any.
func (s *stream) linger() {
	s.mu.Lock()
	unanswered := s.owedCalls - len(s.rejected) - len(s.ready) - len(s.answered)
	s.mu.Unlock()
	s.pass.Outlast(unanswered > 0)
}

// lasted reports whether a state has, for so long. If not, there is a step by the time that it has.
func (s *stream) lasted(since *time.Time, limit time.Duration) bool {
	now := time.Now()
	if since.IsZero() {
		*since = now
	}
	switch at := since.Add(limit); {
	case !now.Before(at):
		return true
	case s.alarm == nil:
		s.alarm, s.alarmAt = time.AfterFunc(at.Sub(now), s.wake), at
	case at.Before(s.alarmAt) || !now.Before(s.alarmAt):
		s.alarm.Reset(at.Sub(now))
		s.alarmAt = at
	}
	return false
}

// readSome reports whether it has taken a batch. A step costs more than a small batch does, so it takes
// several: a stream that has fallen behind then costs less for each call, and can catch up.
func (s *stream) readSome() (some bool) {
	before := s.owedCalls
	for n := 0; n < batchesPerStep && s.owedCalls-before < pb.MaxBatchCalls && s.last == nil && s.read(); n++ {
		some = true
	}
	return some
}

// overdue counts a batch that is about to be read, and reports whether that has waited too long.
func (s *stream) overdue() bool {
	if s.unread == 0 {
		s.unread, s.unreadAt = s.arrival.Whole(), time.Now()
	}
	s.unread = max(s.unread-1, 0)
	return time.Since(s.unreadAt) > unreadFor
}

// read reports whether it has taken a batch.
func (s *stream) read() bool {
	if !s.arrival.Readable() {
		return false
	}
	// A client that does not read its refusals is not read either.
	room := !s.owes(1)
	if !room && (!s.lasted(&s.crowded, burst) || s.owedCalls >= 2*maxOwedCalls) {
		return false
	}
	room = !s.overdue() && room
	received := connections.NewBatch()
	defer received.Release()
	if s.last = s.wire.RecvMsg(received); s.last != nil {
		return false
	}
	batch := &received.CallBatch
	s.starved = time.Time{}
	if no := s.take(batch, room); no != nil {
		s.last = no
		return false
	}
	s.owedCalls += len(batch.Calls)
	s.due, s.hints = s.due || len(batch.Calls) == 0, s.hints || batch.Hints
	if s.heartbeat = s.heartbeat || batch.Heartbeat; !s.awaited {
		s.planBeat()
	}
	if s.owes(2) && s.crowded.IsZero() {
		s.crowded = time.Now()
	}
	return true
}

// take submits or rejects each call of a batch, unless the stream must end.
func (s *stream) take(batch *pb.CallBatch, room bool) *refusal.Refusal {
	proven, no := s.vouch(batch)
	if no != nil {
		return no
	}
	ins := batch.Calls
	switch {
	case s.api.closing.Err() != nil:
		return s.turnAway(ins, errStopping)
	case !room || s.pass.Work(batchCost(ins)) != nil:
		return s.turnAway(ins, errCrowded)
	}
	var limited *refusal.Refusal
	if len(ins) > 0 {
		limited = s.pass.Charge(len(ins))
	}
	calls := make([]*service.Call, 0, len(ins))
	for _, in := range ins {
		call := new(service.Call) // in one array, the last to be answered would keep all the others, uncharged
		if no = limited; no == nil {
			no = s.api.prepare(call, s.pass.Caller, opOf(in), in)
		}
		if no != nil {
			s.api.refusals.note(s.pass.Caller, call, in.RequestId, no.Body)
			s.pass.Release(0, weightOf(in.Lookup, in.Message))
			s.rejected = append(s.rejected, rejection{in.Ref, s.pass.Count(no, 1).Body})
			continue
		}
		call.Caller = s
		call.Unproven = !proven
		call.Stranger = !proven || !s.pass.Accepted.Load()
		call.Newcomer = s.sent == 0
		if in.CallId != 0 {
			call.Keeper = s
		}
		s.owedBytes += weight(call)
		calls = append(calls, call)
	}
	if len(calls) > 0 {
		s.api.intake.add(calls...)
		s.timed(batch.SentMicros, len(calls))
	}
	return nil
}

func (s *stream) turnAway(ins []*pb.Call, why *refusal.Refusal) *refusal.Refusal {
	if no := s.pass.Read(len(ins) * refusedCost); no != nil {
		return no
	}
	why = s.pass.Count(why, len(ins))
	for _, in := range ins {
		s.rejected = append(s.rejected, rejection{in.Ref, why.Body})
	}
	return nil
}

// vouch reports whether a batch is known to come from the stream's caller.
func (s *stream) vouch(batch *pb.CallBatch) (proven bool, _ *refusal.Refusal) {
	switch {
	case s.proofs == nil:
	case len(batch.Proof) == 0:
		return false, nil
	case !s.proofs.Check(batch):
		return false, refusal.Unauthenticated("the batch's proof is wrong")
	}
	if len(batch.Calls) == 0 {
		return true, s.pass.Promote(admission.StandingBy)
	}
	return true, s.pass.Promote(admission.AtWork)
}

// lookupWeight stands in for the message that a lookup may bring back.
const lookupWeight = 16 << 10

// weight is what a call counts against maxOwedBytes.
func weight(call *service.Call) int { return weightOf(call.Op == service.Lookup, call.Message) }

func weightOf(lookup bool, message []byte) int {
	if lookup {
		return lookupWeight
	}
	return len(message)
}

// batchCost is what calls hold until their answers are sent.
func batchCost(calls []*pb.Call) (cost int) {
	for _, in := range calls {
		cost += itemCost + weightOf(in.Lookup, in.Message)
	}
	return cost
}

// owes reports whether the stream has reached 1/part of either bound.
func (s *stream) owes(part int) bool {
	return s.owedCalls >= maxOwedCalls/part || s.owedBytes >= maxOwedBytes/part
}

func (s *stream) planBeat() {
	if wanted := s.heartbeat && s.owedCalls > 0; wanted || s.awaited {
		s.awaited = wanted
		s.api.streams.await(s, wanted)
	}
}

// write sends answers and news, in a batch of a size that any gRPC client accepts.
func (s *stream) write() (sent bool, _ error) {
	s.mu.Lock()
	if len(s.ready) == 0 {
		s.ready = s.answered
	} else {
		s.ready = append(s.ready, s.answered...)
	}
	s.answered = nil
	s.mu.Unlock()
	now := s.api.streams.news()
	if s.told.offer != now.offer && s.told.offer.text(s.lot) == now.offer.text(s.lot) {
		s.told.offer = now.offer
	}
	if s.due = s.beat.Swap(false) && s.owedCalls > 0 || s.due; len(s.ready)+len(s.rejected) == 0 && !s.due && !s.api.streams.differs(now, s.told) {
		return false, nil
	}
	if !s.parcel.Home() {
		if s.lasted(&s.stuck, connections.ReadTimeout) {
			return false, refusal.New(service.Retry, "this stream's answers were left unread for too long")
		}
		return false, nil
	}
	batch := s.greeting
	if batch == nil {
		out := outgoings.Get().(*outgoing)
		defer out.release() // SendMsg has encoded it by then
		batch = &out.batch
		batch.Answers, batch.PeriodMicros, batch.DueMicros = s.settle(out), s.pace.period, s.pace.due
		_, period := s.api.signer.Pace()
		s.takeRefs(batch)
		outlook := s.api.signer.Outlook()
		batch.GapMicros = uint32(s.api.streams.crowd.Gap(period, outlook.Expected, outlook.Floor).Microseconds())
	}
	s.told, s.due, s.stuck, s.slack = now, false, time.Time{}, int(s.api.streams.slack.Load())
	if len(batch.Answers) > 0 {
		s.lot++ // so one busy stream is shared out among cells as many quiet ones are
	}
	batch.Stamp, batch.Ready, batch.Behind, batch.Shaken = now.offer.text(s.lot), now.ready, now.behind, now.shaken
	batch.SlackMillis, batch.ExpectedMicros = uint32(s.slack)*uint32(tick/time.Millisecond), uint32(s.api.signer.Outlook().Expected.Microseconds())
	s.parcel.Message, s.greeting = batch, nil
	s.planBeat()
	return true, s.wire.SendMsg(&s.parcel)
}

const hintSize = 2 * len(curve.Eighth{})

// outgoing is the memory of one batch of answers, which is used again.
type outgoing struct {
	batch   pb.AnswerBatch
	slab    []pb.Answer
	hints   []byte
	cause   *service.Refusal // the last that was sent
	refusal *pb.Refusal
}

var outgoings = sync.Pool{New: func() any { return new(outgoing) }}

func (out *outgoing) release() {
	clear(out.slab)
	clear(out.batch.Answers)
	out.batch, out.slab = pb.AnswerBatch{Answers: out.batch.Answers[:0], Stored: out.batch.Stored[:0]}, out.slab[:0]
	outgoings.Put(out)
}

// settle takes one batch of answers out of what the stream owes.
func (s *stream) settle(out *outgoing) []*pb.Answer {
	n := min(len(s.rejected), pb.MaxBatchCalls)
	most := min(len(s.ready), pb.MaxBatchCalls-n)
	out.slab, out.hints = slices.Grow(out.slab, n+most)[:n+most], slices.Grow(out.hints, most*hintSize)
	slab, hints, answers := out.slab[n:], out.hints, out.batch.Answers
	crowded, weighed, size, now := 0, 0, 0, time.Now()
	for i, r := range s.rejected[:n] {
		out.slab[i].Ref, out.slab[i].Refusal = r.ref, r.why
		if answers = append(answers, &out.slab[i]); r.why == errCrowded.Body || r.why == errStopping.Body {
			crowded++
		}
	}
	for i := 0; i < len(slab) && size < pb.MaxRequestBytes; i++ {
		call := s.ready[i]
		s.api.timer.timeAnswer(s.pass, call, now)
		if out.fill(&slab[i], call); call.Refusal != nil {
			s.api.refusals.note(s.pass.Caller, call, "", slab[i].Refusal)
		} else {
			s.pass.Served()
			s.pass.GotSignature()
		}
		if s.hints && call.Hint != nil && call.Refusal == nil {
			hints = append(append(hints, call.Hint.R[:]...), call.Hint.Key[:]...)
			slab[i].Hint = hints[len(hints)-hintSize:]
		}
		answers, weighed, size = append(answers, &slab[i]), weighed+weight(call), size+len(slab[i].Message)
	}
	s.sent += uint64(len(answers) - n)
	s.rejected, s.ready = rest(s.rejected, n), rest(s.ready, len(answers)-n)
	// The batch is charged until it has been written, for a caller may leave it unread.
	taken := len(answers) - crowded
	s.parcel.Input, s.parcel.Work = crowded*refusedCost, min(size, weighed)+taken*refusedCost
	s.pass.Release(0, weighed+taken*itemCost-s.parcel.Work)
	if s.owedCalls, s.owedBytes = s.owedCalls-len(answers), s.owedBytes-weighed; !s.owes(2) {
		s.crowded = time.Time{}
	}
	return answers
}

// rest drops a queue's first n, and with the last its memory.
func rest[T any](queue []T, n int) []T {
	if n == len(queue) {
		return nil
	}
	return queue[n:]
}

func (out *outgoing) fill(answer *pb.Answer, call *service.Call) {
	answer.Ref = call.Ref
	if call.Refusal != nil {
		// In an overload nearly every call gets the same one.
		if cause := refusalOf(call); cause != out.cause {
			out.cause, out.refusal = cause, refusal.Of(cause).Body
		}
		answer.Refusal = out.refusal
		return
	}
	answer.Signature, answer.Synced = call.Signature[:], true
	if call.Op == service.Lookup {
		answer.Key, answer.Path, answer.Message = call.Key.String(), call.Path, call.Message
	}
}
