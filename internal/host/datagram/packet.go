package datagram

import (
	"encoding/binary"
	"time"
)

// A packet is a header and a body. Numbers are big-endian. Pings and pongs, which
// try a way that may not be in use, are numbered apart from the rest.
//
//	header  kind 1, number 5, newest 5, lost 4, runs 2, held 3, next 5
//	shard   group 5, data 1 (or zero for a whole group), parity 1, padding 1, index 1, bytes
//	report  end 5, then for each gap: group less next 2, shards held 8
//	ping    token 8, time 8, zeros
//	pong    token 8, the ping's time 8, and the size of its datagram 2
const (
	headerSize = 25
	shardSize  = 9
	gapSize    = 10
	tokenSize  = 8
	// overhead is the part of a datagram that is not a shard's bytes.
	overhead = sealSize + headerSize + shardSize

	counterSize = 5
	maxCounter  = 1<<(8*counterSize) - 1
	maxHeldTime = (1<<24 - 1) * time.Microsecond
)

type kind uint8

const (
	kindShard      kind = iota
	kindEagerShard      // to be acknowledged at once
	kindReport
	kindPing
	kindPong
)

func (k kind) probes() bool { return k == kindPing || k == kindPong }

// ack is in every packet.
type ack struct {
	newest uint64        // packet received; they count from 1
	lost   uint32        // packets in all that are known not to have come
	runs   uint16        // of those in a row
	held   time.Duration // since the newest came
	next   uint64        // the oldest group that is incomplete
}

// shape is how a group is cut. Any data of its data+parity shards restore it.
// The sender may add parity later, which changes no earlier shard.
type shape struct {
	data, parity int
	size         int // of each shard
	padding      int // at the end of the last data shard
	// A whole group has one data shard, which holds only whole frames. They need no marks.
	whole bool
}

func (s shape) shards() int { return s.data + s.parity }
func (s shape) length() int { return s.data*s.size - s.padding }

// withParity is the same group with other parity.
func (s shape) withParity(parity int) shape {
	s.parity = parity
	return s
}

// mostParity is all that the group could have.
func (s shape) mostParity() int { return min(maxParity, maxGroup/s.size-s.data) }

func (s shape) valid() bool {
	return s.data <= maxData && s.parity <= maxParity && s.length() > 0 && s.shards()*s.size <= maxGroup
}

// gap is an incomplete group, with a bit for each shard that has arrived.
type gap struct{ group, have uint64 }

type token [tokenSize]byte

// packet has the fields of every kind.
type packet struct {
	kind   kind
	number uint64
	ack

	group uint64 // in a report: the groups below it are complete, but for the gaps
	shape shape
	index int
	bytes []byte
	gaps  []gap

	token token
	time  time.Duration
	size  int // of a ping's datagram
}

func appendUint(dst []byte, v uint64, size int) []byte {
	var b [8]byte
	binary.BigEndian.PutUint64(b[:], v)
	return append(dst, b[8-size:]...)
}

// reader yields zeros, and is spoiled, once it runs out.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) uint(size int) (v uint64) {
	if len(r.rest) < size {
		r.rest, r.short = nil, true
		return 0
	}
	for _, b := range r.rest[:size] {
		v = v<<8 | uint64(b)
	}
	r.rest = r.rest[size:]
	return v
}

func (p *packet) appendTo(dst []byte) []byte {
	start := len(dst)
	dst = appendUint(append(dst, byte(p.kind)), p.number, counterSize)
	dst = appendUint(dst, p.newest, counterSize)
	dst = appendUint(dst, uint64(p.lost), 4)
	dst = appendUint(dst, uint64(p.runs), 2)
	dst = appendUint(dst, uint64(min(p.held, maxHeldTime)/time.Microsecond), 3)
	dst = appendUint(dst, p.next, counterSize)
	switch p.kind {
	case kindShard, kindEagerShard:
		dst = appendUint(dst, p.group, counterSize)
		data := p.shape.data
		if p.shape.whole {
			data = 0
		}
		dst = append(dst, byte(data), byte(p.shape.parity), byte(p.shape.padding), byte(p.index))
		dst = append(dst, p.bytes...)
	case kindReport:
		dst = appendUint(dst, p.group, counterSize)
		for _, g := range p.gaps {
			dst = appendUint(appendUint(dst, g.group-p.next, 2), g.have, 8)
		}
	case kindPing:
		dst = appendUint(append(dst, p.token[:]...), uint64(p.time), 8)
		dst = append(dst, make([]byte, max(0, p.size-sealSize-(len(dst)-start)))...)
	case kindPong:
		dst = appendUint(append(dst, p.token[:]...), uint64(p.time), 8)
		dst = appendUint(dst, uint64(p.size), 2)
	}
	return dst
}

// parse keeps references into b, and reuses p's list of gaps.
func (p *packet) parse(b []byte) bool {
	r := reader{rest: b}
	*p = packet{gaps: p.gaps[:0]}
	p.kind, p.number = kind(r.uint(1)), r.uint(counterSize)
	p.ack = ack{r.uint(counterSize), uint32(r.uint(4)), uint16(r.uint(2)), time.Duration(r.uint(3)) * time.Microsecond, r.uint(counterSize)}
	ok := false
	switch p.kind {
	case kindShard, kindEagerShard:
		p.group = r.uint(counterSize)
		p.shape = shape{data: int(r.uint(1)), parity: int(r.uint(1)), padding: int(r.uint(1))}
		p.shape.whole = p.shape.data == 0
		p.shape.data = max(p.shape.data, 1)
		p.index = int(r.uint(1))
		p.bytes, p.shape.size = r.rest, len(r.rest)
		ok = p.shape.valid() && p.index < p.shape.shards()
	case kindReport:
		p.group = r.uint(counterSize)
		for len(r.rest) > 0 && len(p.gaps) < maxGaps {
			p.gaps = append(p.gaps, gap{p.next + r.uint(2), r.uint(8)})
		}
		ok = len(r.rest) == 0
	case kindPing:
		binary.BigEndian.PutUint64(p.token[:], r.uint(tokenSize))
		p.time, p.size, ok = time.Duration(r.uint(8)), sealSize+len(b), true
	case kindPong:
		binary.BigEndian.PutUint64(p.token[:], r.uint(tokenSize))
		p.time, p.size = time.Duration(r.uint(8)), int(r.uint(2))
		ok = len(r.rest) == 0
	}
	return ok && !r.short && p.number > 0
}
