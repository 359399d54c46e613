package apiserver_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/secret"
)

// raw is an HTTP/1.1 connection that sends what it is told.
type raw struct {
	net.Conn
	in *bufio.Reader
}

func (r *rig) connect() raw {
	conn, err := r.Dial(r.Context(), r.Address)
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	return raw{conn, bufio.NewReader(conn)}
}

// ask returns a status of 0 if the connection is closed.
func (c raw) ask(format string, args ...any) (got reply) {
	fmt.Fprintf(c, format, args...)
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return got
	}
	defer response.Body.Close()
	got.status, got.header = response.StatusCode, response.Header
	got.body, _ = io.ReadAll(response.Body)
	_ = json.Unmarshal(got.body, &got) // the caller checks what it needs
	return got
}

func (c raw) stamp(auth string) reply {
	return c.ask("GET /v1/stamp HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\n\r\n", auth)
}

const post = "POST /v1/sign HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\n"

func (r *rig) stranger() *credential.Maker {
	client, _ := secret.NewClient(rand.Reader)
	return credential.NewMaker(r.cluster.Manifest, approval.NewTagger(client, r.cluster.Manifest))
}

func refusalIn(err error) *pb.Refusal {
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*pb.Refusal); ok {
			return refusal
		}
	}
	return nil
}

func TestHTTP1AsClientsSpeakIt(t *testing.T) {
	r := newRig(t)
	c, body := r.connect(), r.signBody(r.id("x"), []byte("hi"))
	if got := c.ask(post+"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", r.auth, len(body)); got.status != 100 {
		t.Fatalf("got %d", got.status)
	}
	r.wantSignature(c.ask("%s", body), []byte("hi"))
	long := body + strings.Repeat(" ", 20_000)
	r.wantSignature(c.ask(post+"Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", r.auth, len(long), long), []byte("hi"))
	r.wantRefusal(c.ask(post+"Content-Length: 2\r\n\r\n{}GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n", "none"), 401, service.Denied, "")
	if got := c.ask(""); got.status != 200 {
		t.Errorf("a request behind a refused one got %d", got.status)
	}
	if got := c.ask("GET /healthz HTTP/1.0\r\n\r\n"); got.status != 200 || c.ask("").status != 0 {
		t.Errorf("HTTP/1.0 got %d, or its connection stayed open", got.status)
	}
	for request, want := range map[string]int{
		"Content-Length : 2\r\n\r\n{}":                                           400,
		"Content-Length: 2\r\nContent-Length: 3\r\n\r\n{} ":                      400,
		"Long: " + strings.Repeat("a", 20_000) + "\r\n\r\n":                      431,
		"Transfer-Encoding: chunked\r\n\r\nfffff\r\n" + strings.Repeat(long, 27): 413,
	} {
		c := r.connect()
		if got := c.ask(post+"%s", r.auth, request); got.status != want || got.Code != "invalid" || c.stamp(r.auth).status != 0 {
			t.Errorf("%.40q: got %d %s, or the connection stayed open", request, got.status, got.body)
		}
	}
}

func TestABodyThatIsCutShortMayBeRetried(t *testing.T) {
	r := newRig(t)
	c := r.connect()
	fmt.Fprintf(c, post+"Content-Length: 100\r\n\r\n{", r.auth)
	_ = c.Conn.(*net.TCPConn).CloseWrite()
	r.wantRefusal(c.ask(""), 503, service.Retry, "")
}

func small(cfg *apiserver.Config) { cfg.Limits = apiserver.Limits{Memory: 64 << 20, Connections: 32} }

func TestOneCallerCannotTakeEveryConnection(t *testing.T) {
	r := newRig(t, small)
	other, _ := secret.NewClient(rand.Reader)
	r.Server.SetBearers([]apiserver.Bearer{{Token: apitest.Token, Client: r.cluster.Client}, {Token: "other", Client: other}})
	for i := range 28 {
		if got := r.connect().stamp(r.auth); got.status != 200 {
			t.Fatalf("connection %d: %d %s", i, got.status, got.body)
		}
	}
	for range 1500 { // without TLS, every one can be told why
		c := r.connect()
		r.wantRefusal(c.stamp(r.auth), 503, service.Retry, "")
		_, _ = c.in.ReadByte() // until it has been closed
		_ = c.Close()
	}
	if got := r.connect().stamp("Bearer other"); got.status != 200 {
		t.Errorf("another client got %d %s", got.status, got.body)
	}
}

func TestStreamsThatOnlyPingMakeWayForCalls(t *testing.T) {
	const places = 28
	r := newRig(t, small)
	for range places {
		stream := r.open()
		r.send(stream, r.batch(0))
		r.next(stream)
	}
	late := r.open()
	if r.send(late, r.batch(1)); len(r.next(late).Answers) != 1 {
		t.Error("a stream's call had no answer")
	}
	r.wantSignature(r.sign(r.id("x"), nil), nil)
}

