package backbone

import (
	"encoding/binary"
	"io"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

const (
	// maxBacklog is how far the checkers may fall behind: half a minute of the peak.
	maxBacklog = 4 << 30
	pageSize   = 1 << 20
	flushEvery = 5 * time.Millisecond
)

// A record is its kind, its time, two peers, a length and so many bytes.
type kind byte

const (
	sent kind = iota
	delivered
	overflowed // nothing follows
	ended      // nothing follows, and nothing is missing

	peerSize   = 5 + len(ident.Incarnation{})
	headerSize = 1 + 8 + 2*peerSize + 4
)

// tap writes records in the order in which they are added, and never makes add wait for its reader.
type tap struct {
	limit   int
	written chan error

	mu      sync.Mutex
	pages   [][]byte
	spare   [][]byte
	backlog int
	over    bool
}

func newTap(to io.Writer, limit int) *tap {
	t := &tap{limit: limit, written: make(chan error, 1)}
	go func() { t.written <- t.write(to) }()
	return t
}

func (t *tap) add(k kind, from, to ident.Peer, message []byte) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.over {
		return
	}
	if t.backlog+headerSize+len(message) > t.limit {
		k, message = overflowed, nil
	}
	t.over = k >= overflowed
	size := headerSize + len(message)
	t.backlog += size
	page := t.room(size)
	b := binary.LittleEndian.AppendUint64(append(*page, byte(k)), uint64(now.UnixNano()))
	b = binary.LittleEndian.AppendUint32(appendPeer(appendPeer(b, from), to), uint32(len(message)))
	*page = append(b, message...)
}

// room is the page for a record. One that is larger than a page makes its own grow.
func (t *tap) room(size int) *[]byte {
	if n := len(t.pages); n == 0 || len(t.pages[n-1])+size > pageSize {
		if last := len(t.spare) - 1; last >= 0 {
			t.pages, t.spare = append(t.pages, t.spare[last]), t.spare[:last]
		} else {
			t.pages = append(t.pages, make([]byte, 0, pageSize))
		}
	}
	return &t.pages[len(t.pages)-1]
}

func (t *tap) write(to io.Writer) error {
	for over := false; !over; {
		time.Sleep(flushEvery)
		t.mu.Lock()
		pages := t.pages
		t.pages, over = nil, t.over
		t.mu.Unlock()
		for _, page := range pages {
			if _, err := to.Write(page); err != nil {
				return err
			}
			t.mu.Lock()
			t.backlog, t.spare = t.backlog-len(page), append(t.spare, page[:0])
			t.mu.Unlock()
		}
	}
	return nil
}

// close returns once all is written.
func (t *tap) close() error {
	t.add(ended, ident.Peer{}, ident.Peer{}, nil)
	return <-t.written
}

func appendPeer(b []byte, p ident.Peer) []byte {
	b = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(b, uint16(p.Cell)), p.Coordinator)
	return append(append(b, byte(p.Party)), p.Incarnation[:]...)
}

func peerOf(b []byte) ident.Peer {
	return ident.Peer{
		Cell: ident.Cell(binary.LittleEndian.Uint16(b)), Coordinator: binary.LittleEndian.Uint16(b[2:]),
		Party: ident.Party(b[4]), Incarnation: ident.Incarnation(b[5:]),
	}
}
