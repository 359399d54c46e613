// Package journal is a party's durable, hash-chained record of the claims it
// witnessed and the shares it released (rule 10). Its length lets peers handover
// a rollback, and its content is what an audit exports. No safety rule depends
// on it (rule 3).
//
// The claims in one commit of the party's log are a group, which is one sealed page.
//
// The files, in a party's data directory:
//
//   - journal/*.log (groups of versions 1 to 4): claims, releases, handovers and events; zeros may
//     follow the last page. If lost or damaged: a gap in the audit; peers may report a rollback.
//   - journal/*.wal (version 1): the log: about the last second of journal/*.log and results/*.log. A
//     clean stop leaves none. If lost or damaged: the same, and those signatures are copied from the
//     peers.
//   - journal/exported, export-count (version 1, and none): where the last regular export ended, and
//     its directory; a byte per export. If lost or damaged: export_overdue until the next export.
//   - journal/exported-spare (no version): a block for journal/exported on a full volume. If lost:
//     written again.
//   - journal/*.run (no version): in their names, the latest incarnations that have had this journal.
//     If lost or damaged: a peer that has missed a run may report a rollback.
//   - journal/anchor, results/anchor, anchored (version 1): markers that show whether journal/ or
//     results/ was deleted or overwritten: one fixed line. If lost or damaged: written again; a
//     missing or changed anchor raises storage_damaged if anchored is still there.
package journal

import (
	"errors"
	"math"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/wal"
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
	host   host.Host
	disk   host.Disk
	box    *seal.Box
	log    *wal.Log
	writer *wal.Writer
	run    ident.Incarnation
	chain  chain

	length  uint64
	follows ident.Incarnation
	runs    []ident.Incarnation
	health
	files

	underWay     []*write // oldest first
	gathering    bool
	queue        []waiter
	queuedClaims int   // with those under way
	queuedItems  int   // likewise
	backlog      int64 // the memory that the queue may take
	moveOn       bool  // the chain ends in a damaged file
	releases     []Release
	releasesAt   time.Duration // when the first of them came
	releasesDue  bool
	awaitingRide bool // endWait is set to run
	flushes      []func(error)
	handovers    []handover
	events       events
}

// Open reads the end of the journal, and blocks while it does. Damage is logged
// and never fatal; if the disk itself fails, Err says so until it works again.
func Open(h host.Host, log *wal.Log, box *seal.Box, self ident.Peer, quotaBytes int64) *Journal {
	j := &Journal{host: h, disk: log.Disk(), box: box, log: log, run: self.Incarnation, backlog: math.MaxInt64}
	j.chain.box = box
	j.quota = quotaBytes
	j.room = Room{Spare: quotaBytes, Whole: quotaBytes}
	j.writer = log.Join(wal.Owner{Dir: Dir, Cold: true, Take: j.take, Changed: j.review})
	j.loaded(load(j.disk, box, j.run, h.Log()))
	return j
}

// Length is the number of claims that the party has ever made durable.
func (j *Journal) Length() uint64 { return j.length }

// Follows is the run that had last written to the journal when it was opened, or zero.
func (j *Journal) Follows() ident.Incarnation { return j.follows }

// Runs is the latest that had the journal before this one. They tell it from the party's other disks, and from other branches of this one.
func (j *Journal) Runs() []ident.Incarnation { return j.runs }

// Err is not nil while the disk fails. It clears by itself.
func (j *Journal) Err() error { return j.err }

// Full reports whether so much waits for the disk that no claim should be added.
// It leaves a margin for those on their way.
func (j *Journal) Full() bool {
	return j.queuedItems > maxQueuedItems-maxQueuedItems/16 || int64(j.queuedClaims)*entryMemory+int64(j.queuedItems)*itemMemory > j.backlog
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
	j.queuedClaims++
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
	j.handovers = append(j.handovers, handover{successor: successor, done: done})
	j.write()
}

// Flush calls done, in a later step, once everything so far is durable, or with the disk's error.
func (j *Journal) Flush(done func(error)) {
	j.flushes = append(j.flushes, done)
	j.write()
}

// due reports whether the journal has anything that calls for a group.
func (j *Journal) due() bool {
	return j.moveOn || len(j.queue)+len(j.handovers)+len(j.events.waiting) > 0 || len(j.releases) > 0 && (j.releasesDue || len(j.flushes) > 0)
}

// write asks for a commit, or answers those who need none or can have none.
func (j *Journal) write() {
	switch {
	case j.gathering:
	case j.err != nil:
		for _, h := range j.handovers {
			j.flushes = append(j.flushes, h.done)
		}
		j.flushed(j.flushes, j.err)
		j.flushes = nil
		j.handovers = nil
	case j.due():
		j.writer.Commit()
	case len(j.underWay) == 0:
		for _, done := range j.flushes {
			j.writer.Flush(done)
		}
		j.flushes = nil
	}
}

func (j *Journal) flushed(flushes []func(error), err error) {
	for _, done := range flushes {
		j.host.After(0, func() { done(err) })
	}
}

// write is a group on its way into the log.
type write struct {
	journal *Journal
	group   Group
	room    int64
	fresh   bool
	claims  []waiter
	items   int           // their weight
	flushes []func(error) // with that of its handover, if it has one

	segment Segment // that it went to, with the size that this then had
}

// take moves as much as fits from the queues into a group.
func (j *Journal) take() wal.Write {
	if j.err != nil || !j.due() {
		return nil
	}
	w := &write{journal: j, group: Group{Run: j.run}, room: j.room.Whole, fresh: j.moveOn}
	g := &w.group
	items := 0
	for _, a := range j.queue {
		if items+a.entry.weight() > maxGroupItems {
			break
		}
		items += a.entry.weight()
		g.Entries = append(g.Entries, a.entry)
	}
	w.items = items
	w.claims, j.queue = split(j.queue, len(g.Entries))
	g.Releases, j.releases = split(j.releases, maxGroupReleases)
	if len(j.handovers) > 0 {
		g.Successor = j.handovers[0].successor
		w.flushes = append(w.flushes, j.handovers[0].done)
		j.handovers = j.handovers[1:]
	} else {
		g.Events = j.events.take()
	}
	j.releasesDue = len(j.releases) > 0
	j.moveOn = false
	if !j.due() {
		w.flushes = append(w.flushes, j.flushes...)
		j.flushes = nil
	}
	j.underWay = append(j.underWay, w)
	j.write()
	return w
}

// Stage implements wal.Write.
func (w *write) Stage(r *wal.Record) {
	j := w.journal
	w.group.UnixMS = max(j.disk.Time().UnixMilli(), 0)
	j.chain.add(r, &w.group, w.room, w.fresh)
	w.segment = j.chain.segment
}

// Done implements wal.Write.
func (w *write) Done() {
	j := w.journal
	j.underWay = slices.Delete(j.underWay, 0, 1)
	j.length = w.group.Start + uint64(len(w.claims))
	j.queuedClaims -= len(w.claims)
	j.queuedItems -= w.items
	j.grown(w.segment)
	j.trim()
	for i, a := range w.claims {
		if a.done != nil {
			a.done(w.group.Start+uint64(i)+1, nil)
		}
	}
	for _, done := range w.flushes {
		j.writer.Flush(done)
	}
	j.write()
}

func split[T any](s []T, n int) (head, tail []T) {
	if n >= len(s) {
		return s, nil
	}
	return s[:n:n], s[n:]
}

// Together puts all that appends adds into one group, as far as it fits.
func (j *Journal) Together(appends func()) {
	j.gathering = true
	appends()
	j.gathering = false
	j.write()
}
