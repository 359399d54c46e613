package apiserver_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/protocol/service"
)

type listedJob struct {
	Job, Ended, Outcome, Key string
	Signature                []byte
}

// listJobs follows pages of two.
func (r *rig) listJobs(query string) (all []listedJob, summary string) {
	r.Helper()
	for cursor := ""; ; {
		got := r.get("/v1/jobs?limit=2&cursor=" + cursor + "&" + query)
		var page struct{ Jobs []listedJob }
		if err := json.Unmarshal(got.body, &page); err != nil || got.status != 200 || len(page.Jobs) > 2 {
			r.Fatalf("%s got %s", query, got.body)
		}
		for _, job := range page.Jobs {
			all, summary = append(all, job), summary+fmt.Sprintf("%s=%s ", job.Job, job.Outcome)
		}
		if cursor = got.Next; cursor == "" {
			return all, summary
		}
	}
}

// deniedKey has the parties refuse every question about one key.
type deniedKey struct {
	service.Keys
	key *ident.Key
	no  *service.Refusal
}

func (d deniedKey) FindAll(ctx context.Context, r service.FindKeys, a service.Approval) ([]service.Finding, error) {
	found, err := d.Keys.FindAll(ctx, r, a)
	for i := range found {
		if found[i].Key.ID == *d.key {
			found[i].Refusal = d.no
		}
	}
	return found, err
}

func TestJobsAreListedByKeyAndByTime(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		denied, no := new(ident.Key), &service.Refusal{Code: service.Denied, Message: "no"}
		r := rigOf(t, cluster, apitest.NewJobStore().In("ours"), func(cfg *apiserver.Config) { cfg.Keys = deniedKey{cfg.Keys, denied, no} })
		second := cluster.Key("default", "second").ID
		const odd = `'); -- "é"`
		first := r.do("POST", "/v1/sign", r.hi(fmt.Sprintf(`"job":%q`, odd)))
		for _, call := range [][2]string{
			{"sign", r.hi(`"job":"child","path":"7"`)}, {"cancel", r.hi(`"job":"unwanted"`)},
			{"sign", `{"job":"other","label":"second","message":""}`}, {"transit/sign/first", `{"input":"aGk="}`},
		} {
			time.Sleep(time.Second)
			r.do("POST", "/v1/"+call[0], call[1])
		}
		all, _ := r.listJobs("")
		if len(all) != 5 || !slices.Equal(all[0].Signature, first.Signature) || len(all[2].Signature) > 0 {
			t.Fatalf("got %v", all)
		}
		want := func(query, want string) {
			t.Helper()
			if _, got := r.listJobs(query); got != want {
				t.Errorf("%s gave %q", query, got)
			}
		}
		want("label=first", odd+"=signed child=signed unwanted=never_signed =signed ")
		want("path=7&key="+r.key.String(), "child=signed ")
		want("label=first&path=8", "")
		span := "since=" + url.QueryEscape(all[1].Ended) + "&until=" + url.QueryEscape(all[4].Ended)
		want(span, "child=signed unwanted=never_signed other=signed ")

		*denied = second
		want(span, "child=signed unwanted=never_signed other=denied ")
		if all, _ := r.listJobs(""); all[3].Key != "" || len(all[3].Signature) > 0 {
			t.Errorf("a denied job shows %v", all[3])
		}
		r.wantRefusal(r.get("/v1/jobs?key="+second.String()), 403, service.Denied, "")
		no.Code = service.Retry
		r.wantRefusal(r.get("/v1/jobs"), 503, service.Retry, "")
	})
}

func TestAMistakenListingIsRefusedByName(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	for query, field := range map[string]string{
		"key=": "key", "key=abc": "key", "label=": "label", "label=first&key=" + r.key.String(): "label", "group=default": "group",
		"label=first&group=": "group", "path=7": "path", "label=first&path=": "path", "since=": "since", "since=yesterday": "since",
		"until=2027-01-31T14:05:00+01:00": "until", "since=2027-01-31&until=2027-01-31": "until", "limit=-1": "limit", "limit=1001": "limit",
		"cursor=!": "cursor", "cursor=AAAA": "cursor", "cursor=" + strings.Repeat("_", 16): "cursor", "customer=7": "customer", "job_space=": "job_space",
	} {
		r.wantRefusal(r.get("/v1/jobs?"+query), 400, service.Invalid, field)
	}
	r.wantRefusal(r.get("/v1/jobs?label=absent"), 404, service.UnknownKey, "")
	r.wantRefusal(r.get("/v1/jobs?key="+ident.Key{1}.String()), 404, service.UnknownKey, "")
	r.wantRefusal(r.get("/v1/jobs?job_space=other"), 409, service.WrongJobSpace, "")
	r.wantIn(newRig(t).get("/v1/jobs"), "oncesig jobs init")
}

