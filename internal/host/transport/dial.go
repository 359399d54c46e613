package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/console"
)

// Target is a party to keep a link with.
type Target struct {
	Cell    ident.Cell
	Party   ident.Party
	Address string
}

// attempt is how a dial goes about it.
type attempt struct {
	patience time.Duration // for its handshakes
	from     int           // which of the name's addresses it begins with
}

func (n *Network) keepDialing(ctx context.Context, t Target) {
	var reported time.Time
	try := attempt{patience: minHandshake}
	for first, rest := true, redialPause; first || pause(ctx, rest-rand.N(rest-redialPause+1)/2); first = false {
		began := time.Now()
		err := n.dial(ctx, t, try)
		if wasted := errors.Is(err, errSlowHandshake) || err == nil && time.Since(began) < shortLife; wasted && !n.self.IsParty() {
			rest = longerRest(rest, len(n.manifest.Load().Coordinators))
		} else {
			rest = redialPause
		}
		if try.patience = min(2*try.patience, maxHandshake); !errors.Is(err, errSlowHandshake) {
			try.patience = minHandshake
		}
		if err != nil { // what accepts connections at this address may not be the party
			try.from++
		}
		if err == nil {
			reported = time.Time{}
		} else if ctx.Err() == nil && time.Since(reported) > 6*complaintPause {
			reported = time.Now()
			n.log.Info("cannot reach party", "to", t.Party, "to_cell", t.Cell, "address", t.Address, "cause", err)
		}
	}
}

// longerRest is the longest pause before the next dial, while a crowd's handshakes come to nothing.
func longerRest(last time.Duration, coordinators int) time.Duration {
	return min(4*last, max(redialPause, time.Duration(coordinators)*redialEach))
}

// dial serves one connection of each class until any fails. Its error is nil if
// they were made.
func (n *Network) dial(ctx context.Context, t Target, try attempt) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var all console.Group
	var connecting sync.WaitGroup
	among := classesBetween(n.self, ident.Peer{Party: t.Party})
	connecting.Add(int(among))
	for class := range among {
		all.Go(func() {
			c, err := n.connect(ctx, t, class, try)
			if err != nil {
				cancel(err)
			}
			// Each stays silent until all are made, so that the listener can tell if they are given up.
			connecting.Done()
			if connecting.Wait(); err == nil && ctx.Err() != nil {
				c.fail(context.Cause(ctx))
				c.datagrams.close()
			} else if err == nil {
				_ = n.run(ctx, c) // the link's end is logged with its cause
				cancel(errLinkDown)
			}
		})
	}
	all.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errLinkDown) {
		return err
	}
	return nil
}

func (n *Network) connect(ctx context.Context, t Target, class Class, try attempt) (*conn, error) {
	tcp, err := connectFrom(ctx, t.Address, try.from)
	if err != nil {
		return nil, err
	}
	var session *Session
	began := time.Now()
	s, err := greet(ctx, tcp, try.patience, func(s *socket) (err error) {
		session, err = n.credentials.Connect(s, n.manifest.Load(), n.self, class, t)
		return err
	})
	if err != nil {
		return nil, err
	}
	return n.newConn(s, session, time.Since(began)), nil
}

// lookUp is a variable for tests.
var lookUp = net.DefaultResolver.LookupHost

// ConnectTCP tries each of a name's addresses in turn, and starts a fresh attempt
// now and then without giving up on earlier ones. So a dead address hides no other,
// and a healed path is found quickly however long its round trip is.
func ConnectTCP(ctx context.Context, address string) (*net.TCPConn, error) {
	return connectFrom(ctx, address, 0)
}

