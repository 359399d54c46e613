// Package transcripts keeps sealed key transcripts in a directory of logs, with one sync for a group of them.
package transcripts

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

// LogSuffix ends the name of every log.
const LogSuffix = ".v2.log"

// A log is groups of pages, each written with one sync: a page of contents, then a
// page for each transcript. The contents only spare a start from reading the rest.
const (
	logBytes = 16 << 20 // past which a new log is begun

	pageContents   = 1
	pageTranscript = 2

	groupBytes   = 4 << 20
	groupEntries = 4096
)

// Entry is a transcript with its endorsements, as a page holds it.
type Entry []byte

// NewEntry encodes a record.
func NewEntry(id ident.Digest, rec *dkg.Record) Entry {
	return codec.Append(append(append(make([]byte, 0, len(rec.Transcript)+1024), pageTranscript), id[:]...), rec.Fields)
}

func (e Entry) sound() bool      { return len(e) > len(ident.Digest{}) && e[0] == pageTranscript }
func (e Entry) id() ident.Digest { return ident.Digest(e[1:]) }

// Record decodes the entry.
func (e Entry) Record() (*dkg.Record, error) {
	rec := new(dkg.Record)
	return rec, codec.Decode(e[1+len(ident.Digest{}):], rec.Fields)
}

// GroupSize is how many of n waiting items make the next group.
func GroupSize(n int, size func(i int) int) (count int) {
	for bytes := 0; count < min(n, groupEntries) && bytes < groupBytes; count++ {
		bytes += size(count)
	}
	return count
}

// item is a line of a page of contents.
type item struct {
	id   ident.Digest
	size int // of its page
}

type contents []item

func (x *contents) fields(c *codec.Codec) {
	kind := pageContents
	codec.Uint(c, &kind)
	c.Require(kind == pageContents)
	codec.List(c, (*[]item)(x), groupEntries, func(i *item, c *codec.Codec) {
		c.Fixed(i.id[:])
		codec.Uint(c, &i.size)
		c.Require(i.size > pages.Overhead && i.size <= pages.MaxPage)
	})
}

// Place is where one copy of a transcript lies. With no size it is a whole file,
// named after the transcript, which is version 1 of the format.
type Place struct {
	File   string
	offset int64
	size   int
}

// Fields codes the place.
func (p *Place) Fields(c *codec.Codec) {
	c.String(&p.File, math.MaxUint8)
	codec.Uint(c, &p.offset)
	codec.Uint(c, &p.size)
}

// Within reports whether a file of some size reaches to the end of the place.
func (p Place) Within(size int64) bool { return p.offset+int64(p.size) <= size }

// Source is the part of host.Disk that reading a directory of logs needs.
type Source interface {
	pages.Source
	Read(name string) ([]byte, error)
	List(dir string) ([]host.File, error)
}

// Dir is a directory of transcripts. Its methods block, except for Idle. Any may run
// at once, but for Write and Sweep, which take turns.
type Dir struct {
	from Source
	box  *seal.Box
	dir  string // which is also the sealed kind

	mu     sync.Mutex               // never held while the disk is waited for
	places map[ident.Digest][]Place // oldest first
	files  map[string]bool          // all that have been read or written
	// open is the log being written, if any. Every start, failed write and failed
	// read ends it, so that nothing follows a torn page.
	open string

	size int64 // of open
}

// New returns a directory that has not been loaded yet.
func New(from Source, box *seal.Box, dir string) *Dir {
	return &Dir{from: from, box: box, dir: dir, places: map[ident.Digest][]Place{}, files: map[string]bool{}}
}

func (r *Dir) pages(file string) pages.File {
	return pages.File{Box: r.box, Kind: r.dir, Name: file}
}

func logNumber(name string) (uint64, bool) {
	digits, ok := strings.CutSuffix(name, LogSuffix)
	n, err := strconv.ParseUint(digits, 10, 63)
	return n, ok && err == nil
}

// Survey is what Load found.
type Survey struct {
	IDs     []ident.Digest // oldest first
	Bytes   int64
	Damaged []string // files with parts that are of no use, as after a power cut
}

// Load finds the transcripts. No other call may be under way. After an error, the
// Survey has what the other files hold.
func (r *Dir) Load() (Survey, error) { return r.LoadFrom(r.from) }

