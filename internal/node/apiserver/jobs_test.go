package apiserver_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// hi is a request for the message "hi", with further fields.
func (r *rig) hi(fields string) string {
	return fmt.Sprintf(`{%s"key":"%s","message":"aGk="}`, strings.TrimPrefix(fields+",", ","), r.key)
}

func (r *rig) wantIn(got reply, parts ...string) {
	r.Helper()
	for _, part := range parts {
		if !bytes.Contains(got.body, []byte(part)) {
			r.Errorf("want %s in %s", part, got.body)
		}
	}
}

func (r *rig) jobSpace() string {
	var got struct {
		Space string `json:"job_space"`
	}
	if err := json.Unmarshal(r.get("/v1/coordinator").body, &got); err != nil {
		r.Fatal(err)
	}
	return got.Space
}

func TestAJobHasOneSignatureInEveryCall(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	request := r.hi(`"job":"payout"`)
	r.wantRefusal(r.do("POST", "/v1/lookup", request), 404, service.NotFound, "")
	first := r.do("POST", "/v1/sign", request)
	r.wantSignature(first, []byte("hi"))
	signature, _ := json.Marshal(first.Signature)
	for path, body := range map[string]string{"/v1/sign": request, "/v1/lookup": request, "/v1/cancel": request, "/v1/sign/batch": `{"requests":[` + request + `]}`} {
		r.wantIn(r.do("POST", path, body), string(signature), `"job":"payout"`, first.RequestID)
		for _, changed := range []string{`"aGo="`, `"aGk=","path":"child"`} {
			r.wantIn(r.do("POST", path, strings.Replace(body, `"aGk="`, changed, 1)), `"code":"id_conflict"`, `"job":"payout"`)
		}
	}
	if got := r.do("POST", "/v1/lookup", `{"job":"payout"}`); !bytes.Equal(got.Signature, first.Signature) || got.Key != first.Key || bytes.Contains(got.body, []byte(`"message"`)) {
		t.Errorf("a lookup by name gave %s", got.body)
	}
	ctx, api := r.dial()
	if got, err := api.Sign(ctx, &pb.SignRequest{Job: new("payout"), Label: "first", Message: []byte("hi")}); !bytes.Equal(got.GetSignature(), first.Signature) {
		t.Errorf("gRPC gave %v and %v", got, err)
	}
	for _, header := range []string{"payout", `"payout"`} {
		r.http.Transport = withHeader{"Idempotency-Key", header}
		for _, path := range []string{"/v1/sign", "/v1/lookup", "/v1/cancel"} {
			r.wantIn(r.do("POST", path, r.hi("")), string(signature), `"job":"payout"`)
		}
	}
	if signs := r.Signs.Load(); signs != 1 {
		t.Errorf("the parties were asked to sign %d times", signs)
	}
}

func TestAMistakenJobSignsNothing(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	for fields, field := range map[string]string{
		`"job":""`: "job", `"job":null`: "job", `"job":7`: "job", `"job":"padded "`: "job", `"job":"\u0001a"`: "job",
		`"job":"` + strings.Repeat("n", 129) + `"`:   "job",
		`"job":"` + r.id("a") + `"`:                  "job",
		`"job":"a","request_id":"` + r.id("a") + `"`: "job",
		`"job_space":"` + r.jobSpace() + `"`:         "job",
		`"job":"a","job_space":""`:                   "job_space",
		`"job":"a","job_space":null`:                 "job_space",
		`"job":"a","approval":"AAAA"`:                "approval",
		`"job":"a","tags":"AAAA"`:                    "tags",
		`"job":"a","path":""`:                        "path",
	} {
		r.wantRefusal(r.do("POST", "/v1/sign", r.hi(fields)), 400, service.Invalid, field)
		r.wantIn(r.do("POST", "/v1/sign/batch", `{"requests":[`+r.hi(fields)+`]}`), `"field":"`+field+`"`)
	}
	r.wantRefusal(r.do("POST", "/v1/cancel", `{"job":"a"}`), 400, service.Invalid, "message")
	for _, damaged := range []string{"", r.id("a")[1:], "'" + r.id("a") + "'", r.cluster.Stamp().String()} {
		r.http.Transport = withHeader{"Idempotency-Key", damaged}
		r.wantRefusal(r.do("POST", "/v1/sign", r.hi("")), 400, service.Invalid, "request_id")
	}
	if calls := r.Calls.Load(); calls != 0 {
		t.Errorf("%d calls reached the parties", calls)
	}
}

func TestNoFieldOfALaterReleaseIsDropped(t *testing.T) {
	r := newRig(t)
	ctx, api := r.dial()
	request := &pb.SignRequest{Key: r.key.String(), Message: []byte("hi")}
	request.ProtoReflect().SetUnknown([]byte("\x7a\x01a"))
	_, alone := api.Sign(ctx, request)
	_, listed := api.SignBatch(ctx, &pb.SignBatchRequest{Requests: []*pb.SignRequest{request}})
	if got := fmt.Sprint(alone, listed); strings.Count(got, "upgrade this coordinator") != 2 {
		t.Errorf("got %s", got)
	}
}

