package interop_test

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"keelway.example/oncesig/internal/testing/testcluster"
)

// serveNames answers for c1.example.com alone, with an address on loopback that ends as the test says.
func serveNames(t *testing.T, ending *atomic.Int32) (address string) {
	conn, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		for buffer := make([]byte, 1500); ; {
			var m dnsmessage.Message
			n, from, err := conn.ReadFrom(buffer)
			if err != nil || m.Unpack(buffer[:n]) != nil {
				return
			}
			m.Response, m.Additionals = true, nil
			if q := m.Questions[0]; q.Name.String() != "c1.example.com." {
				m.RCode = dnsmessage.RCodeNameError
			} else if q.Type == dnsmessage.TypeAAAA { // where nothing listens
				m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: 1}, Body: &dnsmessage.AAAAResource{AAAA: [16]byte{15: 1}}}}
			} else {
				m.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: 1},
					Body:   &dnsmessage.AResource{A: [4]byte{127, 0, 0, byte(ending.Load())}},
				}}
			}
			reply, _ := m.Pack()
			_, _ = conn.WriteTo(reply, from)
		}
	}()
	return conn.LocalAddr().String()
}

func TestTheBalancerFollowsOneGatewaysNameWhileTheOthersHaveNone(t *testing.T) {
	t.Parallel()
	needHAProxy(t)
	port := testcluster.Ports(t)
	place := func(ending int) *httptest.Server {
		listen := func(port int) *httptest.Server {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, ending) }))
			_ = server.Listener.Close()
			var err error
			if server.Listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprint("127.0.0.", ending, ":", port)); err != nil {
				t.Fatal(err)
			}
			server.Config.ErrorLog = log.New(io.Discard, "", 0)
			server.Config.SetKeepAlivesEnabled(false)
			t.Cleanup(server.Close)
			return server
		}
		gateway := listen(port)
		gateway.StartTLS()
		listen(port + 1).Start()
		return gateway
	}
	var ending atomic.Int32
	ending.Store(11)
	donor, _ := place(11), place(12)
	// The C library is left out, so that no question leaves the test.
	b := startBalancer(t, donor, writePair(t, donor), nil, "parse-resolv-conf", "nameserver test "+serveNames(t, &ending),
		"init-addr libc,", "init-addr ", ":8443", fmt.Sprint(":", port, " port ", port+1))
	caller := b.caller()
	b.await(t, "it found the gateway", func() bool { return b.post(caller, "/v1/sign", "") == "200 11" })
	ending.Store(12)
	b.await(t, "it followed the gateway", func() bool { return b.post(caller, "/v1/sign", "") == "200 12" })
}