// LoadFrom is Load for the files that another source shows.
func (r *Dir) LoadFrom(from Source) (Survey, error) {
	clear(r.places)
	var ids []ident.Digest
	s, err := r.Walk(from, func(id ident.Digest, at Place) {
		r.places[id] = append(r.places[id], at)
		if len(r.places[id]) == 1 {
			ids = append(ids, id)
		}
	})
	s.IDs = ids
	return s, err
}

// Walk is LoadFrom for a caller that remembers the places itself. The Survey has no IDs.
func (r *Dir) Walk(from Source, found func(ident.Digest, Place)) (s Survey, err error) {
	files, err := from.List(r.dir)
	for _, f := range files {
		if id, ok := ParseName(f.Name); ok {
			file := r.dir + "/" + f.Name
			found(id, Place{File: file})
			r.files[file], s.Bytes = true, s.Bytes+f.Size
		}
	}
	for _, f := range files {
		if _, ok := logNumber(f.Name); ok {
			file := r.dir + "/" + f.Name
			whole, failed := r.index(from, file, f.Size, found)
			if s.Bytes += f.Size; failed != nil {
				err = errors.Join(err, failed)
				continue
			}
			if r.files[file] = true; !whole {
				s.Damaged = append(s.Damaged, file)
			}
		}
	}
	return s, err
}

// index goes from one page of contents to the next. Where that fails, it reads every page.
func (r *Dir) index(from Source, file string, size int64, found func(ident.Digest, Place)) (whole bool, _ error) {
	var reader pages.Reader
	offset := int64(0)
	for offset < size {
		var group contents
		page, err := reader.Read(from, r.pages(file), size, offset, 256)
		if errors.Is(err, pages.ErrDamaged) || err == nil && codec.Decode(page, group.fields) != nil {
			_, err = reader.Scan(from, r.pages(file), size, offset, func(offset int64, page []byte) error {
				if Entry(page).sound() {
					found(Entry(page).id(), Place{file, offset, len(page) + pages.Overhead})
				}
				return nil
			})
			return false, err
		}
		if err != nil {
			return false, err
		}
		offset += int64(len(page) + pages.Overhead)
		for _, i := range group {
			at := Place{file, offset, i.size}
			if offset += int64(i.size); offset <= size {
				found(i.id, at)
			}
		}
	}
	return offset == size, nil
}

// Place returns that of a transcript's newest copy, or zero if the directory knows of none.
func (r *Dir) Place(id ident.Digest) Place {
	r.mu.Lock()
	defer r.mu.Unlock()
	if places := r.places[id]; len(places) > 0 {
		return places[len(places)-1]
	}
	return Place{}
}

// Forget leaves it to the caller to remember where some transcripts lie.
func (r *Dir) Forget(ids ...ident.Digest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range ids {
		delete(r.places, id)
	}
	if len(ids) > len(r.places) { // a map never gives memory back
		r.places = maps.Collect(maps.All(r.places))
	}
}

// Read returns the newest sound copy of a transcript, and the file that it is in. It tries last any places that the caller remembers.
func (r *Dir) Read(id ident.Digest, remembered ...Place) (rec *dkg.Record, file string, err error) {
	r.mu.Lock()
	places := slices.DeleteFunc(slices.Concat(remembered, r.places[id]), func(at Place) bool { return at.File == "" })
	r.mu.Unlock()
	file, err = r.dir, fs.ErrNotExist
	for _, at := range slices.Backward(places) {
		if rec, err = r.readAt(id, at); err == nil {
			return rec, at.File, nil
		}
		file = at.File
		r.end(file)
	}
	return nil, "", fmt.Errorf("%s: transcript %x: %w", file, id[:8], err)
}

func (r *Dir) readAt(id ident.Digest, at Place) (*dkg.Record, error) {
	if at.size == 0 {
		sealed, err := r.from.Read(at.File)
		if err != nil {
			return nil, err
		}
		plain, err := r.box.Open(nil, r.dir, id[:], sealed)
		if err != nil {
			return nil, err
		}
		rec := new(dkg.Record)
		return rec, codec.Decode(plain, rec.Fields)
	}
	page, err := new(pages.Reader).Read(r.from, r.pages(at.File), at.offset+int64(at.size), at.offset, at.size)
	if err != nil {
		return nil, err
	}
	if e := Entry(page); e.sound() && e.id() == id {
		return e.Record()
	}
	return nil, pages.ErrDamaged
}

