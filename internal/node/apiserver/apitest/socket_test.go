package apitest

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestASocketInMemoryIsANetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		near, far := newSockets(&net.TCPAddr{Port: 1}, &net.TCPAddr{Port: 2})
		stop := func() {
			_ = near.Close()
			_ = far.Close()
		}
		return near, far, stop, nil
	})
}
