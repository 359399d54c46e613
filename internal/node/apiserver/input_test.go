package apiserver_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
)

func TestAnEmptyValueIsNotLeftOut(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	r.wantSignature(r.do("POST", "/v1/sign", `{"label":"first","message":""}`), nil) // so that the label is known
	for _, empty := range []string{`""`, "null"} {
		r.wantRefusal(r.do("POST", "/v1/keys", `{"labels":["ada"],"group":`+empty+`}`), 400, service.Invalid, "group")
		for _, path := range []string{"/v1/sign", "/v1/cancel", "/v1/lookup"} {
			r.wantRefusal(r.do("POST", path, `{"label":"first","message":"","request_id":"`+r.id("x")+`","group":`+empty+`}`), 400, service.Invalid, "group")
		}
	}
	r.wantRefusal(r.get("/v1/keys?group=&label=first"), 400, service.Invalid, "group")
	r.wantRefusal(r.get("/v1/keys?group="), 400, service.Invalid, "group")
	r.wantRefusal(r.get("/v1/keys/"+r.key.String()+"?path="), 400, service.Invalid, "path")

	ctx, api := r.dial()
	wantField := func(field string, err error) {
		if t.Helper(); refusalIn(err).GetField() != field {
			t.Errorf("want %s refused, got %v", field, err)
		}
	}
	_, err := api.Sign(ctx, &pb.SignRequest{Label: "first", Message: []byte{}, RequestId: new("")})
	wantField("request_id", err)
	_, err = api.Sign(ctx, &pb.SignRequest{Label: "first", Message: []byte{}, Group: new("")})
	wantField("group", err)
	_, err = api.CreateKeys(ctx, &pb.CreateKeysRequest{Labels: []string{"ada"}, Group: new("")})
	wantField("group", err)
	for _, name := range []string{"Idempotency-Key", "X-Idempotency-Key"} {
		for _, empty := range []string{"", `""`} {
			_, err = api.Sign(metadata.AppendToOutgoingContext(ctx, name, empty), &pb.SignRequest{Label: "first", Message: []byte{}})
			wantField("request_id", err)
			r.http.Transport = withHeader{name, empty}
			r.wantRefusal(r.do("POST", "/v1/sign", `{"label":"first","message":""}`), 400, service.Invalid, "request_id")
			r.wantRefusal(r.do("POST", "/v1/sign/batch", `{"requests":[{"label":"first","message":""}]}`), 400, service.Invalid, "requests")
			if got := r.do("POST", "/v1/transit/sign/first", `{"input":""}`); got.status != 400 {
				t.Errorf("Transit answered %s", got.body)
			}
		}
	}
	if keys, signed := r.cluster.Counts(); keys != 1 || signed != 1 {
		t.Errorf("there are %d keys and %d signatures", keys, signed)
	}
}

type results struct {
	Results []struct {
		Signature []byte
		Refusal   struct{ Code, Field string }
	}
}

func TestABadRowIsRefusedAlone(t *testing.T) {
	r := newRig(t)
	good := `{"label":"first","message":"aGk="}`
	with := func(field string) string { return `{"label":"first",` + field + `,"message_hex":"00"}` }
	for row, field := range map[string]string{
		with(`"path":null`): "path", with(`"path":""`): "path", with(`"request_id":null`): "request_id", with(`"group":""`): "group",
		with(`"memo":{"a":[1,{}]}`): "memo", with(`"key":[7]`): "key", with(`"label":"again"`): "body", with(`"tags":"!"`): "tags",
		`{"label":"first","message":"` + r.key.String() + `"}`: "message", `null`: "body", `[1]`: "body", `"x"`: "body",
	} {
		var got results
		reply := r.do("POST", "/v1/sign/batch", `{"requests":[`+good+`,`+row+`,`+good+`]}`)
		if _ = json.Unmarshal(reply.body, &got); len(got.Results) != 3 || len(got.Results[0].Signature)+len(got.Results[2].Signature) != 128 ||
			got.Results[1].Refusal.Code != "invalid" || got.Results[1].Refusal.Field != field {
			t.Errorf("%s: got %s", row, reply.body)
		}
	}
	r.wantRefusal(r.do("POST", "/v1/sign/batch", `{"requests":[`+good+`,{"label":}]}`), 400, service.Invalid, "body")
}

func TestAnUnreadableRowDoesNotSpoilTheCredential(t *testing.T) {
	r := newRig(t, apitest.Shared)
	m := r.cluster.Manifest
	own := approval.NewTagger(r.cluster.Client, m)
	id, _ := ident.ParseRequestID(r.id("x"))
	call := &pb.Call{Key: r.key.String(), RequestId: id.String(), Tags: own.AppendTags(nil, m, approval.Sign(m.Cluster().ID, id, r.key, "", sha256.Sum256(nil)))}
	r.auth = credential.NewMaker(m, own).Header(credential.Calls(call, call), time.Now())
	r.Handle(func(call *service.Call) {
		if !call.Unproven {
			t.Error("a call that the credential may not cover took the client's share")
		}
		r.cluster.Serve(call)
	})
	row := fmt.Sprintf(`"key":"%s","request_id":"%s","message":"","tags":"%s"}`, r.key, id, base64.StdEncoding.EncodeToString(call.Tags))
	var got results
	reply := r.do("POST", "/v1/sign/batch", `{"requests":[{`+row+`,{"memo":1,`+row+`]}`)
	if _ = json.Unmarshal(reply.body, &got); len(got.Results) != 2 || len(got.Results[0].Signature) != 64 || got.Results[1].Refusal.Field != "memo" {
		t.Errorf("got %s", reply.body)
	}
}

