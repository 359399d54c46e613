package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// Target is a party to keep a link with.
type Target struct {
	Cell    ident.Cell
	Party   ident.Party
	Address string
}

func (n *Network) keepDialing(ctx context.Context, t Target) {
	var reported time.Time
	for first := true; first || pause(ctx, redialPause); first = false {
		err := n.dial(ctx, t)
		if err == nil {
			reported = time.Time{}
		} else if ctx.Err() == nil && time.Since(reported) > 6*complaintPause {
			reported = time.Now()
			n.log.Info("cannot reach party", "to", t.Party, "to_cell", t.Cell, "address", t.Address, "cause", err)
		}
	}
}

// dial serves a pair of connections until either fails. Its error is nil if
// they were made.
func (n *Network) dial(ctx context.Context, t Target) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var both sync.WaitGroup
	for class := range classes {
		both.Go(func() {
			c, err := n.connect(ctx, t, class)
			if err == nil {
				_ = n.run(ctx, c) // the link's end is logged with its cause
				err = errLinkDown
			}
			cancel(err)
		})
	}
	both.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errLinkDown) {
		return err
	}
	return nil
}

func (n *Network) connect(ctx context.Context, t Target, class class) (*conn, error) {
	tcp, err := connectTCP(ctx, t.Address)
	if err != nil {
		return nil, err
	}
	return n.handshake(ctx, tcp, func(s *socket) (*Session, error) {
		return n.credentials.Connect(s, n.manifest.Load(), n.self, class == bulk, t)
	})
}

// connectTCP starts a fresh attempt now and then without giving up on earlier
// ones, so a healed path is found quickly however long its round trip is.
func connectTCP(ctx context.Context, address string) (*net.TCPConn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes := make(chan outcome)
	for {
		go func() {
			dialer := net.Dialer{Timeout: connectTimeout}
			conn, err := dialer.DialContext(ctx, "tcp", address)
			select {
			case outcomes <- outcome{conn, err}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		}()
		select {
		case o := <-outcomes:
			tcp, _ := o.conn.(*net.TCPConn)
			return tcp, o.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(connectStagger):
		}
	}
}

// Serve accepts connections in the background until the network is closed.
// It hears datagrams on the same address and port number.
func (n *Network) Serve(l *net.TCPListener) {
	n.serveDatagrams(addrPort(l.Addr()))
	n.running.Go(func() {
		<-n.ctx.Done()
		l.Close()
	})
	n.running.Go(func() {
		// A crowd of strangers pushes out its own oldest member, and cannot keep
		// a peer from starting its handshake.
		var handshakes [maxHandshakes]context.CancelFunc
		for i := 0; n.ctx.Err() == nil; i = (i + 1) % maxHandshakes {
			tcp, err := l.AcceptTCP()
			if err != nil {
				n.complain(l.Addr(), err)
				pause(n.ctx, redialPause)
				continue
			}
			if oldest := handshakes[i]; oldest != nil {
				oldest()
			}
			ctx, cancel := context.WithCancel(n.ctx)
			handshakes[i] = cancel
			n.running.Go(func() { n.accept(ctx, tcp) })
		}
	})
}

func (n *Network) accept(handshaking context.Context, tcp *net.TCPConn) {
	c, err := n.handshake(handshaking, tcp, func(s *socket) (*Session, error) {
		return n.credentials.Accept(s, n.manifest.Load(), func(Hello) (ident.Peer, error) { return n.self, nil })
	})
	if err == nil {
		if err = n.run(n.ctx, c); !errors.Is(err, errTooMany) {
			return
		}
	}
	n.complain(tcp.RemoteAddr(), err)
}

func (n *Network) complain(from net.Addr, err error) {
	now, last := time.Now().UnixNano(), n.complained.Load()
	if n.ctx.Err() == nil && time.Duration(now-last).Abs() > complaintPause && n.complained.CompareAndSwap(last, now) {
		n.log.Warn("refused a connection", "from", from.String(), "cause", err)
	}
}

var errSlowHandshake = errors.New("the handshake did not finish in time")

// handshake closes tcp if it fails.
func (n *Network) handshake(ctx context.Context, tcp *net.TCPConn, shake func(*socket) (*Session, error)) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	disarm := context.AfterFunc(ctx, func() { tcp.Close() })
	var session *Session
	began := time.Now()
	s, err := newSocket(tcp)
	if err == nil {
		session, err = shake(s)
	}
	if !disarm() {
		err = errSlowHandshake
	}
	if err != nil {
		tcp.Close()
		return nil, err
	}
	s.gathering = true
	c := &conn{peer: session.Hello.Peer, dialed: session.dialed, socket: s, tls: session.Conn, failed: make(chan struct{})}
	if session.Hello.Bulk {
		c.class = bulk
	}
	c.datagrams = newDatagrams(n, c, time.Since(began))
	return c, nil
}

// admit checks a connection against the current manifest.
func (n *Network) admit(c *conn) error {
	_, err := authenticate(n.manifest.Load(), c.peer, c.tls.ConnectionState())
	return err
}