func connectFrom(ctx context.Context, address string, first int) (*net.TCPConn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := lookUp(ctx, name)
	if err != nil {
		return nil, err
	}
	type outcome struct {
		address string
		conn    net.Conn
		err     error
	}
	outcomes, failed := make(chan outcome), map[string]bool{}
	for i := first; ; i++ {
		if next := addresses[i%len(addresses)]; !failed[next] {
			go func() {
				conn, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, "tcp", net.JoinHostPort(next, port))
				select {
				case outcomes <- outcome{next, conn, err}:
				case <-ctx.Done():
					if err == nil {
						conn.Close()
					}
				}
			}()
		}
		select {
		case o := <-outcomes:
			if failed[o.address] = true; o.err == nil || !slices.ContainsFunc(addresses, func(a string) bool { return !failed[a] }) {
				tcp, _ := o.conn.(*net.TCPConn)
				return tcp, o.err
			}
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
		handshakes := make([]context.CancelFunc, max(maxHandshakes, int(classes+1)*len(n.manifest.Load().Coordinators)))
		for i := 0; n.ctx.Err() == nil; i = (i + 1) % len(handshakes) {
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
	var session *Session
	var piped *datagrams
	began := time.Now()
	s, err := greet(handshaking, tcp, maxHandshake, func(s *socket) error {
		first, err := s.peek()
		switch {
		case err != nil:
		case IsPipe(first):
			piped, err = n.admitPipe(s)
		case first == inquiryMark:
			err = n.serveInquiry(s)
		default:
			c := &courteous{Conn: s, places: computing, ctx: handshaking}
			defer c.end()
			session, err = n.credentials.Accept(c, n.manifest.Load(), func(Hello) (ident.Peer, error) { return n.self, nil })
		}
		return err
	})
	switch {
	case err != nil:
		n.complain(tcp.RemoteAddr(), err)
	case piped != nil:
		piped.servePipe(s)
	case session == nil:
		tcp.Close()
	default:
		c := n.newConn(s, session, time.Since(began))
		n.running.Go(c.failIfGivenUp)
		if errors.Is(n.run(n.ctx, c), errTooMany) {
			n.complain(tcp.RemoteAddr(), errTooMany)
		}
	}
}

// failIfGivenUp ends a connection that its dialer closes before saying anything. It would
// otherwise wait unread, make a link with part of the next dial, and bring that down too.
func (c *conn) failIfGivenUp() {
	if _, err := c.socket.peek(); err != nil {
		c.fail(err)
	}
}

func (n *Network) complain(from net.Addr, err error) {
	now, last := time.Now().UnixNano(), n.complained.Load()
	if n.ctx.Err() == nil && time.Duration(now-last).Abs() > complaintPause && n.complained.CompareAndSwap(last, now) {
		n.log.Warn("refused a connection", "from", from.String(), "cause", err)
	}
}

var errSlowHandshake = errors.New("the handshake did not finish in time")

// greet bounds the time of a connection's first exchange, and closes it if that fails.
func greet(ctx context.Context, tcp *net.TCPConn, patience time.Duration, exchange func(*socket) error) (*socket, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	disarm := context.AfterFunc(ctx, func() { tcp.Close() })
	s, err := newSocket(tcp)
	if err == nil {
		err = exchange(s)
	}
	if !disarm() {
		err = errSlowHandshake
	}
	if err != nil {
		tcp.Close()
		return nil, err
	}
	return s, nil
}

// newConn returns a connection that must be given to run.
func (n *Network) newConn(s *socket, session *Session, handshake time.Duration) *conn {
	s.gathering = true
	c := &conn{network: n, peer: session.Hello.Peer, class: session.Hello.Class, dialed: session.dialed, socket: s, tls: session.Conn}
	c.silent.Store(-int32(maxHandshake / tick)) // nothing is read until the link's other connections have come
	c.live, c.end = context.WithCancelCause(context.Background())
	c.inbox.conn, c.inbox.step = c, c.inbox.receive
	c.datagrams = newDatagrams(c, handshake)
	return c
}

// admit checks a connection against the current manifest.
func (n *Network) admit(c *conn) error {
	_, err := authenticate(n.manifest.Load(), c.peer, c.tls.ConnectionState())
	return err
}
