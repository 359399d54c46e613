package interop_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/internal/testing/testcluster"
)

// balancer is HAProxy with the shipped configuration.
type balancer struct {
	address string
	trust   *tls.Config
	config  string
	stats   string // its URL
	log     string // the file of all that it prints
	process *os.Process
}

func needHAProxy(t testing.TB) {
	_, err := exec.LookPath("haproxy")
	need(t, "install it", err)
}

// writePair saves a server's certificate and key in one file.
func writePair(t testing.TB, donor *httptest.Server) string {
	pair := filepath.Join(t.TempDir(), "pair.pem")
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	if err == nil {
		err = os.WriteFile(pair, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}),
			pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return pair
}

func startBalancer(t testing.TB, donor *httptest.Server, pair string, gateways []string, edits ...string) *balancer {
	port := testcluster.Ports(t)
	b := &balancer{address: fmt.Sprint("127.0.0.1:", port), trust: donor.Client().Transport.(*http.Transport).TLSClientConfig}
	b.trust.ClientSessionCache = tls.NewLRUClientSessionCache(1) // to open thousands of connections sooner
	edits = append(edits, "bind :443", "bind "+b.address, "/etc/oncesig/ca.pem", pair, "/etc/oncesig/balancer.pem", pair)
	edits = append(edits, ":1021", fmt.Sprint(":", port+1), ":1022", fmt.Sprint(":", port+2), ":1023", fmt.Sprint(":", port+3))
	edits = append(edits, "user haproxy", fmt.Sprint("uid ", os.Geteuid()), "group haproxy", "")
	edits = append(edits, "parse-resolv-conf", fmt.Sprint("nameserver none 127.0.0.1:", port+4)) // so that the machine's is never asked
	b.stats, b.log = fmt.Sprint("http://127.0.0.1:", port+3), filepath.Join(t.TempDir(), "log")
	for i, address := range gateways {
		edits = append(edits, fmt.Sprintf("c%d.example.com:8443", i+1), address)
	}
	b.config = filepath.Join(t.TempDir(), "haproxy.cfg")
	haproxy := exec.CommandContext(t.Context(), "haproxy", "-W", "-db", "-f", b.config)
	haproxy.Cancel = func() error { return haproxy.Process.Signal(syscall.SIGTERM) } // which the master passes on
	output, err := os.OpenFile(b.log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	haproxy.Stdout, haproxy.Stderr = output, output
	shipped, err := os.ReadFile("../../deploy/haproxy.cfg")
	if err == nil {
		err = os.WriteFile(b.config, []byte("global\n nbthread 4\n"+strings.NewReplacer(edits...).Replace(string(shipped))), 0o600)
	}
	if err == nil {
		err = haproxy.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	b.process = haproxy.Process
	t.Cleanup(func() {
		if _ = haproxy.Wait(); t.Failed() {
			t.Logf("%.20000s", b.logged())
		}
	})
	return b
}

func (b *balancer) logged() string {
	text, _ := os.ReadFile(b.log)
	return string(text)
}

// metric returns one of a gateway's figures in a backend, or nothing if the balancer does not answer.
func (b *balancer) metric(name, backend string, gateway int, labels string) string {
	response, err := http.Get(b.stats + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	_, rest, _ := strings.Cut(string(text), fmt.Sprintf(`haproxy_server_%s{proxy=%q,server="c%d.example.com"%s} `, name, backend, gateway, labels))
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func (b *balancer) awaitState(t *testing.T, state string, gateway int, backends ...string) {
	for _, backend := range backends {
		b.await(t, fmt.Sprint("gateway ", gateway, " was ", state, " in ", backend), func() bool {
			return b.metric("status", backend, gateway, fmt.Sprintf(",state=%q", state)) == "1"
		})
	}
}

// caller has one connection.
func (b *balancer) caller() *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: b.trust}, Timeout: testcluster.Patience}
}

// post returns a call's status and body, or its error.
// The headers are names and values by turns.
func (b *balancer) post(caller *http.Client, path, body string, headers ...string) string {
	request, _ := http.NewRequest(http.MethodPost, "https://"+b.address+path, strings.NewReader(body))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := caller.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	reply, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(reply))
}

// balanceOver starts a balancer whose three gateways are one stand-in.
func balanceOver(t *testing.T, serve http.HandlerFunc, edits ...string) *balancer {
	gateway, checks := httptest.NewUnstartedServer(serve), httptest.NewServer(serve)
	gateway.Config.ErrorLog = log.New(io.Discard, "", 0)
	gateway.StartTLS()
	t.Cleanup(gateway.Close)
	t.Cleanup(checks.Close)
	address := gateway.Listener.Addr().String() + " port " + checks.URL[strings.LastIndexByte(checks.URL, ':')+1:]
	return startBalancer(t, gateway, writePair(t, gateway), []string{address, address, address}, edits...)
}

