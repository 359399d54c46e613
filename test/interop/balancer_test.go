package interop_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// balanced is three gateways under TLS, behind HAProxy with the shipped configuration.
type balanced struct {
	*testcluster.Cluster
	*balancer
	stamp client.Stamp
	delay atomic.Int64 // of all that the first gateway sends, if it has a detour
}

// newBalanced can put a detour before the first gateway, which stands for its network.
func newBalanced(t testing.TB, pool int, detour bool) *balanced {
	needHAProxy(t)
	return balance(t, testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Coordinators: 3}, Pool: pool}), detour)
}

func balance(t testing.TB, cluster *testcluster.Cluster, detour bool) *balanced {
	b := &balanced{Cluster: cluster}
	b.AwaitSeated(b.Parties...)
	id, err := b.Client().NewRequestID(t.Context(), "x")
	b.Must(err)
	b.stamp = client.Stamp(strings.TrimSuffix(string(id), ".x"))

	// Everything serves this server's certificate, which is for loopback.
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	pair := writePair(t, donor)
	var gateways []string
	for i, n := range b.Coordinators {
		b.configure(n, func(cfg *config.Coordinator) { cfg.TLSCert, cfg.TLSKey = pair, pair })
		address := n.Address
		if i == 0 && detour {
			address = b.detour(t, address)
		}
		gateways = append(gateways, address)
	}
	b.Restart(b.Coordinators...)
	b.AwaitReady(b.Coordinators...)
	b.balancer = startBalancer(t, donor, pair, gateways)
	first := b.caller()
	b.Await(func() error { return b.sign(first, "first") })
	return b
}

// configure changes a gateway, from its next start.
func (b *balanced) configure(n *dev.Node, change func(*config.Coordinator)) {
	var cfg config.Coordinator
	b.Must(config.Load(n.Config, &cfg))
	change(&cfg)
	b.Must(config.Save(n.Config, &cfg))
}

// detour returns an address that leads to another, and holds up what comes back.
func (b *balanced) detour(t testing.TB, to string) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	b.Must(err)
	t.Cleanup(func() { _ = l.Close() })
	carry := func(dst, src net.Conn, delay *atomic.Int64) {
		defer dst.Close()
		for buffer := make([]byte, 8<<10); ; {
			n, err := src.Read(buffer)
			time.Sleep(time.Duration(delay.Load()))
			if _, failed := dst.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := net.Dial("tcp", to); err != nil {
				_ = near.Close()
			} else {
				go carry(far, near, new(atomic.Int64))
				go carry(near, far, &b.delay)
			}
		}
	}()
	return l.Addr().String()
}

// sign makes one try.
func (b *balanced) sign(caller *http.Client, name string) error {
	body := fmt.Sprintf(`{"key":"%s","request_id":"%s","message":"aGk="}`, b.Keys[0].ID, b.stamp.ID(name))
	request, _ := http.NewRequest(http.MethodPost, "https://"+b.address+"/v1/sign", strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+b.Token)
	response, err := caller.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	var reply struct{ Signature []byte }
	if _ = json.Unmarshal(text, &reply); !(client.Result{Key: b.Keys[0].ID, Message: []byte("hi"), Signature: reply.Signature}).Valid() {
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return nil
}

func TestTheBalancerHidesAFrozenAndADeadGateway(t *testing.T) {
	t.Parallel()
	b := newBalanced(t, 0, false)
	caller := b.caller()
	for i, fault := range []func(...*dev.Node){func(n ...*dev.Node) { b.Signal(syscall.SIGSTOP, n...) }, b.Kill} {
		fault(b.Coordinators[i])
		for j := range 6 { // enough to meet each gateway
			var err error
			persist(func() string {
				// On a slow machine a gateway may say to retry. The balancer must not give up waiting.
				if err = b.sign(caller, fmt.Sprint(i, "-", j)); strings.Contains(fmt.Sprint(err), "balancer in time") {
					return ""
				}
				return fmt.Sprint(err)
			})
			if err != nil {
				t.Errorf("call %d after fault %d: %v", j, i, err)
			}
		}
	}
	b.Signal(syscall.SIGCONT, b.Coordinators[0])
}

// The third gateway was missed in a change of secret, and then the others pause.
func TestTheBalancerNeverFallsBackToARevokedGateway(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	b := balance(t, testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Coordinators: 3, Jobs: true}}), false)
	unlisted := filepath.Join(t.TempDir(), "client.secret")
	b.Must(fixture.Seeded(201).Client.Save(unlisted))
	b.configure(b.Coordinators[2], func(cfg *config.Coordinator) { cfg.Client = unlisted })
	b.Restart(b.Coordinators[2])
	b.Await(func() error {
		if got := b.probe(2, "/readyz"); !strings.Contains(got, "client") || b.probe(2, "/healthz") != "ok\n" {
			return errors.New(got)
		}
		return nil
	})
	b.awaitState(t, "DOWN", 3, "quick", "jobs", "running")
	b.awaitState(t, "UP", 1, "quick", "jobs", "running")
	b.Signal(syscall.SIGSTOP, b.Coordinators[:2]...)
	defer b.Signal(syscall.SIGCONT, b.Coordinators[:2]...)
	b.awaitState(t, "DOWN", 1, "quick", "jobs", "running")
	b.awaitState(t, "DOWN", 2, "quick", "jobs", "running")
	for _, name := range []string{`"job":"a"`, fmt.Sprintf(`"request_id":%q`, b.stamp.ID("a"))} {
		if got := b.call("/v1/sign", b.row(name)); !strings.Contains(got, `"code":"retry"`) {
			t.Errorf("%s got %s", name, got)
		}
	}
}

