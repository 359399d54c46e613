package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/credential"
)

// DefaultLinger is the least time between batches while requests are unanswered.
const DefaultLinger = 2 * time.Millisecond

const (
	maxQueued = 1 << 16
	// maxDraining is how long the writer spends on what was queued at one moment.
	// The rest is more than the link carries, and is refused rather than sent late.
	maxDraining = 100 * time.Millisecond
	// callOverhead is more than a call takes on the wire besides its ID and message.
	callOverhead = 288
	maxIDBytes   = 1024
	// ampleBytes make a batch that gains little by waiting for more.
	ampleBytes = 64 << 10
)

var errBacklog = errors.New("too many requests are waiting to be sent")

// Request is one call on a Stream.
type Request struct {
	Ref     uint64 // any number; the answer repeats it
	ID      RequestID
	Key     KeyID
	Message []byte // not copied, so leave it unchanged
	Lookup  bool   // look ID up instead of signing
	Path    string // if set, sign with Key's child at this path
}

// Answer is the outcome of one Request. Nobody has verified it.
type Answer struct {
	Ref uint64
	// Result has only its Signature, unless the request was a lookup.
	Result
	Refusal *Refusal // nil if there is a signature
}

// StreamConfig is what OpenStream needs.
type StreamConfig struct {
	Access
	// OnAnswers gets each batch that arrives, empty ones too, one at a time. It also
	// gets refusals for requests that waited too long to be sent.
	// The slice is reused after it returns; the bytes that answers point to are not.
	OnAnswers func([]Answer)
	// Linger is the least time between batches while requests are unanswered.
	// If zero it is DefaultLinger, or follows the pace of a busy coordinator.
	// Negative never waits.
	Linger time.Duration
	// Heartbeat asks for a batch at least every 50 ms while requests are unanswered,
	// or up to 750 ms later from a coordinator at which hundreds of streams wait.
	Heartbeat bool
}

// Stream sends batches to one coordinator. It neither retries nor verifies: it
// is for load generators and for building clients. It is safe for concurrent use.
type Stream struct {
	conn   *conn
	cfg    StreamConfig
	wire   pb.Signer_SignStreamClient
	ctx    context.Context
	end    context.CancelCauseFunc
	done   chan struct{}
	wake   chan struct{}
	full   chan struct{}      // the queue has reached ampleBytes
	proofs *credential.Stream // nil with a token
	pace   *pacer             // nil if the linger is fixed

	news       atomic.Pointer[news]
	slack      atomic.Int64 // the delay that the latest batch announced for heartbeats
	unanswered atomic.Int64
	pinging    atomic.Bool

	answering sync.Mutex // held for OnAnswers

	mu    sync.Mutex
	queue []Request
	bytes int // of the queue
}

type news struct {
	stamp Stamp
	ready bool
}

// OpenStream connects to the coordinator at a URL, and returns once that has
// accepted the caller. ctx bounds only the opening.
func OpenStream(ctx context.Context, url string, cfg StreamConfig) (*Stream, error) {
	c, err := dial(url, cfg.Access)
	if err != nil {
		return nil, err
	}
	s := &Stream{conn: c, cfg: cfg, done: make(chan struct{}), wake: make(chan struct{}, 1), full: make(chan struct{}, 1)}
	if s.cfg.Linger = cmp.Or(cfg.Linger, DefaultLinger); cfg.Linger == 0 {
		s.pace = &pacer{start: time.Now()}
	}
	s.ctx, s.end = context.WithCancelCause(context.Background())
	stop := context.AfterFunc(ctx, func() { s.end(retry(c.url, fmt.Errorf("no answer: %w", ctx.Err()))) })
	err = s.open()
	if !stop() {
		<-s.ctx.Done()
		err = s.Err()
	}
	if err != nil {
		s.end(err)
		_ = c.grpc.Close()
		return nil, err
	}
	go s.run()
	return s, nil
}

func (s *Stream) run() {
	defer close(s.done)
	var writer sync.WaitGroup
	writer.Go(s.write)
	s.read()
	_ = s.conn.grpc.Close()
	writer.Wait()
}

func (s *Stream) open() error {
	var err error
	if s.wire, err = s.conn.api.SignStream(s.cfg.authorize(s.ctx, credential.SignStream)); err != nil {
		return explain(s.conn.url, err)
	}
	first, err := s.wire.Recv()
	if err != nil {
		return s.conn.explainOpening(s.ctx, err)
	}
	if id := s.cfg.Identity; id != nil {
		s.proofs = id.chain.Load().maker.Stream(uint16(first.Coordinator), first.Challenge)
	}
	return cmp.Or(s.learn(news{Stamp(first.Stamp), first.Ready}), s.cfg.Identity.stopped())
}

// Stamp is the coordinator's stamp for new IDs, or empty while it has none.
func (s *Stream) Stamp() Stamp { return s.news.Load().stamp }

// Ready reports whether the coordinator last said that it could sign.
func (s *Stream) Ready() bool { return s.news.Load().ready }

// Done is closed when the stream has ended and OnAnswers has run for the last
// time. Requests still unanswered then may or may not have been signed.
func (s *Stream) Done() <-chan struct{} { return s.done }

// Err is why the stream ended, or nil.
func (s *Stream) Err() error { return context.Cause(s.ctx) }

// Close ends the stream without waiting.
func (s *Stream) Close() { s.end(ErrClosed) }

