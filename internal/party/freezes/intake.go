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

// unwrittenShare is the part of the table's memory for encoded records that wait for the disk. Decoded, each takes a few times more.
const unwrittenShare = 16

var errUncertified = errors.New("a record lacks the certificate of an epoch that it knows")

// intake is the one writer of log and table. It takes all that waits as one round, with one sync.
type intake struct {
	waiting []*arrival
	busy    bool
	// unwritten is the records that the table has and the disk has refused. Every write begins with them.
	unwritten []news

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

// take calls done with nil once the table has all that the records say. So has the disk, unless k.unwritten has them.
func (k *Keeper) take(records [][]byte, done func(error)) {
	k.waiting = append(k.waiting, &arrival{records: records, done: done})
	k.work()
}

// keep is take, and fails unless all of the table is synced. Catching up does not wait for that, or a failing disk would hold it up.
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
	taken map[ident.Digest]bool
	news  []news
}

type news struct {
	freeze.Record
	encoded []byte
	id      ident.Digest
	thaws   ident.Digest // that the targets of a freeze had just before it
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
	r.news = append(r.news, news{Record: record, encoded: encoded, id: id})
	return nil
}

// write obeys a round's records whether or not the disk takes them, as long as it can hold them until it does (rule 33).
func (k *Keeper) write(r *round) {
	if len(r.news) == 0 && (k.Synced() && k.writeErr == nil || !r.durable()) {
		k.endRound(r, nil, nil)
		return
	}
	k.sum = nil
	if slices.ContainsFunc(r.news, k.mustCarry) {
		k.carryAgain()
	}
	written, logged, all := k.log, k.logged(), slices.Concat(k.unwritten, r.news)
	encoded, bytes := make([][]byte, len(all)), 0
	for i, n := range all {
		encoded[i], bytes = n.encoded, bytes+len(n.encoded)
	}
	holds := int64(bytes) <= k.cfg.Memory/unwrittenShare
	var err error
	var whole bool
	k.cfg.Host.Work(host.IO, func() {
		err = written.append(encoded)
		for i := 0; i < len(r.news) && (err == nil || holds); i++ {
			n := &r.news[i]
			if !n.Thaw && k.Table.Lacks(&n.Change) {
				n.thaws = thawsOf(k.Table.States(&n.Query))
			}
			k.Table.Apply(&n.Change)
		}
		for i := 0; i < len(all) && err == nil && logged != k.Table; i++ {
			logged.Apply(&all[i].Change)
		}
		whole = k.coveredBy(logged)
	}, func() {
		if err != nil && k.writeErr == nil {
			k.cfg.Host.Log().Error("freezes cannot be written", "err", err)
		}
		switch k.writeErr = err; {
		case err == nil:
			if k.log, k.unwritten, k.unsaved = written, nil, true; whole {
				k.remains = nil
			}
			k.announce() // before any acknowledgement, so that no later listing lacks the change
		case holds:
			k.unwritten = all
		default:
			k.endRound(r, k.unwritable(), nil)
			return
		}
		for i := range r.news {
			k.auditAgain(&r.news[i])
		}
		k.endRound(r, nil, k.unwritable())
	})
}

func (k *Keeper) unwritable() error {
	if k.writeErr == nil {
		return nil
	}
	return fmt.Errorf("it cannot write freezes to its disk: %w", k.writeErr)
}

func (k *Keeper) endRound(r *round, err, unsynced error) {
	for _, a := range r.arrivals {
		failure := cmp.Or(a.err, err, k.Table.Err())
		for i := 0; i < len(a.records) && failure == nil; i++ {
			k.covered.add(a.records[i])
		}
		if a.durable {
			failure = cmp.Or(failure, unsynced)
		}
		a.done(failure)
	}
	k.busy = false
	k.work()
}
