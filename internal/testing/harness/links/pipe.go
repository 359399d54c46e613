package links

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	frameHeader = 4
	readRoom    = 256 << 10
	maxQueued   = 64 << 20 // more than a node lets pile up before it gives a link up

	// TCP's figures on an ordinary network.
	segmentBytes = 1448
	minProbe     = 10 * time.Millisecond
	minTimeout   = 200 * time.Millisecond
	maxBackoffs  = 5
)

// pipe is one direction of a pair.
type pipe struct {
	cfg             *Config
	severed         context.Context
	wake, room      chan struct{} // for the writer, and for the reader
	sent, delivered *view         // set before anything passes; a direct pipe has only the first

	mu     sync.Mutex
	path   path
	random *rand.Rand
	queue  []parcel
	queued int
	ended  bool // the sender has gone
}

// parcel is whole frames, and the time at which they arrive.
type parcel struct {
	frames []byte
	due    time.Time
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (p *pipe) setPath(to path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.path = to
	signal(p.wake)
}

// transit is how long some bytes take to arrive. TCP hides a lost packet and
// pays in time: a round trip if later packets reveal the loss, a tail probe if
// none follow, and a doubling timeout if the repeat is lost as well.
func (p *pipe) transit(size int) (wait time.Duration, open bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.path.loss >= 1 {
		return p.path.delay, false
	}
	var worst time.Duration
	for left := size; left > 0 && p.path.loss > 0; left -= segmentBytes {
		if p.random.Float64() >= p.path.loss {
			continue
		}
		repair := p.path.roundTrip + p.path.roundTrip/4
		if left <= segmentBytes {
			repair = max(2*p.path.roundTrip, minProbe)
		}
		for n := 0; n < maxBackoffs && p.random.Float64() < p.path.loss; n++ {
			repair += (minTimeout + p.path.roundTrip) << n
		}
		worst = max(worst, repair)
	}
	return p.path.delay + worst, true
}

// eachFrame visits the payloads of the whole frames at the start of b, and
// returns their length.
func eachFrame(b []byte, visit func(payload []byte)) (whole int) {
	for len(b)-whole >= frameHeader {
		end := whole + frameHeader + int(binary.BigEndian.Uint32(b[whole:]))
		if end > len(b) {
			break
		}
		if end > whole+frameHeader {
			visit(b[whole+frameHeader : end])
		}
		whole = end
	}
	return whole
}

// run carries frames until the source has gone.
func (p *pipe) run(source, sink *socket) {
	deliver := func(frames []byte) {
		eachFrame(frames, p.delivered.frame)
		sink.send(frames)
	}
	observe := func(payload []byte) {
		source.forgeries.hear(payload)
		p.sent.frame(payload)
	}
	var writer sync.WaitGroup
	forward := sink.send
	if !p.cfg.Direct {
		writer.Go(func() { p.drain(deliver) })
		forward = p.enqueue
	}
	for buffer := make([]byte, 0, 4096); len(buffer) <= wire.MaxMessage+readRoom; {
		if len(buffer) == cap(buffer) {
			buffer = slices.Grow(buffer, len(buffer))
		}
		n, err := source.session.Conn.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+n]
		if whole := eachFrame(buffer, observe); whole > 0 {
			forward(buffer[:whole])
			buffer = buffer[:copy(buffer, buffer[whole:])]
		}
		if err != nil {
			break
		}
	}
	source.forgeries.end()
	p.mu.Lock()
	p.ended = true
	p.mu.Unlock()
	signal(p.wake)
	writer.Wait()
	sink.hangUp()
}

func (p *pipe) enqueue(frames []byte) {
	wait, _ := p.transit(len(frames))
	next := parcel{bytes.Clone(frames), time.Now().Add(wait)}
	p.mu.Lock()
	p.queue, p.queued = append(p.queue, next), p.queued+len(frames)
	first, full := len(p.queue) == 1, p.queued > maxQueued
	p.mu.Unlock()
	if first {
		signal(p.wake)
	}
	if full {
		select {
		case <-p.room:
		case <-p.severed.Done():
		}
	}
}

// drain delivers parcels in order. Across a cut nothing passes, not even the
// news that the sender has gone; what a live sender queued arrives after it heals.
func (p *pipe) drain(deliver func([]byte)) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var frames []byte
	for {
		var wait time.Duration
		var over bool
		if frames, wait, over = p.take(frames[:0]); len(frames) > 0 {
			deliver(frames)
			signal(p.room)
			continue
		}
		if over {
			return
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-p.wake:
		case <-p.severed.Done():
			return
		}
	}
}

// take appends the frames that are due, or says how long to wait for more.
func (p *pipe) take(frames []byte) (_ []byte, wait time.Duration, over bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.path.loss >= 1 {
		if p.ended {
			p.queue, p.queued = nil, 0
		}
		return frames, time.Hour, false
	}
	for now := time.Now(); len(p.queue) > 0 && len(frames) < readRoom; {
		next := p.queue[0]
		if next.due.After(now) {
			return frames, next.due.Sub(now), false
		}
		frames, p.queue[0] = append(frames, next.frames...), parcel{}
		p.queue, p.queued = p.queue[1:], p.queued-len(next.frames)
	}
	return frames, time.Hour, p.ended
}
