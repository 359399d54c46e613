package interop_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/testcluster"
)

// The worker's own timeout would end the first try, so it must get its stamp elsewhere before that.
func TestTheTypeScriptWorkerDoesNotWaitForAFrozenCoordinator(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	s := newShell(t, cluster)
	worker := workers["typescript"](s)
	var waiting atomic.Int32
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		waiting.Add(1)
		defer waiting.Add(-1)
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer frozen.Close()
	target, _ := url.Parse(cluster.Coordinators[0].URL())
	var overtook atomic.Bool
	sound := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		time.Sleep(50 * time.Millisecond) // for a try that has been given up to end
		overtook.CompareAndSwap(false, waiting.Load() > 0)
		r.SetURL(target)
	}})
	defer sound.Close()
	s.env = append(s.env, "ONCESIG_URL="+frozen.URL+","+sound.URL)
	key := cluster.Keys[0].ID
	if s.wantValid(key, "pay 5", s.run("", append(worker, key.String(), s.write("job", "pay 5"))...)); !overtook.Load() {
		t.Error("the worker asked the second coordinator only once it had given up on the first")
	}
}