// probe returns the body of a gateway's answer to a check.
func (b *balanced) probe(gateway int, path string) string {
	response, err := http.Get("http://" + b.Coordinators[gateway].Address + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

func (b *balanced) row(name string) string {
	return fmt.Sprintf(`{%s,"key":"%s","message":"aGk="}`, name, b.Keys[0].ID)
}

func (b *balanced) call(path, body string) string {
	caller := b.caller()
	defer caller.CloseIdleConnections()
	return b.post(caller, path, body, "Authorization", "Bearer "+b.Token)
}

// The third gateway's link to PostgreSQL goes silent. It would hold a job for a second, and answer a batch that has an odd row with 200.
func TestTheBalancerSendsNoJobToAGatewayThatHasLostItsStore(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	d := startPostgres(t)
	d.admin()
	var silent atomic.Bool
	d.relay(1, postgresPort, func([]byte) bool { return !silent.Load() })
	b := balance(t, testcluster.Start(t, testcluster.Options{Plan: dev.Plan{Coordinators: 3, Postgres: d.address(postgresPort)}}), false)
	b.configure(b.Coordinators[2], func(cfg *config.Coordinator) { cfg.Jobs.Postgres = d.address(1) })
	b.Restart(b.Coordinators[2])
	b.Await(func() error {
		if got := b.probe(2, "/readyz?jobs"); got != "ok\n" {
			return errors.New(got)
		}
		return nil
	})
	b.awaitState(t, "UP", 3, "jobs")
	silent.Store(true)
	b.awaitState(t, "DOWN", 3, "jobs")
	b.awaitState(t, "UP", 3, "quick", "running") // it still serves request IDs

	sent := func() (counts string) {
		for _, backend := range []string{"quick", "jobs", "running"} {
			counts += b.metric("sessions_total", backend, 3, "") + " "
		}
		return counts
	}
	// On a busy machine the other two may miss a check, and then any gateway gets the jobs.
	b.Await(func() error {
		before := sent()
		for range 4 {
			job := b.row(fmt.Sprintf(`"job":%q`, rand.Text()))
			for _, c := range [][2]string{
				{"/v1/sign", job},
				{"/v1/sign/batch", `{"requests":[` + job + `,{"job":"odd","label":"nobody","message":""}]}`},
				{"/v1/sign/batch", `{"requests":[` + b.row(fmt.Sprintf(`"request_id":%q`, b.stamp.ID(rand.Text()))) + "," + job + `]}`},
			} {
				if got := b.call(c[0], c[1]); !strings.Contains(got, `"signature"`) || strings.Contains(got, `"retry"`) {
					return errors.New(got)
				}
			}
		}
		if after := sent(); after != before {
			return fmt.Errorf("its calls rose from %s to %s", before, after)
		}
		return nil
	})
}

// No gateway answers, so the call ends only when the balancer has tried three and lost patience with each.
func TestTheBalancerWaitsNoMinuteForOneKey(t *testing.T) {
	t.Parallel()
	b := newBalanced(t, 0, false)
	caller := b.caller()
	b.Await(func() error { return b.sign(caller, "warm") })
	b.Signal(syscall.SIGSTOP, b.Coordinators...)
	defer b.Signal(syscall.SIGCONT, b.Coordinators...)
	caller.Timeout = 30 * time.Second
	response, err := caller.Get("https://" + b.address + "/v1/keys?label=treasury")
	b.Must(err)
	b.Must(response.Body.Close())
}

func TestTheBalancerTellsAStalledRequestToRetry(t *testing.T) {
	t.Parallel()
	b := newBalanced(t, 0, false)
	conn, err := tls.Dial("tcp", b.address, &tls.Config{RootCAs: b.trust.RootCAs})
	b.Must(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "POST /v1/sign HTTP/1.1\r\nHost: x\r\nContent-Length: 100\r\n\r\n{")
	b.Must(err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	b.Must(err)
	defer response.Body.Close()
	if reply, _ := io.ReadAll(response.Body); !strings.Contains(string(reply), `{"code":"retry"`) {
		t.Errorf("it got %s", reply)
	}
}

var (
	balancerConns = flag.Int("balancer-conns", 9500, "connections in BenchmarkBalancer")
	balancerRate  = flag.Int("balancer-rate", 10_000, "calls a second in BenchmarkBalancer")
)

// BenchmarkBalancer gives the share of first tries that were signed within 250 ms of when they were
// due: before a fault of one gateway, in the ten seconds around it, and from a second after it.
// Run it with -benchtime 1x. By default it needs 20,000 descriptors and about 16 cores.
func BenchmarkBalancer(t *testing.B) {
	conns, perSecond := *balancerConns, *balancerRate
	const half, after = 5 * time.Second, 10 * time.Second
	for name, fault := range map[string]func(*balanced){
		"dies":    func(b *balanced) { b.Kill(b.Coordinators[0]) },
		"stops":   func(b *balanced) { b.Stop(b.Coordinators[0]) },
		"freezes": func(b *balanced) { b.Signal(syscall.SIGSTOP, b.Coordinators[0]) },
		"slow":    func(b *balanced) { b.delay.Store(int64(150 * time.Millisecond)) },
		"limps": func(b *balanced) {
			for end := time.Now().Add(after + time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				b.Signal(syscall.SIGSTOP, b.Coordinators[0])
				time.Sleep(150 * time.Millisecond)
				b.Signal(syscall.SIGCONT, b.Coordinators[0])
			}
		},
	} {
		t.Run(name, func(t *testing.B) {
			b := newBalanced(t, 400_000, name == "slow")
			defer b.Kill(b.Coordinators[0])
			var calling sync.WaitGroup
			callers := make([]*http.Client, conns)
			for i := range callers {
				callers[i] = b.caller()
				defer callers[i].CloseIdleConnections()
				calling.Go(func() {
					if err := b.sign(callers[i], fmt.Sprint("open-", i)); err != nil {
						t.Errorf("opening connection %d: %v", i, err)
					}
				})
				if i%100 == 0 {
					if calling.Wait(); t.Failed() {
						return
					}
				}
			}
			calling.Wait()
			time.Sleep(3 * time.Second) // for any gateway that the handshakes put out

			good, failed := make([]bool, perSecond*int((half+time.Second+after).Seconds())), atomic.Int64{}
			began := time.Now()
			for c, caller := range callers {
				calling.Go(func() {
					for i := c; i < len(good); i += conns {
						due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
						time.Sleep(time.Until(due))
						err := b.sign(caller, fmt.Sprint(i))
						if good[i] = err == nil && time.Since(due) <= 250*time.Millisecond; err != nil && failed.Add(1) == 1 {
							t.Logf("the first call that was not signed, due at %v: %v", due.Sub(began), err)
						}
					}
				})
			}
			time.Sleep(half)
			fault(b)
			calling.Wait()
			share := func(from, to time.Duration) float64 {
				part := good[int(from.Seconds())*perSecond : int(to.Seconds())*perSecond]
				return 100 * float64(len(slices.DeleteFunc(slices.Clone(part), func(ok bool) bool { return !ok }))) / float64(len(part))
			}
			t.ReportMetric(0, "ns/op")
			t.ReportMetric(share(0, half), "%before")
			t.ReportMetric(share(0, 2*half), "%around")
			t.ReportMetric(share(half+time.Second, half+time.Second+after), "%after")
			t.ReportMetric(float64(failed.Load()), "unsigned")
		})
	}
}