func TestBlankLinesBetweenRequestsGetNoReply(t *testing.T) {
	r := newRig(t)
	c, body := r.connect(), r.signBody(r.id("x"), nil)
	for _, blank := range []string{"\r\n", "\n", "\r\n\r\n", strings.Repeat("\r\n", 5000), ""} {
		r.wantSignature(c.ask(blank+post+"Content-Length: %d\r\n\r\n%s"+blank, r.auth, len(body), body), nil)
	}
}

// lines is a log that a test can read.
type lines struct {
	mu   sync.Mutex
	text []byte
}

func (l *lines) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, p...)
	return len(p), nil
}

func (l *lines) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return string(l.text)
}

func TestAFinalRefusalIsLoggedWithItsIDAndCause(t *testing.T) {
	var log lines
	r := newRig(t, func(cfg *apiserver.Config) { cfg.Log = slog.New(slog.NewTextHandler(&log, nil)) })
	r.Handle(apitest.Refuse(service.Retry))
	r.sign(r.id("later"), nil)
	r.Handle(apitest.Refuse(service.Denied))
	r.sign(r.id("by-json"), nil)
	r.sign("bare", nil)
	stream, began := r.open(), time.Now()
	r.send(stream, r.batch(pb.MaxBatchCalls))
	r.answers(stream, pb.MaxBatchCalls)
	text := log.String()
	for _, want := range []string{r.id("by-json") + ` code=denied cause="the stand-in says denied"`, "=bare code=invalid", r.id("0") + " code=denied", "key=" + r.key.String()} {
		if !strings.Contains(text, want) {
			t.Errorf("the log lacks %q", want)
		}
	}
	if n := strings.Count(text, "\n"); strings.Contains(text, "later") || strings.Contains(text, apitest.Token) || n > 100*(3+int(time.Since(began).Seconds())) {
		t.Errorf("the log has %d lines, a retry or the token", n)
	}
}

func TestHalfSentInputDoesNotEndItsCallersStream(t *testing.T) {
	for name, stall := range map[string]func(r *rig, size int) (refused bool){
		"bodies": func(r *rig, size int) bool {
			return r.connect().ask(post+"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", r.auth, size).status == 503
		},
		"streams": func(r *rig, size int) bool {
			rest, more := io.Pipe()
			r.Cleanup(func() { _ = more.Close() })
			request, _ := http.NewRequestWithContext(r.Context(), http.MethodPost, r.URL+pb.Signer_SignStream_FullMethodName, rest)
			request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {r.auth}}
			response, err := r.http.Do(request)
			if err != nil {
				r.Fatal(err)
			}
			r.Cleanup(func() { _ = response.Body.Close() })
			_, _ = more.Write(append([]byte{0, 0, 8, 0, 0}, make([]byte, size)...))
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(cfg *apiserver.Config) { cfg.Limits = apiserver.Limits{Memory: 64 << 20, Connections: 1000} })
			h2c := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
			h2c.Protocols.SetUnencryptedHTTP2(true)
			r.http.Transport = h2c
			healthy := r.open()
			for size := 400 << 10; size > 8<<10; size /= 3 {
				for i := 0; !stall(r, size) || i < 24; i++ {
					continue
				}
			}
			batch := r.batch(4)
			for _, call := range batch.Calls {
				call.Message = make([]byte, ident.MaxMessage)
			}
			for range 3 {
				r.send(healthy, batch)
				if got := r.answers(healthy, 4)[0]; got.Refusal != nil {
					t.Fatal(got)
				}
			}
		})
	}
}

func TestVaultsHealthSaysSealedWhileNothingCanBeSigned(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	r.auth = ""
	for _, sealed := range []bool{false, true} {
		r.Unready.Store(sealed)
		for path, statuses := range map[string][2]int{"health": {200, 503}, "health?activecode=201&sealedcode=299": {201, 299}, "seal-status": {200, 200}} {
			got, want := r.get("/v1/sys/"+path), statuses[0]
			if sealed {
				want = statuses[1]
			}
			if got.status != want || !bytes.Contains(got.body, fmt.Appendf(nil, `"sealed":%v`, sealed)) {
				t.Errorf("%s, sealed %v: %d %s", path, sealed, got.status, got.body)
			}
		}
	}
	for _, call := range [][2]string{{"GET", "auth/token/lookup-self"}, {"PUT", "sys/init"}} {
		if got := r.do(call[0], "/v1/"+call[1], ""); got.status != 403 {
			t.Errorf("%s with no token: %d %s", call, got.status, got.body)
		}
	}
}

func TestAnEmptyLabelIsNamedAsTheCause(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	for _, fields := range []string{`"label":""`, `"label":null,"job":"a"`, `"label":"","group":"ours","request_id":"` + r.id("a") + `"`} {
		for _, path := range []string{"/v1/sign", "/v1/lookup", "/v1/cancel"} {
			r.wantIn(r.do("POST", path, `{"message":"",`+fields+`}`), `"code":"invalid"`, "label; both are empty")
		}
	}
}
