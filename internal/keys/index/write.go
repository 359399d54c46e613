package index

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"slices"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

const (
	writeBytes = 512 << 10
	// syncBytes keeps a large segment from queueing so much that the journal's syncs would wait behind it.
	syncBytes = 8 << 20
)

// writer makes a segment of rows that come in order.
type writer struct {
	dir  *Dir
	disk host.Disk
	ref  Ref
	file pages.File

	last              []byte // key
	leaf, branch, top []byte
	leafFrom          []byte // the leaf's key in its branch
	leaves            int    // in the branch
	filters           []filter

	unwritten []byte
	unsynced  int
}

// create begins a segment of at most so many rows, in place of any that was cut short.
func (d *Dir) create(disk host.Disk, name Name, rows int) (*writer, error) {
	w := &writer{dir: d, disk: disk, ref: Ref{Name: name}, file: d.pages(name), filters: make([]filter, filtersFor(rows))}
	w.leaf = make([]byte, 0, 2*leafBytes)
	return w, disk.Remove(w.file.Name)
}

func (w *writer) add(key, value []byte) {
	if len(w.leaf) == 0 {
		w.leafFrom = append(w.leafFrom[:0], key[:sharedLength(w.last, key)+1]...)
	}
	w.last = append(w.last[:0], key...)
	w.leaf = appendRow(w.leaf, key, value)
	w.ref.Rows++
	newProbe(w.dir.Stem(key)).addTo(w.filters)
	if len(w.leaf) >= leafBytes {
		w.endLeaf()
	}
	if w.leaves == branchLeaves {
		w.endBranch()
	}
}

// seal adds a page, and appends its extent to dst.
func (w *writer) seal(dst, page []byte) []byte {
	size := len(page) + pages.Overhead
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(w.ref.Size)), uint64(size))
	w.unwritten = w.file.Append(w.unwritten, w.ref.Size, page)
	w.ref.Size += int64(size)
	return dst
}

func (w *writer) endLeaf() {
	var at [2 * binary.MaxVarintLen64]byte
	w.branch = appendRow(w.branch, w.leafFrom, w.seal(at[:0], w.leaf))
	w.leaves++
	clear(w.leaf)
	w.leaf = w.leaf[:0]
}

func (w *writer) endBranch() {
	from, _ := cutField(w.branch)
	w.top = appendRow(w.top, from, w.seal(nil, w.branch))
	w.leaves = 0
	w.branch = w.branch[:0]
}

func (w *writer) due() bool { return len(w.unwritten) >= writeBytes }

func (w *writer) write(sync bool) error {
	w.unsynced += len(w.unwritten)
	if w.unsynced >= syncBytes {
		sync = true
		w.unsynced = 0
	}
	err := w.disk.Append(w.file.Name, w.unwritten, sync)
	w.unwritten = w.unwritten[:0]
	return err
}

// finish returns the segment, which is durable.
func (w *writer) finish() (*Segment, error) {
	if len(w.leaf) > 0 {
		w.endLeaf()
	}
	if w.leaves > 0 {
		w.endBranch()
	}
	for i := range w.filters {
		w.seal(nil, w.filters[i][:])
		if !w.due() {
			continue
		}
		if err := w.write(false); err != nil {
			return nil, w.abandon(err)
		}
	}
	w.ref.Filters = len(w.filters)
	w.ref.Top = w.ref.Size
	w.seal(nil, w.top)
	if err := w.write(true); err != nil {
		return nil, w.abandon(err)
	}
	s, err := w.dir.Open(w.ref)
	if err != nil {
		return nil, w.abandon(err)
	}
	return s, nil
}

func (w *writer) abandon(why error) error {
	clear(w.leaf)
	return errors.Join(why, w.disk.Remove(w.file.Name))
}

// Batch is rows in RAM, in any order. Of those with the same key, any one is kept.
type Batch struct {
	rows  []batched
	chunk []byte // never grown, since that would leave secrets behind
	hash  hash.Hash
}

type batched struct {
	head uint64 // the key's first bytes, which mostly decide its place
	row  []byte
}

// NewBatch begins one. No segment that is still in use may have been written with the same serial.
func NewBatch(serial uint64) *Batch {
	b := &Batch{hash: sha256.New()}
	b.hash.Write(binary.BigEndian.AppendUint64([]byte("rows"), serial))
	return b
}

// Add copies a row.
func (b *Batch) Add(key, value []byte) {
	b.AddImplied(key, value)
	b.hash.Write(b.rows[len(b.rows)-1].row)
}

// AddImplied is Add for a row that the others decide, so that the segment's name need not cover it.
func (b *Batch) AddImplied(key, value []byte) {
	if size := len(key) + len(value) + 2*binary.MaxVarintLen32; size > cap(b.chunk) {
		b.chunk = make([]byte, 0, max(size, 32<<10))
	}
	var head [8]byte
	copy(head[:], key)
	row := appendRow(b.chunk, key, value)
	b.chunk = row[len(row):]
	b.rows = append(b.rows, batched{binary.BigEndian.Uint64(head[:]), row})
}

// Len is the number of rows.
func (b *Batch) Len() int { return len(b.rows) }

// Write makes a segment of a batch that is not empty, and wipes the batch.
func (d *Dir) Write(disk host.Disk, b *Batch) (*Segment, error) {
	defer func() {
		for _, r := range b.rows {
			clear(r.row)
		}
	}()
	slices.SortFunc(b.rows, func(x, y batched) int {
		if x.head != y.head {
			return cmp.Compare(x.head, y.head)
		}
		xKey, _ := cutField(x.row)
		yKey, _ := cutField(y.row)
		return bytes.Compare(xKey, yKey)
	})
	w, err := d.create(disk, d.name(b.hash.Sum(nil)), len(b.rows))
	if err != nil {
		return nil, err
	}
	for _, r := range b.rows {
		if key, value, _ := cutRow(r.row); !bytes.Equal(key, w.last) {
			w.add(key, value)
		}
		if !w.due() {
			continue
		}
		if err := w.write(false); err != nil {
			return nil, w.abandon(err)
		}
	}
	return w.finish()
}

// name is keyed, since the host sees it.
func (d *Dir) name(inputs []byte) Name {
	sum := sha256.Sum256(d.Box.Seal(nil, d.Path, nil, inputs))
	return Name(sum[:])
}
