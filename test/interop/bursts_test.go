package interop_test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/testcluster"
)

const balancerIsBehind = `503 {"code":"retry","message":"the balancer is behind"}`

// crowded is a balancer with more calls under way than it allows when it is behind. They make keys,
// so it waits a minute for them. Its gateways are one stand-in, which never answers /silent.
type crowded struct {
	*balancer
	t *testing.T
}

func newCrowded(t *testing.T) crowded {
	const crowd = 150
	needHAProxy(t)
	var held atomic.Int32
	serve := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body) // the caller sees any failure
		if r.URL.Path == "/v1/keys" {
			held.Add(1)
		} else if r.URL.Path != "/silent" {
			return
		}
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	})
	gateway := httptest.NewUnstartedServer(serve)
	gateway.Config.ErrorLog = log.New(io.Discard, "", 0)
	gateway.StartTLS()
	t.Cleanup(gateway.Close)
	checks := httptest.NewServer(serve)
	t.Cleanup(checks.Close)
	address := gateway.Listener.Addr().String() + " port " + checks.URL[strings.LastIndexByte(checks.URL, ':')+1:]
	c := crowded{startBalancer(t, gateway, writePair(t, gateway), []string{address, address, address}), t}
	c.await("it listened", func() bool { return c.probe() == "200 " })

	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	for range crowd {
		calls.Go(func() {
			for t.Context().Err() == nil {
				c.post("/v1/keys", nil, 0)
			}
		})
	}
	c.await("the crowd was held", func() bool { return held.Load() >= crowd })
	return c
}

// post sends a body in chunks if its length is given as zero.
func (c crowded) post(path string, body io.Reader, length int64) string {
	request, _ := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+c.address+path, body)
	request.ContentLength = length
	caller := c.caller()
	defer caller.CloseIdleConnections()
	response, err := caller.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(text))
}

// probe makes a call that is never counted as late.
func (c crowded) probe() string { return c.post("/v1/transit/keys/probe", nil, 0) }

func (c crowded) await(what string, done func() bool) {
	for begun := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(begun) > testcluster.Patience {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestTheBalancersRefusalsDoNotProlongThemselves(t *testing.T) {
	t.Parallel()
	c := newCrowded(t)
	if got := c.post("/silent", nil, 0); !strings.Contains(got, `"retry"`) {
		t.Fatalf("a call that no gateway answers got %s", got)
	}
	if got := c.probe(); got != balancerIsBehind {
		t.Fatalf("after a late call, one more got %s", got)
	}
	c.await("the refusals ended", func() bool { return c.probe() == "200 " })
}

// poorLink gives 4 KiB at a time, and so takes 4 s for a body of 80 KiB.
type poorLink struct{ io.Reader }

func (l poorLink) Read(p []byte) (int, error) {
	time.Sleep(200 * time.Millisecond)
	return l.Reader.Read(p[:min(len(p), 4<<10)])
}

func TestASlowUploadDoesNotPutTheBalancerBehind(t *testing.T) {
	t.Parallel()
	const size = 80 << 10
	c := newCrowded(t)
	var uploads sync.WaitGroup
	for _, length := range []int64{size, 0} {
		uploads.Go(func() { c.post("/v1/sign", poorLink{strings.NewReader(strings.Repeat("a", size))}, length) })
	}
	uploads.Wait()
	if got := c.probe(); got != "200 " {
		t.Errorf("the next call got %s", got)
	}
}