// Send queues a request and never blocks. After an error no answer will come.
func (s *Stream) Send(r Request) error {
	if no := r.check(); no != nil {
		return no
	}
	if err := s.cfg.Identity.stopped(); err != nil {
		s.end(err)
	}
	select {
	case <-s.ctx.Done():
		return s.Err()
	default:
	}
	s.mu.Lock()
	queued := len(s.queue)
	if queued < maxQueued {
		s.queue = append(s.queue, r)
		if s.bytes += r.size(); s.bytes >= ampleBytes && s.bytes-r.size() < ampleBytes {
			signal(s.full)
		}
	}
	s.mu.Unlock()
	switch queued {
	case maxQueued:
		return retry(s.conn.url, errBacklog)
	case 0:
		signal(s.wake)
	}
	return nil
}

// ping makes the coordinator send a batch, if it is alive.
func (s *Stream) ping() {
	s.pinging.Store(true)
	signal(s.wake)
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (r *Request) size() int { return callOverhead + len(r.ID) + len(r.Path) + len(r.Message) }

// check refuses what would break the whole stream. The coordinator judges the rest.
func (r *Request) check() *Refusal {
	switch {
	case len(r.Message) > MaxMessage:
		return invalid("message", fmt.Errorf("the limit is %d bytes, and this one has %d", MaxMessage, len(r.Message)))
	case len(r.ID) > maxIDBytes || !utf8.ValidString(string(r.ID)):
		return invalid("request_id", fmt.Errorf("a name is 1 to %d bytes of UTF-8 text", ident.MaxName))
	case r.Path != "":
		r.Path = pb.Label(r.Path)
		return checkPath(r.Path)
	}
	return nil
}

func (s *Stream) write() {
	var requests []Request
	var sent time.Time
	var b batcher
	for {
		select {
		case <-s.wake:
		case <-s.ctx.Done():
			return
		}
		if s.pinging.Swap(false) && s.wire.Send(s.proofs.Prove(&pb.CallBatch{})) != nil {
			return // the reader learns why
		}
		meant := s.pace.micros(s.linger(sent))
		sent = time.Now()
		s.mu.Lock()
		requests, s.queue, s.bytes = s.queue, requests[:0], 0
		select {
		case <-s.full:
		default:
		}
		s.mu.Unlock()
		s.unanswered.Add(int64(len(requests)))
		for rest := requests; len(rest) > 0; {
			calls := b.fill(rest, s.cfg.Identity)
			if s.wire.Send(s.proofs.Prove(&pb.CallBatch{Calls: calls, Heartbeat: s.cfg.Heartbeat, SentMicros: meant})) != nil {
				return
			}
			if rest = rest[len(calls):]; len(rest) > 0 && time.Since(sent) > maxDraining {
				s.shed(rest)
				break
			}
		}
		clear(requests)
	}
}

// linger waits for more requests, and returns the time at which it meant to stop.
func (s *Stream) linger(sent time.Time) time.Time {
	// With nothing unanswered the stream is idle, and there is no load to wait for.
	if s.unanswered.Load() <= 0 {
		return time.Now()
	}
	if slot, ok := s.pace.slot(time.Now(), sent); ok {
		timer := time.NewTimer(time.Until(slot))
		defer timer.Stop()
		select {
		case <-timer.C:
			return slot
		case <-s.full:
		}
	}
	time.Sleep(s.cfg.Linger - time.Since(sent))
	return time.Now()
}

func (s *Stream) shed(requests []Request) {
	answers, why := make([]Answer, len(requests)), retry(s.conn.url, errBacklog)
	for i := range requests {
		answers[i] = Answer{Ref: requests[i].Ref, Refusal: why}
	}
	s.deliver(answers)
}

func (s *Stream) deliver(answers []Answer) {
	s.unanswered.Add(-int64(len(answers)))
	if s.cfg.OnAnswers != nil {
		s.answering.Lock()
		defer s.answering.Unlock()
		s.cfg.OnAnswers(answers)
	}
}

// batcher holds the memory of a batch, which gRPC has copied when Send returns.
type batcher struct {
	calls []*pb.Call
}

// fill encodes as many of the requests as one batch holds.
func (b *batcher) fill(requests []Request, identity *Identity) []*pb.Call {
	size := 0
	for i := range requests {
		r := &requests[i]
		size += r.size()
		if i == pb.MaxBatchCalls || size > pb.MaxRequestBytes {
			return b.calls[:i]
		}
		if i == len(b.calls) {
			b.calls = append(b.calls, &pb.Call{})
		}
		call := b.calls[i]
		call.Ref, call.RequestId, call.Lookup = r.Ref, string(r.ID), r.Lookup
		call.Key, call.Path, call.Message = r.Key.String(), nil, r.Message
		if r.Path != "" {
			call.Path = &r.Path
		}
		call.Tags = identity.appendRequestTags(call.Tags[:0], r)
	}
	return b.calls[:len(requests)]
}

func (s *Stream) read() {
	var answers []Answer
	for {
		batch, err := s.wire.Recv()
		if err != nil {
			s.end(explain(s.conn.url, err))
			return
		}
		err = s.learn(news{Stamp(batch.Stamp), batch.Ready})
		s.slack.Store(int64(min(time.Duration(batch.SlackMillis)*time.Millisecond, pb.MaxSlack)))
		s.pace.learn(batch.DueMicros, batch.PeriodMicros)
		answers = answers[:0]
		for _, in := range batch.Answers {
			answers = append(answers, answerOf(in))
		}
		if anyOutdated(answers) {
			err = s.conn.follow(s.ctx)
		}
		if s.deliver(answers); err != nil {
			s.end(err)
		}
	}
}

func answerOf(in *pb.Answer) Answer {
	a := Answer{Ref: in.Ref, Result: Result{Path: in.Path, Message: in.Message, Signature: in.Signature}}
	if in.Refusal != nil {
		a.Refusal = refusalOf(in.Refusal)
	} else if in.Key != "" {
		a.Key, _ = ParseKeyID(in.Key) // a bad one fails verification
	}
	return a
}
