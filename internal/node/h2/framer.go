package h2

import (
	"bytes"
	"encoding/binary"
	"sync"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const frameHeaderSize = 9

// framer is the library's. It is given only whole frames and whole blocks of headers,
// between which it remembers nothing, so connections take turns with a few warm ones.
type framer struct {
	*http2.Framer
	source bytes.Reader
	sink   *Pile
	failed bool // it may be in the middle of a block
}

var framers = sync.Pool{New: func() any {
	f := new(framer)
	f.Framer = http2.NewFramer(f, &f.source)
	f.SetMaxReadFrameSize(frameSize)
	f.SetReuseFrames()
	return f
}}

func borrowFramer(c *Conn) *framer {
	f := framers.Get().(*framer)
	f.sink, f.ReadMetaHeaders, f.MaxHeaderListSize = &c.out, c.decoder, uint32(c.cfg.MaxHeaderBytes)
	return f
}

func (f *framer) giveBack() {
	f.source.Reset(nil)
	if f.sink, f.ReadMetaHeaders = nil, nil; !f.failed {
		framers.Put(f)
	}
}

func (f *framer) Write(p []byte) (int, error) { return f.sink.Write(p) }

// read returns the frame at the start of b and its size, or nil if it is not all there.
func (f *framer) read(b []byte) (_ http2.Frame, size int, _ error) {
	for whole := false; !whole; {
		if len(b) < size+frameHeaderSize {
			return nil, 0, nil
		}
		header := b[size:]
		length, kind, flags := int(binary.BigEndian.Uint32(header)>>8), http2.FrameType(header[3]), http2.Flags(header[4])
		whole = kind != http2.FrameHeaders && kind != http2.FrameContinuation || flags.Has(http2.FlagHeadersEndHeaders)
		if size += frameHeaderSize + length; length > frameSize {
			return nil, 0, http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		if size > int(f.MaxHeaderListSize)+2*frameSize {
			return nil, 0, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		}
	}
	if len(b) < size {
		return nil, 0, nil
	}
	f.source.Reset(b[:size])
	frame, err := f.ReadFrame()
	f.failed = f.failed || err != nil
	return frame, size, err
}

// Block is some headers, encoded. It uses no dynamic table, so it suits any connection.
type Block []byte

// NewBlock encodes names and values, which take turns.
func NewBlock(fields ...string) Block {
	var b bytes.Buffer
	encoder := hpack.NewEncoder(&b)
	encoder.SetMaxDynamicTableSize(0)
	for i := 0; i < len(fields); i += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]}) // a buffer cannot fail
	}
	return b.Bytes()
}

// sizing is the length of the start of a Block, which says that the table is empty. A
// connection says so once, and then need not heed what size its peer asks for.
const sizing = 1
