package process_test

import (
	"io"
	"net"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A starved machine takes seconds over each handshake, and over some longer than others.
func TestALinkComesUpThoughEveryHandshakeIsSlow(t *testing.T) {
	t.Parallel()
	c, detour := newCluster(), listen()
	defer detour.Close()
	a, b := startNode(t, c, ident.Peer{Party: 1}), startNode(t, c, ident.Peer{Party: 2})
	go func() {
		for i := 0; ; i++ {
			near, err := detour.Accept()
			if err != nil {
				return
			}
			go func() {
				defer near.Close()
				far, err := net.Dial("tcp", b.address)
				if err != nil {
					return
				}
				defer far.Close()
				time.Sleep(time.Duration(2+2*(i%2)) * time.Second)
				go func() { _, _ = io.Copy(far, near); far.Close() }()
				_, _ = io.Copy(near, far)
			}()
		}
	}()
	a.dial(b, detour.Addr().String())
	linked(t, a, b)
	a.send(b, &wire.StatusQuery{})
	next(t, b.inbox)
}
