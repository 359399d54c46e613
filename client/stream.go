package client

import (
	"context"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/line"
)

// DefaultLinger is the least time between batches while requests are unanswered.
const DefaultLinger = line.DefaultLinger

const (
	maxIDBytes = 1024
	// maxApproval is more than the tags of any cluster take.
	maxApproval = 1024
)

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
type Stream struct{ inner *line.Stream }

// OpenStream connects to the coordinator at a URL, and returns once that has
// accepted the caller. ctx bounds only the opening.
func OpenStream(ctx context.Context, url string, cfg StreamConfig) (*Stream, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	var answers []Answer
	on := cfg.curve()
	s, err := line.Connect(ctx, url, line.Config{Access: cfg.inner(), Linger: cfg.Linger, Heartbeat: cfg.Heartbeat, OnAnswers: func(batch *pb.AnswerBatch) {
		answers = answers[:0]
		for _, in := range batch.Answers {
			answers = append(answers, answerOf(in))
			answers[len(answers)-1].Curve = on
		}
		if cfg.OnAnswers != nil {
			cfg.OnAnswers(answers)
		}
	}})
	if err != nil {
		return nil, err
	}
	go s.Run()
	return &Stream{s}, nil
}

// Stamp is the coordinator's stamp for new IDs, or empty while it has none.
func (s *Stream) Stamp() Stamp { return Stamp(s.inner.News().Stamp) }

// Ready reports whether the coordinator last said that it could sign.
func (s *Stream) Ready() bool { return s.inner.News().Ready }

// Done is closed when the stream has ended and OnAnswers has run for the last
// time. Requests still unanswered then may or may not have been signed.
func (s *Stream) Done() <-chan struct{} { return s.inner.Done() }

// Err is why the stream ended, or nil.
func (s *Stream) Err() error { return s.inner.Err() }

// Close ends the stream without waiting.
func (s *Stream) Close() { s.inner.Close() }

// Send queues a request and never blocks. After an error no answer will come.
// When the link falls over 0.1 s behind, the excess is refused with [ErrRetry].
func (s *Stream) Send(r Request) error {
	if no := r.check(); no != nil {
		return no
	}
	return s.inner.Send(new(r.inner()))
}

func (r *Request) inner() line.Request {
	return line.Request{Ref: r.Ref, ID: string(r.ID), Key: ident.Key(r.Key), Path: r.Path, Message: r.Message, Approval: r.Approval, Lookup: r.Lookup}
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

func answerOf(in *pb.Answer) Answer {
	a := Answer{Ref: in.Ref, Result: Result{Path: in.Path, Message: in.Message, Signature: in.Signature}}
	if in.Refusal != nil {
		a.Refusal = line.RefusalOf(in.Refusal)
	} else if in.Key != "" {
		a.Key, _ = ParseKeyID(in.Key) // a bad one fails verification
	}
	return a
}