func TestAGatewayWithNoStoreSaysWhatToSet(t *testing.T) {
	r := newRig(t)
	alone, spaced := r.do("POST", "/v1/sign", r.hi(`"job":"a"`)), r.do("POST", "/v1/sign", r.hi(`"job":"a","job_space":"some"`))
	r.wantRefusal(alone, 400, service.Invalid, "job")
	r.wantRefusal(spaced, 409, service.WrongJobSpace, "")
	r.wantIn(alone, "oncesig jobs init", "[jobs]")
	r.wantIn(spaced, "oncesig jobs init", "[jobs]")
	for _, body := range []string{`{"input":""}`, `{"batch_input":[{"input":""}]}`} {
		got := r.do("POST", "/v1/transit/sign/first", body)
		if r.wantIn(got, "oncesig jobs init", "[jobs]"); got.status != 400 || r.Calls.Load() > 0 {
			t.Errorf("Transit gave the status %d, after %d calls", got.status, r.Calls.Load())
		}
	}
	if space := r.jobSpace(); space != "" {
		t.Errorf("it has the job space %q", space)
	}
}

func TestEachRequestOfABatchStandsByItself(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	r.wantIn(r.do("POST", "/v1/cancel", r.hi(`"job":"unwanted"`)), `"outcome":"never_signed"`)
	rows := []string{
		r.hi(`"job":"a"`), r.hi(`"request_id":"` + r.id("a") + `"`), r.hi(`"job":"unwanted"`), r.hi(`"job":"b","mesage":""`),
		`{"job":"c","label":"absent","message":""}`, r.hi(`"request_id":7`), r.hi(`"job":"a"`),
	}
	var got struct {
		Results []struct {
			Job, Signature string
			Refusal        struct{ Code string }
		}
	}
	err := json.Unmarshal(r.do("POST", "/v1/sign/batch", `{"requests":[`+strings.Join(rows, ",")+`]}`).body, &got)
	var shown []string
	for _, result := range got.Results {
		shown = append(shown, fmt.Sprint(result.Job, ":", result.Refusal.Code, len(result.Signature)))
	}
	if strings.Join(shown, " ") != "a:88 :88 unwanted:cancelled0 b:invalid0 c:unknown_key0 :invalid0 a:88" || got.Results[0] != got.Results[6] {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestAGatewayRefusesAnotherJobSpace(t *testing.T) {
	jobs := apitest.NewJobStore()
	ours := newRig(t, jobs.In("ours"))
	request := ours.hi(`"job":"a","job_space":"` + ours.jobSpace() + `"`)
	for _, edit := range []func(*apiserver.Config){jobs.In("theirs"), apitest.NewJobStore().In("ours")} {
		other := rigOf(t, ours.cluster, edit)
		for _, path := range []string{"/v1/sign", "/v1/lookup", "/v1/cancel"} {
			other.wantRefusal(other.do("POST", path, request), 409, service.WrongJobSpace, "")
		}
		other.wantRefusal(other.do("POST", "/v1/lookup", `{"job":"a"}`), 404, service.NotFound, "")
	}
	ours.wantSignature(rigOf(t, ours.cluster, jobs.In("ours")).do("POST", "/v1/sign", request), []byte("hi"))
	ours.auth = "Bearer wrong"
	if space := ours.jobSpace(); space != "" {
		t.Errorf("a stranger was shown the job space %q", space)
	}
}

// frozenStore answers nobody.
type frozenStore struct{ *apitest.JobStore }

func (frozenStore) Swap(ctx context.Context, _ string, _ []store.Write) ([]store.Row, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAFrozenStoreGivesAPromptRetryAndDelaysNoRequestID(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		jobs := apitest.NewJobStore()
		r := rigOf(t, cluster, jobs.In("ours"), func(cfg *apiserver.Config) { cfg.Jobs = frozenStore{jobs} })
		began := time.Now()
		var callers sync.WaitGroup
		for i := range 90 {
			callers.Go(func() {
				path := []string{"/v1/sign", "/v1/lookup", "/v1/cancel"}[i%3]
				r.wantRefusal(r.do("POST", path, r.hi(fmt.Sprintf(`"job":"%d"`, i))), 503, service.Retry, "")
			})
		}
		synctest.Wait()
		r.wantSignature(r.sign(r.id("a"), nil), nil)
		signed := time.Since(began)
		callers.Wait()
		if refused := time.Since(began); signed > 10*time.Millisecond || refused > time.Second || r.Signs.Load() != 1 {
			t.Errorf("the ID took %v, the jobs took %v, and %d were signed", signed, refused, r.Signs.Load())
		}
	})
}

func TestJobsThatPileUpLeaveRoomForRequestIDs(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		jobs := apitest.NewJobStore()
		r := rigOf(t, cluster, jobs.In("ours"), func(cfg *apiserver.Config) {
			cfg.Jobs = frozenStore{jobs}
			cfg.Limits = apiserver.Limits{Memory: int64(config.MinCoordinatorMemory), Connections: 1000}
		})
		batch := func(n int, fields string) reply {
			return r.do("POST", "/v1/sign/batch", `{"requests":[`+strings.Repeat(r.hi(fields)+",", n-1)+r.hi(fields)+`]}`)
		}
		largest := `"job":"a"` + strings.Repeat(" ", 400)
		r.wantIn(batch(pb.MaxBatchCalls, largest), "too slow")
		var callers sync.WaitGroup
		for range 250 { // more than the whole room
			callers.Go(func() { r.wantIn(batch(50, `"job":"a"`), `"code":"retry"`) })
			synctest.Wait()
		}
		if got := batch(pb.MaxBatchCalls, ""); r.Signs.Load() != pb.MaxBatchCalls {
			t.Errorf("a batch with no jobs got %.200s", got.body)
		}
		callers.Wait()
		r.wantIn(batch(pb.MaxBatchCalls, largest), "too slow")
	})
}

