package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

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
	maxIDBytes   = 1024
	// ampleBytes make a batch that gains little by waiting for more.
	ampleBytes = 64 << 10
	// maxApproval is more than the tags of any cluster take.
	maxApproval = 1024
)

var errEnded = errors.New("it has ended the stream")

// Request is one call on a Stream, or what one of the Client's calls is about.
type Request struct {
	Ref     uint64 // on a Stream, any number; the answer repeats it
	ID      RequestID
	Key     KeyID
	Message []byte // not copied, so leave it unchanged
	Lookup  bool   // on a Stream, look ID up instead of signing
	Path    string // if set, sign with Key's child at this path
	// Approval is what the approver gave for this ID, key, path and message, if the
	// operators' policies name an approver for this client and key.
	Approval []byte

	try       ident.Try
	signature []byte // to hand over
}

// Answer is the outcome of one Request. Nobody has verified it.
type Answer struct {
	Ref uint64
	// Result has only its Signature, unless the request was a lookup.
	Result
	Refusal *Refusal // nil if there is a signature

	hint []byte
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
	// Negative never waits, which saves a call a millisecond or so under load. That is
	// not the default because both ends then wake for almost every call. Choose it
	// where latency matters more than CPU. See journal/public-api.md.
	Linger time.Duration
	// Heartbeat asks for a batch at least every 50 ms while requests are unanswered,
	// or up to 750 ms later from a coordinator at which hundreds of streams wait.
	// It lets a caller tell a dead coordinator from a slow one in under 100 ms. It is off
	// because those batches cost the coordinator a write each, and are of no use unless
	// the caller watches for silence and has somewhere else to go, as a Client does.
	// See journal/failover.md.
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

	features   []string
	hinted     bool // it asks for hints when busy
	news       atomic.Pointer[caller.News]
	unanswered atomic.Int64

	answering sync.Mutex // held for OnAnswers

	mu     sync.Mutex
	outbox outbox
}

// OpenStream connects to the coordinator at a URL, and returns once that has
// accepted the caller. ctx bounds only the opening.
func OpenStream(ctx context.Context, url string, cfg StreamConfig) (*Stream, error) {
	s, err := connect(ctx, url, cfg)
	if err == nil {
		go s.run()
	}
	return s, err
}

// connect returns a stream that has yet to be run.
func connect(ctx context.Context, url string, cfg StreamConfig) (*Stream, error) {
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
	s.features = first.Features
	return cmp.Or(s.learn(first), s.cfg.Identity.stopped())
}

// Stamp is the coordinator's stamp for new IDs, or empty while it has none.
func (s *Stream) Stamp() Stamp { return Stamp(s.news.Load().Stamp) }

// Ready reports whether the coordinator last said that it could sign.
func (s *Stream) Ready() bool { return s.news.Load().Ready }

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
	return s.send(&r)
}

func (r *Request) size() int {
	return callOverhead + len(r.ID) + len(r.Path) + len(r.Message) + len(r.Approval) + len(r.signature)
}

// check refuses what would break the whole stream. The coordinator judges the rest.
func (r *Request) check() *Refusal {
	switch {
	case len(r.Message) > MaxMessage:
		return invalid("message", fmt.Errorf("the limit is %d bytes, and this one has %d", MaxMessage, len(r.Message)))
	case len(r.ID) > maxIDBytes || !utf8.ValidString(string(r.ID)):
		return invalid("request_id", fmt.Errorf("a name is 1 to %d bytes of UTF-8 text", ident.MaxName))
	case len(r.Approval) > maxApproval:
		return invalid("approval", errors.New("it is 16 bytes for each party"))
	case r.Path != "":
		r.Path = pb.Label(r.Path)
		return checkPath(r.Path)
	}
	return nil
}

func (s *Stream) deliver(answers []Answer) {
	s.unanswered.Add(-int64(len(answers)))
	if s.cfg.OnAnswers != nil {
		s.answering.Lock()
		defer s.answering.Unlock()
		s.cfg.OnAnswers(answers)
	}
}

func (s *Stream) read() {
	var answers []Answer
	for {
		batch, err := s.wire.Recv()
		if errors.Is(err, io.EOF) {
			s.end(retry(s.conn.url, errEnded))
			return
		}
		if err != nil {
			s.end(explain(s.conn.url, err))
			return
		}
		err = s.learn(batch)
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
	a := Answer{Ref: in.Ref, Result: Result{Path: in.Path, Message: in.Message, Signature: in.Signature}, hint: in.Hint}
	if in.Refusal != nil {
		a.Refusal = refusalOf(in.Refusal)
	} else if in.Key != "" {
		a.Key, _ = ParseKeyID(in.Key) // a bad one fails verification
	}
	return a
}
