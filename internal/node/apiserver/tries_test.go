package apiserver_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
)

// answers reads until it has n.
func (r *rig) answers(stream pb.Signer_SignStreamClient, n int) map[uint64]*pb.Answer {
	r.Helper()
	got := map[uint64]*pb.Answer{}
	for len(got) < n {
		for _, answer := range r.next(stream).Answers {
			got[answer.Ref] = answer
		}
	}
	return got
}

func (r *rig) tried(ref uint64, name string, call uint64, try uint32) *pb.Call {
	return &pb.Call{Ref: ref, Key: r.key.String(), RequestId: r.id(name), Message: []byte("hi"), CallId: call, Try: try}
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
}

// lateToHear is a signer that hears of no try until its context ends.
type lateToHear struct {
	service.Signer
	deaf context.Context
}

func (s lateToHear) Conclude(client ident.Client, taken, abandoned []ident.Try) {
	<-s.deaf.Done()
	s.Signer.Conclude(client, taken, abandoned)
}

func TestATrysSignatureIsPublishedOnceItIsTaken(t *testing.T) {
	// Once the signer has heard, the stream rightly has a batch to send, which says that the signature is synced.
	deaf, hear := context.WithCancel(t.Context())
	defer hear()
	r := newRig(t, func(cfg *apiserver.Config) { cfg.Signer = lateToHear{cfg.Signer, deaf} })
	stream := r.open()
	r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 7, 1), r.tried(2, "b", 8, 1), r.tried(3, "c", 9, 0), r.tried(4, "d", 0, 1)}})
	got := r.answers(stream, 4)
	if _, early := r.cluster.Published(r.id("a")); early || got[3].Refusal.GetField() != "try" || got[4].Refusal.GetField() != "try" {
		t.Fatalf("published before it was taken: %v; answers %v", early, got)
	}
	r.send(stream, &pb.CallBatch{Taken: []*pb.Try{{CallId: 7, Number: 1}}, Abandoned: []*pb.Try{{CallId: 8, Number: 1}}})
	_ = stream.CloseSend()
	if batch, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("word of tries is no ping, but got %v, %v", batch, err)
	}
	hear()
	r.until("both are concluded", func() bool { return r.Taken.Load()+r.Abandoned.Load() == 2 })
	taken, _ := r.cluster.Published(r.id("a"))
	if _, abandoned := r.cluster.Published(r.id("b")); abandoned || !bytes.Equal(taken[:], got[1].Signature) {
		t.Errorf("published %x, and the abandoned one: %v", taken, abandoned)
	}
}

func TestAHandOverIsPublishedAndNeverSigns(t *testing.T) {
	r := newRig(t)
	stream := r.open()
	r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 7, 1)}})
	signature := r.answers(stream, 1)[1].Signature
	r.send(stream, &pb.CallBatch{HandOvers: []*pb.HandOver{
		{Call: r.tried(2, "a", 7, 1), Signature: signature}, {Call: r.tried(3, "b", 8, 1), Signature: make([]byte, 64)},
		{Call: r.tried(4, "c", 9, 1)}, {Signature: signature},
	}})
	got := r.answers(stream, 4)
	published, _ := r.cluster.Published(r.id("a"))
	if _, signed := r.cluster.Counts(); signed != 1 || !bytes.Equal(published[:], signature) || !bytes.Equal(got[2].Signature, signature) ||
		got[3].Refusal == nil || got[4].Refusal.GetField() != "signature" || got[0].Refusal.GetField() != "key" {
		t.Errorf("%d IDs are signed; answers %v", signed, got)
	}
}

