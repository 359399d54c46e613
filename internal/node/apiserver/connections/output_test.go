package connections

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"golang.org/x/net/http2"
)

// sink keeps what is written to it.
type sink struct {
	net.Conn
	to io.Writer
}

func (s sink) Write(p []byte) (int, error) { return s.to.Write(p) }

// gRPC's clients report a reset as UNAVAILABLE only if its code is REFUSED_STREAM.
func TestOnlyTheResetOfAnOverdueCallSaysToRetry(t *testing.T) {
	frames := func(code http2.ErrCode) []byte {
		var out bytes.Buffer
		writer := http2.NewFramer(&out, nil)
		_ = writer.WriteData(1, false, []byte("half a reply")) // a buffer takes all
		_ = writer.WriteRSTStream(3, http2.ErrCodeProtocol)
		_ = writer.WriteRSTStream(1, code)
		_ = writer.WritePing(false, [8]byte{1, 1, 1, 1, 1, 1, 1, 1})
		return out.Bytes()
	}
	for _, overdue := range []bool{false, true} {
		want := frames(http2.ErrCodeProtocol)
		if overdue {
			want = frames(http2.ErrCodeRefusedStream)
		}
		for piece := 1; piece <= len(want); piece++ {
			m, a := metered(bytes.NewReader(nil), rand.New(rand.NewPCG(1, 2)))
			var got bytes.Buffer
			m.Conn = sink{to: &got}
			if overdue {
				a.due.Store(-1)
			}
			if m.resetsWait() != overdue {
				t.Fatalf("the call is overdue: %t, and gRPC was told otherwise", overdue)
			}
			for part := range slices.Chunk(frames(http2.ErrCodeProtocol), piece) {
				_, _ = m.Write(part)
			}
			if !bytes.Equal(got.Bytes(), want) {
				t.Fatalf("overdue: %t, in writes of %d bytes:\ngot  %x\nwant %x", overdue, piece, got.Bytes(), want)
			}
		}
	}
}
