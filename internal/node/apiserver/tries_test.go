package apiserver_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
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

func (r *rig) tried(ref uint64, name string, call uint64) *pb.Call {
	return &pb.Call{Ref: ref, Key: r.key.String(), RequestId: r.id(name), Message: []byte("hi"), CallId: call}
}

func (r *rig) until(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestACallWithACallIDIsAnsweredAsSyncedAndListedAsStored(t *testing.T) {
	r := newRig(t)
	stream := r.open()
	r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 7), r.tried(2, "b", 0)}})
	var stored []uint64
	for answers := 0; answers < 2 || len(stored) == 0; {
		batch := r.next(stream)
		for _, answer := range batch.Answers {
			if answers++; !answer.Synced {
				t.Errorf("it was offered %v", answer)
			}
		}
		stored = append(stored, batch.Stored...)
		r.send(stream, &pb.CallBatch{})
	}
	if !slices.Equal(stored, []uint64{1}) {
		t.Errorf("%v are listed as stored", stored)
	}
}

// Each call of an SDK before 0.8.0 has one.
func TestACallWithATryIsRefused(t *testing.T) {
	r := newRig(t)
	stream, call := r.open(), r.tried(1, "a", 7)
	call.Try = 1
	r.send(stream, &pb.CallBatch{Calls: []*pb.Call{call}})
	if no := r.answers(stream, 1)[1].Refusal; no.GetCode() != string(service.Invalid) || no.GetField() != "try" || r.Calls.Load() != 0 {
		t.Errorf("it got %v", no)
	}
}

func TestACallSaysHowOftenItHasBeenSent(t *testing.T) {
	r := newRig(t)
	held, stream := r.hold(), r.open()
	for sending, want := range map[uint32]uint32{0: 0, 2: 2, 1 << 31: service.MaxSending} {
		call := r.tried(1, "a", 0)
		call.Sending = sending
		r.send(stream, &pb.CallBatch{Calls: []*pb.Call{call}})
		got := <-held
		if r.cluster.Serve(got); got.Sending != want {
			t.Errorf("%d arrived as %d", sending, got.Sending)
		}
	}
}

func TestABatchThatIsChangedAfterItsProofEndsTheStream(t *testing.T) {
	r := newRig(t, apitest.Shared)
	maker := credential.NewMaker(r.cluster.Manifest, approval.NewTagger(r.cluster.Client, r.cluster.Manifest))
	for name, spoil := range map[string]func(*pb.CallBatch){
		"another message": func(b *pb.CallBatch) { b.Calls[0].Message = []byte("ho") },
		"another call ID": func(b *pb.CallBatch) { b.Calls[0].CallId++ },
		"one more call":   func(b *pb.CallBatch) { b.Calls = append(b.Calls, r.tried(2, "b", 8)) },
	} {
		r.auth = maker.Header(credential.SignStream, time.Now())
		ctx, api := r.dial()
		stream, _ := api.SignStream(ctx)
		greeting := r.next(stream)
		batch := maker.Stream(uint16(greeting.Coordinator), greeting.Challenge).Prove(&pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 7)}})
		spoil(batch)
		r.send(stream, batch)
		if _, err := stream.Recv(); status.Code(err) != codes.Unauthenticated || r.Calls.Load() != 0 {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAStoppingStreamTakesNoCallAndAnswersThoseUnderWay(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		held, stream := r.hold(), r.open()
		r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 7), r.tried(2, "b", 8)}})
		first, second := <-held, <-held
		stopped := make(chan error)
		go func() { stopped <- r.Server.Shutdown(t.Context()) }()
		for r.next(stream).Ready {
			continue
		}
		r.cluster.Serve(first)
		r.answers(stream, 1)
		r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(3, "c", 9)}})
		if got := r.answers(stream, 1)[3]; got.GetRefusal().GetCode() != string(service.Retry) {
			t.Errorf("a call to a stopping coordinator got %v", got)
		}
		r.cluster.Serve(second)
		r.answers(stream, 1)
		if err := <-stopped; err != nil || len(held) != 0 {
			t.Errorf("it stopped having taken %d more calls: %v", len(held), err)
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
	if got := r.next(stream); !slices.Equal(got.Features, []string{"stored", "cancel", "approvals"}) || got.ExpectedMicros != 40_000 || got.Behind {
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
