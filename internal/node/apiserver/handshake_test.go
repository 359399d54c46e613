package apiserver_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/protocol/service"
)

// secureRig calls hook where a handshake computes.
func secureRig(t *testing.T, hook func(), limit ...func(*apiserver.Config)) (*rig, *tls.Config) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	r := newRig(t, append(limit, func(cfg *apiserver.Config) {
		cfg.TLS = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			hook()
			return &donor.TLS.Certificates[0], nil
		}}
	})...)
	r.http.Transport = trusting(donor)
	config := trusting(donor).TLSClientConfig
	config.ServerName = "example.com"
	return r, config
}

func atOnce() int { return max(runtime.GOMAXPROCS(0)/4, 1) }

func TestFewHandshakesComputeAtOnce(t *testing.T) {
	var computing atomic.Int32
	r, config := secureRig(t, func() {
		defer computing.Add(-1)
		if n := int(computing.Add(1)); n > atOnce() {
			t.Errorf("%d at once", n)
		}
		time.Sleep(20 * time.Millisecond)
	})
	var dialing sync.WaitGroup
	for range 4 * atOnce() {
		c := tls.Client(r.connect().Conn, config)
		dialing.Go(func() {
			if err := c.Handshake(); err != nil {
				t.Error(err)
			}
		})
	}
	dialing.Wait()
}

// mute sends a hello and hears nothing.
type mute struct{ net.Conn }

func (mute) Read([]byte) (int, error) { return 0, io.EOF }

func TestAPeerThatStopsInItsHandshakeHoldsNobodyUp(t *testing.T) {
	begun := make(chan struct{}, 1000)
	r, config := secureRig(t, func() { begun <- struct{}{} })
	var stopped []raw
	for range 2 * atOnce() {
		stopped = append(stopped, r.connect())
		_ = tls.Client(mute{stopped[len(stopped)-1].Conn}, config).Handshake()
		select {
		case <-begun:
		case <-time.After(patience):
			t.Fatal("a handshake never began, behind those that had stopped")
		}
	}
	r.wantSignature(r.sign(r.id("x"), nil), nil)
	// Had the others waited for it to time out, it would have been closed by now.
	_ = stopped[0].SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := io.Copy(io.Discard, stopped[0].Conn); err == nil {
		t.Error("the first was closed")
	}
}

func TestOnlyProbesAreAnsweredWithoutTLS(t *testing.T) {
	r, _ := secureRig(t, func() { t.Error("a probe cost a handshake") })
	const get = "GET %s HTTP/1.1\r\nHost: x\r\nAuthorization: %s\r\n\r\n"
	c := r.connect()
	if first, second := c.ask(get, "/readyz", ""), c.stamp(r.auth); first.status != 200 || second.status != 0 {
		t.Errorf("a probe got %d, and a call behind it %d", first.status, second.status)
	}
	r.wantRefusal(r.connect().ask(get, "/readyz?jobs", ""), 503, service.Retry, "")
	r.Behind.Store(true)
	r.wantRefusal(r.connect().ask(get, "/readyz", ""), 503, service.Retry, "")
	for _, path := range []string{"/v1/stamp", "/v1/coordinator", "/v1/sys/health", "/readyz/../v1/stamp"} {
		r.wantRefusal(r.connect().ask(get, path, r.auth), 400, service.Invalid, "request")
	}
	ctx, api := r.dial()
	if _, err := api.GetStamp(ctx, &pb.GetStampRequest{}); err == nil {
		t.Error("gRPC was served without TLS")
	}
}
