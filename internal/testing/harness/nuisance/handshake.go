package nuisance

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
)

// computing bounds the nuisances' share of the harness's cores. The cluster's links and its sound
// callers run in this process too, and would otherwise wait behind thousands of handshakes.
var computing = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// dialTLS holds no place in computing while it waits for the coordinator, so any number of hellos can be under way.
func dialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config = config.Clone()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address) // it has just been dialled
	}
	socket := &yielding{Conn: tcp}
	conn := tls.Client(socket, config)
	select {
	case computing <- struct{}{}:
		err = conn.HandshakeContext(ctx)
		<-computing
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		tcp.Close()
		return nil, err
	}
	socket.shaken = true
	return conn, nil
}

// yielding gives its place up for each read of its handshake.
type yielding struct {
	net.Conn
	shaken bool
}

func (y *yielding) Read(p []byte) (int, error) {
	if !y.shaken {
		<-computing
		defer func() { computing <- struct{}{} }()
	}
	return y.Conn.Read(p)
}
