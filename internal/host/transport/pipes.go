package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
	"keelway.example/oncesig/internal/host/datagram"
)

// A pipe is a further TCP connection for a session that cannot use UDP. One
// connection slows down at each loss, and holds up all that is behind it; a busy
// link across sites needs several times what it then carries. See journal/tcp.md.
//
// A pipe has no TLS. It carries the session's sealed packets, each after a length
// of two bytes. The dialer's first is a knock, which the listener answers with an empty one.
type pipe struct {
	socket *socket
	busy   atomic.Bool // a goroutine is finishing a write
}

// IsPipe tells a pipe from TLS by its first byte, which is zero because a knock is short.
func IsPipe(first byte) bool { return first == 0 }

var errStrangePipe = errors.New("it is not a pipe of any known connection")

// pipes is guarded by its session's mutex.
type pipes struct {
	open   []*pipe
	next   int
	framed []byte

	dialing   int
	dialAt    time.Duration // the earliest for the first lot
	moreAt    time.Duration // and for another
	bytes     int           // that TCP has carried in this tick, either way
	idleTicks int
	probes    int    // in this tick
	beside    [3]int // bytes that UDP has carried in this tick and those before
}

// AppendPiped appends a packet as a pipe carries it.
func AppendPiped(dst, packet []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(packet))), packet...)
}

// ReadPiped reads a packet from a pipe, into room if that is large enough.
func ReadPiped(r io.Reader, room []byte) ([]byte, error) {
	room = slices.Grow(room[:0], 2)[:2]
	if _, err := io.ReadFull(r, room); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(room))
	room = slices.Grow(room[:0], size)[:size]
	_, err := io.ReadFull(r, room)
	return room, err
}

// send gives a packet to the next pipe that can send it at once, or else to the
// one that is nearest to that. If all are full, the packet is lost.
func (ps *pipes) send(packet []byte) {
	var best *pipe
	most := math.MinInt
	for range ps.open {
		ps.next = (ps.next + 1) % len(ps.open)
		if p := ps.open[ps.next]; !p.busy.Load() {
			if room := sendRoom(p.socket); room > most {
				if best, most = p, room; room >= len(packet) {
					break
				}
			}
		}
	}
	if best == nil {
		return
	}
	ps.framed, ps.bytes = AppendPiped(ps.framed[:0], packet), ps.bytes+len(packet)
	if n, err := best.socket.Offer(ps.framed); err == nil && n < len(ps.framed) { // its reader meets any error too
		best.busy.Store(true)
		go func(rest []byte) {
			_, _ = best.socket.Write(rest)
			best.busy.Store(false)
		}(slices.Clone(ps.framed[n:]))
	}
}

// carried notes bytes that went by TCP, and has a dialer open pipes once a long path is busy.
func (d *datagrams) carried(now time.Duration, bytes int) {
	ps := &d.pipes
	ps.bytes += bytes
	if !d.conn.dialed || ps.bytes < pipesFromBytes || now < ps.dialAt {
		return
	}
	trip := d.session.Stats().Distance
	if trip < pipesFromTrip || time.Duration(ps.bytes)*trip/tick < pipesFromWindow {
		return
	}
	ps.dialAt = now + pipePause
	d.dialPipes(now, pipesAtOnce)
}

func (d *datagrams) dialPipes(now time.Duration, total int) {
	ps := &d.pipes
	ps.moreAt = now + morePipesPause
	for len(ps.open)+ps.dialing < min(total, maxPipes) {
		ps.dialing++
		knock := d.session.Knock()
		d.conn.network.running.Go(func() { d.dialPipe(knock) })
	}
}