// A new method is refused until it is listed as one that reads.
func TestATokenThatMayOnlyReadChangesNothing(t *testing.T) {
	cluster, shared := apitest.NewCluster(t), apitest.NewJobStore()
	writer := rigOf(t, cluster, shared.In("ours"))
	r := rigOf(t, cluster, shared.In("ours"), func(cfg *apiserver.Config) { cfg.Tenant.ReadOnly = true })
	signed := writer.do("POST", "/v1/sign", r.hi(`"job":"paid"`))
	if _, got := r.listJobs("label=first"); got != "paid=signed " {
		t.Errorf("it lists %q", got)
	}
	r.wantSignature(r.do("POST", "/v1/lookup", r.hi(`"job":"paid"`)), []byte("hi"))
	r.wantIn(r.get("/v1/requests/"+url.PathEscape(signed.RequestID)), `"signature"`)
	for path, body := range map[string]string{
		"sign": r.hi(`"job":"new"`), "sign/batch": `{"requests":[` + r.hi("") + `]}`, "cancel": r.hi(`"job":"new"`), "keys": `{"labels":["new"]}`,
		"transit/sign/first": `{"input":""}`, "transit/keys/new": `{}`,
	} {
		if got := r.do("POST", "/v1/"+path, body); got.status != 403 {
			t.Errorf("%s got %s", path, got.body)
		}
	}
	for _, path := range []string{"transit/keys?list=true", "transit/keys/first", "auth/token/lookup-self"} {
		r.wantIn(r.get("/v1/"+path), `"data"`)
	}
	r.wantIn(r.do("POST", "/v1/transit/verify/first", `{"input":"","signature":"vault:v1:`+strings.Repeat("A", 86)+`=="}`), `"valid":false`)
	stream, call := r.open(), &pb.Call{Key: r.key.String(), RequestId: r.id("a")}
	if err := stream.Send(&pb.CallBatch{Calls: []*pb.Call{call, call}}); err != nil {
		t.Fatal(err)
	}
	if got := r.next(stream).Answers; len(got) != 2 || got[0].GetRefusal().GetCode() != "denied" || got[1].GetRefusal().GetCode() != "denied" {
		t.Errorf("a stream got %v", got)
	}

	conn, err := grpc.NewClient(r.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", r.auth)
	for _, method := range pb.Signer_ServiceDesc.Methods {
		name := method.MethodName
		reads := slices.ContainsFunc([]string{"Get", "List", "Lookup", "MaySign", "VouchKeys"}, func(verb string) bool { return strings.HasPrefix(name, verb) })
		err := conn.Invoke(ctx, "/"+pb.Signer_ServiceDesc.ServiceName+"/"+name, new(emptypb.Empty), new(emptypb.Empty))
		if (status.Code(err) == codes.PermissionDenied) == reads {
			t.Errorf("%s got %v", name, err)
		}
	}
	if keys, _ := cluster.Counts(); keys != 1 || r.Signs.Load() > 0 {
		t.Errorf("there are %d keys, and it asked for %d signatures", keys, r.Signs.Load())
	}
}

type unwitnessedStore struct{ jobs.Store }

func (unwitnessedStore) Show(context.Context) (<-chan struct{}, error) {
	return nil, errors.ErrUnsupported
}

func TestNoListingIsGivenFromAStoreThatIsNotWitnessed(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"), func(cfg *apiserver.Config) { cfg.Jobs = unwitnessedStore{cfg.Jobs} })
	r.wantRefusal(r.get("/v1/jobs"), 503, service.Retry, "")
}

type unheardStore struct{ jobs.Store }

func (unheardStore) Refresh(context.Context) error { return errors.ErrUnsupported }

func TestAGatewayWithNoRoomIsUnready(t *testing.T) {
	r := newRig(t, apitest.NewJobStore().In("ours"))
	for _, roomless := range []bool{true, false} {
		r.Server.SetRoomless(roomless)
		if ready, vault := r.get("/readyz"), r.get("/v1/sys/health"); (ready.status != 200) != roomless || (vault.status != 200) != roomless {
			t.Errorf("with no room (%t), it says %s and %s", roomless, ready.body, vault.body)
		}
	}
}

func TestTheStatusSaysWhyEveryJobFails(t *testing.T) {
	revoked := newRig(t, apitest.NewJobStore().In("ours"))
	if got := revoked.get("/v1/status"); strings.Contains(string(got.body), "jobs_failing") {
		t.Errorf("a sound gateway says %s", got.body)
	}
	revoked.Server.SetRevoked(true)
	revoked.wantIn(revoked.get("/v1/status"), `"jobs_failing":"the parties have accepted no client`)
	unheard := newRig(t, apitest.NewJobStore().In("ours"), func(cfg *apiserver.Config) { cfg.Jobs = unheardStore{cfg.Jobs} })
	unheard.wantIn(unheard.get("/v1/status"), `"jobs_failing":"too few parties witness`)
}
