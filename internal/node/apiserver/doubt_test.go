package apiserver_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestEveryCallAboutAnIDSaysWhenItIsInDoubt(t *testing.T) {
	r := newRig(t)
	r.Handle(apitest.Doubt(2, 5))
	want := func(call string, no *pb.Refusal) {
		t.Helper()
		if no.GetCode() != "retry" || !no.GetInDoubt() || !slices.Equal(no.GetUnheard(), []uint32{2, 5}) {
			t.Errorf("%s: got %v", call, no)
		}
	}
	body := r.signBody(r.id("a"), []byte("hi"))
	for call, got := range map[string]reply{
		"sign":         r.do("POST", "/v1/sign", body),
		"cancel":       r.do("POST", "/v1/cancel", body),
		"lookup":       r.do("POST", "/v1/lookup", body),
		"lookup by ID": r.get("/v1/requests/" + r.id("a")),
	} {
		var no pb.Refusal
		if err := json.Unmarshal(got.body, &no); err != nil || got.status != http.StatusServiceUnavailable {
			t.Fatalf("%s: %d %s, %v", call, got.status, got.body, err)
		}
		want(call, &no)
	}

	var batch pb.SignBatchResponse
	if err := json.Unmarshal(r.do("POST", "/v1/sign/batch", fmt.Sprintf(`{"requests":[%s]}`, body)).body, &batch); err != nil {
		t.Fatal(err)
	}
	want("batch", batch.Results[0].Refusal)

	stream := r.open()
	r.send(stream, r.batch(1))
	want("stream", r.next(stream).Answers[0].Refusal)

	r.Handle(apitest.Refuse(service.Retry))
	if got := string(r.do("POST", "/v1/sign", body).body); strings.Contains(got, "in_doubt") || strings.Contains(got, "unheard") {
		t.Errorf("a plain retry: %s", got)
	}
}
