//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
)

func newSession(j *job, i int) session {
	switch j.API {
	case "json":
		return &jsonSession{job: j}
	case "json-h2":
		return &h2Session{job: j, transport: &http.Transport{TLSClientConfig: j.Target.tls(), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}}
	case "grpc":
		return &grpcSession{job: j}
	case "stream":
		return &streamSession{grpcSession: grpcSession{job: j}}
	case "sdk":
		return &sdkSession{job: j, first: i % len(j.Target.Addresses)}
	}
	return nil
}

// cause tells refusals from the failures of connections.
func cause(err error) string {
	for _, detail := range status.Convert(err).Details() {
		if r, ok := detail.(*pb.Refusal); ok {
			return r.Code + ": " + r.Message
		}
	}
	if r, ok := errors.AsType[*client.Refusal](err); ok {
		return r.Error()
	}
	return "no connection or no answer"
}

// dial leaves from the worker's own address, since one address has too few ports.
func (j *job) dial(ctx context.Context, _ string) (net.Conn, error) {
	d := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(j.Source))}}
	return d.DialContext(ctx, "tcp", j.Target.Addresses[0])
}

func (j *job) dialTLS(ctx context.Context) (*tls.Conn, error) {
	socket, err := j.dial(ctx, "")
	if err != nil {
		return nil, err
	}
	conn := tls.Client(socket, j.Target.tls())
	if err := conn.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return conn, nil
}

func (j *job) dialGRPC() (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+j.Target.Addresses[0], grpc.WithTransportCredentials(credentials.NewTLS(j.Target.tls())),
		grpc.WithContextDialer(j.dial), grpc.WithReadBufferSize(0),
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(1<<20))
}

func with(ctx context.Context, authorization string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", authorization)
}

type jsonSession struct {
	*job
	conn *tls.Conn
	in   *bufio.Reader
}

func (s *jsonSession) connect(ctx context.Context) error {
	_, err := s.call(ctx, "GET /v1/stamp", "")
	return err
}

func (s *jsonSession) sign(ctx context.Context, r request) ([]byte, error) {
	return s.call(ctx, "POST /v1/sign", r.json())
}

func (r request) json() string {
	return `{"key":"` + r.key + `","request_id":"` + r.id + `","message":"` + base64.StdEncoding.EncodeToString(r.message) + `"}`
}

func (s *jsonSession) call(ctx context.Context, line, body string) (_ []byte, err error) {
	if s.conn == nil {
		if s.conn, err = s.dialTLS(ctx); err != nil {
			return nil, err
		}
		s.in = bufio.NewReaderSize(s.conn, 1024)
	}
	keep := false
	defer func() {
		if !keep {
			s.conn.Close()
			s.conn = nil
		}
	}()
	deadline, _ := ctx.Deadline()
	_ = s.conn.SetDeadline(deadline)
	fmt.Fprintf(s.conn, "%s HTTP/1.1\r\nHost: crowd\r\nAuthorization: Bearer %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", line, s.Target.Token, len(body), body)
	response, err := http.ReadResponse(s.in, nil)
	if err != nil {
		return nil, err
	}
	keep = !response.Close
	return signatureIn(response)
}

func signatureIn(response *http.Response) ([]byte, error) {
	defer response.Body.Close()
	var reply struct {
		Signature     []byte
		Code, Message string
	}
	text, err := io.ReadAll(response.Body)
	if err = errors.Join(err, json.Unmarshal(text, &reply)); err != nil {
		return nil, err
	}
	if reply.Code != "" {
		return nil, &client.Refusal{Code: client.Code(reply.Code), Message: reply.Message}
	}
	return reply.Signature, nil
}

// h2Session offers HTTP/2 as well, as Go's default client and curl do.
type h2Session struct {
	*job
	transport *http.Transport
}

func (s *h2Session) connect(ctx context.Context) error {
	_, err := s.call(ctx, http.MethodGet, "/v1/stamp", "")
	return err
}

func (s *h2Session) sign(ctx context.Context, r request) ([]byte, error) {
	return s.call(ctx, http.MethodPost, "/v1/sign", r.json())
}

func (s *h2Session) call(ctx context.Context, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+s.Target.Addresses[0]+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+s.Target.Token)
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	return signatureIn(response)
}

type grpcSession struct {
	*job
	api pb.SignerClient
}

func (s *grpcSession) connect(ctx context.Context) error {
	conn, err := s.dialGRPC()
	if err != nil {
		return err
	}
	s.api = pb.NewSignerClient(conn)
	_, err = s.api.GetStamp(with(ctx, "Bearer "+s.Target.Token), &pb.GetStampRequest{})
	return err
}

func (s *grpcSession) sign(ctx context.Context, r request) ([]byte, error) {
	reply, err := s.api.Sign(with(ctx, "Bearer "+s.Target.Token), &pb.SignRequest{Key: r.key, RequestId: &r.id, Message: r.message})
	return reply.GetSignature(), err
}

type streamSession struct {
	grpcSession
	stream pb.Signer_SignStreamClient
	end    context.CancelFunc
}

func (s *streamSession) connect(ctx context.Context) error {
	if err := s.grpcSession.connect(ctx); err != nil {
		return err
	}
	_, err := s.exchange(ctx, nil)
	return err
}

func (s *streamSession) sign(ctx context.Context, r request) ([]byte, error) {
	return s.exchange(ctx, []*pb.Call{{Key: r.key, RequestId: r.id, Message: r.message}})
}

func (s *streamSession) exchange(ctx context.Context, calls []*pb.Call) (_ []byte, err error) {
	life := context.Background()
	if s.stream == nil {
		life, s.end = context.WithCancel(life)
	}
	defer context.AfterFunc(ctx, s.end)()
	if s.stream == nil {
		s.stream, err = s.api.SignStream(with(life, "Bearer "+s.Target.Token))
	}
	if err == nil {
		_ = s.stream.Send(&pb.CallBatch{Calls: calls}) // Recv says why
	}
	for err == nil {
		var batch *pb.AnswerBatch
		if batch, err = s.stream.Recv(); err != nil || len(batch.Answers) < len(calls) {
			continue
		}
		if calls == nil {
			return nil, nil
		}
		if no := batch.Answers[0].Refusal; no != nil {
			return nil, &client.Refusal{Code: client.Code(no.Code), Message: no.Message}
		}
		return batch.Answers[0].Signature, nil
	}
	s.end()
	s.stream = nil
	return nil, err
}

// sdkSession is a client with default settings. Each prefers the next coordinator.
type sdkSession struct {
	*job
	first int
	sdk   *client.Client
}

func (s *sdkSession) connect(ctx context.Context) (err error) {
	cfg := client.Config{Access: s.Target.access()}
	for _, address := range slices.Concat(s.Target.Addresses[s.first:], s.Target.Addresses[:s.first]) {
		cfg.Coordinators = append(cfg.Coordinators, "https://"+address)
	}
	if s.sdk, err = client.New(cfg); err == nil {
		_, err = s.sdk.NewRequestID(ctx, "")
	}
	return err
}

func (s *sdkSession) sign(ctx context.Context, r request) ([]byte, error) {
	key, err := client.ParseKeyID(r.key)
	if err != nil {
		return nil, err
	}
	return s.sdk.Sign(ctx, client.RequestID(r.id), key, r.message)
}
