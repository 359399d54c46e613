//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// nuisances start callers that misbehave until ctx ends. Those that are keyed
// have a client key that no party knows, and the others no credential at all.
var nuisances = map[string]func(context.Context, *job) error{
	"half-grpc":       func(ctx context.Context, j *job) error { return halfGRPC(ctx, j, "") },
	"half-http":       func(ctx context.Context, j *job) error { return halfHTTP(ctx, j, "") },
	"half-grpc-keyed": keyed(halfGRPC),
	"half-http-keyed": keyed(halfHTTP),
	"vouch":           keyed(vouch),
	"strangers":       keyed(askAround),
}

func keyed(nuisance func(context.Context, *job, string) error) func(context.Context, *job) error {
	return func(ctx context.Context, j *job) error {
		m, err := manifest.Load(j.Target.Manifest)
		if err != nil {
			return err
		}
		stranger, err := secret.NewClient(rand.Reader)
		if err != nil {
			return err
		}
		return nuisance(ctx, j, credential.Scheme+" "+credential.Make(m.Cluster().ID, approval.NewTagger(stranger, m), m.Coordinator(1)))
	}
}

// repeat runs n loops, each of which starts at most one turn in each period.
func repeat(ctx context.Context, n int, period time.Duration, turn func()) {
	for range n {
		go func() {
			for ticks := time.Tick(period); ctx.Err() == nil; <-ticks {
				turn()
			}
		}()
	}
}

// halfGRPC keeps 512 calls on each of four connections a byte short of the largest message.
func halfGRPC(ctx context.Context, j *job, authorization string) error {
	most := append([]byte{0, 0, 8, 0, 0}, make([]byte, pb.MaxRequestBytes-1)...)
	for range 4 {
		transport := &http.Transport{TLSClientConfig: j.Target.tls(), Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		transport.Protocols.SetHTTP2(true)
		repeat(ctx, 512, time.Second, func() {
			never, _ := io.Pipe()
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+j.Target.Addresses[0]+pb.Signer_Sign_FullMethodName, struct {
				io.Reader
				io.Closer
			}{io.MultiReader(bytes.NewReader(most), never), never})
			request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {authorization}}
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
			}
		})
	}
	return nil
}

// halfHTTP keeps 10,000 connections, each with a tenth of a large body.
func halfHTTP(ctx context.Context, j *job, authorization string) error {
	request := fmt.Appendf(nil, "POST /v1/sign HTTP/1.1\r\nHost: crowd\r\nAuthorization: %s\r\nContent-Length: 500000\r\n\r\n%s", authorization, strings.Repeat(" ", 50_000))
	repeat(ctx, 10_000, 10*time.Second, func() {
		if conn, err := j.dialTLS(ctx); err == nil {
			defer conn.Close()
			_, _ = conn.Write(request)
			_, _ = io.Copy(io.Discard, conn)
		}
	})
	return nil
}

// vouch sends lists of 262,000 empty keys.
func vouch(ctx context.Context, j *job, authorization string) error {
	request := &pb.VouchKeysRequest{}
	request.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0x0a, 0}, 262_000))
	return call(ctx, j, 64, 100*time.Millisecond, func(api pb.SignerClient) { _, _ = api.VouchKeys(with(ctx, authorization), request) })
}

// askAround floods the calls about keys and status.
func askAround(ctx context.Context, j *job, authorization string) error {
	return call(ctx, j, 256, 100*time.Millisecond, func(api pb.SignerClient) {
		ctx, tags := with(ctx, authorization), make([]byte, 7*16)
		_, _ = api.GetStatus(ctx, &pb.GetStatusRequest{})
		_, _ = api.GetKey(ctx, &pb.GetKeyRequest{Id: j.Target.Keys[0], Tags: tags})
		_, _ = api.CreateKeys(ctx, &pb.CreateKeysRequest{Labels: []string{"mine"}, Tags: tags})
	})
}

// call repeats a turn on each of four connections.
func call(ctx context.Context, j *job, n int, period time.Duration, turn func(pb.SignerClient)) error {
	for range 4 {
		conn, err := j.dialGRPC()
		if err != nil {
			return err
		}
		repeat(ctx, n/4, period, func() { turn(pb.NewSignerClient(conn)) })
	}
	return nil
}
