package apiserver_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/credential"
	"keelway.example/oncesig/internal/trust/secret"
)

// reply has every field of every JSON reply, under the names that are promised.
type reply struct {
	status int
	header http.Header
	body   []byte

	RequestID string `json:"request_id"`
	Suggested string `json:"suggested_request_id"`
	Signature []byte `json:"signature"`
	Stamp     string `json:"stamp"`
	Outcome   string `json:"outcome"`
	Code      string `json:"code"`
	Message   string `json:"message"`
	Field     string `json:"field"`
	Key       string `json:"key"`
	Label     string `json:"label"`
	Next      string `json:"next"`
	Keys      []struct{ ID, Label, Group string }
}

// rig is one coordinator and one key.
type rig struct {
	testing.TB
	*apitest.Coordinator
	cluster *apitest.Cluster
	key     ident.Key
	auth    string
	http    *http.Client

	patience time.Duration // of its gRPC calls
}

func newRig(t testing.TB, edits ...func(*apiserver.Config)) *rig {
	return rigOf(t, apitest.NewCluster(t), edits...)
}

func rigOf(t testing.TB, cluster *apitest.Cluster, edits ...func(*apiserver.Config)) *rig {
	r := &rig{t, cluster.Start(t, 1, edits...), cluster, cluster.Key("default", "first").ID, "Bearer " + apitest.Token, &http.Client{}, patience}
	r.http.Transport = r.transport()
	return r
}

// virtually runs a test on virtual time, beside the others.
func virtually(t *testing.T, test func(*testing.T, *apitest.Cluster)) {
	t.Parallel()
	apitest.Virtually(t, test)
}

func (r *rig) transport() *http.Transport {
	transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return r.Dial(ctx, address) }}
	r.Cleanup(transport.CloseIdleConnections)
	return transport
}

// h2c speaks HTTP/2 without TLS.
func (r *rig) h2c() *http.Transport {
	transport := r.transport()
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetUnencryptedHTTP2(true)
	return transport
}

func (r *rig) id(name string) string { return r.cluster.Stamp().String() + "." + name }

func (r *rig) do(method, path, body string) reply {
	r.Helper()
	request, err := http.NewRequest(method, r.URL+path, strings.NewReader(body))
	if err != nil {
		r.Fatal(err)
	}
	request.Header.Set("Authorization", r.auth)
	response, err := r.http.Do(request)
	if err != nil {
		r.Fatal(err)
	}
	defer response.Body.Close()
	got := reply{status: response.StatusCode, header: response.Header}
	if got.body, err = io.ReadAll(response.Body); err != nil {
		r.Fatal(err)
	}
	if strings.HasPrefix(path, "/v1/") {
		if err := json.Unmarshal(got.body, &got); err != nil {
			r.Fatalf("%s %s: %v in %q", method, path, err, got.body)
		}
	}
	return got
}

func (r *rig) get(path string) reply { return r.do("GET", path, "") }

func (r *rig) signBody(id string, message []byte) string {
	return fmt.Sprintf(`{"key":"%s","request_id":%q,"message":"%s"}`, r.key, id, base64.StdEncoding.EncodeToString(message))
}

func (r *rig) sign(id string, message []byte) reply {
	return r.do("POST", "/v1/sign", r.signBody(id, message))
}

func (r *rig) wantSignature(got reply, message []byte) {
	r.Helper()
	if got.status != http.StatusOK || !ed25519.Verify(r.key[:], message, got.Signature) || got.Stamp != r.cluster.Stamp().String() {
		r.Fatalf("want a valid signature and the stamp, got %d %s", got.status, got.body)
	}
}

func (r *rig) wantRefusal(got reply, status int, code service.Code, field string) {
	r.Helper()
	if got.status != status || got.Code != string(code) || got.Field != field || got.Message == "" || !strings.HasPrefix(got.Message, field) {
		r.Errorf("want %d %s naming %q, got %d %.300s", status, code, field, got.status, got.body)
	}
}

func TestSignAndLookUp(t *testing.T) {
	r := newRig(t)
	names := []string{"plain", "a/b//../c", "100% ?#&+é", "v1.2", strings.Repeat("n", ident.MaxName)}
	for i, name := range names {
		message := bytes.Repeat([]byte{0xfb}, i*ident.MaxMessage/(len(names)-1))
		id := r.get("/v1/stamp").Stamp + "." + name
		r.wantRefusal(r.get("/v1/requests/"+url.PathEscape(id)), 404, service.NotFound, "")
		signed := r.sign(id, message)
		r.wantSignature(signed, message)
		found := r.get("/v1/requests/" + url.PathEscape(id))
		r.wantSignature(found, message)
		if signed.RequestID != id || found.RequestID != id || found.Key != r.key.String() || found.Message != base64.StdEncoding.EncodeToString(message) {
			t.Errorf("%q: signed %.200s, found %.200s", name, signed.body, found.body)
		}
	}
}

