package apiserver_test

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/node/apiserver"
	"keelway.example/oncesig/internal/node/apiserver/apitest"
)

type spy struct {
	net.Listener
	accepted chan net.Conn
}

func (s spy) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	s.accepted <- conn
	return conn, err
}

func TestAConnectionHasAUserTimeout(t *testing.T) {
	r := newRig(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := apiserver.New(apiserver.Config{Manifest: r.cluster.Manifest, Signer: r, Secret: r.cluster.Coordinators[0], Token: apitest.Token})
	listener := spy{l, make(chan net.Conn, 2)}
	go func() { _ = server.Serve(listener) }()
	defer server.Shutdown(t.Context()) //nolint:errcheck // nothing is under way
	r.Address = l.Addr().String()
	r.connect().stamp(r.auth)
	raw, _ := (<-listener.accepted).(*net.TCPConn).SyscallConn()
	var millis int
	_ = raw.Control(func(fd uintptr) { millis, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) })
	if millis != 10_000 {
		t.Errorf("%d ms, %v", millis, err)
	}
}
