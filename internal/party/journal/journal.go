// Package journal is a party's durable, hash-chained record of the claims it
// witnessed and the shares it released (rule 10). Its length lets peers notice
// a rollback, and its content is what an audit exports. No safety rule depends
// on it (rule 3).
//
// Claims that arrive during one write share the next: a group, which is one
// sealed page, one write and one sync.
package journal

import (
	"errors"
	"fmt"
	"math"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	releaseDelay   = 500 * time.Millisecond // a release waits this long for a claim to ride with
	repairInterval = 500 * time.Millisecond
	// A party signs on while its disk hangs: this is 35 s of 30,000 a second.
	maxQueuedItems = 1 << 20
	// About what a claim that waits keeps in memory, and each of its items.
	entryMemory, itemMemory = 1 << 10, 192
)

// ErrBacklog means that too many claims are waiting for a slow disk.
var ErrBacklog = errors.New("the journal's disk is too far behind")

type waiter struct {
	entry *Entry
	done  func(length uint64, err error) // nil once it has been told of a failure
}

type handover struct {
	successor ident.ClusterID
	done      func(error)
}

// Journal is the writer. Its methods are steps.
type Journal struct {
	host  host.Host
	run   ident.Incarnation
	files *files

	length uint64
	err    error

	quota                   int64
	room                    Room
	roomChanged             bool
	bytes, unexported, lost int64
	view                    view
	undeleted               []Segment
	deleting                bool

	writing      bool // a job has the files
	gathering    bool
	queue        []waiter
	queuedItems  int
	backlog      int64 // the memory that the queue may take
	moveOn       bool  // the chain ends in a damaged file
	releases     []Release
	releasesAt   time.Duration // when the first of them came
	releasesDue  bool
	awaitingRide bool // endWait is set to run
	flushes      []func(error)
	handovers    []handover
}

// Open reads the end of the journal, and blocks while it does. Damage is logged
// and never fatal; if the disk itself fails, Err says so until it works again.
func Open(h host.Host, d host.Disk, box *seal.Box, self ident.Peer, quotaBytes int64) *Journal {
	j := &Journal{host: h, run: self.Incarnation, files: &files{disk: d, box: box, log: h.Log()}, quota: quotaBytes, backlog: math.MaxInt64}
	j.room = Room{Spare: quotaBytes, Most: quotaBytes}
	j.settle(j.files.load())
	j.moveOn = j.files.damaged != ""
	j.write()
	return j
}

// Length is the number of claims that the party has ever made durable.
func (j *Journal) Length() uint64 { return j.length }

// Err is not nil while the disk fails. It clears by itself.
func (j *Journal) Err() error { return j.err }

// Full reports whether so much waits for the disk that no claim should be added.
// It leaves a margin for those on their way.
func (j *Journal) Full() bool {
	return j.queuedItems > maxQueuedItems-maxQueuedItems/16 || int64(len(j.queue))*entryMemory+int64(j.queuedItems)*itemMemory > j.backlog
}

// LimitBacklog says how much memory may be held by claims that wait for the disk.
func (j *Journal) LimitBacklog(bytes int64) { j.backlog = bytes }

// Append records a claim, which must not change afterwards. In a later step,
// once the claim is durable, done gets the journal's length up to and including
// it. After an error the claim may or may not be recorded.
func (j *Journal) Append(e *Entry, done func(length uint64, err error)) {
	err := j.err
	if err == nil && j.queuedItems+e.weight() > maxQueuedItems {
		err = ErrBacklog
	}
	if err != nil {
		j.host.After(0, func() { done(0, err) })
		return
	}
	j.queue = append(j.queue, waiter{e, done})
	j.queuedItems += e.weight()
	j.write()
}

// Released notes which items of a claim got a share, and keeps its arguments.
// lengths are the journal lengths in the signers' receipts, in rising order of
// party; with them an audit can hold each signer to its word. The note rides
// along with the next write, so a crash may lose the last second's.
func (j *Journal) Released(claim ident.Digest, items wire.Bits, lengths ...uint64) {
	if len(j.releases) == 0 {
		j.releasesAt = j.host.Now()
	}
	j.releases = append(j.releases, Release{Claim: claim, Items: items, Lengths: lengths})
	if j.awaitingRide {
		return
	}
	j.awaitingRide = true
	j.host.After(releaseDelay, j.endWait)
}

