package requests

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Stater words requests as their clients do.
type Stater interface {
	// Statement appends the text whose SHA-256 a client approves when it asks for a signature.
	Statement(dst []byte, s *wire.Subject, messageHash ident.Digest) []byte
}

// Print is the two hashes by which a seat knows a request.
type Print struct {
	Digest ident.Digest // of its statement
	name   [sha256.Size]byte
}

// Name is the fingerprint of the request's name. It is keyed so that no client
// can make two collide.
func (p *Print) Name() results.Name { return results.Name(p.name[:]) }

// Prints hashes n requests together, and fetches what their stamps know of them
// into the cache. The result is valid until the next call.
func (b *Book) Prints(w Stater, n int, request func(int) (s *wire.Subject, messageHash *ident.Digest)) []Print {
	if len(b.prints) < n {
		b.prints = make([]Print, n)
	}
	prints := b.prints[:n]
	for i := range prints {
		s, messageHash := request(i)
		b.text = w.Statement(b.text[:0], s, *messageHash)
		b.digester.Add((*[sha256.Size]byte)(&prints[i].Digest), b.text)
	}
	// Inputs of like length share a pass best.
	b.digester.Flush()
	for i := range prints {
		s, _ := request(i)
		b.text = append(append(b.text[:0], b.key[:]...), s.Name...)
		b.digester.Add(&prints[i].name, b.text)
	}
	b.digester.Flush()
	b.expect(prints, func(i int) ident.PanelID { s, _ := request(i); return s.Stamp })
	return prints
}

func (b *Book) expect(prints []Print, stampOf func(int) ident.PanelID) {
	for start, end := 0, 0; start < len(prints); start = end {
		id := stampOf(start)
		for end < len(prints) && stampOf(end) == id {
			end++
		}
		if s := b.open(id); s != nil && s.settled != nil {
			s.settled.Expect(end-start, func(i int) results.Name { return prints[start+i].Name() })
		}
	}
}
