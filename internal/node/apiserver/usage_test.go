package apiserver_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/mark"
)

const secondToken, othersToken = "the-second-token", "the-token-of-another-client"

// limit gives the rig's client two tokens and a rate limit, beside another client that has none.
func (r *rig) limit(rate int, namespace string) {
	tenant := apiserver.Tenant{Namespace: namespace}
	r.Server.SetBearers([]apiserver.Bearer{
		{Token: apitest.Token, Client: r.cluster.Client, Tenant: tenant, RateLimit: rate},
		{Token: secondToken, Client: r.cluster.Client, Tenant: tenant},
		{Token: othersToken, Client: fixture.Seeded(200).Client},
	})
}

func (r *rig) signMany(n int) reply {
	return r.do("POST", "/v1/sign/batch", `{"requests":[`+strings.Join(slices.Repeat([]string{r.hi("")}, n), ",")+`]}`)
}

func (r *rig) usage() service.Usage { return r.Server.Usage()[r.cluster.Client.ID()] }

func TestAFloodGetsItsRateAndNoMore(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster)
		r.limit(10, "")
		statuses := map[int]uint64{}
		began := time.Now()
		for i := range 500 {
			r.auth = "Bearer " + []string{apitest.Token, secondToken}[i%2]
			statuses[r.do("POST", "/v1/sign", r.hi("")).status]++
			r.limit(10, "") // a reload gives nothing back
			time.Sleep(10 * time.Millisecond)
		}
		due := uint64(10 * (1 + time.Since(began).Seconds()))
		if signed := statuses[200]; signed < due-1 || signed > due+1 || signed+statuses[429] != 500 {
			t.Errorf("got %v, where %d were due", statuses, due)
		}
		if want := (service.Usage{Requests: statuses[200], Signatures: statuses[200], Limited: statuses[429]}); r.usage() != want {
			t.Errorf("the usage is %+v, not %+v", r.usage(), want)
		}
	})
}

func TestARateLimitCoversEveryCallThatReachesTheParties(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, apitest.NewJobStore().In("ours"))
		r.limit(1, "ours")
		stream := r.open()
		r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(1, "a", 7)}})
		r.answers(stream, 1)
		time.Sleep(time.Second)
		r.wantSignature(r.do("POST", "/v1/sign", r.hi(`"job":"j"`)), []byte("hi"))
		time.Sleep(time.Second)
		if got := r.signMany(50); strings.Count(string(got.body), `"signature":"`) != 50 || r.usage().Signatures != 52 {
			t.Fatalf("a batch that is larger than the limit got %.200s, and the usage is %+v", got.body, r.usage())
		}

		calls := r.Calls.Load()
		byID, byJob := r.hi(fmt.Sprintf(`"request_id":%q`, r.id("b"))), r.hi(`"job":"j"`)
		for _, c := range [][3]string{
			{"POST", "sign", byID}, {"POST", "lookup", byID}, {"POST", "cancel", byID}, {"POST", "sign/batch", `{"requests":[` + byID + `]}`},
			{"POST", "sign", byJob}, {"POST", "lookup", byJob}, {"POST", "cancel", byJob}, {"POST", "sign/batch", `{"requests":[` + byJob + `]}`},
			{"POST", "sign", `{"label":"none","message":""}`}, {"GET", "requests/" + r.id("a")},
			{"GET", "keys"}, {"GET", "keys/" + r.key.String()}, {"POST", "keys", `{"labels":["new"]}`},
			{"POST", "transit/sign/first", `{"input":""}`}, {"POST", "transit/sign/none", `{"input":""}`}, {"GET", "transit/keys/first"},
		} {
			if got := r.do(c[0], "/v1/"+c[1], c[2]); !strings.Contains(string(got.body), "over its limit of 1 ") {
				t.Errorf("%v got %d %s", c, got.status, got.body)
			}
		}
		if r.Calls.Load() != calls {
			t.Error("a refused call reached the parties")
		}
		r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(2, "b", 8), r.tried(3, "a", 7)}})
		if got := r.answers(stream, 2); got[2].Refusal.GetCode() != "retry" || got[3].Refusal.GetCode() != "retry" {
			t.Errorf("a call and a repeat got %v", got)
		}
		r.auth = "Bearer " + othersToken
		r.wantRefusal(r.do("POST", "/v1/sign", byID), 403, service.Denied, "")

		r.auth = "Bearer " + apitest.Token
		r.limit(2, "ours")
		r.wantSignature(r.do("POST", "/v1/sign", byID), []byte("hi"))
		r.send(stream, &pb.CallBatch{Calls: []*pb.Call{r.tried(4, "c", 9)}})
		if got := r.answers(stream, 1); got[4].Refusal != nil {
			t.Errorf("once the limit was raised, the stream got %v", got)
		}
	})
}