// The gateways are one stand-in, which answers when the test lets it. It holds calls that make keys,
// since the balancer waits a minute for those.
func TestABalancerThatHasFallenBehindRefusesTheExcess(t *testing.T) {
	t.Parallel()
	const crowd, leastServed = 150, 50
	needHAProxy(t)
	var tries, held atomic.Int32
	var gate atomic.Pointer[chan struct{}]
	b := balanceOver(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/keys":
			held.Add(1)
			<-*gate.Load()
		case r.URL.Path == "/late" && tries.Add(1)%3 != 0: // two tries time out
			<-r.Context().Done()
		case r.URL.Path == "/refused":
			time.Sleep(800 * time.Millisecond)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}, append([]string{"timeout connect 3s", "timeout connect 60s"}, steadyChecks...)...) // on a busy machine the crowd's handshakes take longer
	post := func(caller *http.Client, path string) string { return b.post(caller, path, "") }
	await := func(what string, done func() bool) { b.await(t, what, done) }
	first := b.caller()
	await("it listened", func() bool { return post(first, "/v1/transit/keys/slow-or-not") == "200 " })

	// rush returns how many of a crowd of calls were refused, while all the others were under way.
	callers := make([]*http.Client, crowd)
	body, meanwhile := "", func() {}
	rush := func() int32 {
		var refused atomic.Int32
		var calls sync.WaitGroup
		open := make(chan struct{})
		gate.Store(&open)
		held.Store(0)
		for i := range callers {
			if callers[i] == nil {
				callers[i] = b.caller()
			}
			calls.Go(func() {
				if got := b.post(callers[i], "/v1/keys", body); got == `503 {"code":"retry","message":"the balancer is behind"}` {
					refused.Add(1)
				} else if got != "200 " {
					t.Error("a call got ", got)
				}
			})
		}
		await("every call was held or refused", func() bool { return held.Load()+refused.Load() >= crowd })
		meanwhile()
		close(open)
		calls.Wait()
		return refused.Load()
	}
	if refused := rush(); refused != 0 {
		t.Errorf("%d calls of a sudden crowd were refused, though none had been late", refused)
	}
	await("three gateways refused one call", func() bool {
		if post(first, "/refused") == "503 " {
			return true
		}
		await("the brake was off", func() bool { return rush() == 0 }) // on a busy machine a try may time out, which is late indeed
		return false
	})
	if rush() != 0 {
		t.Error("three gateways' slow refusals of one call set the brake")
	}
	await("a call was answered late", func() bool { return post(first, "/late") == "200 " })
	if refused := rush(); refused == 0 || refused > crowd-leastServed {
		t.Errorf("after a late call, %d of %d were refused", refused, crowd)
	}

	body = `{"job":"waits for a slow store"}`
	meanwhile = func() {
		if got := b.post(first, "/v1/sign", `{"request_id":"needs none"}`); got != "200 " {
			t.Errorf("while jobs filled their room, a request ID got %s", got)
		}
	}
	await("a call was answered late", func() bool { return post(first, "/late") == "200 " })
	if rush() == 0 {
		t.Error("the jobs had no bound")
	}
}

func (b *balancer) await(t *testing.T, what string, done func() bool) {
	for begun := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(begun) > testcluster.Patience {
			t.Errorf("gave up waiting until %s", what)
			return
		}
	}
}

func TestAJobIsSentToOneGatewayWhileItsStoreIsSlow(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	var tries atomic.Int32
	b := balanceOver(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/slow" {
			time.Sleep(950 * time.Millisecond)
		}
		if r.URL.Path == "/slow" || r.URL.Path == "/refused" && tries.Add(1) > 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	const job, id = `{"job":"a"}`, `{"request_id":"a"}`
	caller := b.caller()
	sent := func(body string, times int32) func() bool {
		return func() bool {
			tries.Store(0)
			return b.post(caller, "/refused", body) == "503 " && tries.Load() == times
		}
	}
	b.await(t, "a job was tried at each gateway", sent(job, 3))
	b.await(t, "the store was slow", func() bool { return b.post(caller, "/slow", job) == "503 " })
	b.await(t, "a job was tried at one", sent(job, 1))
	b.await(t, "a request ID was tried at each", sent(id, 3))
	b.await(t, "a job was, after one had succeeded", func() bool { return b.post(caller, "/v1/sign", job) == "200 " && sent(job, 3)() })
}

// Each gateway has one connection here, and the calls make keys, since the balancer waits a minute for those.
// No gateway is ready, so jobs and request IDs share their connections.
func TestARequestIDPassesTheJobsThatWaitForAConnection(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	const jobs = 12
	var held atomic.Int32
	turns, passed := make(chan struct{}), make(chan struct{})
	b := balanceOver(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/keys":
			held.Add(1)
			<-turns
		case "/readyz":
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}, "maxconn 400", "maxconn 1", "timeout connect 3s", "timeout connect 60s", "timeout check 2s", "timeout check 60s", "inter 1s", "inter 60s",
		"    maxconn 12000\n", "    http-request return status 200 content-type text/plain lf-string %[queue(running)] if { path /queue }\n")
	awaitQueue := func(n int) {
		b.await(t, "the calls had come", func() bool { return b.post(b.caller(), "/queue", "") == fmt.Sprint("200 ", n) })
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(turns)
	for gateway := 1; gateway <= 3; gateway++ {
		b.awaitState(t, "DOWN", gateway, "quick", "jobs")
	}
	for i := range int32(jobs) {
		calls.Go(func() { b.post(b.caller(), "/v1/keys", `{"job":"`+strings.Repeat("large", 4000)+`"}`) })
		// Two of HAProxy's threads may both take a connection that is free.
		b.await(t, "a job had taken a free connection", func() bool { return held.Load() == min(i+1, 3) })
	}
	awaitQueue(jobs - 3)
	calls.Go(func() {
		if b.post(b.caller(), "/v1/sign", `{"request_id":"a"}`) == "200 " {
			close(passed)
		}
	})
	if awaitQueue(jobs - 2); t.Failed() {
		return
	}
	turns <- struct{}{}
	select {
	case <-passed:
	case <-time.After(testcluster.Patience / 2):
		t.Error("a job took the connection that was freed")
	}
}
