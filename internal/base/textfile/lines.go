package textfile

import (
	"bufio"
	"bytes"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Lines reads text as people save it: UTF-8, or UTF-16 with a byte order mark, with lines that
// end in CR, LF or both. It may cut a line of limit bytes or more, which the caller must refuse.
func Lines(r io.Reader, limit int) *bufio.Scanner {
	lines := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, limit), limit)
	lines.Split(func(data []byte, atEnd bool) (advance int, line []byte, _ error) {
		end := bytes.IndexAny(data, "\r\n")
		waiting := !atEnd && len(data) < limit
		switch {
		case len(data) == 0 || waiting && (end < 0 || end == len(data)-1):
			return 0, nil, nil
		case end < 0:
			return len(data), data, nil
		case bytes.HasPrefix(data[end:], []byte("\r\n")):
			return end + 2, data[:end], nil
		}
		return end + 1, data[:end], nil
	})
	return lines
}
