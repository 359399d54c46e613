package freezes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
)

var errUncertified = errors.New("a record lacks the certificate of an epoch that it knows")

// intake is the one writer of log and table. It takes all that waits as one round, with one sync.
type intake struct {
	waiting []*arrival
	busy    bool

	summing []func(ident.Digest, error)
	sum     *ident.Digest // of the table as it is, or nil
	// sumToCarry outlasts changes that a successor has made itself, or those could hold a handover up for ever.
	sumToCarry *ident.Digest
}

// arrival is records from anyone.
type arrival struct {
	records [][]byte
	durable bool // the party will say that its disk has them
	done    func(error)
	err     error
}

// take calls done with nil once the disk and the table have all that the records say.
func (k *Keeper) take(records [][]byte, done func(error)) {
	k.waiting = append(k.waiting, &arrival{records: records, done: done})
	k.work()
}

// keep is take, and also syncs what the log had at the start. Catching up does not wait for that, or a failing disk would hold it up.
func (k *Keeper) keep(records [][]byte, done func(error)) {
	k.waiting = append(k.waiting, &arrival{records: records, durable: true, done: done})
	k.work()
}

// sumUp passes done the table's digest.
func (k *Keeper) sumUp(done func(ident.Digest, error)) {
	if k.sum != nil {
		done(*k.sum, nil)
		return
	}
	k.summing = append(k.summing, done)
	k.work()
}

func (k *Keeper) work() {
	switch {
	case k.busy:
	case k.Table.Err() != nil && k.cfg.Host.Now() >= k.rebuildAt:
		k.rebuild()
	case k.Table.Err() != nil:
		k.refuseAll(k.unsure())
	case k.damaged:
		k.reload()
	case len(k.waiting) > 0:
		k.busy = true
		r := &round{arrivals: k.waiting, latest: k.cfg.Latest(), taken: map[ident.Digest]bool{}}
		k.waiting = nil
		logged := k.logged()
		k.cfg.Host.Work(k.class(), func() { r.check(logged) }, func() { k.write(r) })
	case len(k.summing) > 0:
		k.busy = true
		var sum ident.Digest
		k.cfg.Host.Work(k.class(), func() { sum = k.Table.Digest() }, func() {
			err := k.Table.Err()
			if err == nil {
				k.sum, k.sumToCarry = &sum, &sum
			}
			k.endSums(sum, err)
			k.busy = false
			k.work()
		})
	case k.compactionDue():
		k.compact()
	}
}

// class is for a job that reads much of the table.
func (k *Keeper) class() host.Class {
	if _, all := k.Table.InRAM(); all {
		return host.Refill
	}
	return host.IO
}

func (k *Keeper) endSums(sum ident.Digest, err error) {
	summing := k.summing
	k.summing = nil
	for _, done := range summing {
		done(sum, err)
	}
}

func (k *Keeper) refuseAll(why error) {
	waiting := k.waiting
	k.waiting = nil
	for _, a := range waiting {
		a.done(why)
	}
	k.endSums(ident.Digest{}, why)
}

type round struct {
	arrivals []*arrival
	latest   *manifest.Manifest

	// The records that the table lacks.
	taken   map[ident.Digest]bool
	news    []news
	encoded [][]byte
}

type news struct {
	freeze.Record
	id    ident.Digest
	thaws ident.Digest // that the targets of a freeze had just before it
}

func (r *round) durable() bool {
	return slices.ContainsFunc(r.arrivals, func(a *arrival) bool { return a.durable })
}

// check verifies only the records that would change something, since every peer sends each.
func (r *round) check(table *Table) {
	for _, a := range r.arrivals {
		for i := 0; i < len(a.records) && a.err == nil; i++ {
			a.err = r.checkOne(table, a.records[i])
		}
	}
}

func (r *round) checkOne(table *Table, encoded []byte) error {
	var record freeze.Record
	if codec.Decode(encoded, record.Fields) != nil {
		return errUncertified
	}
	if !table.Lacks(&record.Change) {
		return nil
	}
	id := record.ID()
	if r.taken[id] {
		return nil
	}
	if !record.Valid(r.latest) {
		return errUncertified
	}
	r.taken[id] = true
	r.news = append(r.news, news{Record: record, id: id})
	r.encoded = append(r.encoded, encoded)
	return nil
}

func (k *Keeper) write(r *round) {
	if len(r.encoded) == 0 && (!k.log.unsynced || !r.durable()) {
		k.endRound(r, nil)
		return
	}
	k.sum = nil
	if slices.ContainsFunc(r.news, k.mustCarry) {
		k.carryAgain()
	}
	written, logged := k.log, k.logged()
	var err error
	var whole bool
	k.cfg.Host.Work(host.IO, func() {
		err = written.append(r.encoded)
		for i := 0; i < len(r.news) && err == nil; i++ {
			n := &r.news[i]
			if !n.Thaw && k.Table.Lacks(&n.Change) {
				n.thaws = thawsOf(k.Table.States(&n.Query))
			}
			if k.Table.Apply(&n.Change); logged != k.Table {
				logged.Apply(&n.Change)
			}
		}
		whole = k.coveredBy(logged)
	}, func() {
		if k.writeErr = err; err != nil {
			k.cfg.Host.Log().Error("freezes cannot be written", "err", err)
			k.endRound(r, fmt.Errorf("it cannot write to its disk: %w", err))
			return
		}
		if k.log = written; whole {
			k.remains = nil
		}
		k.unsaved = true
		for i := range r.news {
			k.auditAgain(&r.news[i])
		}
		k.announce() // before any acknowledgement, so that no later listing lacks the change
		k.endRound(r, nil)
	})
}

func (k *Keeper) endRound(r *round, err error) {
	for _, a := range r.arrivals {
		failure := cmp.Or(a.err, err, k.Table.Err())
		for i := 0; i < len(a.records) && failure == nil; i++ {
			k.covered.add(a.records[i])
		}
		a.done(failure)
	}
	k.busy = false
	k.work()
}
