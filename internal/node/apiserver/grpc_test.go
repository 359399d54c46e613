package apiserver_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

// patience only keeps a broken test from hanging.
const patience = 20 * time.Second

// bulkPatience is the same for a test that needs ten seconds of a core under the race detector.
const bulkPatience = 6 * patience

func (r *rig) dial(options ...grpc.DialOption) (context.Context, pb.SignerClient) {
	options = append([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(r.Dial)}, options...)
	conn, err := grpc.NewClient(r.Address, options...)
	if err != nil {
		r.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), r.patience)
	r.Cleanup(func() { cancel(); _ = conn.Close() })
	return metadata.AppendToOutgoingContext(ctx, "authorization", r.auth), pb.NewSignerClient(conn)
}

// open returns a stream whose greeting has been read.
func (r *rig) open(options ...grpc.DialOption) pb.Signer_SignStreamClient {
	ctx, api := r.dial(options...)
	stream, err := api.SignStream(ctx)
	if err != nil {
		r.Fatal(err)
	}
	if first := r.next(stream); first.Stamp != r.cluster.Stamp().String() || !first.Ready {
		r.Fatalf("greeting %v", first)
	}
	return stream
}

func (r *rig) next(stream pb.Signer_SignStreamClient) *pb.AnswerBatch {
	r.Helper()
	batch, err := stream.Recv()
	if err != nil {
		r.Fatal(err)
	}
	return batch
}

func (r *rig) batch(n int) *pb.CallBatch {
	batch := &pb.CallBatch{}
	for i := range n {
		batch.Calls = append(batch.Calls, &pb.Call{Ref: uint64(i), Key: r.key.String(), RequestId: r.id(fmt.Sprint(i)), Message: []byte{byte(i)}})
	}
	return batch
}

func (r *rig) send(stream pb.Signer_SignStreamClient, batch *pb.CallBatch) {
	r.Helper()
	if err := stream.Send(batch); err != nil {
		r.Fatal(err)
	}
}

// hold makes calls wait in a channel.
func (r *rig) hold() chan *service.Call {
	held := make(chan *service.Call, 1<<16)
	r.Handle(func(call *service.Call) { held <- call })
	return held
}

func TestUnaryGRPC(t *testing.T) {
	r := newRig(t)
	ctx, api := r.dial()
	request := &pb.SignRequest{Key: r.key.String(), RequestId: new(r.id("x")), Message: []byte{}}
	got, err := api.Sign(ctx, request)
	if err != nil || !ed25519.Verify(r.key[:], nil, got.Signature) {
		t.Fatal(got, err)
	}
	request.Message = []byte("other")
	_, err = api.Sign(ctx, request)
	s := status.Convert(err)
	if s.Code() != codes.AlreadyExists || s.Details()[0].(*pb.Refusal).Code != "id_conflict" || s.Details()[0].(*pb.Refusal).Stamp != got.Stamp {
		t.Errorf("got %v %v", s, s.Details())
	}
	if _, err := api.Sign(t.Context(), request); status.Code(err) != codes.Unauthenticated {
		t.Errorf("unary without a token: %v", err)
	}
	stream, _ := api.SignStream(t.Context())
	if _, err := stream.Recv(); status.Code(err) != codes.Unauthenticated {
		t.Errorf("stream without a token: %v", err)
	}
}

func TestBothProtocolsShareOneTLSPort(t *testing.T) {
	donor := httptest.NewUnstartedServer(nil)
	donor.EnableHTTP2 = true
	donor.StartTLS()
	defer donor.Close()
	r := newRig(t, func(cfg *apiserver.Config) { cfg.TLS = &tls.Config{Certificates: donor.TLS.Certificates} })
	transport := trusting(donor)
	r.http.Transport = transport
	r.wantSignature(r.sign(r.id("json"), nil), nil)
	stream := r.open(grpc.WithTransportCredentials(credentials.NewTLS(&tls.Config{RootCAs: transport.TLSClientConfig.RootCAs})))
	r.send(stream, r.batch(1))
	if got := r.next(stream).Answers[0]; !ed25519.Verify(r.key[:], []byte{0}, got.Signature) {
		t.Error(got)
	}
}

// trusting is a transport that, like curl, offers both HTTP/2 and HTTP/1.1.
func trusting(donor *httptest.Server) *http.Transport {
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	return &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
}

