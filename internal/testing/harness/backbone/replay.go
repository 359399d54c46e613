package backbone

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// searchers is how many pages may be searched at once.
const searchers = 4

var errOverflowed = errors.New("the checkers fell too far behind the links, and have not seen all the traffic")

// Checkers see messages in the clear, and must not keep them.
type Checkers interface {
	// Follow sees each message that was sent, and Delivered each receipt that then arrived. One goroutine calls both, in order.
	Follow(from, to ident.Peer, message []byte)
	Delivered(from, to ident.Peer, message []byte)
	// Search also sees each message that was sent, in any order and on many goroutines.
	Search(from, to ident.Peer, message []byte)
}

// replay reads a tap.
type replay struct {
	at time.Time // of the record that is being followed
}

// run returns nil only if the checkers have seen all that was added.
func (r *replay) run(tap io.Reader, checkers Checkers) error {
	source, spare := bufio.NewReaderSize(tap, pageSize), make(chan []byte, searchers)
	for range searchers {
		spare <- nil
	}
	var searching sync.WaitGroup
	defer searching.Wait()
	for {
		page, more, err := r.follow(source, <-spare, checkers)
		searching.Go(func() {
			for rest := record(page); len(rest) > 0; rest = rest[rest.size():] {
				checkers.Search(rest.parts())
			}
			spare <- page[:0]
		})
		if !more {
			return err
		}
	}
}

// follow reads until it has filled a page with the records of sent messages.
func (r *replay) follow(source io.Reader, page []byte, checkers Checkers) (_ []byte, more bool, err error) {
	for len(page) < pageSize {
		page = slices.Grow(page, headerSize)
		next := record(page[len(page) : len(page)+headerSize])
		if _, err = io.ReadFull(source, next); err == nil {
			page = slices.Grow(page[:len(page)+headerSize], next.size())[:len(page)]
			next = page[len(page) : len(page)+next.size()]
			_, err = io.ReadFull(source, next[headerSize:])
		}
		if err != nil {
			return page, false, fmt.Errorf("the links' tap was lost, and the checkers have not seen all the traffic: %w", err)
		}
		r.at = time.Unix(0, int64(binary.LittleEndian.Uint64(next[1:])))
		switch kind(next[0]) {
		case sent:
			checkers.Follow(next.parts())
			page = page[:len(page)+len(next)]
		case delivered:
			checkers.Delivered(next.parts())
		case ended:
			return page, false, nil
		default:
			return page, false, errOverflowed
		}
	}
	return page, true, nil
}

// record is bytes that begin with one.
type record []byte

func (r record) size() int { return headerSize + int(binary.LittleEndian.Uint32(r[headerSize-4:])) }

func (r record) parts() (from, to ident.Peer, message []byte) {
	return peerOf(r[9:]), peerOf(r[9+peerSize:]), r[headerSize:r.size():r.size()]
}
