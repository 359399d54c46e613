package connections

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"testing"
)

// FuzzHeads holds the reading of a head, after another has been remembered, to net/http's reading of the same bytes.
func FuzzHeads(f *testing.F) {
	const post = "POST /v1/sign?a=b HTTP/1.1\r\nHost: x\r\n"
	for _, seed := range []string{
		post + "Content-Length: 2\r\n\r\n{}GET", post + "Content-Length: 9\r\n\r\n{}", post + "\r\nGET", post + "\nGET / HTTP/1.1\r\n\r\n",
		post + "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\nGET", post + "Content-Length : 2\r\n\r\n{}", "GET / HTTP/1.0\r\n\r\n",
	} {
		f.Add([]byte(seed), []byte(nil), []byte(nil))
	}
	for _, seed := range []string{
		post + "Authorization: @\r\nContent-Length: 2\r\n\r\n{}", post + "authorization: @\r\n\r\n", post + "Authorization: @\r\n more\r\n\r\n",
		post + "AUTHORIZATION: Bearer a\r\nAuthorization: @\r\n\r\n", post + "AUTHORIZATION: @\r\n\r\n", post + "Authorization: @\r\n \r\n\r\n",
	} {
		for _, other := range []string{"Bearer b", "", " b", "b ", "b\t", "b\x00", "b\nContent-Length: 1"} {
			f.Add([]byte(seed), []byte("Bearer a"), []byte(other))
		}
	}
	f.Fuzz(func(t *testing.T, pattern, one, other []byte) {
		known := new(heads)
		for _, filling := range [][]byte{one, other, other, one} {
			raw := bytes.Replace(pattern, []byte("@"), filling, 1)
			if want, got := reading(known, raw, false), reading(known, raw, true); got != want {
				t.Errorf("net/http reads\n%s\nbut then comes\n%s", want, got)
			}
		}
	})
}

func reading(known *heads, raw []byte, shown bool) string {
	p, in, err := readHead(known, raw, shown)
	if err != nil {
		return err.Error()
	}
	text, err := io.ReadAll(p.body)
	rest, _ := io.ReadAll(in)
	r := p.request
	return fmt.Sprintf("%s %v %s %v %q %d %v %q %v %q", r.Method, r.URL, r.Proto, r.Header, p.authorization, r.ContentLength, r.Close, text, err, rest)
}

func readHead(known *heads, raw []byte, shown bool) (parsed, *bufio.Reader, error) {
	in := bufio.NewReaderSize(bytes.NewReader(raw), len(raw))
	var head []byte
	if end := bytes.Index(raw, endOfHead); shown && end >= 0 {
		head, _ = in.Peek(end + len(endOfHead))
	}
	p, err := known.read(in, head)
	return p, in, err
}

func TestHeadsThatDifferInTheirCredentialsAreParsedOnce(t *testing.T) {
	known := new(heads)
	first, _, _ := readHead(known, []byte("GET / HTTP/1.1\r\nAuthorization: Client a\r\n\r\n"), true)
	second, _, _ := readHead(known, []byte("GET / HTTP/1.1\r\nAuthorization: Client bc\r\n\r\n"), true)
	if second.request.URL != first.request.URL || second.authorization != "Client bc" || len(second.request.Header) > 0 {
		t.Errorf("got %+v with the credential %q", second.request, second.authorization)
	}
}
