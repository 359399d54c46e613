package requests

import (
	"crypto/sha256"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/host/prefetch"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Stater words requests as their clients do. It is called in jobs too.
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

// fingerprint shortens a request's digest for the disk. It is keyed, or a client
// could find two messages that share one, and have the second undo the first's result.
func (b *Book) fingerprint(digest ident.Digest) results.Fingerprint {
	tag := b.tagger.Tag(digest)
	return results.Fingerprint(tag[:])
}

// printer is room for hashing requests.
type printer struct {
	digester curve.Digester
	text     []byte
}

var printers = sync.Pool{New: func() any { return new(printer) }}

// Print fills in the prints of some requests, hashing them together. It suits a job.
func (b *Book) Print(w Stater, prints []Print, request func(int) (s *wire.Subject, messageHash ident.Digest)) {
	p, _ := printers.Get().(*printer)
	defer printers.Put(p)
	for i := range prints {
		s, messageHash := request(i)
		p.text = w.Statement(p.text[:0], s, messageHash)
		p.digester.Add((*[sha256.Size]byte)(&prints[i].Digest), p.text)
	}
	// Inputs of like length share a pass best.
	p.digester.Flush()
	for i := range prints {
		s, _ := request(i)
		p.text = append(append(p.text[:0], b.key[:]...), s.Name...)
		p.digester.Add(&prints[i].name, p.text)
	}
	p.digester.Flush()
}

// Prints is Print, and also fetches what is known of the names into the cache. The result is valid until the next call.
func (b *Book) Prints(w Stater, n int, request func(int) (s *wire.Subject, messageHash *ident.Digest)) []Print {
	if len(b.prints) < n {
		b.prints = make([]Print, n)
	}
	prints := b.prints[:n]
	b.Print(w, prints, func(i int) (*wire.Subject, ident.Digest) { s, hash := request(i); return s, *hash })
	b.expect(n, func(i int) ident.PanelID { s, _ := request(i); return s.Stamp }, func(i int) results.Name { return prints[i].Name() })
	return prints
}

// Expect fetches what their stamps know of some requests into the cache, and room to admit them.
func (b *Book) Expect(prints []Print, stampOf func(int) ident.PanelID) {
	b.expect(len(prints), stampOf, func(i int) results.Name { return prints[i].Name() })
	var soon prefetch.List
	for _, e := range b.spare[max(len(b.spare)-len(prints), 0):] {
		prefetch.Whole(&soon, e)
	}
	soon.Fetch()
}

func (b *Book) expect(n int, stampOf func(int) ident.PanelID, name func(int) results.Name) {
	var soon prefetch.List
	var stamps [64]*stamp
	var names [len(stamps)]results.Name
	for start := 0; start < n; start += len(stamps) {
		found := 0
		for i := start; i < min(start+len(stamps), n); i++ {
			if s := b.open(stampOf(i)); s != nil {
				stamps[found], names[found] = s, name(i)
				found++
			}
		}
		for i, s := range stamps[:found] {
			s.pending.expect(&soon, names[i])
		}
		soon.Fetch()
		for i, s := range stamps[:found] {
			if e := s.pending.likely(names[i]); e != nil {
				prefetch.Whole(&soon, e)
			}
		}
	}
	soon.Fetch()
}