func TestAnIDIsMadeIfAbsent(t *testing.T) {
	r := newRig(t)
	body := fmt.Sprintf(`{"key":"%s","message":"aGk="}`, r.key)
	first, second := r.do("POST", "/v1/sign", body), r.do("POST", "/v1/sign", body)
	r.wantSignature(first, []byte("hi"))
	r.wantSignature(r.get("/v1/requests/"+first.RequestID), []byte("hi"))
	if first.RequestID == second.RequestID {
		t.Error("two requests got one ID")
	}
	r.Handle(apitest.Refuse(service.Retry))
	if _, err := ident.ParseRequestID(r.do("POST", "/v1/sign", body).RequestID); err != nil {
		t.Errorf("a refusal must give the ID to retry: %v", err)
	}
}

func TestABareNameIsRefusedWithAnIDToUse(t *testing.T) {
	r := newRig(t)
	got := r.sign("order.17", nil)
	r.wantRefusal(got, 400, service.Invalid, "request_id")
	if got.Suggested != r.id("order.17") || !strings.HasSuffix(got.Message, got.Suggested) || !strings.Contains(got.Message, "forked") || r.Calls.Load() != 0 {
		t.Fatalf("got %s after %d calls", got.body, r.Calls.Load())
	}
	r.wantSignature(r.sign(got.Suggested, nil), nil)
}

func TestEachRefusalHasItsStatusAndTheStamp(t *testing.T) {
	r := newRig(t)
	for code, status := range map[service.Code]int{
		service.Retry: 503, service.Conflict: 409, service.OutcomeUnknown: 410, service.Denied: 403, service.UnknownKey: 404,
	} {
		r.Handle(apitest.Refuse(code))
		id := r.id("x")
		stamp := r.cluster.NewStamp()
		got := r.sign(id, nil)
		r.wantRefusal(got, status, code, "")
		if got.Stamp != stamp || got.RequestID != id || (got.header.Get("Retry-After") != "") != (code == service.Retry) {
			t.Errorf("%s: %v %s", code, got.header, got.body)
		}
	}
}

func TestBadInputNamesItsFieldAndSignsNothing(t *testing.T) {
	r := newRig(t)
	with := func(fields string) string { return fmt.Sprintf(`{"key":"%s",%s}`, r.key, fields) }
	for _, c := range []struct{ field, body string }{
		{"body", ``},
		{"body", `null`},
		{"body", `[]`},
		{"body", `key=1&message=2`},
		{"body", with(`"message":""`) + `{}`},
		{"body", with(`"message":"","message":"aGk="`)},
		{"body", strings.Repeat(`{"a":`, 50_000)},
		{"key", `{"message":""}`},
		{"key", `{"key":"abc","message":""}`},
		{"key", `{"key":7,"message":""}`},
		{"message", `{"key":"` + r.key.String() + `"}`},
		{"request_id", with(`"message":"","request_id":""`)},
		{"request_id", with(`"message":"","request_id":null`)},
		{"path", with(`"message":"","path":null`)},
		{"path", with(`"message":"","path":""`)},
		{"message", with(`"message":"0x` + r.key.String() + `"`)},
		{"message", with(`"message":"0X` + strings.Repeat("0", 64) + `"`)},
		{"message", with(`"message":"` + r.key.String() + `"`)},
		{"message", with(`"message":"` + strings.Repeat("0", 63) + `1"`)},
		{"message_hex", with(`"message_hex":"0x123"`)},
		{"message_hex", with(`"message":"","message_hex":"00"`)},
		{"label", with(`"message":"","label":"first"`)},
		{"label", `{"message":"","label":"two` + "\n" + `lines"}`},
		{"group", with(`"message":"","group":"g"`)},
		{"message", with(`"message":null`)},
		{"message", with(`"message":"not base64!"`)},
		{"message", r.signBody(r.id("big"), make([]byte, ident.MaxMessage+1))},
		{"requestid", with(`"message":"","requestid":"x"`)},
		{"request_id", with(`"message":"","request_id":17`)},
		{"request_id", with(`"message":"","request_id":"` + "\xff" + `"`)},
		{"request_id", r.signBody(r.id(""), nil)},
		{"request_id", r.signBody(r.id("two\nlines"), nil)},
		{"request_id", r.signBody(r.id(strings.Repeat("n", ident.MaxName+1)), nil)},
		{"request_id", r.signBody(strings.Repeat("n", 5000), nil)},
		{"tags", with(`"message":"","tags":"aGk="`)},
	} {
		got := r.do("POST", "/v1/sign", c.body)
		r.wantRefusal(got, 400, service.Invalid, c.field)
		if got.Stamp == "" || len(got.body) > 600 {
			t.Errorf("want a short reply with the stamp, got %.700s", got.body)
		}
	}
	r.wantRefusal(r.sign(r.id("huge"), make([]byte, 2<<20)), 413, service.Invalid, "body")
	r.wantRefusal(r.get("/v1/sign"), 405, service.Invalid, "method")
	r.wantRefusal(r.get("/v1/signs"), 404, service.Invalid, "path")
	r.wantRefusal(r.get("/v1/requests/bare"), 400, service.Invalid, "request_id")
	r.wantRefusal(r.get("/v1/requests/"+r.id("%ff")), 400, service.Invalid, "request_id")
	for query, field := range map[string]string{"limit=x": "limit", "limit=-1": "limit", "limit=10001": "limit", "limit=1&limit=2": "limit", "page=2": "page", "label=": "label"} {
		r.wantRefusal(r.get("/v1/keys?"+query), 400, service.Invalid, field)
	}
	if n := r.Calls.Load(); n != 0 {
		t.Errorf("%d bad requests reached the signer", n)
	}
}

