package interop_test

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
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

// A reload depends on this. Otherwise the old process must first close its listeners, with the callers that wait there.
func TestASecondBalancerCanStartBesideTheFirst(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	b := balanceOver(t, func(http.ResponseWriter, *http.Request) {})
	b.warm(t, b.caller())
	// The second has the same listeners, and after them one of its own.
	own, more := fmt.Sprint("127.0.0.1:", netip.MustParseAddrPort(b.address).Port()+3), filepath.Join(t.TempDir(), "own.cfg")
	if err := os.WriteFile(more, []byte("frontend own\n bind "+own+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	second := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", b.config, "-f", more)
	second.Stderr = t.Output()
	if err := second.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = second.Wait() })
	for begun := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		response, err := b.caller().Get("http://" + own)
		if err == nil {
			_ = response.Body.Close()
			return
		}
		if time.Since(begun) > testcluster.Patience {
			t.Fatal(err)
		}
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
