package results

import (
	"cmp"
	"slices"
)

// waiter is someone who waits for the queue to be synced, up to a batch.
type waiter struct {
	serial uint64
	done   func(error)
}

// Flush calls done, in a later step, once the records put so far are durable and
// in their own files, or with the reason why they may not be.
func (s *Store) Flush(done func(error)) {
	if err := cmp.Or(s.unlisted, s.logErr); err != nil {
		s.host.After(0, func() { done(err) })
		return
	}
	var last uint64
	if !s.idle() {
		last = s.queue[len(s.queue)-1].serial
	}
	s.await(last, true, func(failure error) {
		s.log.Flush(func(err error) {
			failure = cmp.Or(failure, err, s.failing)
			s.afterSweep = append(s.afterSweep, func(err error) { done(cmp.Or(failure, err)) })
			s.evict()
		})
	})
}

// Synced calls done, perhaps at once, when the signatures put so far in some tables would outlast
// a power cut (rule 30). It never does if a write fails first, or the disk is far behind.
func (s *Store) Synced(tables []*Table, done func()) { s.whenSynced(tables, true, done) }

// SyncedUnhurried is Synced for signatures that can share the next commit, or wait for host.Phase.
func (s *Store) SyncedUnhurried(tables []*Table, done func()) { s.whenSynced(tables, false, done) }

// Sync asks for a commit of all that has been put.
func (s *Store) Sync() { s.hurry(s.serials) }

// SyncWhenSpare is Sync, but leaves the log's pace enough for a later one.
func (s *Store) SyncWhenSpare() {
	if s.taken < len(s.queue) {
		s.log.Spare()
	}
}

func (s *Store) whenSynced(tables []*Table, hurry bool, done func()) {
	if s.failing != nil || s.logErr != nil || len(s.waiters) >= maxWaiters {
		return
	}
	var last uint64
	for _, t := range tables {
		last = max(last, t.last())
	}
	s.await(last, hurry, func(err error) {
		if err == nil {
			done()
		}
	})
}

// last is the serial of the table's last batch, or zero if that has been written.
func (t *Table) last() uint64 {
	if len(t.unwritten) == 0 {
		return 0
	}
	return t.unwritten[len(t.unwritten)-1].serial
}

func (s *Store) await(serial uint64, hurry bool, done func(error)) {
	if serial == 0 {
		done(nil)
		return
	}
	s.waiters = append(s.waiters, waiter{serial, done})
	if hurry {
		s.hurry(serial)
	}
}

func (s *Store) hurry(serial uint64) {
	s.awaited = max(s.awaited, serial)
	s.askForCommit()
}

// release tells those who wait for no batch after the given one.
func (s *Store) release(serial uint64, err error) {
	var told []waiter
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		if w.serial <= serial {
			told = append(told, w)
		}
		return w.serial <= serial
	})
	for _, w := range told {
		w.done(err)
	}
}
