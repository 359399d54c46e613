// Package spill sorts more records than fit in memory.
package spill

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"sync"
)

const (
	defaultMemory = 8 << 20
	spanBytes     = 16
	leastBuffer   = 4 << 10 // for reading one run
)

// Sorter takes records, and gives them back in byte order. What does not fit in memory goes to a temporary file,
// which has no name and is encrypted under a key that only this process has. So a kill leaves nothing behind.
//
// The zero value is ready for use. Calls of Add may run at once, but not while the records are being read.
// After a failure some records are missing, so a caller must look at Err before it concludes anything.
type Sorter struct {
	// Memory is about how many bytes it holds. Zero means 8 MiB.
	Memory int

	mu    sync.Mutex
	data  []byte
	spans []span
	count int
	err   error

	file   *os.File
	cipher cipher.Block
	ends   []int64 // of the sorted runs in the file
}

// span is a record in memory. Most comparisons need only its first bytes.
type span struct {
	head        uint64
	start, size uint32
}

func headOf(record []byte) uint64 {
	var head [8]byte
	copy(head[:], record)
	return binary.BigEndian.Uint64(head[:])
}

// Add copies a record.
func (s *Sorter) Add(record []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return
	}
	s.spans = append(s.spans, span{headOf(record), uint32(len(s.data)), uint32(len(record))})
	s.data = append(s.data, record...)
	s.count++
	if len(s.data)+spanBytes*len(s.spans) >= s.memory() {
		s.fail(s.writeRun())
	}
}

// Len is the number of records.
func (s *Sorter) Len() int { return s.count }

// Err is the first failure.
func (s *Sorter) Err() error { return s.err }

// Close frees the file and the memory.
func (s *Sorter) Close() {
	if s.file != nil {
		s.file.Close()
	}
	s.data = nil
	s.spans = nil
	s.fail(os.ErrClosed)
}

func (s *Sorter) memory() int { return cmp.Or(s.Memory, defaultMemory) }

func (s *Sorter) fail(err error) {
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("cannot sort in %s; set TMPDIR to a directory with room: %w", os.TempDir(), err)
	}
}

func (s *Sorter) record(at span) []byte { return s.data[at.start:][:at.size:at.size] }

func (s *Sorter) sort() {
	slices.SortFunc(s.spans, func(a, b span) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head)
		}
		return bytes.Compare(s.record(a), s.record(b))
	})
}

func (s *Sorter) open() (err error) {
	var key [32]byte
	rand.Read(key[:])
	s.cipher, err = aes.NewCipher(key[:])
	if err != nil {
		return err
	}
	s.file, err = os.CreateTemp("", "oncesig-sort-")
	if err != nil {
		return err
	}
	return os.Remove(s.file.Name())
}

func (s *Sorter) keystream(run int) cipher.Stream {
	var iv [aes.BlockSize]byte
	binary.BigEndian.PutUint64(iv[:], uint64(run))
	return cipher.NewCTR(s.cipher, iv[:])
}

// writeRun moves the records from memory to the end of the file.
func (s *Sorter) writeRun() error {
	if s.file == nil {
		if err := s.open(); err != nil {
			return err
		}
	}
	s.sort()
	out := bufio.NewWriterSize(cipher.StreamWriter{S: s.keystream(len(s.ends)), W: s.file}, min(s.memory(), 64<<10))
	for _, at := range s.spans {
		framed := binary.AppendUvarint(out.AvailableBuffer(), uint64(at.size))
		_, _ = out.Write(append(framed, s.record(at)...)) // Flush repeats an error
	}
	if err := out.Flush(); err != nil {
		return err
	}
	end, err := s.file.Seek(0, io.SeekCurrent)
	s.ends = append(s.ends, end)
	s.data = s.data[:0]
	s.spans = s.spans[:0]
	return err
}

// All yields the records in order, each valid until the next. It may be repeated, also after more are added.
func (s *Sorter) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for c := s.Cursor(); c.Valid() && yield(c.Record()); {
			c.Next()
		}
	}
}

// Cursor is a place in the order of a sorter's records, for reading several sorters side by side.
type Cursor struct {
	sorter *Sorter
	spans  []span // if all the records are in memory
	runs   runHeap
}

// Cursor starts at the first record.
func (s *Sorter) Cursor() *Cursor {
	if s.file == nil {
		s.sort()
		return &Cursor{sorter: s, spans: s.spans}
	}
	if len(s.spans) > 0 && s.err == nil {
		s.fail(s.writeRun())
	}
	s.data = nil
	s.spans = nil
	c := &Cursor{sorter: s}
	var start int64
	for i, end := range s.ends {
		plain := cipher.StreamReader{S: s.keystream(i), R: io.NewSectionReader(s.file, start, end-start)}
		r := &run{in: bufio.NewReaderSize(plain, max(leastBuffer, s.memory()/4/len(s.ends)))}
		if c.advance(r) {
			c.runs = append(c.runs, r)
		}
		start = end
	}
	heap.Init(&c.runs)
	return c
}

// Valid is false past the last record, and after a failure.
func (c *Cursor) Valid() bool { return len(c.spans)+len(c.runs) > 0 && c.sorter.err == nil }

// Err is the sorter's.
func (c *Cursor) Err() error { return c.sorter.err }

// Record is valid until Next.
func (c *Cursor) Record() []byte {
	if len(c.spans) > 0 {
		return c.sorter.record(c.spans[0])
	}
	return c.runs[0].record
}

// Next moves on by one record.
func (c *Cursor) Next() {
	switch {
	case len(c.spans) > 0:
		c.spans = c.spans[1:]
	case c.advance(c.runs[0]):
		heap.Fix(&c.runs, 0)
	default:
		heap.Pop(&c.runs)
	}
}

// Find moves past the records that are less than a prefix, and reports whether the next one has it.
func (c *Cursor) Find(prefix []byte) bool {
	for c.Valid() && bytes.Compare(c.Record(), prefix) < 0 {
		c.Next()
	}
	return c.Valid() && bytes.HasPrefix(c.Record(), prefix)
}

// advance reports whether a run had another record.
func (c *Cursor) advance(r *run) bool {
	size, err := binary.ReadUvarint(r.in)
	if errors.Is(err, io.EOF) {
		return false
	}
	if err == nil {
		r.record = slices.Grow(r.record[:0], int(size))[:size]
		_, err = io.ReadFull(r.in, r.record)
	}
	c.sorter.fail(err)
	return err == nil
}

// run is a sorted part of the file, and the first of its records that has not been passed.
type run struct {
	in     *bufio.Reader
	record []byte
}

type runHeap []*run

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return bytes.Compare(h[i].record, h[j].record) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(x any)        { *h = append(*h, x.(*run)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
