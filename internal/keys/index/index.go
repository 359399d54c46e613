// Package index keeps sorted rows in immutable files of sealed pages, called segments.
//
// A segment is leaves, which hold the rows; a branch after each so many leaves, which lists them; a Bloom
// filter; and a top page, which lists the branches. With branches and filters cached, finding a row takes one read.
//
// A segment is named after a hash of what went into it, and each page is sealed to that name and to its offset
// (rule 4). So no page can stand in for another, and a search that finds nothing, with no error, is proof.
package index

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"
	"sync/atomic"
	"syscall"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/host/prefetch"
)

const (
	// leafBytes is small, since every search must authenticate a whole leaf.
	leafBytes    = 512
	branchLeaves = 128
)

// errUnwritten wraps every failure to make a segment, which says nothing of those that exist.
var errUnwritten = errors.New("cannot write a segment")

func unwritten(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errUnwritten, err)
}

// Damaged reports whether an error shows that a segment is of no more use, and not only that one read failed.
func Damaged(err error) bool {
	if errors.Is(err, errUnwritten) {
		return false
	}
	for _, kind := range []error{pages.ErrDamaged, fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF, syscall.EIO} {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}

// Dir is a directory of segments. Its methods and theirs block, and are safe for concurrent use.
type Dir struct {
	From pages.Source
	Box  *seal.Box
	Path string // which is also the sealed kind
	// Stem returns the start of a key, by which its row is searched for. No stem may begin with another.
	Stem  func(key []byte) []byte
	Cache Cache
}

// Name is a hash of all that decides a segment's bytes.
type Name [16]byte

// Ref is what it takes to open a segment. It must be kept sealed.
type Ref struct {
	Name    Name
	Rows    int
	Filters int   // pages, just before the top
	Top     int64 // its offset
	Size    int64
}

// Fields codes the reference.
func (r *Ref) Fields(c *codec.Codec) {
	c.Fixed(r.Name[:])
	codec.Uint(c, &r.Rows)
	codec.Uint(c, &r.Filters)
	codec.Uint(c, &r.Top)
	codec.Uint(c, &r.Size)
	c.Require(r.Filters > 0 && int64(r.Filters) <= r.Top/int64(filterPageBytes) && r.Top < r.Size)
}

// Suffix ends the name of every segment's file.
const Suffix = ".seg"

// File returns the name of a segment's file.
func (d *Dir) File(name Name) string { return d.Path + "/" + hex.EncodeToString(name[:]) + Suffix }

func (d *Dir) pages(name Name) pages.File {
	return pages.File{Box: d.Box, Kind: d.Path, Name: d.File(name)}
}

// Segment is one that is open.
type Segment struct {
	Ref
	dir      *Dir
	file     pages.File
	top      *branch
	branches []atomic.Pointer[branch] // nil unless cached
	filters  []atomic.Pointer[filter] // the same
}

// Open reads a segment's top page.
func (d *Dir) Open(ref Ref) (*Segment, error) {
	s := &Segment{Ref: ref, dir: d, file: d.pages(ref.Name), filters: make([]atomic.Pointer[filter], ref.Filters)}
	top, err := s.readBranch(extent{ref.Top, int(ref.Size - ref.Top)})
	if err != nil {
		return nil, err
	}
	s.top = top
	s.branches = make([]atomic.Pointer[branch], len(top.rows))
	return s, nil
}

// extent is where a page lies.
type extent struct {
	offset int64
	size   int
}

func (s *Segment) fault(err error) error { return fmt.Errorf("%s: %w", s.file.Name, err) }

func (s *Segment) read(dst []byte, at extent) ([]byte, error) {
	sealed := make([]byte, at.size)
	if err := s.dir.From.ReadAt(s.file.Name, sealed, at.offset); err != nil {
		return nil, s.fault(err)
	}
	page, err := s.file.Open(dst, at.offset, sealed)
	if err != nil {
		return nil, s.fault(err)
	}
	return page, nil
}

func appendRow(page, key, value []byte) []byte {
	page = append(binary.AppendUvarint(page, uint64(len(key))), key...)
	return append(binary.AppendUvarint(page, uint64(len(value))), value...)
}

// cutRow takes the first row off a page. Only appendRow can have made one that opens.
func cutRow(page []byte) (key, value, rest []byte) {
	key, rest = cutField(page)
	value, rest = cutField(rest)
	return key, value, rest
}

func cutField(page []byte) (field, rest []byte) {
	size, n := binary.Uvarint(page)
	return page[n:][:size], page[n:][size:]
}

// branch has a row for each page below it, whose key is above all before that page, and above none in it.
type branch struct {
	page   []byte
	prefix []byte // of every key
	rows   []branchRow
}

// branchRow is a key's head, above where its row begins. Heads mostly decide a search, which then touches little of the page.
type branchRow uint64

const offsetMask = pages.MaxPage - 1

// head is the first bytes of a key after the prefix. A higher head means a higher key.
func (b *branch) head(key []byte) branchRow {
	var first [8]byte
	copy(first[:], key[len(b.prefix):])
	return branchRow(binary.BigEndian.Uint64(first[:])) &^ offsetMask
}

func (b *branch) row(i int) []byte { return b.page[b.rows[i]&offsetMask:] }

func (b *branch) key(i int) []byte {
	key, _ := cutField(b.row(i))
	return key
}

func (s *Segment) readBranch(at extent) (*branch, error) {
	page, err := s.read(nil, at)
	if err != nil {
		return nil, err
	}
	return parseBranch(page), nil
}

func parseBranch(page []byte) *branch {
	b := &branch{page: page, rows: make([]branchRow, 0, branchLeaves)}
	for rest := page; len(rest) > 0; {
		b.rows = append(b.rows, branchRow(len(page)-len(rest)))
		_, _, rest = cutRow(rest)
	}
	b.prefix = b.key(0)[:sharedLength(b.key(0), b.key(len(b.rows)-1))]
	for i := range b.rows {
		b.rows[i] |= b.head(b.key(i))
	}
	return b
}

// sharedLength is that of the longest prefix of both keys.
func sharedLength(a, b []byte) int {
	n := 0
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// search returns the first of the pages below that may have a key, or a higher one.
func (b *branch) search(key []byte) int {
	last := len(b.rows) - 1
	switch bytes.Compare(key[:min(len(key), len(b.prefix))], b.prefix) {
	case -1:
		return 0
	case +1:
		return last
	}
	head := b.head(key)
	return sort.Search(last, func(i int) bool {
		if least := b.rows[i+1] &^ offsetMask; least != head {
			return least > head
		}
		return bytes.Compare(b.key(i+1), key) > 0
	})
}

// expect fetches what a search needs into the CPU's cache, which is quicker than waiting for each line in turn.
func (b *branch) expect() {
	var soon prefetch.List
	soon.Bytes(b.prefix)
	for i := 0; i < len(b.rows); i += 8 {
		prefetch.Start(&soon, &b.rows[i])
	}
	soon.Fetch()
}

func (b *branch) child(i int) extent {
	_, value, _ := cutRow(b.row(i))
	offset, n := binary.Uvarint(value)
	size, _ := binary.Uvarint(value[n:])
	return extent{int64(offset), int(size)}
}

func (s *Segment) branch(i int) (*branch, error) {
	if b := s.branches[i].Load(); b != nil {
		return b, nil
	}
	b, err := s.readBranch(s.top.child(i))
	if err != nil {
		return nil, err
	}
	keep(s, &s.branches[i], b, cap(b.page)+4*cap(b.rows))
	return b, nil
}

// Patrol reads every page of a set in turn, so that damage is found before a search meets it.
type Patrol struct {
	segment int
	name    Name
	offset  int64
}

var errEnough = errors.New("enough has been read")

// Step checks about so many more bytes, or fewer if that ends a round.
func (p *Patrol) Step(set Set, bytes int) error {
	var reader pages.Reader
	for ; p.segment < len(set); p.segment++ {
		s := set[p.segment]
		if p.name != s.Name {
			p.name = s.Name
			p.offset = 0
		}
		skipped, err := reader.Scan(s.dir.From, s.file, s.Size, p.offset, func(offset int64, page []byte) error {
			clear(page)
			p.offset = offset + int64(len(page)+pages.Overhead)
			bytes -= len(page) + pages.Overhead
			if bytes < 0 {
				return errEnough
			}
			return nil
		})
		switch {
		case skipped > 0:
			return s.fault(pages.ErrDamaged)
		case errors.Is(err, errEnough):
			return nil
		case err != nil:
			return s.fault(err)
		}
	}
	*p = Patrol{}
	return nil
}
