package links

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"keelway.example/oncesig/internal/host/datagram"
	"keelway.example/oncesig/internal/host/transport"
)

// sniffed is a connection whose first bytes have been looked at.
type sniffed struct {
	*net.TCPConn
	r *bufio.Reader
}

func (s sniffed) Read(b []byte) (int, error) { return s.r.Read(b) }

// sniff reports whether a connection is one of a session's further pipes, and not TLS.
func (*Net) sniff(accepted net.Conn) (_ net.Conn, piped bool) {
	s := sniffed{accepted.(*net.TCPConn), bufio.NewReader(accepted)}
	_ = s.SetReadDeadline(time.Now().Add(handshakeLimit))
	first, err := s.r.Peek(1)
	_ = s.SetReadDeadline(time.Time{})
	return s, err != nil || transport.IsPipe(first[0])
}

// servePipe forwards a pipe, and shows its packets as it would datagrams. Where delay
// and loss are only imitated it hangs up, and the nodes keep to their TLS connection.
func (n *Net) servePipe(near net.Conn) {
	_ = near.SetReadDeadline(time.Now().Add(handshakeLimit))
	knock, err := transport.ReadPiped(near, nil)
	id, _ := datagram.IDOf(knock)
	found, _ := n.forwarders.Load(id)
	r, known := found.(*forwarder)
	if err != nil || !known || !n.cfg.Direct || near.SetReadDeadline(time.Time{}) != nil {
		return
	}
	far, err := (&net.Dialer{Timeout: handshakeLimit}).DialContext(r.out.severed, "tcp", r.onward.RemoteAddr().String())
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(r.out.severed)
	context.AfterFunc(ctx, func() { near.Close(); far.Close() })
	pass := func(c *chute, from, to net.Conn, framed []byte) {
		defer hangUp()
		for source, packet := bufio.NewReader(from), []byte(nil); ; framed = transport.AppendPiped(framed[:0], packet) {
			_, err := to.Write(framed)
			if err == nil {
				packet, err = transport.ReadPiped(source, packet)
			}
			if err != nil {
				return
			}
			c.sent.datagrams(run{packet, max(len(packet), 1)})
		}
	}
	var both sync.WaitGroup
	both.Go(func() { pass(&r.out, near, far, transport.AppendPiped(nil, knock)) })
	pass(&r.back, far, near, nil)
	both.Wait()
}