func TestJSONAsPeopleWriteIt(t *testing.T) {
	r := newRig(t)
	r.auth = "bearer  " + apitest.Token
	id := strings.ToUpper(r.id("")) + "x"
	body := fmt.Sprintf("\ufeff{\r\n \"message\": \"-_8\",\r\n \"requestId\": %q, \"key\": \" %X\\n\"}\r\n", id, r.key[:])
	r.wantSignature(r.do("POST", "/v1/sign", body), []byte{0xfb, 0xff})
}

func TestKeys(t *testing.T) {
	r := newRig(t)
	made := r.do("POST", "/v1/keys", `{"labels":["b","a & é"]}`)
	if again := r.do("POST", "/v1/keys", `{"labels":["b","a & e\u0301"]}`); len(made.Keys) != 2 || !bytes.Equal(made.body, again.body) {
		t.Fatalf("made %s, then %s", made.body, again.body)
	}
	first := r.get("/v1/keys?limit=2")
	last := r.get("/v1/keys?limit=2&cursor=" + url.QueryEscape(first.Next))
	if len(first.Keys) != 2 || first.Keys[1] != made.Keys[0] || last.Keys[0].ID != r.key.String() || !bytes.Contains(last.body, []byte(`"next":""`)) {
		t.Errorf("pages %s and %s", first.body, last.body)
	}
	if got := r.get("/v1/keys?label=" + url.QueryEscape("a & é")); len(got.Keys) != 1 || got.Keys[0] != made.Keys[1] {
		t.Errorf("by label: %s", got.body)
	}
	if got := r.get("/v1/keys?label=none"); string(got.body) != `{"keys":[],"next":"","unknown_label":"none"}`+"\n" {
		t.Errorf("absent label: %s", got.body)
	}
	if got := r.get("/v1/keys/" + r.key.String()); got.Label != "first" {
		t.Errorf("by ID: %s", got.body)
	}
	r.wantRefusal(r.get("/v1/keys/"+ident.Key{}.String()), 404, service.UnknownKey, "")
	r.wantRefusal(r.do("POST", "/v1/keys", `{"labels":["c","c"]}`), 400, service.Invalid, "labels[1]")
}

func TestHealthAndStatus(t *testing.T) {
	r := newRig(t)
	var cluster status.Cluster
	if err := json.Unmarshal(r.get("/v1/status").body, &cluster); err != nil || cluster.Cells[0].Parties[0].SharesTotal != 1<<40 {
		t.Errorf("status %+v, %v", cluster, err)
	}
	r.Unready.Store(true)
	r.wantRefusal(r.get("/v1/stamp"), 503, service.Retry, "")
	r.wantRefusal(r.do("POST", "/v1/sign", fmt.Sprintf(`{"key":"%s","message":""}`, r.key)), 503, service.Retry, "")
	r.auth = ""
	if healthy, ready := r.get("/healthz").status, r.get("/readyz").status; healthy != 200 || ready != 503 || r.get("/healthz?listed").status != 200 {
		t.Errorf("not ready: healthz %d, readyz %d", healthy, ready)
	}
	r.Unready.Store(false)
	if ready := r.get("/readyz").status; ready != 200 {
		t.Errorf("ready: readyz %d", ready)
	}
	r.wantIn(r.get("/readyz?jobs"), `"code":"retry"`, "no job store")
}