func TestWordOfTriesNeedsTheBatchsProof(t *testing.T) {
	r := newRig(t, apitest.Shared)
	maker := credential.NewMaker(r.cluster.Manifest, approval.NewTagger(r.cluster.Client, r.cluster.Manifest))
	one := []*pb.Try{{CallId: 7, Number: 1}}
	for name, spoil := range map[string]func(*pb.CallBatch){
		"no proof":    func(b *pb.CallBatch) { b.Proof = nil },
		"turned over": func(b *pb.CallBatch) { b.Taken, b.Abandoned = b.Abandoned, b.Taken },
		"another try": func(b *pb.CallBatch) { b.Abandoned = []*pb.Try{{CallId: 7, Number: 2}} },
		"a hand-over": func(b *pb.CallBatch) { b.HandOvers = []*pb.HandOver{{}} },
		"a later try": func(b *pb.CallBatch) { b.Calls[0].Try++ },
	} {
		r.auth = maker.Header(credential.SignStream, time.Now())
		ctx, api := r.dial()
		stream, _ := api.SignStream(ctx)
		greeting := r.next(stream)
		batch := maker.Stream(uint16(greeting.Coordinator), greeting.Challenge).Prove(&pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 7, 2)}, Abandoned: one})
		spoil(batch)
		r.send(stream, batch)
		if _, err := stream.Recv(); refusalIn(err) == nil || r.Taken.Load()+r.Abandoned.Load() != 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestEveryListOfABatchIsBounded(t *testing.T) {
	r, tries := newRig(t), make([]*pb.Try, pb.MaxBatchCalls+1)
	for field, batch := range map[string]*pb.CallBatch{"taken": {Taken: tries}, "abandoned": {Abandoned: tries}, "hand_overs": {HandOvers: make([]*pb.HandOver, len(tries))}} {
		stream := r.open()
		r.send(stream, batch)
		if _, err := stream.Recv(); refusalIn(err).GetField() != field {
			t.Errorf("%s: %v", field, err)
		}
	}
}

func TestAStoppingStreamTakesNoCallAndHearsWhatWasTaken(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		held, stream := r.hold(), r.open()
		r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 7, 1), r.tried(2, "b", 8, 1)}})
		first, second := <-held, <-held
		stopped := make(chan error)
		go func() { stopped <- r.Server.Shutdown(t.Context()) }()
		for r.next(stream).Ready {
			continue
		}
		r.cluster.Serve(first)
		r.answers(stream, 1)
		r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(3, "c", 9, 1)}, Taken: []*pb.Try{{CallId: 7, Number: 1}}})
		if got := r.answers(stream, 1)[3]; got.GetRefusal().GetCode() != string(service.Retry) {
			t.Errorf("a call to a stopping coordinator got %v", got)
		}
		r.cluster.Serve(second)
		r.answers(stream, 1)
		r.send(stream, &pb.CallBatch{Taken: []*pb.Try{{CallId: 8, Number: 1}}})
		if err := <-stopped; err != nil || r.Taken.Load() != 2 || len(held) != 0 {
			t.Errorf("it stopped having heard of %d of 2 tries, and taken %d more calls: %v", r.Taken.Load(), len(held), err)
		}
	})
}

func TestAStreamTellsItsFeaturesOutlookAndHints(t *testing.T) {
	r := newRig(t)
	r.Expected.Store(int64(40 * time.Millisecond))
	r.Handle(func(call *service.Call) {
		call.Hint = &wire.Points{R: curve.Eighth{1}, Key: curve.Eighth{byte(call.Ref)}}
		r.cluster.Serve(call)
	})
	ctx, api := r.dial()
	stream, _ := api.SignStream(ctx)
	if got := r.next(stream); !slices.Equal(got.Features, []string{"tries", "stored", "cancel", "approvals"}) || got.ExpectedMicros != 40_000 || got.Behind {
		t.Errorf("greeting %v", got)
	}
	for _, wanted := range []bool{false, true} {
		batch := r.batch(3)
		batch.Hints = wanted
		r.send(stream, batch)
		for ref, got := range r.answers(stream, 3) {
			if wanted != (len(got.Hint) == 128) || wanted && (got.Hint[0] != 1 || got.Hint[64] != byte(ref)) {
				t.Errorf("hints wanted: %v; got %x", wanted, got.Hint)
			}
		}
	}
	r.Behind.Store(true)
	for !r.next(stream).Behind {
		continue
	}
	r.wantRefusal(r.connect().ask("GET /readyz HTTP/1.1\r\nHost: x\r\n\r\n"), 503, service.Retry, "")
	r.wantSignature(r.sign(r.id("x"), nil), nil)
}