func TestTransitUsesTheGatewaysGroupAndRepeatsItself(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"), func(cfg *apiserver.Config) { cfg.Tenant.DefaultGroup = "retail" })
	r.wantIn(r.do("POST", "/v1/transit/keys/till", `{"type":"ed25519"}`), `"name":"till"`)
	r.wantIn(r.do("POST", "/v1/keys", `{"labels":["safe"]}`), `"group":"retail"`)
	r.wantIn(r.get("/v1/keys?label=till"), `"group":"retail"`)
	r.wantIn(r.get("/v1/transit/keys/safe"), `"name":"safe"`)
	r.wantIn(r.do("LIST", "/v1/transit/keys", ""), `["safe","till"]`)
	r.wantIn(r.do("POST", "/v1/transit/sign/first", `{"input":""}`), "not found")
	signatures := map[string]bool{}
	for _, name := range []string{"till", "safe"} {
		for _, input := range []string{`{"input":""}`, `{"input":"aGk="}`} {
			var got struct{ Data struct{ Signature string } }
			if err := json.Unmarshal(r.do("POST", "/v1/transit/sign/"+name, input).body, &got); err != nil {
				t.Fatal(err)
			}
			signatures[got.Data.Signature] = true
			r.wantIn(r.do("POST", "/v1/transit/sign/"+name, `{"batch_input":[`+input+`]}`), got.Data.Signature)
		}
	}
	if len(signatures) != 4 || r.Signs.Load() != 4 {
		t.Errorf("%d signings gave %v", r.Signs.Load(), signatures)
	}
}

type failingStore struct {
	*apitest.JobStore
	failing atomic.Bool
}

func (s *failingStore) Failing() error {
	if s.failing.Load() {
		return store.ErrSlow
	}
	return nil
}

func TestVaultIsSealedWhileTheJobStoreFails(t *testing.T) {
	s := &failingStore{JobStore: apitest.NewJobStore()}
	r := newRig(t, s.In("ours"), func(cfg *apiserver.Config) { cfg.Jobs = s })
	for _, failing := range []bool{false, true, false} {
		s.failing.Store(failing)
		r.wantIn(r.get("/v1/sys/health"), fmt.Sprint(`"sealed":`, failing))
	}
	r.wantIn(newRig(t).get("/v1/sys/health"), `"sealed":true`)
}

func TestAJobsApprovalGoesWithEachOfItsIDsAndNoOther(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	m, mark := r.cluster.Manifest, approval.JobMark("payout")
	approver := approval.NewTagger(fixture.Seeded(200).Client, m)
	var want ident.Tags
	approver.Tags(approval.Second(ident.Client{1}, approval.Job(m.Cluster().ID, mark, r.key, "", sha256.Sum256([]byte("hi")))), &want)
	var doubted atomic.Bool
	r.Handle(func(call *service.Call) {
		switch {
		case call.Op != service.Sign:
			r.cluster.Serve(call)
		case call.Approval == nil || *call.Approval != want || approval.MarkOf(call.ID.Name) != mark:
			apitest.Refuse(service.Denied)(call)
		case !doubted.Swap(true):
			apitest.Doubt(7)(call)
		default:
			r.cluster.Serve(call)
		}
	})
	with := func(fields string, approval []byte) string {
		return r.hi(fmt.Sprintf(`%s,"approval":%q`, fields, base64.StdEncoding.EncodeToString(approval)))
	}
	r.wantRefusal(r.do("POST", "/v1/sign", r.hi(`"job":"payout"`)), 403, service.Denied, "")
	signed := r.do("POST", "/v1/sign", with(`"job":"payout"`, approver.ApproveJob(m, ident.Client{1}, "payout", r.key, "", []byte("hi"))))
	r.wantSignature(signed, []byte("hi"))

	var tags []byte
	for _, tag := range want[:len(m.Parties)] {
		tags = append(tags, tag[:]...)
	}
	r.wantRefusal(r.do("POST", "/v1/sign", with(fmt.Sprintf(`"request_id":%q`, r.id("job/again"+mark)), tags)), 400, service.Invalid, "request_id")
	r.wantRefusal(r.do("POST", "/v1/sign", with(`"job":"other"`, tags)), 400, service.Invalid, "approval")
}
