package apiserver_test

import (
	"bytes"
	"fmt"
	"testing"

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
