package wal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
)

const (
	// A checkpoint follows the last within this long, or once the tails have this many bytes.
	checkpointPeriod = time.Second
	checkpointBytes  = 8 << 20
	// No commit begins while the tails have more than this, as when a volume hangs.
	maxTailBytes = 4 * checkpointBytes
)

// ErrDisplaced means that a file is not as the log left it: it was deleted or replaced, or a volume was mounted over it.
var ErrDisplaced = errors.New("is not the file that this process wrote")

// checkpoints is the state of the job that empties the log.
type checkpoints struct {
	unfinished     bool // a checkpoint would have something to do
	tailBytes      int64
	checkpointing  bool
	checkpointSet  bool // a timer is
	checkpointedAt time.Duration
	flushes        []func()
}

// checkpoint is one run of that job.
type checkpoint struct {
	needless []*segment
	owners   map[string]Owner // by directory

	// Its outcome.
	errs        map[string]error    // by directory
	overwritten map[string][]string // likewise
	removed     int                 // of the needless
	emptied     bool                // no tail is left, nor any file of an earlier run
}

// Flush calls done in a later step, once the writer's files have all that is durable by now, or with the reason why not.
func (w *Writer) Flush(done func(error)) {
	w.log.flushes = append(w.log.flushes, func() { done(w.Err()) })
	w.log.planCheckpoint()
}

// period differs from run to run. Load reaches all parties at once, and those that share a device would otherwise keep in step.
func (l *Log) period() time.Duration {
	return checkpointPeriod - time.Duration(l.random)%(checkpointPeriod/3)
}

func (l *Log) planCheckpoint() {
	if l.checkpointing || !l.unfinished && len(l.flushes) == 0 {
		return
	}
	pause := l.period()
	switch {
	case len(l.flushes) > 0:
		pause = 0
	case slices.ContainsFunc(l.writers, func(w *Writer) bool { return w.err != nil }):
		pause = retryPause
	case l.tailBytes >= checkpointBytes:
		pause = 0
	}
	l.checkpointedAt = min(l.checkpointedAt, l.host.Now()) // a host may set the clock back
	wait := l.checkpointedAt + pause - l.host.Now()
	if wait <= 0 {
		l.beginCheckpoint()
	} else if !l.checkpointSet {
		l.checkpointSet = true
		l.host.After(wait, func() {
			l.checkpointSet = false
			l.planCheckpoint()
		})
	}
}

func (l *Log) beginCheckpoint() {
	c := &checkpoint{owners: map[string]Owner{}, errs: map[string]error{}, overwritten: map[string][]string{}}
	for _, w := range l.writers {
		c.owners[w.Dir] = w.Owner
	}
	// A start keeps a record only if it finds those that were under way when it began.
	needed := l.next
	if len(l.underWay) > 0 {
		needed = l.underWay[0].record.settled
	}
	c.needless = slices.DeleteFunc(slices.Clone(l.segments), func(s *segment) bool { return s.last >= needed })
	for i := range l.slots {
		l.slots[i].segment = nil
	}
	flushes := l.flushes
	l.flushes = nil
	l.unfinished = false
	l.checkpointing = true
	l.checkpointedAt = l.host.Now()
	l.host.Work(host.IO, func() { l.runCheckpoint(c) }, func() {
		l.endCheckpoint(c)
		for _, done := range flushes {
			done()
		}
	})
}

func (l *Log) endCheckpoint(c *checkpoint) {
	l.checkpointing = false
	l.segments = slices.DeleteFunc(l.segments, func(s *segment) bool { return slices.Contains(c.needless[:c.removed], s) })
	l.unfinished = l.unfinished || !c.emptied || len(l.segments) > 0
	l.tailBytes = l.files.settle(new(Record))
	for _, w := range l.writers {
		failed := w.err != nil
		w.err = c.errs[w.Dir]
		for _, name := range c.overwritten[w.Dir] {
			w.Overwritten(name)
		}
		if failed || w.err != nil {
			w.Changed()
		}
	}
	l.planCheckpoint()
	l.planCommit()
}

// runCheckpoint is the job. It deletes none of the log unless every file has been synced.
func (l *Log) runCheckpoint(c *checkpoint) {
	f := l.files
	if f.unread != nil && f.load(l.box, l.random) != nil {
		return
	}
	dirs := f.prune()
	for _, dir := range dirs {
		if err := f.store(c, dir); err != nil {
			c.errs[dir] = err
		}
	}
	if len(c.errs) > 0 {
		return
	}
	for len(f.inherited) > 0 {
		if f.Disk.Remove(f.inherited[0].name()) != nil {
			return
		}
		f.inherited = f.inherited[1:]
	}
	for _, s := range c.needless {
		if f.Disk.Remove(f.own(s.number).name()) != nil {
			return
		}
		c.removed++
	}
	c.emptied = len(dirs) == 0
}

// store writes the tails of a directory to their files. It stops at a failure, so that no file runs ahead of an earlier one.
func (f *files) store(c *checkpoint, dir string) error {
	if f.awaitsListing(dir) {
		if _, err := f.List(dir); err != nil {
			return err
		}
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	for _, t := range f.tailsIn(dir) {
		err := f.Patch(t.Name, t.Offset, t.Data, func(size int64, old []byte) error {
			switch {
			case size >= t.Offset && partOf(old, t.Data):
			case c.owners[dir].Overwritten != nil:
				c.overwritten[dir] = append(c.overwritten[dir], t.Name)
			default:
				return fmt.Errorf("%s %w", t.Name, ErrDisplaced)
			}
			return nil
		})
		if err != nil {
			return err
		}
		f.written(t)
		if c.owners[dir].Cold {
			f.Uncache(t.Name, t.End())
		}
	}
	return nil
}

// partOf reports whether old could be what an interrupted write of data has left.
func partOf(old, data []byte) bool {
	for i, b := range old {
		if b != 0 && b != data[i] {
			return false
		}
	}
	return true
}
