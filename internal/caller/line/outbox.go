package line

import (
	"slices"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// batchBytes leaves a batch room for full lists of taken and abandoned tries.
	batchBytes = pb.MaxRequestBytes - 2*pb.MaxBatchCalls*32
	// leastHinted is the number of unanswered calls from which their answers are likely to come
	// together, so that the hints for a batch check are worth their 128 bytes each.
	leastHinted = 8
)

// outbox is what a stream has yet to send.
type outbox struct {
	requests         []Request
	bytes            int // of the requests
	taken, abandoned []ident.Try
	ping, last       bool
	moved            bool // one of the requests has already lost time elsewhere
}

func (o *outbox) empty() bool { return len(o.requests)+len(o.taken)+len(o.abandoned) == 0 }

// Send queues a request that has been checked.
func (s *Stream) Send(r *Request) error {
	if err := s.cfg.Identity.Stopped(); err != nil {
		s.end(err)
	}
	if s.ctx.Err() != nil {
		return s.Err()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	o := &s.outbox
	switch len(o.requests) {
	case maxQueued:
		return Retry(s.conn.url, caller.ErrBacklog)
	case 0:
		signal(s.wake)
	}
	o.requests, o.moved = append(o.requests, *r), o.moved || r.Try.Number == 2
	if o.bytes += r.Size(); r.Urgent || o.bytes >= ampleBytes && o.bytes-r.Size() < ampleBytes {
		signal(s.full)
	}
	return nil
}

// Conclude queues the word that a try's answer was taken, or never will be.
func (s *Stream) Conclude(try ident.Try, taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outbox.empty() {
		signal(s.wake)
	}
	if taken {
		s.outbox.taken = append(s.outbox.taken, try)
		signal(s.took)
	} else {
		s.outbox.abandoned = append(s.outbox.abandoned, try)
	}
}

// Ping makes the coordinator send a batch, if it is alive.
func (s *Stream) Ping() { s.raise(&s.outbox.ping) }

// Drain has the coordinator end the stream, once it has dealt with all that is queued.
func (s *Stream) Drain() { s.raise(&s.outbox.last) }

func (s *Stream) raise(flag *bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	*flag = true
	signal(s.wake)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func quiet(c chan struct{}) {
	select {
	case <-c:
	default:
	}
}

// write sends batches until the stream ends. If it fails, the reader learns why.
func (s *Stream) write() {
	b := batcher{identity: s.cfg.Identity}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var out outbox
	for sent := (time.Time{}); !out.last; {
		select {
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
		meant := s.pace.micros(s.linger(sent, timer))
		sent = time.Now()
		s.mu.Lock()
		out, s.outbox = s.outbox, outbox{requests: out.requests[:0], taken: out.taken[:0], abandoned: out.abandoned[:0]}
		quiet(s.wake)
		quiet(s.full)
		quiet(s.took)
		s.mu.Unlock()
		hints := s.unanswered.Add(int64(len(out.requests))) >= leastHinted && s.cfg.Hints
		if out.ping && s.wire.Send(s.proofs.Prove(&pb.CallBatch{})) != nil {
			return
		}
		for rest := out; !rest.empty(); {
			batch := b.fill(&rest)
			batch.Heartbeat, batch.SentMicros, batch.Hints = s.cfg.Heartbeat, meant, hints
			if s.wire.Send(s.proofs.Prove(batch)) != nil {
				return
			}
			if len(rest.requests) > 0 && time.Since(sent) > maxDraining {
				s.shed(rest.requests)
				rest.requests = nil
			}
		}
		clear(out.requests)
	}
	_ = s.wire.CloseSend() // which never fails
}

// linger waits for more to send, and returns the time at which it meant to stop.
func (s *Stream) linger(sent time.Time, timer *time.Timer) time.Time {
	s.mu.Lock()
	urgent := s.outbox.ping || s.outbox.last
	s.mu.Unlock()
	// With nothing unanswered there is no load to wait for.
	if urgent || s.unanswered.Load() <= 0 {
		return time.Now()
	}
	for last := sent; ; {
		slot, paced := s.pace.slot(time.Now(), last)
		if !paced {
			slot = last.Add(max(s.pace.least(s.cfg.Linger), s.gap()/2))
		}
		if timer.Reset(time.Until(slot)); s.fillsBefore(timer) {
			time.Sleep(s.cfg.Linger - time.Since(sent))
			return time.Now()
		}
		switch last = slot; {
		case time.Since(sent) < s.gap()*3/4:
		case paced:
			return slot
		default:
			return time.Now()
		}
	}
}

// fillsBefore waits for the timer, unless the queue fills first. The word that an answer was taken
// does not wait with the requests, since its caller gets the signature only a trip later (rule 30).
func (s *Stream) fillsBefore(timer *time.Timer) bool {
	for {
		select {
		case <-timer.C:
			return false
		case <-s.full:
			return true
		case <-s.took:
			s.sendTaken()
		}
	}
}

func (s *Stream) sendTaken() {
	s.mu.Lock()
	taken := s.outbox.taken
	s.outbox.taken = nil
	s.mu.Unlock()
	for len(taken) > 0 {
		// The next batch meets any error too.
		_ = s.wire.Send(s.proofs.Prove(&pb.CallBatch{Taken: encodeTries(nil, &taken)}))
	}
}

// gap is the time to leave between batches for a crowd's sake. There is none once all is
// answered, since the coordinator then sends no heartbeat, and would seem silent.
func (s *Stream) gap() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := &s.outbox; o.moved || o.ping || o.last || s.unanswered.Load() <= 0 {
		return 0
	}
	return s.pace.wantedGap()
}

func (s *Stream) shed(requests []Request) {
	answers := make([]*pb.Answer, len(requests))
	why := &pb.Refusal{Code: string(ErrRetry), Message: Retry(s.conn.url, caller.ErrBacklog).Message}
	for i := range requests {
		answers[i] = &pb.Answer{Ref: requests[i].Ref, Refusal: why}
	}
	s.deliver(&pb.AnswerBatch{Answers: answers})
}

// batcher holds the memory of a batch, which gRPC has copied when Send returns.
type batcher struct {
	identity *Identity

	batch pb.CallBatch
	calls []*pb.Call
}

// fill moves as much of an outbox as fits into a batch. A try is never concluded before it is sent.
func (b *batcher) fill(o *outbox) *pb.CallBatch {
	batch := &b.batch
	batch.Calls, batch.HandOvers, batch.Proof = batch.Calls[:0], nil, nil
	for i, size := 0, 0; len(o.requests) > 0; i++ {
		r := &o.requests[0]
		if size += r.Size(); i == pb.MaxBatchCalls || size > batchBytes {
			break
		}
		if i == len(b.calls) {
			b.calls = append(b.calls, &pb.Call{})
		}
		if call := b.encode(b.calls[i], r); r.Signature != nil {
			batch.HandOvers = append(batch.HandOvers, &pb.HandOver{Call: call, Signature: r.Signature})
		} else {
			batch.Calls = append(batch.Calls, call)
		}
		o.requests = o.requests[1:]
	}
	batch.Taken, batch.Abandoned = encodeTries(batch.Taken, &o.taken), batch.Abandoned[:0]
	if len(o.requests) == 0 {
		batch.Abandoned = encodeTries(batch.Abandoned, &o.abandoned)
	}
	return batch
}

func (b *batcher) encode(call *pb.Call, r *Request) *pb.Call {
	call.Ref, call.RequestId, call.Lookup = r.Ref, r.ID, r.Lookup
	call.Key, call.Path, call.Message = r.Key.String(), nil, r.Message
	call.CallId = r.Try.Call
	call.Try = r.Try.Number
	call.Approval = r.Approval
	if r.Path != "" {
		call.Path = &r.Path
	}
	op := service.Sign
	if r.Lookup {
		op = service.Lookup
	}
	call.Tags = b.identity.AppendRequestTags(call.Tags[:0], op, r)
	return call
}

// encodeTries takes as many tries as a batch holds, and uses the room of an earlier list again.
func encodeTries(room []*pb.Try, tries *[]ident.Try) []*pb.Try {
	n := min(len(*tries), pb.MaxBatchCalls)
	room = slices.Grow(room[:0], n)[:n]
	for i, try := range (*tries)[:n] {
		if room[i] == nil {
			room[i] = &pb.Try{}
		}
		room[i].CallId, room[i].Number = try.Call, try.Number
	}
	*tries = (*tries)[n:]
	return room
}
