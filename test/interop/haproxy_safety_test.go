package interop_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/testcluster"
)

// steadyChecks are edits with which a busy machine takes no gateway out.
var steadyChecks = []string{"timeout check 100ms", "timeout check 60s", "inter 100ms", "inter 60s", "timeout check 2s", "timeout check 60s", "inter 1s", "inter 60s"}

func TestTheBalancerSendsARequestWithNoNameOnce(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	var arrivals sync.Map // of the header Case, to an *atomic.Int32
	b := balanceOver(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		count, known := arrivals.Load(r.Header.Get("Case"))
		if !known {
			return
		}
		count.(*atomic.Int32).Add(1)
		switch r.Header.Get("Fault") {
		case "dies":
			panic(http.ErrAbortHandler)
		case "hangs":
			<-r.Context().Done()
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}, steadyChecks...)
	caller := b.caller()
	b.warm(t, caller)
	send := func(fault, path, body string, headers ...string) int32 {
		count, name := new(atomic.Int32), fmt.Sprint(time.Now().UnixNano())
		arrivals.Store(name, count)
		if got := b.post(caller, path, body, append(headers, "Case", name, "Fault", fault)...); !strings.HasPrefix(got, "50") {
			t.Errorf("%.200s got %s", body, got)
		}
		return count.Load()
	}
	const one, batch = "/v1/sign", "/v1/sign/batch"
	const bare, job, id = `{"label":"job","message":""}`, `{"job" : "{a}","label":"k"}`, "{\n \"label\": \"k\",\n \"requestId\": \"a\"\n}"
	rows := func(rows ...string) string { return `{"requests": [` + strings.Join(rows, ", ") + "]}\n" }

	for _, c := range [][]string{
		{one, job}, {one, id}, {one, `{"request_id":"a"}`}, {one, bare, "Idempotency-Key", "a"}, {one, bare, "X-Idempotency-Key", "a"},
		{batch, rows(job, id, job)}, {"/v1/transit/sign/k", `{"input":""}`}, {"/v1/lookup", bare},
	} {
		b.await(t, fmt.Sprint(c, " was sent to each gateway"), func() bool {
			return b.post(caller, one, job) == "200 " && send("refuses", c[0], c[1], c[2:]...) == 3 // the first ends any slow spell
		})
	}
	for _, c := range [][2]string{
		{one, bare}, {"/v1/%73ign", bare}, {one, `{"label":"\"job\":","path":"request_id"}`},
		{batch, rows(bare)}, {batch, rows(job, bare)}, {batch, rows(bare, id)}, {batch, rows(id, `{"label":"}{"}`, job)},
		{batch, rows(strings.Repeat(id+",", 250)+id, bare)}, {batch, rows(strings.Repeat(id+",", 410)+id, bare)},
	} {
		for _, fault := range []string{"refuses", "dies"} {
			if n := send(fault, c[0], c[1]); n != 1 {
				t.Errorf("%.200s went to %d gateways, when each %s", c[1], n, fault)
			}
		}
	}
	if n := send("hangs", one, bare); n != 1 {
		t.Errorf("it went to %d gateways, when each hangs", n)
	}
}

// The stand-in's certificate is for *.example.com. Since 3.3, HAProxy would check it against the caller's Host.
func TestTheBalancerChecksEachGatewaysName(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	var names, connections sync.Map
	b := balanceOver(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.TLS != nil {
			names.Store(r.TLS.ServerName, true)
			connections.Store(r.RemoteAddr, true)
		}
	}, append([]string{"server c3.example.com", "server c3.example.org"}, steadyChecks...)...)
	for range 3 {
		b.warm(t, b.caller())
	}
	for name := range names.Range {
		if name != "c1.example.com" && name != "c2.example.com" {
			t.Errorf("a call was sent under the name %q", name)
		}
	}
	count := 0
	for range connections.Range {
		count++
	}
	if count > 30 {
		t.Errorf("60 calls made %d handshakes", count)
	}
}

func TestASecondBalancerCannotShareTheLocalPorts(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	b := balanceOver(t, func(http.ResponseWriter, *http.Request) {})
	b.warm(t, b.caller())
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
	defer cancel()
	said, _ := exec.CommandContext(ctx, "haproxy", "-db", "-f", b.config).CombinedOutput()
	if !regexp.MustCompile(`frontend tries: .*cannot bind`).Match(said) {
		t.Errorf("the second said %s", said)
	}
}

// Each call has a connection of its own, so any moment with no listener shows.
func TestAReloadOfTheBalancerRefusesNoConnection(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	b := balanceOver(t, func(http.ResponseWriter, *http.Request) {},
		"    maxconn 12000\n", "    http-after-response set-header Process %pid\n")
	b.warm(t, b.caller())
	caller := b.caller()
	caller.Transport.(*http.Transport).DisableKeepAlives = true
	processes, asked := map[string]bool{}, time.Time{}
	b.await(t, "three more processes had served", func() bool {
		if time.Since(asked) > time.Second/2 {
			_ = b.process.Signal(syscall.SIGUSR2) // the count of processes shows that it came
			asked = time.Now()
		}
		for range 10 {
			response, err := caller.Get("https://" + b.address)
			if err != nil {
				t.Fatal(err)
			}
			_ = response.Body.Close()
			if response.StatusCode == http.StatusOK {
				processes[response.Header.Get("Process")] = true
			}
		}
		return len(processes) > 3
	})
}

func TestTheBalancerLogsFailuresAndNoToken(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	const token = "9f2c41d07be35a68c1f4e09d3b7a5286"
	// It would warn, and rightly, if this machine gave it too few descriptors.
	b := balanceOver(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}, append([]string{"maxconn 24000", "maxconn 400", "    maxconn 12000\n", ""}, steadyChecks...)...)
	caller := b.caller()
	b.warm(t, caller)
	if said := b.logged(); strings.Contains(said, "WARNING") || strings.Contains(said, "ALERT") || strings.Contains(said, "status=200") {
		t.Error("it had something to say of its start, or of calls that succeeded")
	}
	for _, path := range []string{"/v1/" + token, "/v1/auth/token/lookup/" + token, "/v1/sign?token=" + token} {
		b.post(caller, path, `{"request_id":"`+token+`"}`, "Authorization", "Bearer "+token, "X-Vault-Token", token, "traceparent", token)
	}
	const parent = "00-0123456789abcdef0123456789abcdef-0123456789abcdef-01"
	b.post(caller, "/v1/lookup", "{}", "Authorization", "any", "traceparent", parent+" forged=1")
	b.await(t, "it logged a traceparent", func() bool { return strings.Contains(b.logged(), " traceparent="+parent+"\n") })
	b.await(t, "it logged the last", func() bool { return strings.Contains(b.logged(), ".example.com call=sign status=503 end=-- resent=+2") })
	if strings.Contains(b.logged(), token[:16]) {
		t.Error("a token is in the log")
	}
	b.awaitState(t, "UP", 1, "quick", "jobs", "running")
	if got := b.post(caller, "/metrics", ""); got != "200 " {
		t.Errorf("a caller got statistics: %.100s", got)
	}
}

func TestTheBalancerWaitsForAFreezeOnSlowParties(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	b := balanceOver(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/") {
			time.Sleep(2 * time.Second)
		}
	})
	b.warm(t, b.caller())
	var calls sync.WaitGroup
	for _, path := range []string{"/v1/freeze", "/v1/thaw", "/v1/frozen", "/v1/imports"} {
		calls.Go(func() {
			if got := b.post(b.caller(), path, "{}"); got != "200 " {
				t.Errorf("%s got %s", path, got)
			}
		})
	}
	calls.Wait()
}
