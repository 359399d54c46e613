package datagram

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/crypto/seal"
)

func sealed(b *box, packet []byte) []byte {
	datagram := slices.Grow(append(make([]byte, sealSize), packet...), tagSize)
	b.seal(datagram)
	return datagram
}

var testOffers = offers{{1}, {2}}

func TestOnlyAnUntouchedDatagramOpens(t *testing.T) {
	t.Parallel()
	b, packet := newBox(&testOffers, Dialer), body(1, 100)
	datagram := sealed(b, packet)
	if got, ok := b.open(nil, datagram); !ok || !bytes.Equal(got, packet) || bytes.Contains(datagram, packet[:8]) {
		t.Fatal("it does not open, or was not encrypted")
	}
	for bit := range 8 * len(datagram) {
		changed := slices.Clone(datagram)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, ok := b.open(nil, changed); ok {
			t.Fatalf("it opens with bit %d changed", bit)
		}
		if _, ok := b.open(nil, datagram[:bit/8]); ok {
			t.Fatalf("its first %d bytes open", bit/8)
		}
	}
	for name, other := range map[string]*box{
		"direction": newBox(&testOffers, Listener), "dialer": newBox(&offers{{3}, {2}}, Dialer), "listener": newBox(&offers{{1}, {3}}, Dialer),
	} {
		copy(datagram, other.id[:])
		if _, ok := other.open(nil, datagram); ok {
			t.Errorf("it opens with another %s", name)
		}
	}
}

func TestClonesShareNoKeystream(t *testing.T) {
	t.Parallel()
	var streams [2][]byte
	for clone := range streams {
		p := packet{kind: kindShard, number: 7, shape: shape{data: 1}, bytes: append(make([]byte, 99), byte(clone))}
		plain := p.appendTo(nil)
		for i, b := range sealed(newBox(&testOffers, Dialer), plain)[sealSize:] {
			streams[clone] = append(streams[clone], b^plain[i])
		}
	}
	for block := range slices.Chunk(streams[0][:128], tagSize) {
		if bytes.Contains(streams[1], block) {
			t.Fatal("two packets with one number share keystream")
		}
	}
}

func TestEachNumberIsAdmittedOnce(t *testing.T) {
	t.Parallel()
	var s seen
	random, admitted, newest := rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}, uint64(2*replayWindow)
	s.admit(newest)
	admitted[newest] = true
	for range 200_000 {
		number := newest + 40 - random.Uint64N(1<<random.IntN(14))
		if random.IntN(5000) == 0 {
			number += random.Uint64N(3 * replayWindow)
		}
		if want := !admitted[number] && number+replayWindow > newest; s.admit(number) != want {
			t.Fatalf("number %d after %d: want %v", number, newest, want)
		}
		admitted[number], newest = true, max(newest, number)
	}
}

func TestAReplayIsRefused(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Urgent, road{delay: ms})
	var recorded [][]byte
	a.out.sink = func(datagrams []byte, size int) {
		recorded = slices.AppendSeq(recorded, slices.Chunk(slices.Clone(datagrams), size))
		a.emit(datagrams, size)
	}
	a.road.mtu = MaxRun
	converse(a, b, time.Second)
	for _, d := range recorded {
		if b.Receive(b.now, d) || a.Receive(a.now, d) {
			t.Fatal("a datagram was taken twice, or by its own sender")
		}
	}
}

// A peer that holds the keys still cannot aim a stream at an address where it does not hear.
func TestAnUnprovenAddressGetsLittle(t *testing.T) {
	t.Parallel()
	a, b := newWorld(t, 1).connect(Urgent, road{delay: ms})
	b.road.loss = 1
	b.run(10 * ms)
	guesses := []token{{}, a.path.token, token(b.offers[Listener][:])}
	for _, guess := range guesses {
		for _, size := range append([]int{0}, probeSizes[:]...) {
			a.pongs = append(a.pongs, packet{kind: kindPong, token: guess, size: size})
		}
	}
	converse(b, a, 10*time.Second)
	if b.Carrying() || b.road.bytes > a.road.bytes || b.road.bytes > 3000 {
		t.Errorf("it sent %d bytes for %d", b.road.bytes, a.road.bytes)
	}
}

func FuzzPacket(f *testing.F) {
	for _, p := range samplePackets() {
		f.Add(p.appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var p packet
		if p.parse(b) && p.kind != kindPing && !bytes.Equal(p.appendTo(nil), b) {
			t.Fatalf("%+v has two encodings", p)
		}
	})
}

func samplePackets() []packet {
	return []packet{
		{kind: kindShard, number: 100, shape: shape{data: 1}, bytes: []byte{0, 0, 0, 1, 9}},
		{kind: kindEagerShard, number: 101, group: 1, shape: shape{data: 2, parity: 2}, index: 2, bytes: []byte{0, 0, 0}},
		{kind: kindShard, number: 102, group: 1, shape: shape{data: 2, parity: 2}, index: 3, bytes: []byte{0, 0, 0}},
		{kind: kindReport, number: 103, ack: ack{newest: 10, lost: 5}, group: 2, gaps: []gap{{0, 5}}},
		{kind: kindShard, number: 106, shape: shape{data: 1, whole: true}, bytes: []byte{0, 0, 0, 1, 9, 0, 0, 0, 2, 9}},
		{kind: kindPing, number: 104, size: 70},
		{kind: kindPong, number: 105, size: 1232},
	}
}

// FuzzSession plays a peer that holds the keys. Its input is pieces, each with a
// length byte: a control frame if the top bit is set, or else a packet.
func FuzzSession(f *testing.F) {
	var all []byte
	for _, p := range samplePackets() {
		b := p.appendTo(nil)
		all = append(append(all, byte(len(b))), b...)
	}
	f.Add(all)
	for _, c := range []control{{verbAsk, 1, nil}, {verbAnswer, 2, nil}, {verbPacket, 0, []byte{0, 0, 0, 1, 9}}} {
		b := c.appendFrame(nil)[frameHeader:]
		f.Add(append(append([]byte{0x80 | byte(len(b))}, b...), all...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		a, b := newWorld(t, 1).connect(Urgent, road{delay: 35 * ms})
		a.run(time.Second)
		b.out.sink = func([]byte, int) {}
		b.send(100_000)
		for now := b.now; len(input) > 0; now += 40 * ms {
			piece := input[1:min(1+int(input[0]&0x7f), len(input))]
			if input[0]&0x80 != 0 {
				b.Control(now, piece)
			} else {
				b.Receive(now, sealed(a.out.box, piece))
			}
			input = input[1+len(piece):]
			b.Take(func([]byte) {})
			if at := b.Poll(now); at <= now {
				t.Fatalf("at %v it wants to be polled at %v", now, at)
			}
			if b.sender.inFlight < 0 || b.in.held > maxHeld+2*maxGroup {
				t.Fatalf("%d bytes are in flight and %d held", b.sender.inFlight, b.in.held)
			}
		}
	})
}

func BenchmarkSealAndOpen(b *testing.B) {
	box := newBox(&offers{seal.Key{1}}, Dialer)
	datagram, scratch := sealed(box, make([]byte, 1452-sealSize)), make([]byte, 2000)
	b.SetBytes(int64(len(datagram)))
	b.ReportAllocs()
	for b.Loop() {
		box.seal(datagram)
		box.open(scratch, datagram)
	}
}
