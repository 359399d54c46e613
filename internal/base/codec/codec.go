// Package codec is the binary encoding of messages and stored records. A type
// describes its fields once, in a function that both writes and reads them.
package codec

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed means that the bytes are not an encoding of the expected type.
var ErrMalformed = errors.New("malformed encoding")

// Codec writes or reads one value. After a failed read every later read does
// nothing, so field lists need no error checks.
type Codec struct {
	buf     []byte
	reading bool
	failed  bool
}

// Append encodes the fields after dst. It only reads them.
func Append(dst []byte, fields func(*Codec)) []byte {
	c := Codec{buf: dst}
	fields(&c)
	return c.buf
}

// Decode fills the fields from all of src. Byte slices will alias src.
func Decode(src []byte, fields func(*Codec)) error {
	c := Codec{buf: src, reading: true}
	fields(&c)
	if c.failed || len(c.buf) != 0 {
		return ErrMalformed
	}
	return nil
}

// Reading reports whether the fields are being filled.
func (c *Codec) Reading() bool { return c.reading }

// Require fails a read unless ok.
func (c *Codec) Require(ok bool) {
	if c.reading && !ok {
		c.failed, c.buf = true, nil
	}
}

// Write appends bytes of the caller's own making. Take reads them.
func (c *Codec) Write(appendTo func([]byte) []byte) { c.buf = appendTo(c.buf) }

// Take reads n bytes, or none if the read fails.
func (c *Codec) Take(n int) []byte {
	c.Require(n <= len(c.buf))
	if c.failed {
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

// Fixed codes bytes whose length both sides know.
func (c *Codec) Fixed(b []byte) {
	if c.reading {
		copy(b, c.Take(len(b)))
		return
	}
	c.buf = append(c.buf, b...)
}

// Number is a type that Uint can code. Signed values must not be negative.
type Number interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// Uint codes a number as a varint.
func Uint[T Number](c *Codec, p *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*p))
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 { // most take one byte, which every type holds
		*p = T(c.buf[0])
		c.buf = c.buf[1:]
		return
	}
	v, n := binary.Uvarint(c.buf)
	c.Require(n > 0 && uint64(T(v)) == v && T(v) >= 0)
	if !c.failed {
		*p, c.buf = T(v), c.buf[n:]
	}
}

// Uint64 codes a number that is usually large, in eight bytes.
func (c *Codec) Uint64(p *uint64) {
	if !c.reading {
		c.buf = binary.LittleEndian.AppendUint64(c.buf, *p)
	} else if b := c.Take(8); b != nil {
		*p = binary.LittleEndian.Uint64(b)
	}
}

// Bool codes a flag.
func (c *Codec) Bool(p *bool) {
	var v uint8
	if *p {
		v = 1
	}
	Uint(c, &v)
	if c.reading {
		c.Require(v <= 1)
		*p = v == 1
	}
}

// length codes a count. Every element takes a byte or more, so a short input
// cannot ask for a large allocation.
func (c *Codec) length(n, limit int) int {
	Uint(c, &n)
	c.Require(n <= limit && n <= len(c.buf))
	if c.failed {
		return 0
	}
	return n
}

// Bytes codes up to limit bytes.
func (c *Codec) Bytes(p *[]byte, limit int) {
	n := c.length(len(*p), limit)
	if c.reading {
		*p = c.Take(n)
		return
	}
	if n > cap(c.buf)-len(c.buf) {
		c.buf = slices.Grow(c.buf, len(c.buf)+n) // append would grow a large buffer by only a quarter
	}
	c.buf = append(c.buf, *p...)
}

// String codes up to limit bytes of text.
func (c *Codec) String(p *string, limit int) {
	n := c.length(len(*p), limit)
	if c.reading {
		*p = string(c.Take(n))
		return
	}
	c.buf = append(c.buf, *p...)
}

// List codes up to limit elements.
func List[T any](c *Codec, p *[]T, limit int, element func(*T, *Codec)) {
	n := c.length(len(*p), limit)
	if c.reading && n > 0 {
		*p = make([]T, n)
		// On fresh memory, the read in a nil check would map the shared zero page,
		// and the write after it would then interrupt every core to replace that.
		clear(*p)
	}
	for i := range n {
		element(&(*p)[i], c)
	}
}
