package journal

import (
	"cmp"
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/wal"
)

// health is what is wrong with the journal's disk.
type health struct {
	err      error
	unloaded error // the end of the chain is not known
	damaged  string
	move     *move // under way
}

// Damaged names a file that the journal has found, at its start or on writing, to be damaged as no crash could have.
func (j *Journal) Damaged() string { return cmp.Or(j.damaged, j.log.Damaged()) }

// loaded takes in what a start has found, or has it look again.
func (j *Journal) loaded(f *found, err error) {
	defer j.review()
	j.unloaded = err
	if err != nil {
		log := j.host.Log()
		j.host.After(repairInterval, func() {
			j.host.Work(host.IO, func() { f, err = load(j.disk, j.box, j.run, log) }, func() { j.loaded(f, err) })
		})
		return
	}
	var next Segment
	if n := len(f.segments); n > 0 {
		next.Number = f.segments[n-1].Number + 1
	}
	j.adopt(f.segments, next)
	j.chain.tip = f.tip
	j.tipSegment = f.tipSegment
	j.length, j.follows, j.runs = f.tip.claims, f.tipRun, f.runs
	j.damaged = f.damaged
	j.moveOn = f.damaged != ""
}

// review takes in a change in the disk's health.
func (j *Journal) review() {
	err := cmp.Or(j.unloaded, j.writer.Err())
	switch {
	case err != nil:
		j.fail(err)
	case j.err != nil && j.move == nil:
		j.host.Log().Info("journal is writable again")
		j.err = nil
		j.releasesDue = true
	}
	if errors.Is(err, wal.ErrDisplaced) && j.move == nil && len(j.underWay) == 0 {
		j.move = &move{to: Segment{Number: j.current.Number + 1}}
		j.tryMove()
	}
	j.write()
}

// fail tells every claim that waits. Shares may have left for those, so they stay to be written.
func (j *Journal) fail(err error) {
	if j.err == nil {
		j.host.Log().Error("journal cannot be written; signing nothing until it can", "error", err)
	}
	j.err = fmt.Errorf("journal: %w", err)
	tell := func(claims []waiter) {
		for i, a := range claims {
			if a.done != nil {
				claims[i].done = nil
				a.done(0, j.err)
			}
		}
	}
	for _, w := range j.underWay {
		tell(w.claims)
		j.flushed(w.flushes, j.err)
		w.flushes = nil
	}
	tell(j.queue)
}

// tryMove goes on until the move has succeeded, and the log has seen that. No group is taken meanwhile.
func (j *Journal) tryMove() {
	m := j.move
	var err error
	j.host.Work(host.IO, func() {
		err = j.writer.Move(func(d host.Disk, tails []wal.Tail) error { return m.run(d, j.box, tails) })
	}, func() {
		if err != nil {
			j.host.After(repairInterval, j.tryMove)
			return
		}
		j.host.Log().Warn("a journal file was deleted or replaced; continuing in a new one", "file", m.from)
		j.adopt(m.segments, m.to)
		if m.to.Size > 0 {
			j.tipSegment = m.to.Number
			j.damaged = m.from
		}
		j.writer.Flush(func(error) {
			j.move = nil
			j.review()
		})
	})
}
