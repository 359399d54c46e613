package interop_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/testcluster"
)

// Left to itself, HAProxy closes a caller's used connection, with no reply, in each of these cases.
func TestTheBalancerAnswersEveryCallThatItGivesUp(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	for name, c := range map[string]struct {
		path string
		size int
	}{
		"the last gateways fail their checks while one holds the call":   {"/hold", 100},
		"they do so while one holds a large call that can be sent again": {"/hold", 10_000},
		"a gateway dies at every try":                                    {"/die", 100},
		"a gateway dies under a call too large to send again":            {"/die", 100_000},
	} {
		t.Run(name, func(t *testing.T) {
			var unready atomic.Bool
			b := balanceOver(t, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				switch {
				case r.URL.Path == "/readyz" && unready.Load():
					w.WriteHeader(http.StatusServiceUnavailable)
				case r.URL.Path == "/hold":
					unready.Store(true)
					<-r.Context().Done()
				case r.URL.Path == "/die":
					panic(http.ErrAbortHandler)
				}
			})
			caller := b.caller()
			b.warm(t, caller)
			if got := b.post(caller, c.path, strings.Repeat("x", c.size)); !strings.Contains(got, `{"code":"retry"`) {
				t.Error("it got ", got)
			}
		})
	}
}

// warm leaves a used connection to the caller, and one to each gateway.
func (b *balancer) warm(t *testing.T, caller *http.Client) {
	for served, begun := 0, time.Now(); served < 20; time.Sleep(10 * time.Millisecond) {
		if got := b.post(caller, "/warm", ""); got == "200 " {
			served++
		} else if time.Since(begun) > testcluster.Patience {
			t.Fatal(got)
		}
	}
}

func TestTheBalancerWaitsForAnUploadThatStalls(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	b := balanceOver(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }, steadyChecks...)
	caller := b.caller()
	b.warm(t, caller)
	for _, length := range []int64{30_000, -1} { // the latter is sent in chunks
		body, sending := io.Pipe()
		go func() {
			_, _ = sending.Write(make([]byte, 25_000))
			time.Sleep(1500 * time.Millisecond)
			_, _ = sending.Write(make([]byte, 5000))
			_ = sending.Close()
		}()
		request, _ := http.NewRequest(http.MethodPost, "https://"+b.address+"/v1/sign/batch", body)
		request.ContentLength = length
		response, err := caller.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Errorf("with the length %d, it got %s", length, response.Status)
		}
	}
}

func TestTheBalancerTakesABodyThatItCannotReadForAJob(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	b := balanceOver(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }, steadyChecks...)
	caller := b.caller()
	b.warm(t, caller)
	b.post(caller, "/v1/sign", `{"message":"`+strings.Repeat("A", 30_000)+`","job":"last"}`)
	if !slices.ContainsFunc([]int{1, 2, 3}, func(gateway int) bool { return b.metric("sessions_total", "jobs", gateway, "") == "1" }) {
		t.Error("it went to a gateway whose store is not checked")
	}
}
