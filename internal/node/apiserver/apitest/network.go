package apitest

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// backlog is how many connections may wait for Accept.
const backlog = 4096

// network is TCP in memory. A test on virtual time needs it, since that stands still while anything waits on a real socket.
type network struct {
	mu        sync.Mutex
	lastPort  uint16
	listeners map[string]*listener
}

// newAddress returns one that has not been used yet.
func (n *network) newAddress() *net.TCPAddr {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lastPort++
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(n.lastPort)}
}

func (n *network) listen(address string) (net.Listener, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[address] != nil {
		return nil, fmt.Errorf("listen %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{network: n, address: net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)), waiting: make(chan *socket, backlog)}
	n.listeners[address] = l
	return l, nil
}

func (n *network) dial(_ context.Context, address string) (net.Conn, error) {
	from := n.newAddress()
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	if l == nil || len(l.waiting) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	near, far := newSockets(from, l.address)
	l.waiting <- far
	return near, nil
}

type listener struct {
	network *network
	address *net.TCPAddr
	waiting chan *socket // closed with the listener
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	s, open := <-l.waiting
	if !open {
		return nil, net.ErrClosed
	}
	return s, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[l.address.String()] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.address.String())
	close(l.waiting)
	for s := range l.waiting {
		_ = s.Close()
	}
	return nil
}