// addPipes opens more if packets wait in the pipes of either end, as when loss keeps each one slow. The kernel's
// own round trip leaves that wait out. If it shows a queue on the path, more pipes would only lengthen that.
func (d *datagrams) addPipes(now time.Duration) {
	ps := &d.pipes
	if !d.conn.dialed || len(ps.open) < minPipes || ps.bytes < pipesFromBytes || now < ps.moreAt {
		return
	}
	var path time.Duration
	for _, p := range ps.open {
		path += roundTrip(p.socket) / time.Duration(len(ps.open))
	}
	stats := d.session.Stats()
	clearPath := path > 0 && path <= stats.Distance+congestion.CalmDelay
	if clearPath && stats.RoundTrip > path+max(path/4, congestion.CalmDelay) {
		d.dialPipes(now, len(ps.open)+pipesAtOnce)
	}
}

// probed has pipes opened ahead of need while a busy link is on trial, so that its backlog need not start on TLS alone.
func (d *datagrams) probed(now time.Duration) {
	ps := &d.pipes
	if ps.probes++; ps.probes == pipesFromProbes {
		d.carried(now, slices.Max(ps.beside[:]))
	}
}

// retirePipes is called at each tick.
func (d *datagrams) retirePipes() {
	ps := &d.pipes
	ps.probes, ps.beside = 0, [...]int{0, ps.beside[0], ps.beside[1]}
	if ps.idleTicks++; ps.bytes > 0 || !d.session.Carrying() {
		ps.idleTicks = 0
	}
	if ps.bytes = 0; d.conn.dialed && ps.idleTicks == pipeIdleTicks {
		for _, p := range ps.open {
			p.socket.reset()
		}
	}
}

func (d *datagrams) dialPipe(knock []byte) {
	var s *socket
	tcp, err := ConnectTCP(d.conn.live, d.conn.socket.RemoteAddr().String())
	if err == nil {
		s, err = greet(d.conn.live, tcp, minHandshake, func(s *socket) error {
			if _, err := s.Write(AppendPiped(nil, knock)); err != nil {
				return err
			}
			answer, err := ReadPiped(s, nil)
			if err == nil && len(answer) > 0 {
				return errStrangePipe
			}
			return err
		})
	}
	d.use(func(time.Duration) { d.pipes.dialing-- })
	if err == nil { // if something on the way passes only TLS, that carries everything
		d.servePipe(s)
	}
}

// admitPipe returns the session that a new connection's knock proves.
func (n *Network) admitPipe(s *socket) (*datagrams, error) {
	knock, err := ReadPiped(io.LimitReader(s, maxHello), nil)
	id, _ := datagram.IDOf(knock)
	found, _ := n.sessions.Load(id)
	d, known := found.(*datagrams)
	if err != nil || !known {
		return nil, errStrangePipe
	}
	err = errStrangePipe
	d.use(func(now time.Duration) {
		// Those that the dialer has lost may not have ended here yet.
		if len(d.pipes.open) < 2*maxPipes && d.session.ReceivePiped(now, knock) {
			err = nil
		}
	})
	if err == nil {
		_, err = s.Write(AppendPiped(nil, nil))
	}
	return d, err
}

// servePipe uses a pipe until it or its connection ends.
func (d *datagrams) servePipe(s *socket) {
	defer s.reset()
	defer context.AfterFunc(d.conn.live, s.reset)()
	p, ps := &pipe{socket: s}, &d.pipes
	d.use(func(now time.Duration) {
		if ps.open = append(ps.open, p); len(ps.open) == minPipes {
			d.session.UsePipes(now, ps.send)
		}
	})
	defer d.use(func(now time.Duration) {
		if ps.open = slices.DeleteFunc(ps.open, func(o *pipe) bool { return o == p }); len(ps.open) == minPipes-1 {
			d.session.UsePipes(now, nil)
		}
	})
	s.beforeRead = d.catchUp
	r := bufio.NewReaderSize(s, readBuffer)
	for packet, err := ReadPiped(r, nil); err == nil; packet, err = ReadPiped(r, packet) {
		d.use(func(now time.Duration) {
			if d.session.ReceivePiped(now, packet) {
				d.conn.heard()
				d.carried(now, len(packet))
			}
		})
	}
}
