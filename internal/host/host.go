// Package host is all that a protocol state machine knows of the world outside.
// A real process and the simulator each provide a Host and a Disk.
//
// A machine runs one step at a time: the host never overlaps Machine methods,
// timers and done callbacks. Steps do not block. So that a seed replays
// exactly, a machine starts no goroutine, takes time and randomness only from
// its Host, and never lets the order of a map decide anything.
package host

import (
	"log/slog"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Phase lets processes act in step. Messages that arrive together share one
// wake-up and one fsync, which cost more than the messages do.
const Phase = 48 * time.Millisecond

// Rest takes its place while nothing is going on. An idle process does its periodic work at multiples of it, or half way between.
const Rest = 10 * Phase

// Class says how urgent a job is.
type Class uint8

// The classes of job.
const (
	Sign       Class = iota // a client is waiting
	Brief                   // a short stage before or after a Sign job; it goes first, so that a batch queues for cores only once
	Refill                  // replaces nonces that load uses up; at most half the cores
	Background              // runs only while no Sign job waits; at most a quarter of the cores
	IO                      // waits for the disk, and counts against no core
)

// Path is what a host knows of the way to a peer. It explains delay, and no safety rule reads it.
type Path struct {
	Datagram int     // the size of its datagrams in bytes; zero if messages go over TCP
	Loss     float64 // the share of datagrams lost in the last seconds, in the worse direction
	Unsent   int     // bytes that wait for room in the datagrams' window
	// UnsentLarge is the same for the large messages of lookups, which have another connection.
	UnsentLarge int
	// Delay is how much longer than the bare path an urgent message is now expected to take,
	// one time in a hundred, for queues and for the repair of loss. It is zero on a sound link.
	Delay time.Duration
}

// Host runs a machine. Its methods may be called only from within a step.
type Host interface {
	// Now is the time since about when the process started. No safety rule reads
	// it. Where wall clocks agree, multiples of Phase fall together on all hosts.
	// It stands still during a step, so a peer that a step found alive stays so.
	Now() time.Duration
	// Clock is what Now would be in a step that began now. Any goroutine may call it.
	Clock() time.Duration
	// Random fills b. A memory clone gets the same bytes (rule 4).
	Random(b []byte)
	// Send encodes m before it returns, unless m is [wire.Heavy]. The message may be lost.
	Send(to ident.Peer, m wire.Message)
	// Path is zero if there is no link to peer.
	Path(to ident.Peer) Path
	// Wait is how long events have lately waited for their step, averaged over about a quarter second.
	Wait() time.Duration
	// After runs f as a step once d has passed.
	After(d time.Duration, f func())
	// Work runs job outside any step, perhaps in parallel with steps and other
	// jobs, and then runs done as a step. Jobs may finish in any order.
	Work(class Class, job, done func())
	// Brace says that a backlog is coming whose callers have lost time already. A host that saves on cores stops doing so.
	Brace()
	// Log is safe to keep and to use from jobs.
	Log() *slog.Logger
}

// Machine is a process's protocol logic.
type Machine interface {
	// LinkUp reports that messages can now be exchanged with peer.
	LinkUp(peer ident.Peer)
	// LinkDown reports that the last connection to peer is gone.
	LinkDown(peer ident.Peer)
	// Receive hands over a message, which the machine may keep.
	Receive(from ident.Peer, m wire.Message)
}

// File is an entry of a directory.
type File struct {
	Name    string // without the directory
	Size    int64
	Written time.Time
}

// Volume is a file system. Sizes are in bytes.
type Volume struct {
	ID         uint64
	Size, Free int64
	// Files and FreeFiles count inodes. Both are zero if it has no limit on them.
	Files, FreeFiles uint64
}

// Disk is a party's data directory. Nothing read from it is believed (rule 3).
//
// Calls block, so they belong in jobs or before the machine starts; they are
// safe for concurrent use. Names are slash-separated and directories appear as
// needed. A file is only ever added to, replaced whole or removed. A missing
// file gives an error that wraps fs.ErrNotExist.
type Disk interface {
	// Read returns a whole file.
	Read(name string) ([]byte, error)
	// ReadAt fills b from the given offset, or fails.
	ReadAt(name string, b []byte, offset int64) error
	// Replace writes a whole file atomically and durably.
	Replace(name string, data []byte) error
	// Append adds to a file, creating it if need be. With sync, the file is
	// durable on return. After an error, any prefix of data may be there. A sync
	// fails with fs.ErrNotExist if something else has deleted or replaced the file.
	Append(name string, data []byte, sync bool) error
	// Extend is a durable Append that costs less, for a file with one writer, whose data so far
	// ends at offset. It may leave zeros after the data, up to about the file's expected size, and
	// write over them later. It writes over nothing else, and fails with fs.ErrExist if it would.
	// After an error, any of the sectors of data may be there.
	Extend(name string, offset int64, data []byte, expected int64) error
	// Patch durably writes data at an offset, creating the file if need be. It is for a write that may have been
	// tried before. It first shows check the file's size and what data would replace, and stops at its error.
	// After any other error, any of the sectors of data may be there.
	Patch(name string, offset int64, data []byte, check func(size int64, old []byte) error) error
	// Uncache says that a file will hardly be read before an offset, and need not stay in memory.
	Uncache(name string, before int64)
	// Remove deletes a file, if it exists. A power cut may bring it back.
	Remove(name string) error
	// Erase is a durable Remove.
	Erase(name string) error
	// List returns a directory's files by name; a missing directory has none.
	List(dir string) ([]File, error)
	// Volume describes the file system that holds a directory, which need not exist.
	Volume(dir string) (Volume, error)
	// Time is the clock that File.Written is read from.
	Time() time.Time
}