// end sees to it that nothing more is written to a file.
func (r *Dir) end(file string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == file {
		r.open = ""
	}
}

// Write adds a group of transcripts durably, and returns the bytes that they take.
func (r *Dir) Write(d host.Disk, entries []Entry) (int, error) {
	if len(entries) == 0 {
		return 0, nil
	}
	file, err := r.log()
	if err != nil {
		return 0, err
	}
	group, size := make(contents, len(entries)), 0
	for i, e := range entries {
		group[i] = item{e.id(), len(e) + pages.Overhead}
		size += group[i].size
	}
	first := r.pages(file).Append(nil, r.size, codec.Append(nil, group.fields))
	data, places := slices.Grow(first, size), make([]Place, len(entries))
	for i, e := range entries {
		places[i] = Place{file, r.size + int64(len(data)), group[i].size}
		data = r.pages(file).Append(data, places[i].offset, e)
	}
	if err = d.Append(file, data, true); err == nil {
		// A page opens only at its own offset, so the log must have been as long as was thought.
		landed := make([]byte, len(first))
		if err = d.ReadAt(file, landed, r.size); err == nil && !bytes.Equal(landed, first) {
			err = fmt.Errorf("%s: %w", file, pages.ErrDamaged)
		}
	}
	if err != nil {
		if r.end(file); r.size == 0 { // or else each retry would leave a file
			err = errors.Join(err, d.Remove(file))
		}
		return 0, err
	}
	r.size += int64(len(data))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.files[file] = true
	for i, at := range places {
		r.places[group[i].id] = append(r.places[group[i].id], at)
	}
	return len(data), nil
}

// log returns the open log, and begins one if need be.
func (r *Dir) log() (string, error) {
	r.mu.Lock()
	open := r.open
	r.mu.Unlock()
	if open != "" && r.size <= logBytes {
		return open, nil
	}
	files, err := r.from.List(r.dir)
	if err != nil {
		return "", err
	}
	var last uint64
	for _, f := range files {
		if n, ok := logNumber(f.Name); ok {
			last = max(last, n)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open, r.size = fmt.Sprintf("%s/%010d%s", r.dir, last+1, LogSuffix), 0
	return r.open, nil
}

// Idle forgets the transcripts that are not wanted, and returns the files that are
// then left with none. It is for a step, while nothing is being written.
func (r *Dir) Idle(wanted func(ident.Digest) bool) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.places, func(id ident.Digest, _ []Place) bool { return !wanted(id) })
	idle := maps.Clone(r.files)
	for _, places := range r.places {
		for _, at := range places {
			delete(idle, at.File)
		}
	}
	return slices.Sorted(maps.Keys(idle))
}

// Sweep removes files that Idle returned.
func (r *Dir) Sweep(d host.Disk, files []string) (err error) {
	for _, file := range files {
		r.forget(file)
		err = errors.Join(err, d.Remove(file))
	}
	return err
}

func (r *Dir) forget(file string) {
	r.end(file)
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.files, file)
}

// Notice forgets what lay in files that have gone, which reading would not show while they are open.
// It returns the number of files that are left, and the transcripts that none of them has.
func (r *Dir) Notice() (left int, lost []ident.Digest) {
	r.mu.Lock()
	gone := maps.Clone(r.files)
	r.mu.Unlock()
	files, err := r.from.List(r.dir)
	for _, f := range files {
		delete(gone, r.dir+"/"+f.Name)
	}
	if err != nil || len(gone) == 0 {
		return len(files), nil
	}
	for file := range gone {
		r.forget(file)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, places := range r.places {
		r.places[id] = slices.DeleteFunc(slices.Clone(places), func(at Place) bool { return gone[at.File] })
		if len(places) > 0 && len(r.places[id]) == 0 {
			lost = append(lost, id)
		}
	}
	slices.SortFunc(lost, func(a, b ident.Digest) int { return bytes.Compare(a[:], b[:]) })
	return len(files), lost
}

// ParseName returns the ID that a file is named after, if any.
func ParseName(name string) (ident.Digest, bool) {
	id, err := hex.DecodeString(name)
	if err != nil || len(id) != len(ident.Digest{}) {
		return ident.Digest{}, false
	}
	return ident.Digest(id), true
}
