package interop_test

import (
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/testcluster"
)

func TestTheGoWorkerGetsPastAnIDInDoubt(t *testing.T) {
	t.Parallel()
	s, cluster := shell{T: t, dir: t.TempDir()}, apitest.NewCluster(t)
	co, key := cluster.Start(t, 1), client.KeyID(cluster.Key(client.DefaultGroup, "first").ID)
	worker := slices.Concat([]string{"env", "PATIENCE=1", "ONCESIG_URL=" + co.URL, "ONCESIG_TOKEN=" + apitest.Token}, s.goWorker(), []string{key.String()})
	for name, doubted := range map[string][]service.Op{"provable": {service.Sign}, "unprovable": {service.Sign, service.Cancel}} {
		first := cluster.Stamp().String() + "." + name
		var cancelled atomic.Bool
		co.Handle(func(call *service.Call) {
			if call.ID.String() == first && call.Op == service.Cancel {
				cancelled.Store(true)
			}
			if call.ID.String() == first && slices.Contains(doubted, call.Op) {
				apitest.Doubt(7)(call)
			} else {
				cluster.Serve(call)
			}
		})
		job := s.write(name, "pay 5")
		s.write(name+".id1", first)
		signature := strings.TrimSpace(s.run("", append(worker, job)...))
		second, err := os.ReadFile(job + ".id2")
		published, _ := cluster.Published(string(second))
		if signature != base64.StdEncoding.EncodeToString(published[:]) || !cancelled.Load() {
			t.Errorf("%s: got %s under %q, %v; the first ID was cancelled: %v", name, signature, second, err, cancelled.Load())
		}
	}
}

// front stands before a server, and passes on each request that intercept does not answer.
func (p *payments) front(server string, intercept func(w http.ResponseWriter, path, body string) bool) string {
	target, err := url.Parse(server)
	p.cluster.Must(err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(strings.NewReader(string(body)))
		if !intercept(w, r.URL.Path, string(body)) {
			proxy.ServeHTTP(w, r)
		}
	}))
	p.Cleanup(front.Close)
	return front.URL
}

func TestTheSolanaExampleEndsAJobThatNobodyAnswersFor(t *testing.T) {
	t.Parallel()
	p := startPayments(t)
	p.fails(p.work("unsent", shop, "stored"), "crashed")
	p.fails(p.work("unpaid", shop, "signed"), "crashed")
	p.fails(p.work("paid", shop, "signed"), "crashed")
	// Its worker never stored this signature, but someone else who saw it broadcasts it.
	paid := p.draft("paid")
	signature, err := base64.StdEncoding.DecodeString(strings.TrimSpace(p.run("", testcluster.Binary(t), "lookup", "--job", paid.ID)))
	p.cluster.Must(err)
	p.rpc("sendTransaction", slices.Concat([]byte{1}, signature, paid.Message))
	p.rpc("expire")

	// This node turns away every fortieth call for a block, so no search passes without waiting.
	var blocks atomic.Int64
	limited := p.front(p.chain, func(w http.ResponseWriter, _, body string) bool {
		if !strings.Contains(body, `"getBlock"`) || blocks.Add(1)%40 != 0 {
			return false
		}
		w.Header().Set("Retry-After", "0.01")
		w.WriteHeader(http.StatusTooManyRequests)
		return true
	})
	p.cluster.Must(p.workAt(limited, "unsent", shop, ""))
	p.wantPayouts("a node with a rate limit", 2)

	doubting := p.front(p.cluster.Coordinators[0].URL(), func(w http.ResponseWriter, path, body string) bool {
		if path != "/v1/cancel" {
			return false
		}
		var request struct{ Job, Key string }
		_ = json.Unmarshal([]byte(body), &request)
		_ = json.NewEncoder(w).Encode(map[string]any{"job": request.Job, "key": request.Key, "outcome": "withdrawn"})
		return true
	})
	for _, job := range []string{"paid", "unpaid"} {
		p.run("", "env", "ONCESIG_URL="+doubting, "APPROVER_URL="+p.approver, "SOLANA_URL="+p.chain, "node", p.program("worker"), filepath.Join(p.dir, job))
	}
	p.wantPayouts("cancels that prove nothing", 3)
}
