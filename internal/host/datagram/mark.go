package datagram

import (
	"crypto/subtle"
	"encoding/binary"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// MaxFrame is the largest payload of a frame: a message and its mark.
const MaxFrame = wire.MaxMessage + tagSize

// marker authenticates each message as a whole. Sealing every packet is not enough:
// two memory clones share a session's keys and numbers, so their host could pass on
// some packets or TLS records from each, and join them into a message that neither sent.
// Only the messages of a whole group, which no packet boundary can cut, go without.
type marker struct{ tagger }

// newMarker needs only the sender's offer, so messages can be written before the other has come.
func newMarker(offer seal.Key) *marker {
	return &marker{newTagger(offer.Derive("mark hash"), offer.Derive("mark tag"))}
}

// appendFrame appends a message's frame. An empty one, which only keeps a connection alive, has no mark.
func (m *marker) appendFrame(dst, message []byte) []byte {
	if len(message) == 0 {
		return binary.BigEndian.AppendUint32(dst, 0)
	}
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(message)+tagSize))
	return append(append(dst, message...), m.tag(message)...)
}

// check returns the message in a frame's payload, if its mark is right.
func (m *marker) check(payload []byte) (message []byte, ok bool) {
	size := len(payload) - tagSize
	if size <= 0 {
		return nil, false
	}
	return payload[:size:size], subtle.ConstantTimeCompare(payload[size:], m.tag(payload[:size])) == 1
}
