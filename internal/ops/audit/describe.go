package audit

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/trust/manifest"
)

// place says where the line that many after the claim's is, or else the claim's group.
func (c *claim) place(lines int) string {
	if c.line == 0 {
		return fmt.Sprintf("%s group %d", c.from.path, c.group)
	}
	return fmt.Sprintf("%s line %d", c.from.path, c.line+lines)
}

// describe names a claim's i'th request, for which it goes back to the file.
func (c *claim) describe(m *manifest.Manifest, i int) string {
	file, err := os.Open(c.from.path)
	if err != nil {
		return c.place(1 + i)
	}
	defer file.Close()
	var r *requestLine
	if c.line == 0 {
		r = c.findPacked(file, m, i)
	} else {
		r = findLine(file, c.line+1+i)
	}
	if r == nil {
		return c.place(1 + i)
	}
	key := fmt.Sprintf("%x", r.Key[:8])
	if r.Path != "" {
		key += fmt.Sprintf(" at path %q", r.Path)
	}
	return fmt.Sprintf("%q with key %s and message hash %x (%s)", r.RequestID, key, r.MessageHash[:8], c.place(1+i))
}

func (c *claim) findPacked(file io.Reader, m *manifest.Manifest, i int) (r *requestLine) {
	p := &parser{manifest: m, visit: func(g *journal.Group, _ ident.Digest, _ int) error {
		if g.Number != c.group || c.entry >= len(g.Entries) || g.Entries[c.entry].Claim != c.digest || i >= len(g.Entries[c.entry].Items) {
			return nil
		}
		r = new(newRequestLine(c.from.header.Cell, g.Entries[c.entry], i, ""))
		return io.EOF
	}}
	_ = p.read(file) // it ends early, or r stays nil
	return r
}

func findLine(file io.Reader, number int) *requestLine {
	in, err := files.Open(file)
	var text []byte
	for err == nil && in.Lines < number {
		text, err = in.Line()
	}
	var l line
	if err != nil || json.Unmarshal(text, &l) != nil {
		return nil
	}
	return l.Request
}
