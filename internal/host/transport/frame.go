package transport

import (
	"encoding/binary"
	"errors"
	"io"

	"keelway.example/oncesig/internal/protocol/wire"
)

// A frame is a big-endian length and that many bytes. After the hellos, those on TLS
// belong to the connection's session. Those given to the session each hold one
// wire message, or nothing if they only keep the connection alive.
const headerSize = 4

// ErrFrameTooLong means that a frame's length is past the limit.
var ErrFrameTooLong = errors.New("frame too long")

// WriteFrame writes one frame in one call.
func WriteFrame(w io.Writer, payload []byte) error {
	frame := binary.BigEndian.AppendUint32(make([]byte, 0, headerSize+len(payload)), uint32(len(payload)))
	_, err := w.Write(append(frame, payload...))
	return err
}

// ReadFrame returns the payload of one frame, in memory of its own. It is empty
// for a keep-alive.
func ReadFrame(r io.Reader) ([]byte, error) {
	return readFrame(r, new([headerSize]byte), wire.MaxMessage)
}

func readFrame(r io.Reader, header *[headerSize]byte, limit uint32) ([]byte, error) {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	n := binary.BigEndian.Uint32(header[:])
	if n > limit {
		return nil, ErrFrameTooLong
	}
	payload := make([]byte, n)
	_, err := io.ReadFull(r, payload)
	return payload, err
}

// appendFrame encodes m, or a keep-alive if it is nil, straight into dst.
func appendFrame(dst []byte, m wire.Message) ([]byte, error) {
	start := len(dst)
	dst = append(dst, make([]byte, headerSize)...)
	if m != nil {
		dst = wire.Append(dst, m)
	}
	n := len(dst) - start - headerSize
	if n > wire.MaxMessage {
		return dst[:start], ErrFrameTooLong
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(n))
	return dst, nil
}
