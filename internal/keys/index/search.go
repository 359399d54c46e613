package index

import (
	"bytes"
	"slices"
	"sync"
)

// maxAhead bounds what a cursor reads at once.
const maxAhead = 128 << 10

// cursor walks one segment's rows. Its key is nil at the end.
type cursor struct {
	segment      *Segment
	branch       *branch
	nthBranch    int
	nthLeaf      int
	window       []byte // sealed, from windowOffset on
	windowOffset int64
	leaf         []byte

	key, value, rest []byte
}

// seek goes to the first row of a segment whose key is at least from. Unless beyond is set, it reads only one leaf.
func (c *cursor) seek(s *Segment, from []byte, beyond bool) (err error) {
	c.segment = s
	c.window = c.window[:0]
	c.nthBranch = s.top.search(from)
	c.branch, err = s.branch(c.nthBranch)
	if err != nil {
		return err
	}
	c.branch.expect()
	c.nthLeaf = c.branch.search(from)
	err = c.readLeaf()
	for err == nil && c.key != nil && bytes.Compare(c.key, from) < 0 {
		if len(c.rest) == 0 && !beyond {
			c.key = nil
			break
		}
		err = c.next()
	}
	return err
}

func (c *cursor) next() (err error) {
	if len(c.rest) > 0 {
		c.key, c.value, c.rest = cutRow(c.rest)
		return nil
	}
	c.nthLeaf++
	if c.nthLeaf < len(c.branch.rows) {
		return c.readLeaf()
	}
	c.nthLeaf = 0
	c.nthBranch++
	if c.nthBranch == len(c.segment.branches) {
		c.key = nil
		return nil
	}
	c.branch, err = c.segment.branch(c.nthBranch)
	if err != nil {
		return err
	}
	return c.readLeaf()
}

// readLeaf goes to a leaf's first row. Each read takes twice as much as the last, so a scan makes few.
func (c *cursor) readLeaf() error {
	s := c.segment
	at := c.branch.child(c.nthLeaf)
	if at.offset+int64(at.size) > c.windowOffset+int64(len(c.window)) || len(c.window) == 0 {
		size := int(min(int64(max(at.size, min(2*len(c.window), maxAhead))), s.Size-at.offset))
		c.window = slices.Grow(c.window[:0], size)[:size]
		c.windowOffset = at.offset
		if err := s.dir.From.ReadAt(s.file.Name, c.window, at.offset); err != nil {
			return s.fault(err)
		}
	}
	clear(c.leaf)
	leaf, err := s.file.Open(c.leaf[:0], at.offset, c.window[at.offset-c.windowOffset:])
	if err != nil {
		return s.fault(err)
	}
	c.leaf = leaf
	c.key, c.value, c.rest = cutRow(leaf)
	return nil
}

// Set is segments, oldest first. A later one's row replaces an earlier one's with the same key.
type Set []*Segment

var cursors = sync.Pool{New: func() any { return new(cursor) }}

// Latest calls found with a row that has a stem, from the newest segment that has any. It must not keep the row.
func (set Set) Latest(stem []byte, found func(key, value []byte) error) error {
	return set.find(stem, true, found)
}

// Any is Latest for rows that are never replaced. It begins with the oldest segment, which has the most.
func (set Set) Any(stem []byte, found func(key, value []byte) error) error {
	return set.find(stem, false, found)
}

func (set Set) find(stem []byte, backward bool, found func(key, value []byte) error) error {
	c, _ := cursors.Get().(*cursor)
	defer func() {
		clear(c.leaf)
		cursors.Put(c)
	}()
	p := newProbe(stem)
	for i, s := range set {
		if backward {
			s = set[len(set)-1-i]
		}
		may, err := s.mayHave(p)
		if may {
			err = c.seek(s, stem, false)
		}
		if err != nil {
			return err
		}
		if may && bytes.HasPrefix(c.key, stem) {
			return found(c.key, c.value)
		}
	}
	return nil
}

// Scanner walks the rows of a set in order. It is for one goroutine at a time, and of no use after an error.
type Scanner struct {
	set     Set
	cursors []cursor
	least   *cursor
}

// Scan returns a scanner, whose first call must be Seek.
func (set Set) Scan() *Scanner { return &Scanner{set: set, cursors: make([]cursor, len(set))} }

// Seek goes forward, to the first row whose key is at least from.
func (sc *Scanner) Seek(from []byte) error {
	for i := range sc.cursors {
		c := &sc.cursors[i]
		if c.segment != nil && (c.key == nil || bytes.Compare(c.key, from) >= 0) {
			continue
		}
		if err := c.seek(sc.set[i], from, true); err != nil {
			return err
		}
	}
	sc.choose()
	return nil
}

func (sc *Scanner) choose() {
	sc.least = nil
	for i := range sc.cursors {
		if c := &sc.cursors[i]; c.key != nil && (sc.least == nil || bytes.Compare(c.key, sc.least.key) <= 0) {
			sc.least = c
		}
	}
}

// Row is valid until the scanner moves. Its key is nil at the end.
func (sc *Scanner) Row() (key, value []byte) {
	if sc.least == nil {
		return nil, nil
	}
	return sc.least.key, sc.least.value
}

// Next leaves a row.
func (sc *Scanner) Next() error {
	for i := range sc.cursors {
		c := &sc.cursors[i]
		if !bytes.Equal(c.key, sc.least.key) {
			continue
		}
		if err := c.next(); err != nil {
			return err
		}
		if c == sc.least { // which is the last with that key
			break
		}
	}
	sc.choose()
	return nil
}

// Close wipes what it has read.
func (sc *Scanner) Close() {
	for i := range sc.cursors {
		clear(sc.cursors[i].leaf)
	}
}

// Segment is the one that has the row.
func (sc *Scanner) Segment() *Segment { return sc.least.segment }
