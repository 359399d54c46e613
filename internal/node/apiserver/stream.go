package apiserver

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/host/paced"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/credential"
)

// Bounds on one stream.
const (
	maxOwedCalls = 16384
	maxOwedBytes = 16 << 20
	// burstTicks is how long a full stream holds its client back. A longer crowd is
	// an overload, whose calls would wait unseen and unbounded on the client's side.
	burstTicks = int(100 * time.Millisecond / tick)
	// hurryAt is the size of a batch that is worth waking for.
	hurryAt = 8
	// refusedCost is what a call that found no room holds until it has been told so.
	refusedCost = 128
	// maxStuckTicks is how long a client may leave answers unread.
	maxStuckTicks = int(readTimeout / tick)
)

const stopping = "this coordinator is stopping; send the same ID to another"

var errCrowded = refuse(service.Retry, "too many calls on this stream are unanswered")

// stream is one SignStream. Its reader submits calls, the coordinator's step
// queues their answers, and its writer sends whatever has gathered.
type stream struct {
	api     *api
	pass    *pass
	proofs  *credential.Stream // nil for the bearer of a token
	wire    pb.Signer_SignStreamServer
	end     context.CancelCauseFunc
	wake    chan struct{} // for the writer
	room    chan struct{} // for the reader
	hurried bool          // the reader's own

	mu        sync.Mutex
	answered  []*service.Call
	rejected  []*pb.Answer
	owedCalls int
	owedBytes int
	told      news
	pace      pace
	heartbeat bool
	sending   bool
	slack     int   // ticks, as the last batch said
	quiet     int   // ticks since the writer last took a batch
	crowded   int   // ticks for which it has been at least half full
	starved   int   // ticks since a batch was read, if part of one has come
	last      error // why the stream ends once nothing is owed
}

func (a *api) SignStream(wire pb.Signer_SignStreamServer) error {
	p := passOf(wire.Context())
	if no := p.covers(func() credential.Subject { return credential.SignStream }); no != nil {
		return no
	}
	s := &stream{api: a, pass: p, wire: wire, end: p.end, wake: make(chan struct{}, 1), room: make(chan struct{}, 1)}
	if no := a.streams.add(s); no != nil {
		return no
	}
	defer a.streams.remove(s)
	now := a.news()
	greeting := &pb.AnswerBatch{Stamp: now.stamp, Ready: now.ready, Coordinator: a.identity.Number}
	if p.key != nil {
		greeting.Challenge = []byte(rand.Text())
		s.proofs = credential.NewStream(a.origin, p.key, greeting.Challenge)
	}
	s.mu.Lock()
	s.told = now
	s.mu.Unlock()
	if err := wire.Send(greeting); err != nil {
		return err
	}
	go func() { s.finish(s.read(wire.Context())) }()
	if err := s.write(wire.Context()); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *stream) read(ctx context.Context) error {
	var calls []*service.Call
	for {
		batch, err := s.wire.Recv()
		if err != nil {
			return err
		}
		proven, no := s.vouch(batch)
		if no != nil {
			return no
		}
		room, err := s.awaitRoom(ctx)
		if err != nil {
			return err
		}
		var rejected []*pb.Answer
		size, taken := 0, batch.Calls
		if !room || s.pass.work(batchCost(batch.Calls)) != nil {
			taken = nil
			if no := s.pass.read(len(batch.Calls) * refusedCost); no != nil {
				return no
			}
			for _, in := range batch.Calls {
				rejected = append(rejected, &pb.Answer{Ref: in.Ref, Refusal: errCrowded.body})
			}
		}
		slab := make([]service.Call, len(taken))
		for i, in := range taken {
			call := &slab[i]
			if no := s.api.prepare(call, s.pass.caller, in); no != nil {
				s.pass.release(0, weightOf(in.Lookup, in.Message))
				rejected = append(rejected, &pb.Answer{Ref: in.Ref, Refusal: no.body})
				continue
			}
			call.Caller, call.Unproven = s, !proven
			size += weight(call)
			calls = append(calls, call)
		}
		if err := s.owe(batch, size, rejected); err != nil {
			return err
		}
		if len(calls) > 0 {
			s.api.signer.Submit(calls)
			s.timed(batch.SentMicros, len(calls))
		}
		clear(calls)
		calls = calls[:0]
	}
}

// vouch reports whether a batch is known to come from the stream's caller.
func (s *stream) vouch(batch *pb.CallBatch) (proven bool, _ *refusal) {
	switch {
	case s.pass.revoked.Load():
		return false, errRevoked()
	case s.proofs == nil:
	case len(batch.Proof) == 0:
		return false, nil
	case !s.proofs.Check(batch.Calls, batch.Proof):
		return false, unauthenticated("the batch's proof is wrong")
	}
	return true, s.pass.promote()
}

func errRevoked() *refusal { return unauthenticated("the bearer token has been replaced") }

// pace is when a client does best to send, in microseconds on its own clock.
type pace struct {
	due    uint64
	period uint32
}

// timed works out the pace from a batch that has just been submitted. The time
// that the batch took to get here is thus allowed for, with no common clock.
func (s *stream) timed(sent uint64, calls int) {
	if socket, ok := s.pass.conn.socket.(paced.Hurrier); ok && !s.hurried {
		if calls < hurryAt {
			return // its batches are read at the server's pace, not at their own
		}
		socket.Hurry()
		s.hurried = true
	}
	if sent == 0 {
		return
	}
	next, period := s.api.signer.Pace()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace = pace{due: sent + uint64(next.Microseconds()), period: uint32(period.Microseconds())}
}

