package datagram

import (
	"math/bits"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// group is a piece of the stream with its parity. It is delivered whole.
type group struct {
	shape
	buffer *[]byte // the shards, end to end
	have   uint64  // a bit for each shard that the receiver holds
}

// buffers are pooled by the logarithm of their size.
var buffers [20]sync.Pool

// rooms holds the memory in which a datagram is opened or a run of them is sealed.
// Sessions share it, so that it is still in the cache from the one before.
var rooms = sync.Pool{New: func() any { return new([]byte) }}

func borrowRoom() *[]byte {
	room, _ := rooms.Get().(*[]byte)
	return room
}

func newGroup(s shape) group {
	class := bits.Len(uint(s.shards()*s.size - 1))
	buffer, _ := buffers[class].Get().(*[]byte)
	if buffer == nil {
		buffer = new(make([]byte, 1<<class))
	}
	return group{shape: s, buffer: buffer}
}

func (g *group) release() {
	buffers[bits.Len(uint(len(*g.buffer)-1))].Put(g.buffer)
	g.buffer = nil
}

// widen makes room for more parity.
func (g *group) widen(parity int) {
	wide := newGroup(g.withParity(parity))
	copy(*wide.buffer, (*g.buffer)[:g.shards()*g.size])
	wide.have = g.have
	g.release()
	*g = wide
}

func (g *group) shard(i int) []byte { return (*g.buffer)[i*g.size:][:g.size:g.size] }
func (g *group) content() []byte    { return (*g.buffer)[:g.length()] }
func (g *group) holds(i int) bool   { return g.have>>i&1 == 1 }

// lacks is how many more shards would complete the group.
func (g *group) lacks() int { return max(0, g.data-bits.OnesCount64(g.have)) }

var codes [maxData + 1][maxParity + 1]struct {
	sync.Once
	reedsolomon.Encoder
}

func (s shape) code() reedsolomon.Encoder {
	c := &codes[s.data][s.parity]
	c.Do(func() {
		// A Cauchy matrix's rows do not depend on how many there are, so parity can be added.
		c.Encoder = must(reedsolomon.New(s.data, s.parity, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false)))
	})
	return c.Encoder
}

// coder is the scratch space for parity.
type coder [maxData + maxParity][]byte

// fill writes the data shards.
func (g *group) fill(content []byte) {
	copy(g.content(), content)
	clear((*g.buffer)[g.length() : g.data*g.size])
}

// encode computes the parity shards.
func (c *coder) encode(g *group) {
	if g.parity == 0 {
		return
	}
	for i := range g.shards() {
		c[i] = g.shard(i)
	}
	must(0, g.code().Encode(c[:g.shards()]))
}

// restore computes the data shards that a complete group did not receive.
func (c *coder) restore(g *group) error {
	if bits.TrailingZeros64(^g.have) >= g.data {
		return nil
	}
	for i := range g.shards() {
		if c[i] = g.shard(i); !g.holds(i) {
			c[i] = c[i][:0] // the library fills it in place
		}
	}
	return g.code().ReconstructData(c[:g.shards()])
}
