package line

import (
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/caller"
	"keelway.example/oncesig/internal/protocol/service"
)

const (
	// batchBytes leaves a batch room for all but its calls.
	batchBytes = pb.MaxRequestBytes - 1024
	// leastHinted is the number of unanswered calls from which their answers are likely to come
	// together, so that the hints for a batch check are worth their 128 bytes each.
	leastHinted = 8
)

// outbox is what a stream has yet to send.
type outbox struct {
	requests []Request
	bytes    int // of the requests
	ping     bool
	moved    bool // one of the requests has already lost time elsewhere
}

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
	o.requests, o.moved = append(o.requests, *r), o.moved || r.Sending == 2
	if o.bytes += r.Size(); r.Urgent || o.bytes >= ampleBytes && o.bytes-r.Size() < ampleBytes {
		signal(s.full)
	}
	return nil
}

// Ping makes the coordinator send a batch, if it is alive.
func (s *Stream) Ping() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outbox.ping = true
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
	for sent := (time.Time{}); ; {
		select {
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
		meant := s.pace.micros(s.linger(sent, timer))
		sent = time.Now()
		s.mu.Lock()
		out, s.outbox = s.outbox, outbox{requests: out.requests[:0]}
		quiet(s.wake)
		quiet(s.full)
		s.mu.Unlock()
		hints := s.unanswered.Add(int64(len(out.requests))) >= leastHinted && s.cfg.Hints
		if out.ping && s.wire.Send(s.proofs.Prove(&pb.CallBatch{})) != nil {
			return
		}
		for rest := out.requests; len(rest) > 0; {
			batch := b.fill(rest)
			batch.Heartbeat, batch.SentMicros, batch.Hints = s.cfg.Heartbeat, meant, hints
			if s.wire.Send(s.proofs.Prove(batch)) != nil {
				return
			}
			if rest = rest[len(batch.Calls):]; len(rest) > 0 && time.Since(sent) > maxDraining {
				s.shed(rest)
				break
			}
		}
		clear(out.requests)
	}
}

// linger waits for more to send, and returns the time at which it meant to stop.
func (s *Stream) linger(sent time.Time, timer *time.Timer) time.Time {
	s.mu.Lock()
	urgent := s.outbox.ping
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

// fillsBefore waits for the timer, unless the queue fills first.
func (s *Stream) fillsBefore(timer *time.Timer) bool {
	select {
	case <-timer.C:
		return false
	case <-s.full:
		return true
	}
}

// gap is the time to leave between batches for a crowd's sake. There is none once all is
// answered, since the coordinator then sends no heartbeat, and would seem silent.
func (s *Stream) gap() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := &s.outbox; o.moved || o.ping || s.unanswered.Load() <= 0 {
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

// fill makes a batch of as many requests as fit.
func (b *batcher) fill(requests []Request) *pb.CallBatch {
	n := 0
	for size := 0; n < min(len(requests), pb.MaxBatchCalls); n++ {
		if size += requests[n].Size(); size > batchBytes {
			break
		}
		if n == len(b.calls) {
			b.calls = append(b.calls, &pb.Call{})
		}
		b.encode(b.calls[n], &requests[n])
	}
	b.batch.Calls, b.batch.Proof = b.calls[:n], nil
	return &b.batch
}

func (b *batcher) encode(call *pb.Call, r *Request) {
	call.Ref, call.RequestId, call.Lookup = r.Ref, r.ID, r.Lookup
	call.Key, call.Path, call.Message = r.Key.String(), nil, r.Message
	call.Sending = r.Sending
	call.Approval = r.Approval
	if r.Path != "" {
		call.Path = &r.Path
	}
	op := service.Sign
	if r.Lookup {
		op = service.Lookup
	}
	call.Tags = b.identity.AppendRequestTags(call.Tags[:0], op, r)
}