// endWait writes the notes that have found no claim to ride with. One timer serves
// them all, since one for each group would wake the party for nothing.
func (j *Journal) endWait() {
	if j.awaitingRide = len(j.releases) > 0 && j.host.Now()-j.releasesAt < releaseDelay; j.awaitingRide {
		j.host.After(j.releasesAt+releaseDelay-j.host.Now(), j.endWait)
	} else if len(j.releases) > 0 {
		j.releasesDue = true
		j.write()
	}
}

// Handover records that the party is about to deal its shares to a successor. In a later
// step done gets nil once that is durable, or the disk's error, after which it may be tried again.
func (j *Journal) Handover(successor ident.ClusterID, done func(error)) {
	j.handovers = append(j.handovers, handover{successor, done})
	j.write()
}

// Flush calls done, in a later step, once everything so far is durable, or with the disk's error.
func (j *Journal) Flush(done func(error)) {
	j.flushes = append(j.flushes, done)
	j.write()
}

// write starts the next group, if there is one and the disk is free.
func (j *Journal) write() {
	if j.writing || j.gathering {
		return
	}
	urgent := j.moveOn || len(j.queue)+len(j.handovers) > 0 || len(j.releases) > 0 && (j.releasesDue || len(j.flushes) > 0)
	if j.err != nil || !urgent {
		for _, h := range j.handovers {
			j.flushes = append(j.flushes, h.done)
		}
		j.flushed(j.flushes)
		j.flushes, j.handovers = nil, nil
		return
	}
	g, taken, flushes := j.take()
	var err error
	if len(j.handovers) > 0 {
		h := j.handovers[0]
		g.Successor, j.handovers = h.successor, j.handovers[1:]
		flushes = append(flushes, h.done)
	}
	room, fresh := j.room.Most, j.moveOn
	j.writing, j.moveOn = true, false
	j.host.Work(host.IO, func() { err = j.files.add(g, room, fresh) }, func() {
		j.writing = false
		if j.settle(err); err == nil {
			j.trim()
		} else {
			// Shares may have left for the claims that wait, so those stay to be written.
			taken = append(taken, j.queue...)
			for i := range j.queue {
				j.queue[i].done = nil
			}
		}
		// The disk starts on the next group before this one's receipts go out.
		j.write()
		for i, a := range taken {
			switch {
			case a.done == nil:
			case j.err != nil:
				a.done(0, j.err)
			default:
				a.done(g.Start+uint64(i)+1, nil)
			}
		}
		j.flushed(flushes)
	})
}

func (j *Journal) flushed(flushes []func(error)) {
	err := j.err
	for _, done := range flushes {
		j.host.After(0, func() { done(err) })
	}
}

// take moves as much as fits from the queues into a group.
func (j *Journal) take() (g *Group, taken []waiter, flushes []func(error)) {
	g = &Group{Run: j.run}
	items := 0
	for _, a := range j.queue {
		if items+a.entry.weight() > maxGroupItems {
			break
		}
		items += a.entry.weight()
		g.Entries = append(g.Entries, a.entry)
	}
	j.queuedItems -= items
	taken, j.queue = split(j.queue, len(g.Entries))
	g.Releases, j.releases = split(j.releases, maxGroupReleases)
	j.releasesDue = len(j.releases) > 0
	if len(j.queue) == 0 && len(j.releases) == 0 && len(j.handovers) <= 1 {
		flushes, j.flushes = j.flushes, nil
	}
	return g, taken, flushes
}

func split[T any](s []T, n int) (head, tail []T) {
	if n >= len(s) {
		return s, nil
	}
	return s[:n:n], s[n:]
}

// settle takes in the outcome of a job on the files.
func (j *Journal) settle(err error) {
	j.look()
	if err == nil {
		if j.err != nil {
			j.host.Log().Info("journal is writable again")
		}
		j.length, j.err = j.files.tip.claims, nil
		return
	}
	if j.err == nil {
		j.host.Log().Error("journal cannot be written; signing nothing until it can", "error", err)
	}
	j.err = fmt.Errorf("journal: %w", err)
	j.host.After(repairInterval, func() {
		j.writing = true
		j.host.Work(host.IO, func() { err = j.files.repair() }, func() {
			j.writing = false
			j.settle(err)
			j.trim()
			j.releasesDue = true
			j.write()
		})
	})
}

// Together puts all that appends adds into one group, as far as it fits.
func (j *Journal) Together(appends func()) {
	j.gathering = true
	appends()
	j.gathering = false
	j.write()
}
