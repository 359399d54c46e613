package load

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/trust/credential"
)

func (c *Client) dialH2(ctx context.Context, address *url.URL) (*h2, error) {
	conn, err := c.connect(ctx, address, "h2")
	if err != nil {
		return nil, err
	}
	return newH2(conn, address.Scheme, address.Host), nil
}

// refusalIn reads a call's trailers. A failure that is no refusal is an error.
func refusalIn(trailers []hpack.HeaderField) (*pb.Refusal, error) {
	for _, field := range trailers {
		if field.Name == "grpc-status" && field.Value == "0" {
			return nil, nil
		}
		if field.Name != "grpc-status-details-bin" {
			continue
		}
		var s status.Status
		raw, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(field.Value, "="))
		if err := errors.Join(err, proto.Unmarshal(raw, &s)); err != nil {
			return nil, err
		}
		for _, detail := range s.Details {
			if refusal := new(pb.Refusal); detail.UnmarshalTo(refusal) == nil {
				return refusal, nil
			}
		}
	}
	return nil, fmt.Errorf("the call ended with %v", trailers)
}

type grpcCaller struct {
	client *Client
	*h2
}

func (c *Client) dialGRPC(ctx context.Context, _ Coordinator, address *url.URL) (caller, error) {
	conn, err := c.dialH2(ctx, address)
	return &grpcCaller{c, conn}, err
}

func (g *grpcCaller) invoke(ctx context.Context, method string, subject credential.Subject, in, out proto.Message) (*pb.Refusal, error) {
	request, err := proto.Marshal(in)
	if err != nil {
		return nil, err
	}
	reply, trailers, err := g.call(ctx, method, g.client.authorization(subject), request)
	if err != nil {
		return nil, err
	}
	refusal, err := refusalIn(trailers)
	return refusal, errors.Join(err, proto.Unmarshal(reply, out))
}

func (g *grpcCaller) sign(ctx context.Context, r *client.Request) (answer, error) {
	var reply pb.SignResponse
	call := g.client.call(r)
	request := &pb.SignRequest{Key: call.Key, Path: call.Path, RequestId: &call.RequestId, Message: call.Message, Tags: call.Tags, Approval: call.Approval}
	no, err := g.invoke(ctx, pb.Signer_Sign_FullMethodName, credential.Calls(call), request, &reply)
	return answer{Signature: reply.Signature, Code: no.GetCode(), Message: no.GetMessage()}, err
}

func (g *grpcCaller) stamp(ctx context.Context) (answer, error) {
	var reply pb.GetStampResponse
	no, err := g.invoke(ctx, pb.Signer_GetStamp_FullMethodName, credential.GetStamp, &pb.GetStampRequest{}, &reply)
	return answer{Stamp: reply.Stamp, Code: no.GetCode(), Message: no.GetMessage()}, err
}

// session is one caller's own stream. It sends each request at once, with any
// that came while the last were being sent.
type session struct {
	client  *Client
	conn    *h2
	call    rpc
	proofs  *credential.Stream
	answers func([]client.Answer)
	latest  atomic.Pointer[string]
	greeted chan error   // gets the outcome of opening
	owed    atomic.Int64 // calls

	mu      sync.Mutex
	queue   []client.Request
	sending bool
}

func (c *Client) dialSession(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
	address, err := url.Parse(to.URL)
	if err != nil {
		return nil, err
	}
	s := &session{client: c, answers: answers, greeted: make(chan error, 2)}
	s.call = rpc{method: pb.Signer_SignStream_FullMethodName, authorization: c.authorization(credential.SignStream), message: s.receive, ended: s.end}
	if s.conn, err = c.dialH2(ctx, address); err != nil {
		return nil, err
	}
	s.conn.begin(&s.call)
	select {
	case err = <-s.greeted:
	case <-s.conn.done:
		err = s.conn.cause()
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) receive(message []byte) {
	var batch pb.AnswerBatch
	if proto.Unmarshal(message, &batch) != nil {
		s.Close()
		return
	}
	if last := s.latest.Load(); last == nil || *last != batch.Stamp {
		if s.latest.Store(new(batch.Stamp)); last == nil {
			s.proofs = s.client.maker.Stream(uint16(batch.Coordinator), batch.Challenge)
			s.greeted <- nil
		}
	}
	answers := make([]client.Answer, len(batch.Answers))
	for i, a := range batch.Answers {
		answers[i] = answer{Signature: a.Signature, Code: a.Refusal.GetCode(), Message: a.Refusal.GetMessage()}.to(a.Ref)
	}
	s.owed.Add(-int64(len(answers)))
	s.answers(answers)
}

func (s *session) end(trailers []hpack.HeaderField) {
	refusal, err := refusalIn(trailers)
	s.greeted <- errors.Join(fmt.Errorf("the stream ended: %s", refusal.GetMessage()), err)
	s.Close()
}

func (s *session) Stamp() client.Stamp   { return client.Stamp(*s.latest.Load()) }
func (s *session) Done() <-chan struct{} { return s.conn.done }
func (s *session) Close()                { s.conn.close() }

// maxUnsent is how many bytes may wait for a coordinator that has stopped reading.
const maxUnsent = 8 << 20

func (s *session) Send(r client.Request) error {
	if len(r.Message) > client.MaxMessage {
		return client.ErrInvalid
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) > backlog || s.conn.backlog(&s.call) > maxUnsent {
		return errBacklog
	}
	s.queue = append(s.queue, r)
	if s.owed.Add(1); !s.sending {
		s.sending = true
		s.client.writers.add(s)
	}
	return nil
}

// light reports whether a batch, with all that is unanswered, fits any socket's buffer.
func (s *session) light(batch []client.Request) bool {
	return s.owed.Load() <= 8 && !slices.ContainsFunc(batch, func(r client.Request) bool { return len(r.Message) > 1024 })
}

// write sends from a batch on, until the queue is empty. It leaves a shared goroutine before it could block.
func (s *session) write(batch []client.Request, shared bool) {
	for ; batch != nil; batch = s.take() {
		if shared && !s.light(batch) {
			go s.write(batch, false)
			return
		}
		calls := make([]*pb.Call, len(batch))
		for i := range batch {
			calls[i] = s.client.call(&batch[i])
		}
		if message, err := proto.Marshal(s.proofs.Prove(&pb.CallBatch{Calls: calls})); err != nil || !s.conn.send(&s.call, message) {
			s.Close()
		}
	}
}

// take returns as many requests as one batch holds, or ends the sending.
func (s *session) take() (batch []client.Request) {
	const overhead = 512 // more than a call takes besides its message
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	for size := 0; n < min(len(s.queue), pb.MaxBatchCalls); n++ {
		if size += overhead + len(s.queue[n].Message); size > pb.MaxRequestBytes {
			break
		}
	}
	if s.sending = n > 0; s.sending {
		batch, s.queue = s.queue[:n:n], s.queue[n:]
	} else {
		s.queue = nil
	}
	return batch
}

// writers send for the sessions that have little to send. A goroutine for each
// request would wake a thread and grow a stack, which costs as much as the sending.
type writers struct {
	mu      sync.Mutex
	queue   []*session
	running int
}

// perWriter is how many sessions may wait before another goroutine is started.
const perWriter = 8

func (w *writers) add(s *session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.queue = append(w.queue, s); len(w.queue) > w.running*perWriter {
		w.running++
		go w.work()
	}
}

func (w *writers) work() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queue) > 0 {
		s := w.queue[0]
		w.queue = w.queue[1:]
		w.mu.Unlock()
		s.write(s.take(), true)
		w.mu.Lock()
	}
	w.running--
}
