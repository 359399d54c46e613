package links

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/datagram"
	"keelway.example/oncesig/internal/host/transport"
)

const (
	// handshakeLimit is longer than a node waits for its own handshake.
	handshakeLimit = 8 * time.Second
	// drainLimit is how long a process may go on sending after its peer has gone.
	drainLimit = 10 * time.Second
)

// pair is a node's connection to the harness, and the harness's onward one.
type pair struct {
	dialer, listener *End
	out, back        *pipe // from the dialer, and to it
	severed          context.Context
	sever            context.CancelFunc
}

func (n *Net) serve(dialer *End, party ident.Peer, rank int, accepted net.Conn) {
	defer accepted.Close()
	shaking := &handshake{turns: &n.turns, rank: rank, dialer: accepted}
	accepted, piped := n.sniff(accepted)
	if piped {
		n.servePipe(accepted)
		return
	}
	p := n.open(dialer, party)
	if p == nil {
		return
	}
	defer func() {
		p.sever()
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.pairs, p)
	}()
	if !p.awaitHandshake() {
		return
	}
	onward, err := (&net.Dialer{Timeout: handshakeLimit}).DialContext(p.severed, "tcp", p.listener.Address)
	if err != nil {
		return
	}
	defer onward.Close()
	near, far := &socket{Conn: accepted, shaking: shaking}, &socket{Conn: onward, shaking: shaking}
	shaken := n.shakeHands(p, party, near, far)
	shaking.rest()
	if !shaken {
		return
	}
	near.shaking = nil
	far.shaking = nil
	context.AfterFunc(p.severed, func() {
		near.hangUp()
		far.hangUp()
	})
	f, err := n.newForwarder(p, onward.RemoteAddr())
	if err != nil {
		return
	}
	p.watch(near, far, &n.misled, func(id datagram.ID) { n.forwarders.Store(id, f) })
	var listening, both sync.WaitGroup
	listening.Go(f.listen)
	both.Go(func() { p.out.run(near, far) })
	p.back.run(far, near)
	both.Wait()
	if id, known := p.out.sent.session.Session(); known {
		n.forwarders.Delete(id)
	}
	f.close()
	listening.Wait()
}

// open finds the process that the dialer reaches, if any.
func (n *Net) open(dialer *End, party ident.Peer) *pair {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed || n.parties[party] == nil {
		return nil
	}
	p := &pair{dialer: dialer, listener: dialer.view(n.parties[party])}
	if !linked(p.dialer, p.listener) {
		return nil
	}
	p.severed, p.sever = context.WithCancel(context.Background())
	newPipe := func(from, to *End) *pipe {
		n.serial++
		return &pipe{
			cfg: &n.cfg, severed: p.severed, path: n.imitated(from, to),
			wake: make(chan struct{}, 1), room: make(chan struct{}, 1), random: rand.New(rand.NewPCG(n.cfg.Seed, n.serial)),
		}
	}
	p.out, p.back = newPipe(p.dialer, p.listener), newPipe(p.listener, p.dialer)
	n.pairs[p] = true
	return p
}

// awaitHandshake takes the three round trips of TCP, TLS and the hellos. It
// stays silent while either direction is cut.
func (p *pair) awaitHandshake() bool {
	ctx, cancel := context.WithTimeout(p.severed, handshakeLimit)
	defer cancel()
	for flight := 0; flight < 6; {
		wait, open := []*pipe{p.out, p.back}[flight%2].transit(1)
		if open {
			flight++
		} else {
			wait = 20 * time.Millisecond
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(wait):
		}
	}
	return true
}

// shakeHands answers each process in the name and incarnation of the other.
func (n *Net) shakeHands(p *pair, party ident.Peer, near, far *socket) bool {
	deadline := time.Now().Add(handshakeLimit)
	if near.SetDeadline(deadline) != nil || far.SetDeadline(deadline) != nil {
		return false
	}
	var err error
	near.session, err = n.credentials[ident.Peer{Party: party.Party}].Accept(near, n.manifest, func(hello transport.Hello) (ident.Peer, error) {
		var err error
		own := n.credentials[ident.Peer{Party: hello.Peer.Party, Coordinator: hello.Peer.Coordinator}]
		far.session, err = own.Connect(far, n.manifest, hello.Peer, hello.Class, transport.Target{Cell: party.Cell, Party: party.Party})
		if err != nil {
			return ident.Peer{}, err
		}
		return far.session.Hello.Peer, nil
	})
	return err == nil && p.severed.Err() == nil && near.SetDeadline(time.Time{}) == nil && far.SetDeadline(time.Time{}) == nil
}

// socket is a connection to one process. It sends the TLS records of a write in
// one system call, as nodes do, so that the process wakes no more often than it
// would without the harness.
type socket struct {
	net.Conn
	session *transport.Session
	shaking *handshake // until it is done

	sending   sync.Mutex // held for a whole send
	forgeries forgeries

	mu        sync.Mutex
	gathering bool
	records   []byte
}

func (s *socket) Read(b []byte) (int, error) {
	if s.shaking != nil {
		return s.shaking.read(s.Conn, b)
	}
	return s.Conn.Read(b)
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.gathering {
		return s.Conn.Write(b)
	}
	s.records = append(s.records, b...)
	return len(b), nil
}

// send ignores errors: the socket's reader learns of them, after it has read
// all that the process sent.
func (s *socket) send(frames []byte) {
	s.sending.Lock()
	defer s.sending.Unlock()
	s.mu.Lock()
	s.gathering = true
	s.mu.Unlock()
	_, _ = s.session.Conn.Write(frames)
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = s.Conn.Write(s.records)
	s.gathering, s.records = false, s.records[:0]
}

// hangUp tells the process that its peer is gone, and leaves the socket
// readable, so that whatever the process has already sent is still observed.
func (s *socket) hangUp() {
	if tcp, ok := s.Conn.(interface{ CloseWrite() error }); ok {
		_ = tcp.CloseWrite() // fails only if it is closed already
	}
	_ = s.SetWriteDeadline(time.Now())
	_ = s.SetReadDeadline(time.Now().Add(drainLimit))
}