func TestAStreamAnswersEveryCallOnceBeforeItEnds(t *testing.T) {
	r := newRig(t)
	held, stream := r.hold(), r.open()
	batch := r.batch(100)
	batch.Calls[7].RequestId = "bare"
	batch.Calls[99] = &pb.Call{Ref: 99, RequestId: r.id("3"), Lookup: true}
	r.send(stream, batch)
	_ = stream.CloseSend()
	for range 99 {
		r.cluster.Serve(<-held)
	}
	answers := map[uint64]*pb.Answer{}
	count := 0
	for {
		got, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		for _, a := range got.Answers {
			answers[a.Ref] = a
			count++
		}
	}
	for ref := range uint64(99) {
		if valid := ed25519.Verify(r.key[:], []byte{byte(ref)}, answers[ref].GetSignature()); valid == (ref == 7) {
			t.Errorf("answer %d: %v", ref, answers[ref])
		}
	}
	if count != 100 || answers[7].Refusal.SuggestedRequestId != r.id("bare") || answers[99].Key != r.key.String() || answers[99].Message[0] != 3 {
		t.Errorf("%d answers, among them %v and %v", count, answers[7], answers[99])
	}
}

func TestAStreamPushesNewsAndHeartbeats(t *testing.T) {
	r := newRig(t)
	stream := r.open()
	if stamp := r.cluster.NewStamp(); r.next(stream).Stamp != stamp {
		t.Error("the new stamp was not pushed")
	}
	r.send(stream, &pb.CallBatch{})
	if got := r.next(stream); !got.Ready {
		t.Errorf("ping: %v", got)
	}
	r.hold()
	batch := r.batch(1)
	batch.Heartbeat = true
	r.send(stream, batch)
	for range 3 {
		if got := r.next(stream); len(got.Answers) != 0 {
			t.Errorf("heartbeat: %v", got)
		}
	}
	r.Unready.Store(true)
	for r.next(stream).Ready {
		continue
	}
}

func TestAnOversizedBatchEndsOnlyItsStream(t *testing.T) {
	r := newRig(t)
	many, big := &pb.CallBatch{}, r.batch(1)
	for range pb.MaxBatchCalls + 1 {
		many.Calls = append(many.Calls, &pb.Call{})
	}
	big.Calls[0].Message = make([]byte, pb.MaxRequestBytes)
	for want, batch := range map[string]*pb.CallBatch{"at most 1024": many, "invalid: body: the limit is 524288 bytes": big} {
		stream := r.open()
		_ = stream.Send(batch)
		if _, err := stream.Recv(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	r.wantSignature(r.sign(r.id("x"), nil), nil)
}

// A proxy puts as many callers' streams on one connection as the server announces.
func TestAConnectionCarriesEveryStreamThatItAnnounces(t *testing.T) {
	r := newRig(t)
	ctx, api := r.dial()
	for range 512 {
		stream, _ := api.SignStream(ctx)
		r.next(stream)
	}
}

func TestStreamsBeyondACallersShareAreToldToRetry(t *testing.T) {
	r := newRig(t, small)
	ctx, api := r.dial()
	other, otherAPI := r.dial()
	for i := range 1024 {
		if i == 512 {
			ctx, api = other, otherAPI
		}
		stream, _ := api.SignStream(ctx)
		if _, err := stream.Recv(); err != nil {
			if refusalIn(err).GetCode() != string(service.Retry) {
				t.Errorf("stream %d: %v", i, err)
			}
			return
		}
	}
	t.Error("streams cost nothing")
}

func TestAClientThatNeverReadsIsHeldBack(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		r.patience = bulkPatience
		r.Handle(func(call *service.Call) { call.Caller.Answer(call) })
		stream := r.open(grpc.WithStaticStreamWindowSize(1 << 16))
		const batches = 200
		go func() {
			batch := r.batch(pb.MaxBatchCalls)
			for range batches {
				_ = stream.Send(batch)
			}
		}()
		var taken int64
		for taken == 0 || taken != r.Calls.Load() {
			taken = r.Calls.Load()
			time.Sleep(200 * time.Millisecond)
		}
		if taken > 24*pb.MaxBatchCalls {
			t.Errorf("%d calls were taken while no answer was read", taken)
		}
		for answered := 0; answered < batches*pb.MaxBatchCalls; {
			answered += len(r.next(stream).Answers)
		}
	})
}

