package connections

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"golang.org/x/net/http2"

	"keelway.example/oncesig/internal/node/apiserver/admission"
	"keelway.example/oncesig/internal/node/paced"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// dribble gives a few bytes at a time.
type dribble struct {
	net.Conn
	from   io.Reader
	random *rand.Rand
}

func (d dribble) Read(p []byte) (int, error) {
	return d.from.Read(p[:min(len(p), 1+d.random.IntN(40))])
}

var cluster = fixture.Seeded(1)

func metered(from io.Reader, random *rand.Rand) (*meter, *Arrival) {
	m := newMeter(dribble{from: io.MultiReader(bytes.NewReader([]byte(http2.ClientPreface)), from), random: random}, nil)
	control := admission.New(cluster.Manifest, cluster.Coordinators[0], admission.DefaultLimits, false)
	p, _ := control.Admit(new(admission.Conn), "", true, admission.AtWork)
	a := &Arrival{pass: p, most: unlimited, whole: make(chan struct{})}
	a.ctx, a.refuse = context.WithCancelCause(context.Background())
	m.calls[1] = a
	_, _ = io.ReadFull(m, make([]byte, len(http2.ClientPreface)))
	return m, a
}

// A stream's step would wait, and hold up others, if a message were counted before gRPC had it.
func TestMessagesAreCountedOnceTheirLastFrameHasPassed(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var messages []byte
		var ends []int
		for range 1 + random.IntN(6) {
			size := random.IntN(3) * random.IntN(60)
			messages = append(binary.BigEndian.AppendUint32(append(messages, 0), uint32(size)), bytes.Repeat([]byte{0xff}, size)...)
			ends = append(ends, len(messages))
		}
		var sent bytes.Buffer
		writer := http2.NewFramer(&sent, nil)
		for rest := messages; len(rest) > 0; {
			n := min(len(rest), random.IntN(50))
			var padding []byte
			if random.IntN(2) == 0 {
				padding = make([]byte, random.IntN(9))
			}
			_ = writer.WriteData(3, true, []byte{0, 0, 0, 0, 0})
			_ = writer.WriteDataPadded(1, n == len(rest), rest[:n], padding)
			rest = rest[n:]
		}
		m, a := metered(&sent, random)
		passed, whole := 0, 0
		for reader := http2.NewFramer(nil, m); ; {
			frame, err := reader.ReadFrame()
			if int(a.ready.Load()) != whole || a.ended.Load() != (err != nil) {
				t.Fatalf("seed %d: %d messages are ready, not %d; ended: %v, %v", seed, a.ready.Load(), whole, a.ended.Load(), err)
			}
			if err != nil {
				break
			}
			if frame.Header().StreamID == 1 {
				passed += len(frame.(*http2.DataFrame).Data())
			}
			for whole < len(ends) && ends[whole] <= passed {
				whole++
			}
		}
		if a.pass.Unread() != len(messages) || whole != len(ends) {
			t.Fatalf("seed %d: %d bytes of %d were counted", seed, a.pass.Unread(), len(messages))
		}
	}
}

// Call 1 has been refused, though its handler has yet to notice, and call 3 was never admitted.
func TestGRPCIsNotGivenInputForACallThatHasEnded(t *testing.T) {
	var sent bytes.Buffer
	for writer := http2.NewFramer(&sent, nil); sent.Len() < 1<<16; {
		_ = writer.WriteData(1, false, make([]byte, 1000))
		_ = writer.WriteData(3, false, make([]byte, 1000))
	}
	m, a := metered(&sent, rand.New(rand.NewPCG(1, 2)))
	a.refuse(tooLarge())
	given := 0
	for reader := http2.NewFramer(nil, m); sent.Len() > 0; {
		if frame, err := reader.ReadFrame(); err != nil {
			t.Fatal(err)
		} else if frame.Header().StreamID != nowhere {
			given++
		}
	}
	if given > 0 {
		t.Errorf("it was given %d frames", given)
	}
}

// FuzzMeter holds the meter to the library's reading of the same bytes.
func FuzzMeter(f *testing.F) {
	f.Add([]byte("\x00\x00\x08\x00\x09\x00\x00\x00\x01\x02\x00\x00\x00\x00\x00\x00\x00"))
	f.Add([]byte("\x00\x00\x00\x00\x08\x00\x00\x00\x01\x00\x00\x01\x00\x08\x00\x00\x00\x01\xff"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, a := metered(bytes.NewReader(raw), rand.New(rand.NewPCG(1, 2)))
		reader, want := http2.NewFramer(nil, m), 0
		reader.SetMaxReadFrameSize(1 << 14)
		for {
			frame, err := reader.ReadFrame()
			if err != nil {
				_, _ = io.Copy(io.Discard, m)
				return
			}
			if data, ok := frame.(*http2.DataFrame); ok && data.StreamID == 1 {
				want += len(data.Data())
			}
			if got := a.pass.Unread(); got != want {
				t.Fatalf("%d bytes were counted, not %d", got, want)
			}
		}
	})
}

// A client sends again each call that is later than the one named, so none of those may be served.
func TestNoCallIsTakenAfterADismissal(t *testing.T) {
	m, late := metered(bytes.NewReader(nil), rand.New(rand.NewPCG(1, 2)))
	near, far := net.Pipe()
	m.Conn, m.session = near, &session{conn: &admission.Conn{Socket: paced.SocketOf(near)}}
	go m.dismiss()
	_, _ = io.Copy(io.Discard, far)
	m.opened = 3
	if m.follow(late); late.Refusal() == nil || m.call(3) != nil {
		t.Error("it was taken")
	}
}
