// Package line is the SDK's connection to one coordinator: the dial, the caller's identity and
// credentials, and the stream of batches. Package client builds its public types on it.
package line

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller"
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
	// ampleBytes make a batch that gains little by waiting for more.
	ampleBytes = 64 << 10
)

// Request is one call on a Stream. Its caller has checked the limits.
type Request struct {
	Ref               uint64
	ID, Path          string
	Key               ident.Key
	Message, Approval []byte
	Lookup            bool
	Sending           uint32
	Urgent            bool // it is not to wait for the coordinator's beat
}

// Config is as client.StreamConfig, but its answers are the wire's.
type Config struct {
	Access
	OnAnswers func(*pb.AnswerBatch)
	Linger    time.Duration
	Heartbeat bool
	Hints     bool // asks for them once the stream is busy
	// Patience, if set, limits the wait for a connection, and then for the greeting. Looking up
	// the name does not count, since a resolver takes 5 s to pass over a name server that is silent.
	Patience time.Duration
}

// Stream sends batches to one coordinator. It is safe for concurrent use.
type Stream struct {
	conn   *Conn
	cfg    Config
	wire   pb.Signer_SignStreamClient
	ctx    context.Context
	end    context.CancelCauseFunc
	done   chan struct{}
	wake   chan struct{}
	full   chan struct{}      // the queue has reached ampleBytes
	proofs *credential.Stream // nil with a token
	pace   *pacer             // nil if the linger is fixed

	news       atomic.Pointer[caller.News]
	unanswered atomic.Int64

	answering sync.Mutex // held for OnAnswers

	mu     sync.Mutex
	outbox outbox
}

// Connect returns a stream that has yet to be run.
func Connect(ctx context.Context, url string, cfg Config) (*Stream, error) {
	c, err := dial(url, cfg.Access, cfg.Patience)
	if err != nil {
		return nil, err
	}
	s := &Stream{conn: c, cfg: cfg, done: make(chan struct{}), wake: make(chan struct{}, 1), full: make(chan struct{}, 1)}
	if s.cfg.Linger = cmp.Or(cfg.Linger, DefaultLinger); cfg.Linger == 0 {
		s.pace = &pacer{start: time.Now()}
	}
	s.ctx, s.end = context.WithCancelCause(context.Background())
	stop := context.AfterFunc(ctx, func() { s.giveUp(ctx.Err()) })
	err = s.open()
	if !stop() {
		<-s.ctx.Done()
		err = s.Err()
	}
	if err != nil {
		s.end(err)
		c.hangUp()
		return nil, err
	}
	return s, nil
}

func (s *Stream) giveUp(why error) { s.end(Retry(s.conn.url, fmt.Errorf("no answer: %w", why))) }

// Run serves the stream until it ends.
func (s *Stream) Run() {
	defer close(s.done)
	var writer sync.WaitGroup
	writer.Go(s.write)
	s.read()
	s.conn.hangUp()
	writer.Wait()
}

func (s *Stream) open() error {
	var err error
	if s.wire, err = s.conn.API.SignStream(s.cfg.authorize(s.ctx, credential.SignStream)); err != nil {
		return Explain(s.conn.url, err)
	}
	if s.cfg.Patience > 0 {
		defer time.AfterFunc(s.cfg.Patience, func() { s.giveUp(context.DeadlineExceeded) }).Stop()
	}
	first, err := s.wire.Recv()
	if err != nil {
		return cmp.Or(s.Err(), s.conn.explainOpening(s.ctx, err))
	}
	if id := s.cfg.Identity; id != nil {
		s.proofs = id.chain.Load().maker.Stream(uint16(first.Coordinator), first.Challenge)
	}
	return cmp.Or(s.learn(first), s.cfg.Identity.Stopped())
}

// News is what the coordinator last said of itself.
func (s *Stream) News() caller.News { return *s.news.Load() }

// Conn is the connection under the stream, for unary calls.
func (s *Stream) Conn() *Conn { return s.conn }

// Done is closed when the stream has ended and OnAnswers has run for the last
// time. Requests still unanswered then may or may not have been signed.
func (s *Stream) Done() <-chan struct{} { return s.done }

// Err is why the stream ended, or nil.
func (s *Stream) Err() error { return context.Cause(s.ctx) }

// Close ends the stream without waiting.
func (s *Stream) Close() { s.end(ErrClosed) }

// Size is more than the request takes on the wire.
func (r *Request) Size() int {
	return callOverhead + len(r.ID) + len(r.Path) + len(r.Message) + len(r.Approval)
}

func (s *Stream) deliver(batch *pb.AnswerBatch) {
	s.unanswered.Add(-int64(len(batch.Answers)))
	s.answering.Lock()
	defer s.answering.Unlock()
	s.cfg.OnAnswers(batch)
}

func (s *Stream) read() {
	for {
		batch, err := s.wire.Recv()
		if errors.Is(err, io.EOF) {
			s.end(Retry(s.conn.url, ErrEnded))
			return
		}
		if err != nil {
			s.end(Explain(s.conn.url, err))
			return
		}
		err = s.learn(batch)
		s.pace.learn(batch.DueMicros, batch.PeriodMicros)
		s.pace.learnGap(batch.GapMicros)
		if anyOutdated(batch.Answers) {
			err = s.conn.Follow(s.ctx)
		}
		if s.deliver(batch); err != nil {
			s.end(err)
		}
	}
}
