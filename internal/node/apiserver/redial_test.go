package apiserver_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/known"
)

// redialer is a JSON session that keeps one connection, and dials another for each call that overlaps.
type redialer struct {
	*rig
	config *tls.Config
	kept   chan raw
}

// call reports whether it got an answer. A dial that fails is none.
func (s *redialer) call() (answered bool) {
	var c raw
	select {
	case c = <-s.kept:
	default:
		secured := tls.Client(s.connect().Conn, s.config)
		c = raw{secured, bufio.NewReader(secured)}
	}
	_ = c.SetDeadline(time.Now().Add(patience))
	body := s.hi("")
	got := c.ask(post+"Content-Length: %d\r\n\r\n%s", s.auth, len(body), body)
	select {
	case s.kept <- c:
	default:
		_ = c.Close()
	}
	return got.status != 0
}

// Handshakes are made dear, so that a few sessions stand for a crowd. Virtual time has no cores to
// take, so this shows their line, and not how they make calls slower still.
func TestSessionsWhoseCallsOverlapAreAnsweredWithinASecond(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	config := trusting(donor).TLSClientConfig
	config.ServerName = "example.com"
	const handshake = 200 * time.Millisecond
	const period = 150 * time.Millisecond
	virtually(t, func(t *testing.T, cluster *apitest.Cluster) {
		r := rigOf(t, cluster, func(cfg *apiserver.Config) {
			cfg.TLS = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
				time.Sleep(handshake)
				return &donor.TLS.Certificates[0], nil
			}}
		})
		sessions := make([]*redialer, 4*atOnce())
		for i := range sessions {
			sessions[i] = &redialer{r, config, make(chan raw, 1)}
			sessions[i].call()
		}
		lateIfSigningTakes := func(signing time.Duration) error {
			r.Handle(func(call *service.Call) { time.AfterFunc(signing, func() { cluster.Serve(call) }) })
			var late atomic.Int32
			var calls sync.WaitGroup
			for range 10 {
				due := time.Now()
				for _, s := range sessions {
					calls.Go(func() {
						if !s.call() || time.Since(due) > time.Second {
							late.Add(1)
						}
					})
				}
				time.Sleep(period)
			}
			calls.Wait()
			if late.Load() > 0 {
				return fmt.Errorf("%d of %d calls had no answer within a second", late.Load(), 10*len(sessions))
			}
			return nil
		}
		if err := lateIfSigningTakes(period / 3); err != nil || int(r.Signs.Load()) != 11*len(sessions) {
			t.Fatalf("with no overlap, %d calls were signed: %v", r.Signs.Load(), err)
		}
		known.Bug(t, "json-crowd-redials", lateIfSigningTakes(period*4/3))
	})
}
