package apiserver_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/protocol/service"
)

// withHeader adds a header to each request.
type withHeader struct{ name, value string }

func (h withHeader) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set(h.name, h.value)
	return http.DefaultTransport.RoundTrip(r)
}

func TestAnIdempotencyKeyIsTheRequestID(t *testing.T) {
	r := newRig(t)
	body := fmt.Sprintf(`{"key":"%s","message":"aGk="}`, r.key)
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key"} {
		r.http.Transport = withHeader{name, "payout-1042"}
		bare := r.do("POST", "/v1/sign", body)
		r.wantRefusal(bare, 400, service.Invalid, "request_id")
		r.wantRefusal(r.do("POST", "/v1/sign/batch", `{"requests":[`+body+`]}`), 400, service.Invalid, "requests")
		r.http.Transport = withHeader{name, `"` + bare.Suggested + `"`}
		if got := r.do("POST", "/v1/sign", body); got.RequestID != r.id("payout-1042") {
			t.Errorf("%s: got %s", name, got.body)
		}
	}
	if _, signed := r.cluster.Counts(); signed != 1 {
		t.Errorf("%d IDs were signed", signed)
	}
}

func TestAnIdempotencyKeyKeepsItsOwnQuotes(t *testing.T) {
	r := newRig(t)
	body := fmt.Sprintf(`{"key":"%s","message":"aGk="}`, r.key)
	for _, name := range []string{`refund "A-1"`, `refund "A-1`, `a\`, `a\"`, `""`} {
		for _, header := range []string{r.id(name), strconv.Quote(r.id(name))} {
			r.http.Transport = withHeader{"Idempotency-Key", header}
			if got := r.do("POST", "/v1/sign", body); got.RequestID != r.id(name) {
				t.Errorf("%s: got %s", header, got.body)
			}
		}
	}
	for _, form := range []string{`"%s`, `"%s""`, `""%s""`, `"%s\n"`, `"%s\"`, `"%s";a=1`} {
		r.http.Transport = withHeader{"Idempotency-Key", fmt.Sprintf(form, r.id("x"))}
		r.wantRefusal(r.do("POST", "/v1/sign", body), 400, service.Invalid, "request_id")
	}
}

func TestAPaddedIDIsNeitherSignedNorCalledUnsigned(t *testing.T) {
	r := newRig(t)
	r.wantSignature(r.sign(r.id("payout"), nil), nil)
	for _, pad := range []string{" ", "        ", "\u3000"} {
		id := r.id("payout" + pad)
		body := fmt.Sprintf(`{"key":"%s","request_id":"%s","message":""}`, r.key, id)
		r.wantRefusal(r.get("/v1/requests/"+url.PathEscape(id)), 400, service.Invalid, "request_id")
		for _, path := range []string{"/v1/sign", "/v1/lookup", "/v1/cancel"} {
			r.wantRefusal(r.do("POST", path, body), 400, service.Invalid, "request_id")
		}
	}
	if got := r.sign("payout ", nil); got.Suggested != "" {
		t.Errorf("it suggests an ID that it would refuse: %s", got.body)
	}
}

func TestADamagedIDIsNotOfferedANewStamp(t *testing.T) {
	r := newRig(t)
	id := r.id("payout")
	for _, damaged := range []string{" " + id, "\ufeff" + id, `"` + id + `"`, id[1:], strings.Replace(id, ".", "%2E", 1)} {
		got := r.do("POST", "/v1/sign", fmt.Sprintf(`{"key":"%s","request_id":"%s","message":""}`, r.key, strings.ReplaceAll(damaged, `"`, `\"`)))
		if r.wantRefusal(got, 400, service.Invalid, "request_id"); got.Suggested != "" {
			t.Errorf("%q: got %s", damaged, got.body)
		}
	}
}

func TestASignatureStoredUnderAPaddedIDCanBeFetched(t *testing.T) {
	r := newRig(t)
	stored := r.sign(r.id("old"), nil).Signature
	r.Handle(func(call *service.Call) {
		call.Signature = [64]byte(stored)
		call.Caller.Answer(call)
	})
	body := r.signBody(r.id("old "), nil)
	r.wantSignature(r.get("/v1/requests/"+url.PathEscape(r.id("old "))), nil)
	r.wantSignature(r.do("POST", "/v1/lookup", body), nil)
	r.wantSignature(r.do("POST", "/v1/cancel", body), nil)
}

func TestHexIsNotSignedAsBase64(t *testing.T) {
	r := newRig(t)
	sign := func(text string) reply {
		return r.do("POST", "/v1/sign", fmt.Sprintf(`{"key":"%s","message":"%s"}`, r.key, text))
	}
	for _, text := range []string{
		"deadbeefdeadbeef", "DEADBEEFDEADBEEF", "5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed", "00000000ffffffff",
		"d3d3d3d3d3d3d3d3", "aaaaaaaaaaaaaaaa", "deadbeefdeadbeef123", `deadbeef\ndeadbeef`, "0xab",
	} {
		r.wantRefusal(sign(text), 400, service.Invalid, "message")
	}
	r.wantSignature(sign("AAAAAAAAAAAAAAAB"), append(make([]byte, 11), 1))
}