func TestCancelHasThreeOutcomesAndNeverSigns(t *testing.T) {
	r := newRig(t)
	old := r.id("old")
	r.cluster.NewStamp()
	signed := r.sign(r.id("signed"), []byte("hi"))
	for id, outcome := range map[string]string{r.id("signed"): "signed", r.id("fresh"): "never_signed", old: "outcome_unknown"} {
		got := r.do("POST", "/v1/cancel", r.signBody(id, []byte("hi")))
		if got.status != 200 || got.Outcome != outcome || got.RequestID != id || got.Key != r.key.String() || bytes.Equal(got.Signature, signed.Signature) != (outcome == "signed") {
			t.Errorf("want %s, got %d %s", outcome, got.status, got.body)
		}
	}
	r.wantRefusal(r.sign(r.id("fresh"), []byte("hi")), 410, service.Cancelled, "")
	r.wantRefusal(r.do("POST", "/v1/cancel", r.signBody(r.id("signed"), nil)), 409, service.Conflict, "")
	for _, path := range []string{"/v1/cancel", "/v1/lookup"} {
		for _, id := range []string{"", `"request_id":"",`, `"request_id":null,`, `"request_id":"bare",`} {
			got := r.do("POST", path, `{`+id+`"label":"first","message":""}`)
			if r.wantRefusal(got, 400, service.Invalid, "request_id"); got.Suggested != "" {
				t.Errorf("%s offered an ID that nothing was signed under: %s", path, got.body)
			}
		}
	}
	r.wantSignature(r.do("POST", "/v1/lookup", `{"label":"first","message_hex":"6869","request_id":"`+r.id("signed")+`"}`), []byte("hi"))
	r.wantRefusal(r.do("POST", "/v1/lookup", r.signBody(r.id("none"), nil)), 404, service.NotFound, "")
	if _, n := r.cluster.Counts(); n != 1 {
		t.Errorf("%d IDs are signed", n)
	}
}

func TestACancelTakesTagsAndACredentialOfItsOwn(t *testing.T) {
	r := newRig(t, apitest.Shared)
	m := r.cluster.Manifest
	own := approval.NewTagger(r.cluster.Client, m)
	id, _ := ident.ParseRequestID(r.id("x"))
	toSign := approval.Sign(m.Cluster().ID, id, r.key, "", sha256.Sum256([]byte("hi")))
	asSign := func(call *pb.Call) credential.Subject { return credential.Calls(call) }
	for i, c := range []struct {
		digest  ident.Digest
		subject func(*pb.Call) credential.Subject
		want    codes.Code
	}{
		{toSign, credential.Cancel, codes.PermissionDenied},
		{approval.Cancel(toSign), asSign, codes.Unauthenticated},
		{approval.Cancel(toSign), credential.LookupMessage, codes.Unauthenticated},
		{approval.Cancel(toSign), credential.Cancel, codes.OK},
	} {
		call := &pb.Call{Key: r.key.String(), RequestId: id.String(), Message: []byte("hi"), Tags: own.AppendTags(nil, m, c.digest)}
		r.auth = credential.NewMaker(m, own).Header(c.subject(call), time.Now())
		ctx, api := r.dial()
		if _, err := api.Cancel(ctx, &pb.CancelRequest{Key: call.Key, RequestId: call.RequestId, Message: call.Message, Tags: call.Tags}); status.Code(err) != c.want {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestAnApprovalReachesThePartiesByEveryWay(t *testing.T) {
	r, sent := newRig(t), bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7}, 16)
	r.Handle(func(call *service.Call) {
		if call.Approval == nil || !bytes.Equal(call.Approval[6][:], sent[96:]) {
			t.Errorf("%v came with %x", call.ID, call.Approval)
		}
		r.cluster.Serve(call)
	})
	body := func(approval []byte) string {
		return fmt.Sprintf(`{"label":"first","message":"","approval":"%s"}`, base64.StdEncoding.EncodeToString(approval))
	}
	r.wantSignature(r.do("POST", "/v1/sign", body(sent)), nil)
	r.do("POST", "/v1/sign/batch", `{"requests":[`+body(sent)+`]}`)
	ctx, api := r.dial()
	_, _ = api.Sign(ctx, &pb.SignRequest{Label: "first", Message: []byte{}, Approval: sent})
	stream, batch := r.open(), r.batch(1)
	batch.Calls[0].Approval = sent
	r.send(stream, batch)
	r.answers(stream, 1)
	if r.wantRefusal(r.do("POST", "/v1/sign", body(sent[1:])), 400, service.Invalid, "approval"); r.Calls.Load() != 4 {
		t.Errorf("%d of 4 calls arrived", r.Calls.Load())
	}
}
