package datagram

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"
)

// Two worlds with one seed hold two clones of a session. Each writes its own message,
// and the host passes on the first's packets up to some point, and then the second's.
func TestClonesPacketsMakeNoNewMessage(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ mtu, size int }{
		"shards of a group": {1472, 5000}, "groups of a message": {60_000, 200_000}, "frames over TLS": {1, 200_000},
	} {
		t.Run(name, func(t *testing.T) {
			clone := func(fill byte) (message []byte, packets [][]byte, peer *end) {
				a, b := newWorld(t, 1).connect(Urgent, road{delay: 35 * ms, mtu: c.mtu})
				a.run(2 * time.Second)
				a.out.sink = func(datagrams []byte, size int) {
					packets = slices.AppendSeq(packets, slices.Chunk(slices.Clone(datagrams), size))
				}
				message = bytes.Repeat([]byte{fill}, c.size)
				a.Write(append(binary.BigEndian.AppendUint32(nil, uint32(c.size)), message...))
				for a.Poll(a.now); a.sender.unsent.Len() > 0; a.Poll(a.now) {
					a.now += ms
				}
				for frames := a.Write(nil); len(frames) > 0; {
					frame := frames[frameHeader:][:binary.BigEndian.Uint32(frames)]
					packets, frames = append(packets, frame), frames[frameHeader+len(frame):]
				}
				return message, packets, b
			}
			first, its, _ := clone('A')
			second, others, _ := clone('B')
			refused := 0
			for cut := range len(its) + 1 {
				_, _, b := clone('C')
				for _, p := range slices.Concat(its[:cut], others[cut:]) {
					if b.Carrying() {
						b.Receive(b.now, p)
					} else {
						b.Control(b.now, p)
					}
				}
				taken := 0
				b.Take(func(m []byte) {
					if taken++; !bytes.Equal(m, first) && !bytes.Equal(m, second) {
						t.Errorf("cut at %d: it delivered a message that neither clone sent", cut)
					}
				})
				if errors.Is(b.Err(), ErrSpliced) {
					refused++
				} else if taken != 1 {
					t.Errorf("cut at %d: %d messages, and %v", cut, taken, b.Err())
				}
			}
			if refused == 0 || refused > len(its)-1 {
				t.Errorf("%d of %d mixtures were refused", refused, len(its)+1)
			}
		})
	}
}

// A packet that holds only whole messages has no marks. It must not pass for the rest of the other
// clone's message, nor let the middle of that, which its sender's client chose, pass for messages.
func TestAWholePacketJoinsNoOtherClonesMessage(t *testing.T) {
	t.Parallel()
	frame := func(message []byte) []byte {
		return append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...)
	}
	clone := func(messages ...[]byte) (packets [][]byte, peer *end) {
		a, b := newWorld(t, 1).connect(Urgent, road{delay: ms / 10, mtu: 60_000, room: 200_000})
		a.run(2 * time.Second)
		a.out.sink = func(datagrams []byte, size int) {
			packets = slices.AppendSeq(packets, slices.Chunk(slices.Clone(datagrams), size))
		}
		for _, m := range messages {
			a.Queue(frame(m))
			for a.Poll(a.now); a.sender.waiting() > 0; a.Poll(a.now) {
				a.now += ms
			}
		}
		return packets, b
	}
	short := []byte("short")
	whole, _ := clone(short, short)
	planted := bytes.Repeat(frame([]byte("planted")), 10_000)
	for shift := range len(frame([]byte("planted"))) {
		parts, _ := clone(planted[shift:])
		for _, mixture := range [][][]byte{{parts[0], whole[1]}, {whole[0], parts[1]}} {
			_, b := clone()
			for _, p := range mixture {
				b.Receive(b.now, p)
			}
			b.Take(func(m []byte) {
				if !bytes.Equal(m, short) {
					t.Fatalf("it delivered %.20q", m)
				}
			})
			if bytes.Equal(mixture[0], parts[0]) && !errors.Is(b.Err(), ErrSpliced) {
				t.Fatalf("a whole packet in the middle of a message gave %v", b.Err())
			}
		}
	}
}

// Clones repeat TLS's nonces, which lets their host write records of its own.
func TestAFrameOverTLSNeedsItsMark(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		from Side
		flip byte
		want error
	}{{Dialer, 0, nil}, {Dialer, 1, ErrSpliced}, {Listener, 0, ErrSpliced}} {
		a, b := newWorld(t, 1).connect(Urgent, road{delay: ms})
		a.run(time.Second)
		frame := a.observer.Forge(c.from, []byte("message"))[frameHeader:]
		frame[3] ^= c.flip
		if b.Control(b.now, frame); !errors.Is(b.Err(), c.want) || (b.Ready() > 0) != (c.want == nil) {
			t.Errorf("%+v: %v, with %d bytes ready", c, b.Err(), b.Ready())
		}
	}
}
