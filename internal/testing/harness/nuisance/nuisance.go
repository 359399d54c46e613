// Package nuisance plays callers that misbehave at a coordinator's public API, while a
// workload's own callers must still be served.
package nuisance

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Target is a coordinator of the harness's own cluster, which serves TLS.
type Target struct {
	load.Coordinator
	Manifest *manifest.Manifest
	User     *load.Client // a client that the policy lists
	Disabled client.KeyID // a key that the policy disables
	// Scale multiplies the numbers of callers.
	Scale float64
}

// crowd is the callers of one nuisance.
type crowd struct {
	Target
	ctx           context.Context
	authorization string // of a client key that no party knows, or empty
	loops         sync.WaitGroup
	turns         atomic.Int64
}

// Run misbehaves until ctx ends, and returns the number of calls or connections that it began.
func Run(ctx context.Context, kind workload.Nuisance, target Target) (turns int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &crowd{Target: target, ctx: ctx}
	if kind != workload.HalfGRPC && kind != workload.HalfHTTP {
		stranger, err := secret.NewClient(rand.Reader)
		if err != nil {
			return 0, err
		}
		m := c.Manifest
		c.authorization = credential.Scheme + " " + credential.Make(m.Cluster().ID, approval.NewTagger(stranger, m), m.Coordinator(c.Number))
	}
	switch kind {
	case workload.HalfGRPC, workload.HalfGRPCKeyed:
		c.halfGRPC()
	case workload.HalfHTTP, workload.HalfHTTPKeyed:
		c.halfHTTP()
	case workload.Vouch:
		err = c.vouch()
	case workload.Strangers:
		err = c.askAround()
	case workload.DisabledKey, workload.UnknownKeys:
		err = c.badKeys(kind == workload.DisabledKey)
	}
	if err != nil {
		cancel()
	}
	c.loops.Wait()
	return c.turns.Load(), err
}

func (c *crowd) address() string { return strings.TrimPrefix(c.URL, "https://") }

// repeat runs about n loops, each of which starts at most one turn in each period.
func (c *crowd) repeat(n int, period time.Duration, turn func()) {
	for range max(1, int(float64(n)*c.Scale)) {
		c.loops.Go(func() {
			for ticks := time.Tick(period); c.ctx.Err() == nil; {
				c.turns.Add(1)
				turn()
				select {
				case <-ticks:
				case <-c.ctx.Done():
				}
			}
		})
	}
}

// halfGRPC keeps 512 calls on each of four connections a byte short of the largest message.
func (c *crowd) halfGRPC() {
	most := append([]byte{0, 0, 8, 0, 0}, make([]byte, pb.MaxRequestBytes-1)...)
	for range 4 {
		transport := &http.Transport{TLSClientConfig: c.User.Access.TLS.Clone(), Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		transport.Protocols.SetHTTP2(true)
		context.AfterFunc(c.ctx, transport.CloseIdleConnections)
		c.repeat(512, time.Second, func() {
			never, _ := io.Pipe()
			defer context.AfterFunc(c.ctx, func() { never.Close() })()
			request, _ := http.NewRequestWithContext(c.ctx, http.MethodPost, c.URL+pb.Signer_Sign_FullMethodName, struct {
				io.Reader
				io.Closer
			}{io.MultiReader(bytes.NewReader(most), never), never}) // the URL is the harness's own
			request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {c.authorization}}
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
			}
		})
	}
}

// halfHTTP keeps 10,000 connections, each with a tenth of a large body.
func (c *crowd) halfHTTP() {
	request := fmt.Appendf(nil, "POST /v1/sign HTTP/1.1\r\nHost: oncesig\r\nAuthorization: %s\r\nContent-Length: 500000\r\n\r\n%s", c.authorization, strings.Repeat(" ", 50_000))
	c.repeat(10_000, 10*time.Second, func() {
		if conn, err := dialTLS(c.ctx, c.address(), c.User.Access.TLS); err == nil {
			defer conn.Close()
			defer context.AfterFunc(c.ctx, func() { conn.Close() })()
			_, _ = conn.Write(request)
			_, _ = io.Copy(io.Discard, conn)
		}
	})
}

// vouch sends lists of 262,000 empty keys.
func (c *crowd) vouch() error {
	request := &pb.VouchKeysRequest{}
	request.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0x0a, 0}, 262_000))
	return c.call(64, func(ctx context.Context, api pb.SignerClient) { _, _ = api.VouchKeys(ctx, request) })
}

// askAround floods the calls about keys and status.
func (c *crowd) askAround() error {
	tags := make([]byte, 7*16)
	return c.call(256, func(ctx context.Context, api pb.SignerClient) {
		_, _ = api.GetStatus(ctx, &pb.GetStatusRequest{})
		_, _ = api.GetKey(ctx, &pb.GetKeyRequest{Id: c.Disabled.String(), Tags: tags})
		_, _ = api.CreateKeys(ctx, &pb.CreateKeysRequest{Labels: []string{"mine"}, Tags: tags})
	})
}

// call repeats a turn ten times a second in n loops, over four connections.
func (c *crowd) call(n int, turn func(context.Context, pb.SignerClient)) error {
	ctx := metadata.AppendToOutgoingContext(c.ctx, "authorization", c.authorization)
	for range 4 {
		conn, err := grpc.NewClient("passthrough:///"+c.address(), grpc.WithTransportCredentials(credentials.NewTLS(c.User.Access.TLS)))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		c.repeat(n/4, 100*time.Millisecond, func() { turn(ctx, pb.NewSignerClient(conn)) })
	}
	return nil
}

// badKeys has the listed client ask 1,800 times a second for a key that it cannot use. None may be signed.
func (c *crowd) badKeys(disabled bool) error {
	var signed atomic.Bool
	c.API = workload.JSON
	link, err := c.User.Dial(c.ctx, c.Coordinator, func(answers []client.Answer) {
		for _, a := range answers {
			if a.Refusal == nil {
				signed.Store(true)
			}
		}
	})
	if err != nil {
		return err
	}
	defer link.Close()
	c.repeat(180, 100*time.Millisecond, func() {
		r := client.Request{ID: link.Stamp().ID(rand.Text()), Key: c.Disabled, Message: make([]byte, 256)}
		if !disabled {
			rand.Read(r.Key[:])
		}
		_ = link.Send(r) // a coordinator that is too busy to take it is judged by the workload
	})
	if c.loops.Wait(); signed.Load() {
		return fmt.Errorf("%v signed with a disabled or unknown key", c.Name)
	}
	return nil
}
