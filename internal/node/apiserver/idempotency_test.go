package apiserver_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestAnIdempotencyKeyNamesTheIDToLookUpOrCancel(t *testing.T) {
	r := newRig(t)
	body := fmt.Sprintf(`{"key":"%s","message":"aGk="}`, r.key)
	for _, path := range []string{"/v1/lookup", "/v1/cancel"} {
		r.http.Transport = withHeader{"Idempotency-Key", r.id("payout")}
		signed, got := r.do("POST", "/v1/sign", body), r.do("POST", path, body)
		if got.RequestID != r.id("payout") || len(got.Signature) == 0 || !bytes.Equal(got.Signature, signed.Signature) {
			t.Errorf("%s: got %s", path, got.body)
		}
		r.http.Transport = withHeader{"Idempotency-Key", ""}
		r.wantRefusal(r.do("POST", path, body), 400, service.Invalid, "request_id")
	}
}

// withLines sends one header on several lines.
type withLines []string

func (lines withLines) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header["Idempotency-Key"] = lines
	return http.DefaultTransport.RoundTrip(r)
}

func TestARepeatedIdempotencyKeyGetsNoSecondSignature(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	ctx, api := r.dial()
	for _, key := range []string{"payout", `"a, b"`, r.id("payout")} {
		r.http.Transport = withLines{key}
		signed := r.do("POST", "/v1/sign", r.hi(""))
		r.http.Transport = withLines{key, key}
		if again := r.do("POST", "/v1/sign", r.hi("")); len(signed.Signature) == 0 || !bytes.Equal(again.Signature, signed.Signature) {
			t.Errorf("%s got %s, and on two lines %s", key, signed.body, again.body)
		}
		for _, lines := range []withLines{{key + ", " + key}, {key + "," + key}, {"other", key}, {key, ""}} {
			r.http.Transport = lines
			for _, path := range []string{"/v1/sign", "/v1/lookup", "/v1/cancel"} {
				r.wantRefusal(r.do("POST", path, r.hi("")), 400, service.Invalid, "request_id")
			}
			call := ctx
			for _, line := range lines {
				call = metadata.AppendToOutgoingContext(call, "idempotency-key", line)
			}
			_, err := api.Sign(call, &pb.SignRequest{Label: "first", Message: []byte("hi")})
			if !strings.Contains(fmt.Sprint(err), "Idempotency-Key") {
				t.Errorf("over gRPC, %q got %v", lines, err)
			}
		}
	}
}
