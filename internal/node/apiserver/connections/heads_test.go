package connections

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"testing"
)

// FuzzHeads holds the reading of a remembered head to net/http's reading of the same bytes.
func FuzzHeads(f *testing.F) {
	const post = "POST /v1/sign?a=b HTTP/1.1\r\nHost: x\r\n"
	for _, seed := range []string{
		post + "Content-Length: 2\r\n\r\n{}GET", post + "Content-Length: 9\r\n\r\n{}", post + "\r\nGET", post + "\nGET / HTTP/1.1\r\n\r\n",
		post + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\nGET", post + "Content-Length : 2\r\n\r\n{}", "GET / HTTP/1.0\r\n\r\n",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		end, known := bytes.Index(raw, endOfHead), new(heads)
		reading := func(shown bool) string {
			in := bufio.NewReaderSize(bytes.NewReader(raw), len(raw))
			var head []byte
			if shown && end >= 0 {
				head, _ = in.Peek(end + len(endOfHead))
			}
			r, body, err := known.read(in, head)
			if err != nil {
				return err.Error()
			}
			text, err := io.ReadAll(body)
			rest, _ := io.ReadAll(in)
			return fmt.Sprintf("%s %v %s %v %d %v %q %v %q", r.Method, r.URL, r.Proto, r.Header, r.ContentLength, r.Close, text, err, rest)
		}
		if want, first, again := reading(false), reading(true), reading(true); first != want || again != want {
			t.Errorf("net/http reads\n%s\nand then come\n%s\n%s", want, first, again)
		}
	})
}
