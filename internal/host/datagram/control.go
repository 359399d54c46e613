package datagram

import (
	"encoding/binary"
	"errors"
)

// A control frame travels over TLS. It is a
// zero, which starts no message, then a verb, a number and a body.
type verb uint8

const (
	verbOffer verb = iota + 1 // the body is this side's secret, and the number its Room
	verbAsk                   // for an answer with this number
	verbAnswer
	verbPacket // the body is a sealed packet, as a datagram would be
)

const (
	frameHeader = 4
	controlSize = 2 + counterSize
)

// Reasons why a session ends.
var (
	ErrProtocol  = errors.New("the peer broke the datagram protocol")
	ErrSpliced   = errors.New("a message is not as its sender wrote it: the peer may have been cloned")
	ErrExhausted = errors.New("the session has used all its packet numbers")
)

// isControl reports whether a frame's payload is a control frame and not a message.
func isControl(frame []byte) bool { return len(frame) > 0 && frame[0] == 0 }

// IsProbe reports whether a frame is part of a comparison of TCP with UDP. All
// datagrams that have arrived must be received before it, or UDP would seem to be shut.
func IsProbe(frame []byte) bool {
	c, ok := parseControl(frame)
	return ok && (c.verb == verbAsk || c.verb == verbAnswer)
}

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
	case verbPacket:
		ok = len(c.body) <= MaxRun
	}
	return c, ok && zero == 0 && !r.short
}