// awaitRoom waits until the stream may take up another batch, or should refuse
// it. A client that does not read its refusals is not read either.
func (s *stream) awaitRoom(ctx context.Context) (bool, error) {
	for {
		s.mu.Lock()
		room, shed := !s.owes(1), s.crowded > burstTicks && s.owedCalls < 2*maxOwedCalls
		s.mu.Unlock()
		if room || shed {
			return room, nil
		}
		select {
		case <-s.room:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// lookupWeight stands in for the message that a lookup may bring back.
const lookupWeight = 16 << 10

// weight is what a call counts against maxOwedBytes.
func weight(call *service.Call) int { return weightOf(call.Lookup, call.Message) }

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

// owe records a batch as taken up, unless the stream is ending.
func (s *stream) owe(batch *pb.CallBatch, size int, rejected []*pb.Answer) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last != nil {
		return s.last
	}
	if s.owedCalls == 0 && !s.sending {
		s.quiet = 0
	}
	s.starved = 0
	s.owedCalls += len(batch.Calls)
	s.owedBytes += size
	s.heartbeat = s.heartbeat || batch.Heartbeat
	if len(rejected) > 0 || len(batch.Calls) == 0 {
		s.rejected = append(s.rejected, rejected...)
		signal(s.wake)
	}
	return nil
}

// owes reports whether the stream has reached 1/part of either bound.
func (s *stream) owes(part int) bool {
	return s.owedCalls >= maxOwedCalls/part || s.owedBytes >= maxOwedBytes/part
}

// finish takes no more calls, and ends the stream with err after the last answer.
func (s *stream) finish(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = err
	}
	signal(s.wake)
}

// Answer implements service.Caller.
func (s *stream) Answer(call *service.Call) {
	s.mu.Lock()
	s.answered = append(s.answered, call)
	first := len(s.answered) == 1
	s.mu.Unlock()
	if first {
		signal(s.wake)
	}
}

// tick reports whether the stream is waiting for a heartbeat.
func (s *stream) tick(now news) (waiting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quiet++
	if s.crowded++; !s.owes(2) {
		s.crowded = 0
	} else if s.crowded > burstTicks {
		signal(s.room)
	}
	// A batch is seldom on its way at a tick, so this is asked once a second.
	if s.starved++; s.starved%int(time.Second/tick) == 0 && (s.owedCalls > 0 || s.pass.unread() == 0) {
		s.starved = 0
	}
	waiting = s.heartbeat && s.owedCalls > 0
	switch {
	case s.starved > maxStuckTicks:
		s.end(errCutShort())
	case s.last == nil && s.pass.revoked.Load():
		s.last = errRevoked()
		signal(s.wake)
	case s.sending && s.quiet > maxStuckTicks:
		s.end(refuse(service.Retry, "this stream's answers were left unread for too long"))
	case s.told != now, waiting && s.quiet > 1+s.slack:
		signal(s.wake)
	}
	return waiting
}

func (s *stream) write(ctx context.Context) error {
	var answered []*service.Call
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return ctx.Err()
		}
		now := s.api.news()
		s.mu.Lock()
		if last := s.last; last != nil && s.owedCalls == 0 {
			s.mu.Unlock()
			return last
		}
		answered, s.answered = s.answered, answered[:0]
		rejected, pace := s.rejected, s.pace
		s.rejected, s.told, s.sending, s.quiet = nil, now, true, 0
		s.slack = int(s.api.streams.slack.Load())
		s.mu.Unlock()

		if err := s.send(now, pace, rejected, answered); err != nil {
			return err
		}
		if err := s.settle(rejected, answered); err != nil {
			return err
		}
		clear(answered)
	}
}

// send writes the answers in batches of a size that any gRPC client accepts.
func (s *stream) send(now news, pace pace, rejected []*pb.Answer, answered []*service.Call) error {
	answers := append(make([]*pb.Answer, 0, len(rejected)+len(answered)), rejected...)
	slab := make([]pb.Answer, len(answered))
	for i, call := range answered {
		fillAnswer(&slab[i], call)
		answers = append(answers, &slab[i])
	}
	for {
		n, size := 0, 0
		for ; n < len(answers) && n < pb.MaxBatchCalls && size < pb.MaxRequestBytes; n++ {
			size += len(answers[n].Message)
		}
		batch := &pb.AnswerBatch{Answers: answers[:n], Stamp: now.stamp, Ready: now.ready, PeriodMicros: pace.period, DueMicros: pace.due}
		batch.SlackMillis = uint32(s.slack) * uint32(tick/time.Millisecond) // only this goroutine changes it
		if err := s.wire.Send(batch); err != nil {
			return err
		}
		if answers = answers[n:]; len(answers) == 0 {
			return nil
		}
	}
}

func fillAnswer(answer *pb.Answer, call *service.Call) {
	answer.Ref = call.Ref
	if call.Refusal != nil {
		answer.Refusal = refusalOf(call.Refusal).body
		return
	}
	answer.Signature = call.Signature[:]
	if call.Lookup {
		answer.Key, answer.Path, answer.Message = call.Key.String(), call.Path, call.Message
	}
}

// settle records answers as sent, and returns the stream's end if they were the last.
func (s *stream) settle(rejected []*pb.Answer, answered []*service.Call) error {
	size, crowded := 0, 0
	for _, call := range answered {
		if size += weight(call); call.Refusal == nil {
			s.pass.served()
		}
	}
	for _, answer := range rejected {
		if answer.Refusal == errCrowded.body {
			crowded++
		}
	}
	s.pass.release(crowded*refusedCost, size+(len(answered)+len(rejected)-crowded)*itemCost)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sending = false
	s.owedCalls -= len(rejected) + len(answered)
	s.owedBytes -= size
	signal(s.room)
	if s.owedCalls == 0 {
		return s.last
	}
	return nil
}
