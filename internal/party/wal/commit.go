package wal

import (
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

const (
	// maxCommits may wait for a slow disk together, each in a file of its own.
	maxCommits = 8
	// A slot keeps no larger buffers than this, so that a backlog's memory is freed.
	maxSpareBytes = 1 << 20
)

// commits is the state of the writes to the log.
type commits struct {
	next     uint64    // the next commit's sequence
	underWay []*commit // in order, from the first that is not yet durable
	slots    [maxCommits]slot
	segments []*segment // oldest first
	numbers  uint64     // given to segments
}

// segment is one of this run's files of the log.
type segment struct {
	number uint64
	last   uint64 // the sequence of its last commit

	// These belong to that commit's job.
	file pages.File
	size int64
}

// slot is what one commit at a time writes with.
type slot struct {
	busy    bool
	segment *segment // nil if the next commit is to begin one
	record  Record
	buffer  []byte
}

type commit struct {
	*slot
	writes  []Write
	begunAt time.Duration
	err     error // of its last try
	durable bool

	staged sync.Once
	before *commit // which is to be staged first
}

// failure is why some commit is not durable, though it has been tried.
func (l *Log) failure() error {
	for _, c := range l.underWay {
		if c.err != nil {
			return c.err
		}
	}
	return nil
}

func (l *Log) newSegment() *segment {
	s := &segment{number: l.numbers}
	l.numbers++
	l.segments = append(l.segments, s)
	return s
}

// begin starts a commit of all that the writers have, and reports whether they had anything. A slot must be free.
func (l *Log) begin() bool {
	var writes []Write
	for _, w := range l.writers {
		if w.err != nil {
			continue
		}
		if write := w.Take(); write != nil {
			writes = append(writes, write)
		}
	}
	if len(writes) == 0 {
		return false
	}
	free := 0
	for l.slots[free].busy { // a job has the buffers of such a slot, so it may not be copied
		free++
	}
	c := &commit{slot: &l.slots[free], writes: writes, begunAt: l.host.Now()}
	c.busy = true
	c.record.sequence = l.next
	c.record.settled = l.next - uint64(len(l.underWay))
	if n := len(l.underWay); n > 0 {
		c.before = l.underWay[n-1]
	}
	l.next++
	l.underWay = append(l.underWay, c)
	if c.segment == nil {
		c.segment = l.newSegment()
	}
	s := c.segment
	l.try(c, s, func() error {
		err := l.files.Extend(s.file.Name, s.size, c.buffer, 2*checkpointBytes)
		s.size += int64(len(c.buffer))
		return err
	})
	return true
}

// stage runs in a job. Jobs start in any order, so each first stages the commits before its own.
func (l *Log) stage(c *commit) {
	c.staged.Do(func() {
		if c.before != nil {
			l.stage(c.before)
			c.before = nil
		}
		for _, w := range c.writes {
			w.Stage(&c.record)
		}
		l.files.stage(&c.record)
	})
}

// try has a job put a commit's record in its buffer, as it belongs at the end of a segment, and then call write.
func (l *Log) try(c *commit, s *segment, write func() error) {
	s.last = c.record.sequence
	var err error
	l.host.Work(host.IO, func() {
		l.stage(c)
		if s.file.Name == "" {
			s.file = l.files.own(s.number).pages(l.box)
		}
		c.buffer = c.record.append(c.buffer[:0], s.file, s.size)
		err = write()
	}, func() {
		failedBefore := c.err != nil
		c.err = err
		if err == nil {
			c.durable = true
			l.finish()
		} else {
			l.retry(c, s, failedBefore)
		}
		if failedBefore || err != nil {
			l.changed()
		}
	})
}

// retry writes a record again, to a new segment, since nothing can follow a torn one. It
// uses Replace, so that failing for hours leaves no files behind.
func (l *Log) retry(c *commit, s *segment, again bool) {
	if !again {
		c.segment = nil
		s = l.newSegment()
		s.last = c.record.sequence
	}
	l.host.After(retryPause, func() {
		l.try(c, s, func() error { return l.files.Replace(s.file.Name, c.buffer) })
	})
}

// finish ends the commits that are durable with all before them.
func (l *Log) finish() {
	var done []Write
	for len(l.underWay) > 0 && l.underWay[0].durable {
		c := l.underWay[0]
		l.underWay = slices.Delete(l.underWay, 0, 1)
		l.tailBytes = l.files.settle(&c.record)
		l.ended(l.host.Now()-c.begunAt, len(c.record.data))
		l.unfinished = true
		done = append(done, c.writes...)
		c.free()
	}
	for _, w := range done {
		w.Done()
	}
	l.planCheckpoint()
	l.planCommit()
}

func (s *slot) free() {
	s.busy = false
	s.record = Record{extents: s.record.extents[:0], data: s.record.data[:0]}
	if cap(s.buffer) > maxSpareBytes {
		s.record = Record{}
		s.buffer = nil
	}
}

// own is the name of one of this run's segments.
func (f *files) own(number uint64) fileID {
	f.mu.Lock()
	defer f.mu.Unlock()
	return fileID{f.run, number}
}