func TestACallIsChargedOnceHoweverItNamesItsKeys(t *testing.T) {
	byLabel := `{"label":"first","message":""}`
	for name, c := range map[string]struct {
		path, body string
		charge     uint64
	}{
		"a batch":                 {"sign/batch", `{"requests":[` + strings.Repeat(byLabel+",", 4) + byLabel + `]}`, 5},
		"a job":                   {"sign", `{"job":"j","label":"first","message":""}`, 1},
		"a freeze":                {"freeze", `{"keys":[{"label":"first"}]}`, 1},
		"a child's freezes":       {"frozen", `{"keys":[{"label":"first","path":"a"}]}`, 1},
		"Transit":                 {"transit/sign/first", `{"input":""}`, 1},
		"Transit without the key": {"transit/sign/none", `{"input":""}`, 1},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
				r := rigOf(t, cluster, apitest.NewJobStore().In("ours"))
				r.limit(1, "ours")
				got := r.do("POST", "/v1/"+c.path, c.body)
				if usage := r.usage(); usage.Requests != c.charge || usage.Limited != 0 {
					t.Errorf("the usage is %+v, and the reply %.200s", usage, got.body)
				}
			})
		})
	}
}

// twoPages ends a listing with an empty page.
type twoPages struct{ service.Keys }

func (k twoPages) List(ctx context.Context, r service.ListKeys, a service.Approval) (service.KeyPage, error) {
	if r.Cursor != "" {
		return service.KeyPage{}, nil
	}
	page, err := k.Keys.List(ctx, r, a)
	page.Next = "more"
	return page, err
}

func TestVaultsListingIsChargedOnce(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Keys = twoPages{cluster} })
		r.limit(1, "")
		if got := r.get("/v1/transit/keys?list=true"); got.status != 200 || r.usage().Requests != 1 {
			t.Errorf("the usage is %+v, and the reply %.200s", r.usage(), got.body)
		}
	})
}

func TestATokenWhoseFileCannotBeReadGetsRetry(t *testing.T) {
	r := newRig(t)
	r.Server.SetBearers([]apiserver.Bearer{{Token: apitest.Token, Client: r.cluster.Client, Unsure: true}})
	r.wantRefusal(r.sign(r.id("x"), nil), 503, service.Retry, "")
	r.Server.SetBearers([]apiserver.Bearer{{Token: apitest.Token, Client: r.cluster.Client}})
	r.wantSignature(r.sign(r.id("x"), nil), nil)
}

type noMarks struct{ service.Poller }

func (noMarks) Relay(context.Context, mark.Store, []mark.Signed) ([]mark.Tagged, error) {
	return nil, nil
}

func TestARequestPaysForItsJobStoresPollsAndNoMore(t *testing.T) {
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, func(cfg *apiserver.Config) { cfg.Poller = noMarks{} })
		r.limit(10, "")
		poll := func() int { return r.do("POST", "/v1/may-sign", `{"store":"`+strings.Repeat("A", 43)+`="}`).status }
		for job := range 50 {
			if got := []int{r.do("POST", "/v1/sign", r.hi("")).status, poll(), poll(), poll(), poll()}; slices.Max(got) != 200 {
				t.Fatalf("job %d got %v", job, got)
			}
			time.Sleep(100 * time.Millisecond)
		}
		for polls := 0; poll() == 200; polls++ {
			if polls > 100 {
				t.Fatal("polls alone have no limit")
			}
		}
	})
}
