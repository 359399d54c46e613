package main

import (
	"bufio"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// recorder gathers a record from many goroutines. It keeps the calls encoded until the
// end, because collecting garbage among millions of them would delay the load.
type recorder struct {
	mu sync.Mutex
	record
	calls   chan *call // a lock in its place would queue the clients whenever cores are short
	spooled chan *spool
}

// spool is memory that grows without being copied.
type spool struct{ net.Buffers }

func (s *spool) Write(b []byte) (int, error) {
	if n := len(s.Buffers); n == 0 || len(s.Buffers[n-1])+len(b) > cap(s.Buffers[n-1]) {
		s.Buffers = append(s.Buffers, make([]byte, 0, max(len(b), 1<<20)))
	}
	last := &s.Buffers[len(s.Buffers)-1]
	*last = append(*last, b...)
	return len(b), nil
}

func newRecorder(seed uint64) *recorder {
	r := &recorder{record: record{Version: recordVersion, Seed: seed, Coordinators: coordinators, Failover: failover, Cells: 1}}
	r.open()
	return r
}

func (r *recorder) open() {
	r.calls, r.spooled = make(chan *call, 1<<18), make(chan *spool)
	go func() {
		var s spool
		encoder := gob.NewEncoder(&s)
		for c := range r.calls {
			check(encoder.Encode(c))
		}
		r.spooled <- &s
	}()
}

func (r *recorder) now() time.Duration { return time.Since(r.Start) }

func (r *recorder) edit(change func(*record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

// add records a call, which must not change afterwards.
func (r *recorder) add(c *call) { r.calls <- c }

// finish returns the record, once nothing adds to it.
func (r *recorder) finish() *record {
	close(r.calls)
	r.Calls = append(r.Calls, must(decodeAll[*call](gob.NewDecoder(<-r.spooled)))...)
	return &r.record
}

// soFar returns the calls, at a time when none is under way.
func (r *recorder) soFar() []*call {
	defer r.open()
	return r.finish().Calls
}

func decodeAll[T any](d *gob.Decoder) (all []T, err error) {
	for {
		var next T
		if err := d.Decode(&next); errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		all = append(all, next)
	}
}

// piece is a part of a saved record's two long lists, which follow the rest of it.
type piece struct {
	Calls  []*call
	Shares []share
}

func (r *record) save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z := must(gzip.NewWriterLevel(f, gzip.HuffmanOnly))
	head, out := *r, gob.NewEncoder(z)
	head.Calls, head.Shares = nil, nil
	err = out.Encode(head)
	for calls := range slices.Chunk(r.Calls, 1<<16) {
		err = errors.Join(err, out.Encode(piece{Calls: calls}))
	}
	for shares := range slices.Chunk(r.Shares, 1<<16) {
		err = errors.Join(err, out.Encode(piece{Shares: shares}))
	}
	return errors.Join(err, z.Close(), f.Close())
}

func loadRecord(path string) (*record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := gzip.NewReader(bufio.NewReader(f))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var r record
	in := gob.NewDecoder(z)
	if err := in.Decode(&r); err != nil || r.Version != recordVersion {
		return nil, errors.Join(fmt.Errorf("%s is no record of version %d", path, recordVersion), err)
	}
	pieces, err := decodeAll[piece](in)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, p := range pieces {
		r.Calls, r.Shares = append(r.Calls, p.Calls...), append(r.Shares, p.Shares...)
	}
	return &r, nil
}