func TestAMessageInHex(t *testing.T) {
	r := newRig(t)
	for text, message := range map[string][]byte{"0xC0fe": {0xc0, 0xfe}, `c0\nfe\n`: {0xc0, 0xfe}, "0x": {}, "": {}} {
		r.wantSignature(r.do("POST", "/v1/sign", fmt.Sprintf(`{"key":"%s","message_hex":"%s"}`, r.key, text)), message)
	}
}

// Line breaks come escaped from a JSON library, and raw from a shell.
func TestBase64OfEveryLengthAndForm(t *testing.T) {
	r, random, line := newRig(t), rand.NewChaCha8([32]byte{}), regexp.MustCompile(`.{76}`)
	for size := range 256 {
		message := make([]byte, size)
		_, _ = random.Read(message)
		for i, message := range [][]byte{message, bytes.Repeat([]byte{byte(size)}, 48)} {
			if i == 1 && (size == 'w' || size == 0xdd) {
				continue // "d3d3…" and "3d3d…" are hex as well
			}
			encoding := []*base64.Encoding{base64.StdEncoding, base64.RawURLEncoding}[i]
			for _, end := range []string{`\n`, "\n", "\r\n"} {
				text := line.ReplaceAllString(encoding.EncodeToString(message), "${0}"+end) + end
				r.wantSignature(r.do("POST", "/v1/sign", fmt.Sprintf(`{"key":"%s","message":"%s"}`, r.key, text)), message)
			}
		}
	}
}

func TestSignByLabel(t *testing.T) {
	r := newRig(t)
	r.wantRefusal(r.do("POST", "/v1/sign", `{"label":"Zoë","group":"g","message":""}`), 404, service.UnknownKey, "")
	r.key = r.cluster.Key("g", "Zoë").ID
	for range 2 {
		got := r.do("POST", "/v1/sign", `{"label":"Zoe\u0308","group":"g","message":"aGk="}`)
		if r.wantSignature(got, []byte("hi")); got.Key != r.key.String() {
			t.Errorf("got %s", got.body)
		}
	}
	r.wantRefusal(r.do("POST", "/v1/sign", `{"label":"Zoë","message":""}`), 404, service.UnknownKey, "")
}

func TestABatchAnswersEachRequestInOrder(t *testing.T) {
	r := newRig(t)
	requests := make([]string, 1024)
	for i := range requests {
		requests[i] = r.signBody(r.id(fmt.Sprint(i)), []byte{byte(i)})
	}
	requests[1], requests[2] = `{"label":"first","message_hex":"01"}`, `{"label":"none","message":""}`
	requests[3], requests[4] = r.signBody("bare", nil), r.signBody(r.id("0"), []byte("other"))
	batch := func() reply { return r.do("POST", "/v1/sign/batch", `{"requests":[`+strings.Join(requests, ",")+`]}`) }
	var got struct {
		Results []struct {
			Signature []byte
			Refusal   struct{ Code service.Code }
		}
	}
	if err := json.Unmarshal(batch().body, &got); err != nil || len(got.Results) != len(requests) || r.Batches.Load() != 1 {
		t.Fatalf("%d results in %d batches, %v", len(got.Results), r.Batches.Load(), err)
	}
	for i, result := range got.Results {
		want := map[int]service.Code{2: service.UnknownKey, 3: service.Invalid, 4: service.Conflict}[i]
		if result.Refusal.Code != want || ed25519.Verify(r.key[:], []byte{byte(i)}, result.Signature) != (want == "") {
			t.Errorf("result %d: %+v", i, result)
		}
	}
	requests = append(requests, `{}`)
	r.wantRefusal(batch(), 400, service.Invalid, "requests")
}

func TestABatchAsksOnceForItsLabels(t *testing.T) {
	asked := new(finds)
	r := newRig(t, func(cfg *apiserver.Config) { asked.Keys, cfg.Keys = cfg.Keys, asked })
	ctx, api := r.dial()
	batch := &pb.SignBatchRequest{Requests: []*pb.SignRequest{{Label: "none", Message: []byte{}}, {Label: strings.Repeat("x", 200), Message: []byte{}}}}
	want := []string{"unknown_key", "invalid"}
	for i := range 100 {
		key := r.cluster.Key(fmt.Sprint("g", i%2), fmt.Sprint(i/2))
		batch.Requests, want = append(batch.Requests, &pb.SignRequest{Group: &key.Group, Label: key.Label, Message: []byte{}}), append(want, key.ID.String())
	}
	got, err := api.SignBatch(ctx, batch)
	if err != nil || asked.count.Load() != 1 {
		t.Fatalf("it took %d questions: %v", asked.count.Load(), err)
	}
	for i, result := range got.Results {
		if result.Key+result.Refusal.GetCode() != want[i] {
			t.Errorf("result %d: %v", i, result)
		}
	}
}
