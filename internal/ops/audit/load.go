package audit

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// export is what Verify keeps of one file.
type export struct {
	Cursor
	path   string
	groups []*group
}

type group struct {
	from           *export
	number, start  uint64
	unixMS         int64
	successor      *ident.ClusterID // nil unless it records a handover
	exports        []string         // of keys
	hash, previous ident.Digest
	run            ident.Incarnation
	claims         []*claim
	releases       []journal.Release
}

// claim is one party's record of a batch.
type claim struct {
	*batch
	from     *export
	line     int // zero if it is packed
	group    uint64
	unixMS   int64
	entry    int
	blocks   []ident.Block // of every signer
	hearsay  bool          // it stands for the record of the signer whose nonces it has, but is a co-signer's
	nonces   ident.Span
	admitted wire.Bits
	release  *journal.Release // nil if none is recorded
}

// batch is what all signers of a claim must agree on. They share one copy.
type batch struct {
	digest   ident.Digest
	signers  ident.PartySet
	requests []request
}

// request is two fingerprints, so that millions fit in memory.
type request struct{ id, content [16]byte }

func fingerprint(it *journal.Item) request {
	var buffer [len(it.Stamp) + ident.MaxName + frost.MaxPath]byte
	id := sha256.Sum256(append(append(buffer[:0], it.Stamp[:]...), it.Name...))
	content := sha256.Sum256(append(append(append(buffer[:0], it.Key[:]...), it.MessageHash[:]...), it.Path...))
	return request{id: [16]byte(id[:]), content: [16]byte(content[:])}
}

// batches finds the shared copy of a batch. It is safe for concurrent use.
type batches struct {
	mu    sync.Mutex
	known map[ident.Digest]*batch // by the hash of all its fields
}

func (s *batches) intern(e *journal.Entry) *batch {
	b := &batch{digest: e.Claim, signers: e.Signers, requests: make([]request, len(e.Items))}
	all := append(make([]byte, 0, 34+48*len(e.Items)), byte(e.Signers), byte(e.Signers>>8))
	all = append(all, e.Claim[:]...)
	for i := range e.Items {
		r := fingerprint(&e.Items[i])
		b.requests[i] = r
		all = append(append(append(all, r.id[:]...), r.content[:]...), e.Items[i].Client[:]...)
	}
	key := sha256.Sum256(all)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known[key] == nil {
		s.known[key] = b
	}
	return s.known[key]
}

// cancellable stops a long read when its context ends.
type cancellable struct {
	io.Reader
	ended func() error
}

func (c cancellable) Read(b []byte) (int, error) {
	if err := c.ended(); err != nil {
		return 0, err
	}
	return c.Reader.Read(b)
}

func load(ctx context.Context, path string, m *manifest.Manifest, shared *batches) (*export, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	x := &export{path: path}
	p := &parser{manifest: m, visit: func(g *journal.Group, hash ident.Digest, line int) error {
		kept := &group{from: x, number: g.Number, start: g.Start, unixMS: g.UnixMS, hash: hash, previous: g.Previous, run: g.Run, releases: g.Releases}
		kept.exports = exportsIn(g)
		if g.HandsOver() {
			kept.successor = new(g.Successor)
		}
		for i := range kept.releases {
			kept.releases[i].Items = slices.Clone(kept.releases[i].Items) // or it would keep its whole frame
		}
		for n, e := range g.Entries {
			c := &claim{batch: shared.intern(e), from: x, group: g.Number, unixMS: g.UnixMS, entry: n, nonces: e.Nonces, blocks: e.Blocks, admitted: wire.NewBits(len(e.Items))}
			for i := range e.Items {
				if e.Items[i].Admitted {
					c.admitted.Set(i)
				}
			}
			if kept.claims = append(kept.claims, c); line != 0 {
				c.line, line = line+1, line+1+len(e.Items)
			}
		}
		x.groups = append(x.groups, kept)
		return nil
	}}
	err = p.read(cancellable{file, ctx.Err})
	x.Cursor = p.Cursor
	return x, err
}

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
