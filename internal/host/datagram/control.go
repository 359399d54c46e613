package datagram

import (
	"encoding/binary"
	"errors"
)

// A control frame travels over TLS, among the frames that hold messages. It is a
// zero, which starts no message, then a verb, a number and a body.
type verb uint8

const (
	verbOffer verb = iota + 1 // the body is this side's secret, and the number its Room
	verbAsk                   // for an answer with this number, once all before it is delivered
	verbAnswer
	verbSpill // the body is the whole group with this number
)

const (
	frameHeader = 4
	controlSize = 2 + counterSize
)

// Reasons why a session ends.
var (
	ErrProtocol  = errors.New("the peer broke the datagram protocol")
	ErrExhausted = errors.New("the session has used all its packet numbers")
)

// IsControl reports whether a frame's payload is for a Session and not a message.
func IsControl(frame []byte) bool { return len(frame) > 0 && frame[0] == 0 }

type control struct {
	verb   verb
	number uint64
	body   []byte
}

func (c control) appendFrame(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(controlSize+len(c.body)))
	return append(appendUint(append(dst, 0, byte(c.verb)), c.number, counterSize), c.body...)
}

func parseControl(frame []byte) (c control, ok bool) {
	r := reader{rest: frame}
	zero := r.uint(1)
	c.verb, c.number = verb(r.uint(1)), r.uint(counterSize)
	c.body = r.rest
	switch c.verb {
	case verbOffer:
		ok = len(c.body) == len(offers{}[0])
	case verbAsk, verbAnswer:
		ok = len(c.body) == 0
	case verbSpill:
		ok = len(c.body) > 0 && len(c.body) <= maxGroup
	}
	return c, ok && zero == 0 && !r.short
}
