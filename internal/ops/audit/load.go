package audit

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// export is what Verify keeps of one file.
type export struct {
	*Cursor
	path   string
	groups []*group
}

type group struct {
	from           *export
	number, start  uint64
	hash, previous ident.Digest
	run            ident.Incarnation
	claims         []*claim
	releases       []journal.Release
}

// claim is one party's record of a batch.
type claim struct {
	*batch
	from     *export
	line     int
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
	var buffer [len(it.Stamp) + ident.MaxName]byte
	id := sha256.Sum256(append(append(buffer[:0], it.Stamp[:]...), it.Name...))
	content := sha256.Sum256(append(append(buffer[:0], it.Key[:]...), it.MessageHash[:]...))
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
	x.Cursor, err = read(cancellable{file, ctx.Err}, m, func(g *journal.Group, hash ident.Digest, line int) {
		kept := &group{from: x, number: g.Number, start: g.Start, hash: hash, previous: g.Previous, run: g.Run, releases: g.Releases}
		for _, e := range g.Entries {
			c := &claim{batch: shared.intern(e), from: x, line: line + 1, nonces: e.Nonces, admitted: wire.NewBits(len(e.Items))}
			for i := range e.Items {
				if e.Items[i].Admitted {
					c.admitted.Set(i)
				}
			}
			kept.claims = append(kept.claims, c)
			line += 1 + len(e.Items)
		}
		x.groups = append(x.groups, kept)
	})
	return x, err
}

// describe names a claim's i'th request, for which it goes back to the file.
func (c *claim) describe(i int) string {
	want := c.line + 1 + i
	place := fmt.Sprintf("%s line %d", c.from.path, want)
	file, err := os.Open(c.from.path)
	if err != nil {
		return place
	}
	defer file.Close()
	var l line
	_ = scanLines(file, func(number int, text []byte) error {
		if number < want {
			return nil
		}
		return errors.Join(io.EOF, json.Unmarshal(text, &l))
	})
	if l.Request == nil {
		return place
	}
	return fmt.Sprintf("%q with key %x and message hash %x (%s)", l.Request.RequestID, l.Request.Key[:8], l.Request.MessageHash[:8], place)
}
