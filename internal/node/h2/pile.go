package h2

import (
	"math/bits"
	"sync"
)

// leastClass is the power of two of a pile's smallest buffer.
const leastClass = 10

// buffers are pooled by their power of two, up to a megabyte.
var buffers [21]sync.Pool

// Pile holds bytes until they can be used. Its memory is borrowed, and at most four
// times what it holds or a kilobyte, so ten thousand empty piles cost nothing.
type Pile struct {
	buffer *[]byte
	held   []byte // within buffer
}

// Bytes is valid until the pile is next changed.
func (p *Pile) Bytes() []byte { return p.held }

// Len is how many bytes it holds.
func (p *Pile) Len() int { return len(p.held) }

// Write adds to the end, and never fails.
func (p *Pile) Write(b []byte) (int, error) {
	if need := len(p.held) + len(b); need > cap(p.held) {
		p.move(need + len(p.held)/4)
	}
	p.held = append(p.held, b...)
	return len(b), nil
}

// Drop removes n bytes from the start.
func (p *Pile) Drop(n int) {
	if p.held = p.held[n:]; len(p.held) == 0 {
		p.giveBack()
	} else if len(*p.buffer) > max(4*len(p.held), 1<<leastClass) {
		p.move(len(p.held))
	}
}

func (p *Pile) move(size int) {
	class := max(bits.Len(uint(size-1)), leastClass)
	var next *[]byte
	if class < len(buffers) {
		next, _ = buffers[class].Get().(*[]byte)
	}
	if next == nil {
		next = new(make([]byte, 1<<class))
	}
	held := append((*next)[:0], p.held...)
	p.giveBack()
	p.buffer, p.held = next, held
}

func (p *Pile) giveBack() {
	if p.buffer != nil && len(*p.buffer) < 1<<len(buffers) {
		buffers[bits.Len(uint(len(*p.buffer)-1))].Put(p.buffer)
	}
	*p = Pile{}
}