func TestEveryPathNeedsTheToken(t *testing.T) {
	for _, token := range []string{apitest.Token, ""} {
		r := newRig(t, func(cfg *apiserver.Config) { cfg.Token = token })
		for _, r.auth = range []string{"", "Bearer", "Bearer open", "Bearer " + apitest.Token + "x", apitest.Token, "Client " + apitest.Token} {
			for _, path := range []string{"stamp", "status", "keys", "keys/" + r.key.String(), "requests/" + r.id("x")} {
				r.wantRefusal(r.get("/v1/"+path), 401, service.Denied, "")
			}
			r.wantRefusal(r.sign(r.id("x"), nil), 401, service.Denied, "")
			r.wantRefusal(r.do("POST", "/v1/keys", `{"labels":["a"]}`), 401, service.Denied, "")
		}
	}
}

func TestASharedCoordinatorSignsOnlyWhatAClientTagged(t *testing.T) {
	r := newRig(t, apitest.Shared)
	r.wantRefusal(r.sign(r.id("x"), nil), 403, service.Denied, "")
	if got := r.get("/v1/status"); got.status != 200 {
		t.Errorf("its token should open status: %s", got.body)
	}

	m := r.cluster.Manifest
	own := approval.NewTagger(r.cluster.Client, m)
	id, _ := ident.ParseRequestID(r.id("x"))
	var tags ident.Tags
	own.Tags(approval.Sign(m.Cluster().ID, id, r.key, "", sha256.Sum256([]byte("hi"))), &tags)
	var flat []byte
	for _, tag := range tags[:7] {
		flat = append(flat, tag[:]...)
	}
	tagged := func(message string, tags []byte) reply {
		body := strings.TrimSuffix(r.signBody(id.String(), []byte(message)), "}")
		return r.do("POST", "/v1/sign", body+`,"tags":"`+base64.StdEncoding.EncodeToString(tags)+`"}`)
	}
	r.auth = "Client " + credential.Make(m.Cluster().ID, own, m.Coordinator(1))
	r.wantRefusal(tagged("other", flat), 403, service.Denied, "")
	r.wantRefusal(tagged("hi", flat[1:]), 400, service.Invalid, "tags")
	r.wantSignature(tagged("hi", flat), []byte("hi"))

	stranger, _ := secret.NewClient(rand.Reader)
	theirs := credential.Make(m.Cluster().ID, approval.NewTagger(stranger, m), m.Coordinator(1))
	before := r.Calls.Load()
	for _, forged := range []string{
		r.auth[len("Client "):][:64] + theirs[64:],
		credential.Make(m.Cluster().ID, own, m.Coordinator(2)),
		strings.Repeat("0", 96),
	} {
		r.auth = "Client " + forged
		r.wantRefusal(tagged("hi", flat), 401, service.Denied, "")
	}
	if r.Calls.Load() != before {
		t.Error("a call was queued in another client's name")
	}
}

func FuzzHTTP(f *testing.F) {
	r := newRig(f)
	f.Add(r.signBody(r.id("x"), []byte("hi")), "limit=1", r.id("x"))
	f.Add(`{"labels":["a"],"group":"g"}`, "label=a&group=g&tags=aGk", "%/..")
	f.Fuzz(func(t *testing.T, body, query, id string) {
		r := *r
		r.TB = t
		values, _ := url.ParseQuery(query)
		for _, got := range []reply{
			r.do("POST", "/v1/sign", body), r.do("POST", "/v1/keys", body),
			r.get("/v1/keys?" + clipped(values.Encode())), r.get("/v1/requests/" + url.PathEscape(id[:min(len(id), 1000)])),
		} {
			if got.status >= 500 || (got.status == 200) != (got.Code == "") || (got.Code == "invalid") != (got.Field != "") {
				t.Errorf("got %d %s", got.status, got.body)
			}
		}
	})
}

func clipped(query string) string { return query[:min(len(query), 4000)] }
