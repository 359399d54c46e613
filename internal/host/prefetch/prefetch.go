// Package prefetch brings memory into the cache before a batch is worked through.
//
// A load that misses takes some 300 ns on a virtual machine, and code that follows
// pointers waits for each in turn. Go has no prefetch instruction, but in a loop that
// does nothing else a dozen loads miss together, for about 20 ns each.
package prefetch

import "unsafe"

const line = 64

// List is places that will soon be read. It suits the stack, and the zero value is empty.
type List struct {
	places [64]*byte
	n      int
}

func (l *List) add(p *byte) {
	if l.n == len(l.places) {
		l.Fetch()
	}
	l.places[l.n] = p
	l.n++
}

// Bytes adds all of b.
func (l *List) Bytes(b []byte) {
	for i := 0; i < len(b); i += line {
		l.add(&b[i])
	}
	if len(b) > 1 {
		l.add(&b[len(b)-1])
	}
}

// Start adds the first byte of *p, which must have one.
func Start[T any](l *List, p *T) { l.add((*byte)(unsafe.Pointer(p))) }

// Whole adds all of *p.
func Whole[T any](l *List, p *T) {
	l.Bytes(unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)))
}

// Fetch reads what was added, and empties the list.
func (l *List) Fetch() {
	touch(l.places[:l.n])
	l.n = 0
}

// touch is not inlined, or its loads would be dropped. What they return bears on nothing.
//
//go:noinline
//go:norace
func touch(places []*byte) (sum byte) {
	for _, p := range places {
		sum += *p
	}
	return sum
}