func TestAStreamThatStaysFullRefusesFurtherCalls(t *testing.T) {
	r := newRig(t)
	held, stream := r.hold(), r.open()
	const batches = 40
	go func() {
		batch := r.batch(pb.MaxBatchCalls)
		for range batches {
			_ = stream.Send(batch)
		}
	}()
	refused := 0
	for refused == 0 || refused+len(held) < batches*pb.MaxBatchCalls {
		for _, answer := range r.next(stream).Answers {
			if refused++; answer.Refusal.GetCode() != string(service.Retry) {
				t.Fatalf("got %v", answer)
			}
		}
	}
	if len(held) > 16384+pb.MaxBatchCalls {
		t.Errorf("%d calls were taken up", len(held))
	}
}

func TestShutdownAnswersWhatIsUnderWay(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		held, stream := r.hold(), r.open()
		r.open() // an idle stream must not hold the shutdown up
		r.send(stream, r.batch(1))
		unary := make(chan reply)
		go func() { unary <- r.sign(r.id("json"), nil) }()
		first, second := <-held, <-held
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		stopped := make(chan error)
		go func() { stopped <- r.Server.Shutdown(ctx) }()
		time.Sleep(50 * time.Millisecond)
		r.cluster.Serve(first)
		r.cluster.Serve(second)
		r.wantSignature(<-unary, nil)
		for len(r.next(stream).Answers) == 0 {
			continue
		}
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
}

func TestAStreamOfManySmallBatchesIsToldWhenToSend(t *testing.T) {
	r := newRig(t)
	r.Period.Store(int64(10 * time.Millisecond))
	stream := r.open()
	var got *pb.AnswerBatch
	for i := range uint64(40) {
		batch := r.batch(1)
		batch.SentMicros = 70_000 + 2000*i
		r.send(stream, batch)
		for got = r.next(stream); len(got.Answers) == 0; {
			got = r.next(stream)
		}
		if i == 0 && got.PeriodMicros != 0 {
			t.Error("one small batch was given a pace")
		}
	}
	if got.PeriodMicros != 10_000 {
		t.Errorf("the period is %d", got.PeriodMicros)
	}
}

func TestAnswersSayWhenToSend(t *testing.T) {
	r := newRig(t)
	r.Period.Store(int64(10 * time.Millisecond))
	stream, batch := r.open(), r.batch(8)
	batch.SentMicros = 70_000
	r.send(stream, batch)
	r.send(stream, &pb.CallBatch{})
	got := r.next(stream)
	for got.PeriodMicros == 0 {
		got = r.next(stream)
	}
	if got.PeriodMicros != 10_000 || got.DueMicros != 75_000 {
		t.Errorf("due at %d, every %d", got.DueMicros, got.PeriodMicros)
	}
}

func FuzzStream(f *testing.F) {
	r := newRig(f)
	seed, _ := proto.Marshal(r.batch(2))
	f.Add(seed)
	f.Add([]byte("\x0a\x02\x30\x01\x0a\x00"))
	conn, err := grpc.NewClient(r.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = conn.Close() })
	f.Fuzz(func(t *testing.T, raw []byte) {
		stream, err := pb.NewSignerClient(conn).SignStream(metadata.AppendToOutgoingContext(t.Context(), "authorization", r.auth))
		if err != nil {
			t.Fatal(err)
		}
		verbatim := &pb.CallBatch{}
		verbatim.ProtoReflect().SetUnknown(raw)
		_ = stream.Send(verbatim)
		_ = stream.CloseSend()
		answers := 0
		for err == nil {
			var got *pb.AnswerBatch
			got, err = stream.Recv()
			answers += len(got.GetAnswers())
		}
		var sent pb.CallBatch
		legal := proto.Unmarshal(raw, &sent) == nil && len(sent.Calls) <= pb.MaxBatchCalls && len(raw) <= pb.MaxRequestBytes
		if legal != errors.Is(err, io.EOF) || legal && answers != len(sent.Calls) {
			t.Errorf("%d calls got %d answers, then %v", len(sent.Calls), answers, err)
		}
	})
}
