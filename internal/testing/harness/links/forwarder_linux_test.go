package links

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/datagram"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// speaker is one end of a datagram session.
type speaker struct {
	*datagram.Session
	tls   *transport.Session
	udp   *net.UDPConn
	peer  netip.AddrPort
	heard []string
	// Frames are read with no deadline, since one that passes in mid-frame would lose its start.
	frames chan []byte
}

func newSpeaker(t *testing.T, side datagram.Side, tls *transport.Session, udp *net.UDPConn) *speaker {
	s := &speaker{tls: tls, udp: udp, frames: make(chan []byte)}
	t.Cleanup(func() { s.udp.Close() })
	// A session that began on TCP would leave it only after a long trial, which a busy machine can make UDP lose.
	s.Session = datagram.New(datagram.Config{Side: side, Class: datagram.Urgent, WaitUntil: datagram.Never, Secret: seal.Key{byte(side) + 1}, Sink: func(bytes []byte, size int) {
		writeRun(s.udp, run{bytes, size}, s.peer)
	}})
	must(tls.Conn.Write(s.Write(nil)))
	go func() {
		for frame, err := transport.ReadFrame(tls.Conn); err == nil; frame, err = transport.ReadFrame(tls.Conn) {
			select {
			case s.frames <- frame:
			case <-t.Context().Done():
				return
			}
		}
	}()
	return s
}

// step takes in what has come, and sends what is due.
func (s *speaker) step(now time.Duration, steering bool) {
	soon := time.Now().Add(time.Millisecond)
	_ = s.udp.SetReadDeadline(soon)
	for room := make([]byte, 1<<16); ; {
		n, from, err := s.udp.ReadFromUDPAddrPort(room)
		if err != nil {
			break
		}
		if s.Receive(now, room[:n]) && !s.peer.IsValid() {
			s.peer = from
			s.Aim(now)
		}
	}
	s.Take(func(message []byte) { s.heard = append(s.heard, string(message)) })
	if s.Poll(now); steering {
		must(s.tls.Conn.Write(s.Write(nil)))
		select {
		case frame := <-s.frames:
			s.Control(now, frame)
		case <-time.After(time.Millisecond):
		}
	}
}

func (s *speaker) say(text string) {
	var frame bytes.Buffer
	_ = transport.WriteFrame(&frame, []byte(text))
	s.Write(frame.Bytes())
}

// arrivals also records what is delivered.
type arrivals struct {
	recorder
	delivered recorder
}

func (a arrivals) Delivered(from, to ident.Peer, message []byte) { a.delivered.Sent(from, to, message) }

func TestDatagramsAreSeenWhenSentAndAgainOnlyIfDelivered(t *testing.T) {
	cutDatagrams(t, workload.Fault{Do: workload.Partition, Sides: []workload.Nodes{nodes(`["p1"]`), nodes(`["c1"]`)}})
}

func TestBlockedDatagramsAreNotDelivered(t *testing.T) {
	cutDatagrams(t, workload.Fault{Do: workload.BlockUDP, On: nodes(`["c1"]`), Loss: new(1.0)})
}

func cutDatagrams(t *testing.T, fault workload.Fault) {
	w, accepted := newWiring(t, &workload.Cluster{})
	seen := arrivals{w.seen, make(recorder, 100)}
	w.net.cfg.Observer = seen
	near, far := w.dial(accepted)
	coordinator, party := newSpeaker(t, datagram.Dialer, near, must(net.ListenUDP("udp4", nil))), newSpeaker(t, datagram.Listener, far, w.udp)
	coordinator.Control(0, <-coordinator.frames)
	party.Control(0, <-party.frames)
	coordinator.peer = netip.MustParseAddrPort(w.route.Address)
	coordinator.Aim(0)

	// The sessions' clock runs slowly, so that a busy machine makes neither fall back to TLS.
	var now time.Duration
	until := func(steering bool, done func() bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !done(); now += time.Millisecond / 2 {
			if time.Now().After(deadline) {
				t.Fatal("it never happened")
			}
			coordinator.step(now, steering)
			party.step(now, steering)
		}
	}
	until(true, func() bool { return coordinator.Carrying() && party.Carrying() })
	coordinator.say("batch")
	until(true, func() bool { return len(party.heard) > 0 })
	party.say("receipt")
	until(true, func() bool { return len(coordinator.heard) > 0 })

	cut := occurrence(fault)
	w.net.Impose(cut)
	party.say("shares")
	until(false, func() bool { return len(w.seen) == 3 })
	after := now + 20*time.Millisecond
	if until(false, func() bool { return now > after }); len(seen.delivered) != 2 || len(coordinator.heard) != 1 {
		t.Fatalf("the coordinator heard %q across a cut", coordinator.heard)
	}
	w.net.Lift(cut)
	until(false, func() bool { return len(coordinator.heard) > 1 })
	want := []string{"batch", "receipt", "shares"}
	for _, r := range []recorder{w.seen, seen.delivered} {
		if got := []string{<-r, <-r, <-r}; !slices.Equal(got, want) || len(r) > 0 {
			t.Errorf("the observer saw %q, and %d more", got, len(r))
		}
	}
}