func TestStrangersConnectionsMakeWay(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, small)
		placed := r.connect()
		placed.stamp(r.auth)
		first := r.connect()
		first.stamp("")
		for range 30 {
			r.connect().stamp(r.stranger().Header(credential.GetStamp, time.Now()))
		}
		for r.connect().stamp(r.auth).status != 200 {
			time.Sleep(100 * time.Millisecond)
		}
		if kept, evicted := placed.stamp(r.auth).status, first.stamp("").status; kept != 200 || evicted != 0 {
			t.Errorf("the placed connection got %d, and the oldest stranger's %d", kept, evicted)
		}
	})
}

// halfSent starts a gRPC call whose message never ends, and returns its status.
func (r *rig) halfSent(ctx context.Context, transport *http.Transport, auth string, size int) string {
	rest, unblock := io.Pipe()
	defer context.AfterFunc(ctx, func() { _ = unblock.Close() })()
	defer unblock.Close()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, r.URL+pb.Signer_Sign_FullMethodName, struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(append([]byte{0, 0, 8, 0, 0}, make([]byte, size)...)), rest), rest})
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {auth}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	return response.Header.Get("Grpc-Message")
}

func TestHalfSentCallsAreRefusedUnreadOrBounded(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, small)
		h2c := r.h2c()
		h2c.MaxConnsPerHost = 1
		if got := r.halfSent(t.Context(), h2c, "", 100); !strings.HasPrefix(got, "denied") {
			t.Errorf("with no token: %q", got)
		}
		r.wantRefusal(r.connect().ask(post+"Content-Length: 500000\r\n\r\n{", ""), 401, service.Denied, "")

		// Strangers may hold 4 MiB of input, which is ten of these.
		const calls, held = 40, 10
		ended := make(chan string, calls)
		for range calls {
			go func() {
				ended <- r.halfSent(t.Context(), h2c, r.stranger().Header(credential.Subject{}, time.Now()), 400<<10)
			}()
		}
		for range calls - held {
			if got := <-ended; !strings.Contains(got, "retry: this caller has too much") {
				t.Fatalf("got %q", got)
			}
		}
		message := make([]byte, ident.MaxMessage)
		r.wantSignature(r.sign(r.id("x"), message), message)
		for range held {
			if got := <-ended; !strings.HasPrefix(got, "retry") {
				t.Errorf("at the deadline: %q", got)
			}
		}
	})
}

func TestALongListIsRefusedBeforeItIsDecoded(t *testing.T) {
	r := newRig(t)
	ctx, api := r.dial()
	keys := make([]*pb.Key, 262_000)
	if _, err := api.VouchKeys(ctx, &pb.VouchKeysRequest{Keys: keys}); !strings.Contains(refusalIn(err).GetMessage(), "keys: too many") {
		t.Errorf("got %v", err)
	}
	if _, err := api.Sign(ctx, &pb.SignRequest{Message: make([]byte, 5<<20)}); refusalIn(err).GetField() != "body" {
		t.Errorf("got %v", err)
	}
	r.wantRefusal(r.do("POST", "/v1/vouchers", `{"keys":[{}`+strings.Repeat(",{}", 170_000)+`]}`), 400, service.Invalid, "keys")
}

func TestAReplacedTokenStopsAtOnce(t *testing.T) {
	r := newRig(t)
	stream := r.open()
	r.Server.SetBearers([]apiserver.Bearer{{Token: "next", Client: r.cluster.Client}, {Token: apitest.Token, Client: r.cluster.Client}})
	r.send(stream, r.batch(1))
	r.next(stream)
	r.Server.SetBearers([]apiserver.Bearer{{Token: "next", Client: r.cluster.Client}})
	r.wantRefusal(r.sign(r.id("x"), nil), 401, service.Denied, "")
	if _, err := stream.Recv(); status.Code(err) != codes.Unauthenticated {
		t.Errorf("its open stream got %v", err)
	}
	r.auth = "Bearer next"
	r.wantSignature(r.sign(r.id("x"), nil), nil)
}

func TestAStreamIsToldToRetryWhenItsTokenGetsOtherSettings(t *testing.T) {
	r := newRig(t)
	stream := r.open()
	r.send(stream, r.batch(1))
	r.next(stream)
	r.Server.SetBearers([]apiserver.Bearer{{Token: apitest.Token, Client: r.cluster.Client, Tenant: apiserver.Tenant{DefaultGroup: "other"}}})
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("its open stream got %v", err)
	}
	r.wantSignature(r.sign(r.id("x"), nil), nil)
}

