package line

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

// goodbye is how long gRPC may take to close a connection politely. It would wait for seconds on one that is cut off.
const goodbye = 50 * time.Millisecond

// sockets sees each socket of a Conn, which gRPC shows only to its credentials. A dialer
// would see them too, but would turn off gRPC's use of HTTPS_PROXY.
type sockets struct {
	credentials.TransportCredentials
	alive    context.Context
	closeAll context.CancelFunc
	began    time.Time
	heard    atomic.Int64 // the time.Duration from began to the last read
}

func watchSockets(transport credentials.TransportCredentials) *sockets {
	s := &sockets{TransportCredentials: transport, began: time.Now()}
	s.alive, s.closeAll = context.WithCancel(context.Background())
	return s
}

// ClientHandshake implements credentials.TransportCredentials.
func (s *sockets) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	context.AfterFunc(s.alive, func() { _ = raw.Close() })
	return s.TransportCredentials.ClientHandshake(ctx, authority, socket{raw, s})
}

type socket struct {
	net.Conn
	of *sockets
}

func (s socket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.of.heard.Store(int64(time.Since(s.of.began)))
	return n, err
}

// Quiet is how long it is since a byte arrived. While a large reply does, all else waits behind it.
func (c *Conn) Quiet() time.Duration {
	return time.Since(c.sockets.began) - time.Duration(c.sockets.heard.Load())
}

func (c *Conn) hangUp() {
	defer c.sockets.closeAll()
	defer time.AfterFunc(goodbye, c.sockets.closeAll).Stop()
	_ = c.grpc.Close()
}
