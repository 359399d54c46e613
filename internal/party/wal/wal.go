// Package wal is a party's write-ahead log. The journal's groups and the signatures of all
// stamps become durable together, in a commit: one write and one sync.
//
//  1. A Writer asks for a commit. When that is due (pace.go), the log takes what every writer has.
//  2. A job has the writers seal their pages into a Record, and syncs that (commit.go).
//  3. The writers are told, in the order of the commits. The pages are now served from memory (files.go).
//  4. About once a second, a checkpoint writes them to their own files, and deletes the log's (checkpoint.go).
//
// A start reads what the log still holds (recover.go), and goes on from step 3.
//
// A file of the log is named RUN-NUMBER.wal, where a later run of the party has a higher RUN. It holds
// one record for each commit, and then perhaps zeros. On a slow disk several commits are under way at
// once, each in a file of its own.
//
// A start keeps each run's records up to the first that may not have become durable, and reads every
// file as if it had their extents. So does an audit export. Extents of a file that has since been
// deleted are dropped.
package wal

import (
	"cmp"
	"time"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
)

// retryPause follows any failure of the disk.
const retryPause = 500 * time.Millisecond

// Log is one party's log. Its methods are steps, unless they say otherwise.
type Log struct {
	host    host.Host
	box     *seal.Box
	files   *files
	random  uint32
	writers []*Writer

	pace
	commits
	checkpoints
}

// Open reads what earlier runs have left in the log, and blocks while it does.
// If the disk fails, so does any listing of [Log.Disk], until it works again.
func Open(h host.Host, d host.Disk, box *seal.Box) *Log {
	l := &Log{host: h, box: box, files: &files{Disk: d, tails: map[string]*tail{}}, random: uint32(host.Uint64(h))}
	l.pace = newPace(h.Now())
	l.checkpointedAt = h.Now() - checkpointPeriod
	l.unfinished = l.files.load(box, l.random) != nil || len(l.files.inherited) > 0
	h.After(0, l.planCheckpoint) // by when the writers have joined
	return l
}

// Disk is the party's disk, with every commit in its place. Only ReadAt and List see those that await a checkpoint.
func (l *Log) Disk() host.Disk { return l.files }

// Damaged names a file that the start found to be damaged as no crash could have.
func (l *Log) Damaged() string {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	return l.files.damaged
}

// Write is one writer's part of a commit.
type Write interface {
	// Stage adds pages to the record, in a job. Stages run one at a time, in the order in which they were taken.
	Stage(*Record)
	// Done is a step, once those pages and all earlier ones are durable. The log tries until they are.
	Done()
}

// Owner is a store that writes the files of one directory through the log. Its functions are steps.
type Owner struct {
	Dir string
	// Cold says that its files are hardly read, and need not stay in the kernel's memory.
	Cold bool
	// Take returns what the store has for a commit, or nil. It is not called while the writer has an Err.
	Take func() Write
	// Changed says that the writer's Err may have.
	Changed func()
	// Overwritten says that a file was not as the log had left it, and has been given its pages all the same.
	// Without it, such a file is left alone, and Err is [ErrDisplaced] until the owner has called [Writer.Move].
	Overwritten func(name string)
}

// Writer is an owner's access to the log.
type Writer struct {
	Owner
	log *Log
	err error // of the last checkpoint, in its directory
}

// Join adds a writer.
func (l *Log) Join(o Owner) *Writer {
	w := &Writer{Owner: o, log: l}
	l.writers = append(l.writers, w)
	return w
}

// Err is not nil while the log, or one of the writer's files, cannot be written. It clears by itself.
func (w *Writer) Err() error { return cmp.Or(w.log.failure(), w.err) }

// Stored is how much of a file, to which so many bytes have been committed, is in the file itself.
func (w *Writer) Stored(name string, size int64) int64 {
	f := w.log.files
	f.mu.Lock()
	defer f.mu.Unlock()
	if t := f.tails[name]; t != nil {
		return min(t.Offset, size)
	}
	return size
}

// Move has store keep elsewhere all that awaits a checkpoint in the writer's directory, and
// gives it the disk without those tails. It belongs in a job, while the writer has no Write under way.
func (w *Writer) Move(store func(host.Disk, []Tail) error) error {
	f := w.log.files
	f.writing.Lock()
	defer f.writing.Unlock()
	tails := f.tailsIn(w.Dir)
	if err := store(f.Disk, tails); err != nil {
		return err
	}
	for _, t := range tails {
		f.forget(t.Name)
	}
	return nil
}

func (l *Log) changed() {
	for _, w := range l.writers {
		w.Changed()
	}
}
