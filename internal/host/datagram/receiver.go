package datagram

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// receiver turns one direction's datagrams back into messages, in order.
type receiver struct {
	box         *box
	seen, pings seen
	packet      packet
	coder       coder

	next, end uint64 // the oldest incomplete group, and one past the newest seen
	groups    map[uint64]group
	held      int // bytes

	header   []byte // of the frame in progress
	message  []byte
	spare    []byte // room for one, from a taker who keeps none
	messages [][]byte
	ready    int // their bytes
	err      error
}

func newReceiver(b *box) *receiver { return &receiver{box: b, groups: map[uint64]group{}} }

// open returns a packet, valid until the next call or the next use of room, if it is authentic and new.
func (r *receiver) open(room *[]byte, datagram []byte) *packet {
	var ok bool
	*room, ok = r.box.open(*room, datagram)
	if !ok || !r.packet.parse(*room) {
		return nil
	}
	numbers := &r.seen
	if r.packet.kind.probes() {
		numbers = &r.pings
	}
	if !numbers.admit(r.packet.number) {
		return nil
	}
	return &r.packet
}

// shard takes in one shard of a group.
func (r *receiver) shard(number uint64, s shape, index int, bytes []byte) {
	if number < r.next || number >= r.next+maxSpan {
		return
	}
	r.end = max(r.end, number+1)
	g, known := r.groups[number]
	switch {
	case known && g.withParity(s.parity) != s:
		r.err = ErrProtocol
		return
	case known && (g.lacks() == 0 || g.holds(index)):
		return
	case !known && number == r.next && s.data == 1 && index == 0:
		r.deliver(bytes[:s.length()], s.whole)
		return
	case !known && number != r.next && r.held > maxHeld:
		return
	case !known:
		g = newGroup(s)
		r.held += len(*g.buffer)
	case s.parity > g.parity && number != r.next && r.held > maxHeld:
		return
	case s.parity > g.parity:
		r.held -= len(*g.buffer)
		g.widen(s.parity)
		r.held += len(*g.buffer)
	}
	copy(g.shard(index), bytes)
	g.have |= 1 << index
	if r.groups[number] = g; g.lacks() > 0 {
		return
	}
	if r.coder.restore(&g) != nil {
		r.err = ErrProtocol
	} else if number == r.next {
		r.deliver(g.content(), g.whole)
	}
}

// deliver reads the content of the next group, and of the complete ones after it.
func (r *receiver) deliver(content []byte, whole bool) {
	for {
		r.split(content, whole)
		if g, known := r.groups[r.next]; known {
			r.held -= len(*g.buffer)
			g.release()
			delete(r.groups, r.next)
		}
		r.next++
		r.end = max(r.end, r.next)
		g, known := r.groups[r.next]
		if !known || g.lacks() > 0 {
			return
		}
		content = g.content()
		whole = g.whole
	}
}

// split cuts the stream into frames, and drops the empty ones.
func (r *receiver) split(stream []byte, whole bool) {
	if whole {
		r.splitWhole(stream)
		return
	}
	fill := func(b []byte, size int) []byte {
		n := min(size-len(b), len(stream))
		b, stream = append(b, stream[:n]...), stream[n:]
		return b
	}
	for len(stream) > 0 && r.err == nil {
		if r.header = fill(r.header, frameHeader); len(r.header) < frameHeader {
			return
		}
		size := binary.BigEndian.Uint32(r.header)
		if size > MaxFrame {
			r.err = ErrProtocol
			return
		}
		if r.message == nil && cap(r.spare) >= int(size) && size > 0 {
			r.message, r.spare = r.spare[:0], nil
		} else if r.message == nil && int(size) <= len(stream) {
			r.message, stream = slices.Clip(bytes.Clone(stream[:size])), stream[size:] // which need not be zeroed first
		} else if r.message == nil {
			r.message = make([]byte, 0, size)
		}
		if r.message = fill(r.message, int(size)); len(r.message) < int(size) {
			return
		}
		if size > 0 {
			r.accept(r.message)
		}
		r.header, r.message = r.header[:0], nil
	}
}

// splitWhole is for frames that one packet brought. Its seal vouches for them, and for where they begin.
func (r *receiver) splitWhole(frames []byte) {
	if len(r.header) > 0 {
		r.err = ErrSpliced
	}
	in := reader{rest: frames}
	for len(in.rest) > 0 && r.err == nil {
		size := in.uint(frameHeader)
		if in.short || size > uint64(len(in.rest)) {
			r.err = ErrProtocol
			return
		}
		if size > 0 {
			r.keep(append(r.spare[:0], in.rest[:size]...))
			r.spare = nil
		}
		in.rest = in.rest[size:]
	}
}

func (r *receiver) keep(message []byte) {
	r.messages = append(r.messages, message)
	r.ready += len(message)
}

// accept takes in the payload of a frame that has a mark.
func (r *receiver) accept(payload []byte) {
	if message, ok := r.box.marker.check(payload); ok {
		r.keep(message)
	} else {
		r.err = ErrSpliced
	}
}

// take hands over the messages that are whole.
func (r *receiver) take(emit func(message []byte)) {
	for _, m := range r.messages {
		emit(m)
	}
	clear(r.messages)
	r.messages, r.ready = r.messages[:0], 0
}

func (r *receiver) hasGaps() bool { return r.end > r.next }

// report lists the incomplete groups below end.
func (r *receiver) report(gaps []gap) (_ []gap, end uint64) {
	for end = r.next; end < r.end && len(gaps) < maxGaps; end++ {
		if g, known := r.groups[end]; !known || g.lacks() > 0 {
			gaps = append(gaps, gap{end, g.have})
		}
	}
	return gaps, end
}