// Coordinator 2 has been sent a client's calls, and tries their credentials at coordinator 1.
func TestACredentialIsUselessToWhoeverReceivesIt(t *testing.T) {
	r := newRig(t, apitest.Shared)
	m := r.cluster.Manifest
	own := approval.NewTagger(r.cluster.Client, m)
	maker, held := credential.NewMaker(m, own), make(chan bool, 1)
	r.Handle(func(call *service.Call) {
		held <- !call.Unproven
		r.cluster.Serve(call)
	})
	id, _ := ident.ParseRequestID(r.id("x"))
	var tags ident.Tags
	own.Tags(approval.Sign(m.Cluster().ID, id, r.key, "", sha256.Sum256([]byte("hi"))), &tags)
	call := &pb.Call{Key: r.key.String(), RequestId: id.String(), Message: []byte("hi")}
	for _, tag := range tags[:7] {
		call.Tags = append(call.Tags, tag[:]...)
	}
	_, api := r.dial()
	with := func(header string) context.Context {
		return metadata.AppendToOutgoingContext(t.Context(), "authorization", header)
	}
	sign := func(header, message string) error {
		_, err := api.Sign(with(header), &pb.SignRequest{Key: call.Key, RequestId: &call.RequestId, Message: []byte(message), Tags: call.Tags})
		return err
	}
	header := maker.Header(credential.Calls(call), time.Now())
	for i, c := range []struct {
		header string
		proven bool
	}{
		{header, true},
		{header, false},
		{maker.Header(credential.Calls(call), time.Now().Add(-2*credential.Skew)), false},
		{"Client " + credential.Make(m.Cluster().ID, own, m.Coordinator(1)), false},
	} {
		if err := sign(c.header, "hi"); err != nil || <-held != c.proven {
			t.Errorf("credential %d: %v, or the call took the wrong share", i, err)
		}
	}
	if err := sign(maker.Header(credential.Calls(call), time.Now()), "other"); status.Code(err) != codes.Unauthenticated {
		t.Errorf("for another message: %v", err)
	}
	if _, err := api.GetStatus(with(maker.Header(credential.GetStamp, time.Now())), &pb.GetStatusRequest{}); status.Code(err) != codes.Unauthenticated {
		t.Errorf("for another method: %v", err)
	}

	stream, _ := api.SignStream(with(maker.Header(credential.SignStream, time.Now())))
	greeting := r.next(stream)
	batch := &pb.CallBatch{Calls: []*pb.Call{call}}
	if r.send(stream, batch); <-held {
		t.Error("a batch with no proof took the client's share")
	}
	maker.Stream(uint16(greeting.Coordinator), greeting.Challenge).Prove(batch)
	if r.send(stream, batch); !<-held {
		t.Error("a batch with its proof took a stranger's share")
	}
	r.send(stream, batch)
	var err error
	for err == nil {
		_, err = stream.Recv()
	}
	if status.Code(err) != codes.Unauthenticated || len(held) > 0 {
		t.Errorf("a replayed batch: %v", err)
	}
}

// The proxy is Go's, as Traefik's is, and offers the coordinator both versions of HTTP.
func TestGRPCAndJSONThroughAProxy(t *testing.T) {
	front := httptest.NewUnstartedServer(nil)
	front.EnableHTTP2 = true
	proxy := new(httputil.ReverseProxy)
	front.Config.Handler = proxy
	front.StartTLS()
	t.Cleanup(front.Close)
	r := newRig(t, func(cfg *apiserver.Config) { cfg.TLS = &tls.Config{Certificates: front.TLS.Certificates} })
	back := r.Address
	proxy.Transport, proxy.Rewrite = trusting(front), func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "https", back }
	r.Address, r.URL, r.http.Transport = front.Listener.Addr().String(), front.URL, trusting(front)
	secure := grpc.WithTransportCredentials(credentials.NewTLS(trusting(front).TLSClientConfig))

	ctx, api := r.dial(secure)
	for i := range 3 {
		r.wantSignature(r.sign(r.id("json"), nil), nil)
		if _, err := api.Sign(ctx, &pb.SignRequest{Key: r.key.String(), Message: make([]byte, i*30_000)}); err != nil {
			t.Error(err)
		}
		if _, err := api.GetStamp(t.Context(), &pb.GetStampRequest{}); refusalIn(err).GetCode() != "denied" {
			t.Errorf("with no token: %v", err)
		}
	}
	if n := r.Connections.Load(); n > 4 {
		t.Errorf("the proxy needed %d connections", n)
	}
	stream := r.open(secure)
	for range 3 {
		r.send(stream, r.batch(1))
		if got := r.next(stream).Answers[0]; got.Refusal != nil {
			t.Error(got)
		}
	}
	_ = stream.CloseSend()
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestGRPCHealthFollowsReadiness(t *testing.T) {
	checkHealthFails(newRig(t), func(r *rig) { r.Unready.Store(true) })
	checkHealthFails(newRig(t), func(r *rig) { r.Behind.Store(true) })
}

func checkHealthFails(r *rig, fault func(*rig)) {
	t := r.TB
	conn, _ := grpc.NewClient(r.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	defer conn.Close()
	health := healthpb.NewHealthClient(conn)
	watch, _ := health.Watch(t.Context(), &healthpb.HealthCheckRequest{Service: "oncesig.v1.Signer"})
	for _, want := range []healthpb.HealthCheckResponse_ServingStatus{healthpb.HealthCheckResponse_SERVING, healthpb.HealthCheckResponse_NOT_SERVING} {
		checked, err := health.Check(t.Context(), &healthpb.HealthCheckRequest{})
		if watched, _ := watch.Recv(); checked.GetStatus() != want || watched.GetStatus() != want {
			t.Errorf("want %v, got %v and %v, %v", want, checked, watched, err)
		}
		fault(r)
	}
}
