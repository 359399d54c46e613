package load

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
)

// caller makes single calls. A refusal comes back as an answer, not an error.
type caller interface {
	sign(ctx context.Context, r *client.Request, tags []byte) (answer, error)
	stamp(ctx context.Context) (answer, error)
	close()
}

// answer has the fields of the JSON API's replies.
type answer struct {
	Signature []byte `json:"signature"`
	Stamp     string `json:"stamp"`
	Code      string `json:"code"`
	Message   string `json:"message"`
}

// unary is a link on which each request is a call of its own.
type unary struct {
	client  *Client
	caller  caller
	answers func([]client.Answer)
	latest  atomic.Pointer[string]
	ctx     context.Context
	end     context.CancelFunc
	done    chan struct{}

	queue   chan client.Request
	workers sync.WaitGroup
}

// callsAtOnce bounds a link's open calls. Without a bound, one stall leaves so
// many goroutines that the harness never catches up. Time in the queue counts
// as latency.
const callsAtOnce = 512

var errBacklog = errors.New("too many requests are waiting to be sent")

func (c *Client) unaryDialer(dial func(address *url.URL, header string) (caller, error)) Dialer {
	return func(ctx context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
		address, err := url.Parse(to.URL)
		if err != nil {
			return nil, err
		}
		header := credential.Scheme + " " + credential.Make(c.manifest.Cluster().ID, c.approver, c.manifest.Coordinator(to.Number))
		u := &unary{client: c, answers: answers, done: make(chan struct{}), queue: make(chan client.Request, backlog+1)}
		if u.caller, err = dial(address, header); err != nil {
			return nil, err
		}
		first, err := u.caller.stamp(ctx)
		if err != nil {
			u.caller.close()
			return nil, err
		}
		u.latest.Store(&first.Stamp)
		u.ctx, u.end = context.WithCancel(context.Background())
		for range callsAtOnce {
			u.workers.Go(u.work)
		}
		go u.watch()
		return u, nil
	}
}

// watch keeps the stamp fresh, and notices a coordinator that dies while idle.
func (u *unary) watch() {
	for u.ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
		if a, err := u.caller.stamp(u.ctx); err != nil {
			u.end()
		} else {
			u.latest.Store(&a.Stamp)
		}
	}
	u.workers.Wait()
	u.caller.close()
	close(u.done)
}

func (u *unary) Stamp() client.Stamp   { return client.Stamp(*u.latest.Load()) }
func (u *unary) Done() <-chan struct{} { return u.done }
func (u *unary) Close()                { u.end() }

func (u *unary) Send(r client.Request) error {
	select {
	case u.queue <- r:
		return nil
	default:
		return errBacklog
	}
}

func (u *unary) work() {
	for {
		select {
		case r := <-u.queue:
			u.call(&r)
		case <-u.ctx.Done():
			return
		}
	}
}

func (u *unary) call(r *client.Request) {
	a, err := u.caller.sign(u.ctx, r, u.client.tags(r))
	if err != nil {
		u.end()
		return
	}
	out := client.Answer{Ref: r.Ref, Result: client.Result{Signature: a.Signature}}
	if a.Code != "" {
		out.Refusal = &client.Refusal{Code: client.Code(a.Code), Message: a.Message}
	}
	u.answers([]client.Answer{out})
}

func (c *Client) tags(r *client.Request) []byte {
	id, _ := ident.ParseRequestID(string(r.ID)) // the coordinator refuses a bad one
	var tags ident.Tags
	c.approver.Tags(approval.Sign(c.manifest.Cluster().ID, id, ident.Key(r.Key), r.Path, sha256.Sum256(r.Message)), &tags)
	joined := make([]byte, 0, len(tags)*len(tags[0]))
	for i := range c.manifest.Parties {
		joined = append(joined, tags[i][:]...)
	}
	return joined
}

type grpcCaller struct {
	conn   *grpc.ClientConn
	api    pb.SignerClient
	header string
}

func (c *Client) dialGRPC(address *url.URL, header string) (caller, error) {
	security := insecure.NewCredentials()
	if address.Scheme == "https" {
		security = credentials.NewTLS(c.Access.TLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+address.Host, grpc.WithTransportCredentials(security),
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(4<<20), grpc.WithDisableRetry())
	return &grpcCaller{conn, pb.NewSignerClient(conn), header}, err
}

func (g *grpcCaller) authorize(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", g.header)
}

func (g *grpcCaller) sign(ctx context.Context, r *client.Request, tags []byte) (answer, error) {
	reply, err := g.api.Sign(g.authorize(ctx), &pb.SignRequest{Key: r.Key.String(), RequestId: string(r.ID), Message: r.Message, Tags: tags})
	return refusalIn(answer{Signature: reply.GetSignature()}, err)
}

func (g *grpcCaller) stamp(ctx context.Context) (answer, error) {
	reply, err := g.api.GetStamp(g.authorize(ctx), &pb.GetStampRequest{})
	return refusalIn(answer{Stamp: reply.GetStamp()}, err)
}

func (g *grpcCaller) close() { g.conn.Close() }

func refusalIn(a answer, err error) (answer, error) {
	for _, detail := range status.Convert(err).Details() {
		if r, ok := detail.(*pb.Refusal); ok {
			return answer{Code: r.Code, Message: r.Message}, nil
		}
	}
	return a, err
}

type jsonCaller struct {
	transport *http.Transport
	base      string
	header    http.Header
}

func (c *Client) dialJSON(address *url.URL, header string) (caller, error) {
	return &jsonCaller{
		&http.Transport{TLSClientConfig: c.Access.TLS, MaxConnsPerHost: callsAtOnce + 1, MaxIdleConnsPerHost: callsAtOnce + 1, DisableCompression: true},
		address.String(), http.Header{"Authorization": {header}, "Content-Type": {"application/json"}},
	}, nil
}

func (j *jsonCaller) sign(ctx context.Context, r *client.Request, tags []byte) (answer, error) {
	body, err := json.Marshal(struct {
		Key     string           `json:"key"`
		ID      client.RequestID `json:"request_id"`
		Message []byte           `json:"message"`
		Tags    []byte           `json:"tags"`
	}{r.Key.String(), r.ID, r.Message, tags})
	if err != nil {
		return answer{}, err
	}
	return j.do(ctx, http.MethodPost, "/v1/sign", body)
}

func (j *jsonCaller) stamp(ctx context.Context) (answer, error) {
	return j.do(ctx, http.MethodGet, "/v1/stamp", nil)
}

func (j *jsonCaller) close() { j.transport.CloseIdleConnections() }

func (j *jsonCaller) do(ctx context.Context, method, path string, body []byte) (a answer, err error) {
	request, err := http.NewRequestWithContext(ctx, method, j.base+path, bytes.NewReader(body))
	if err != nil {
		return a, err
	}
	request.Header = j.header
	response, err := j.transport.RoundTrip(request)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(text, &a)
	}
	if err == nil && (response.StatusCode == http.StatusOK) != (a.Code == "") {
		err = fmt.Errorf("%s: status %s with the body %q", path, response.Status, text)
	}
	return a, err
}
