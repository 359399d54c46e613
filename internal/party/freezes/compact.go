package freezes

import (
	"cmp"
	"errors"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/trust/freeze"
)

// leastCompacted is the size below which the log is left alone.
const leastCompacted = 1 << 20

var (
	errRewritten = errors.New("it is compacting its log of freezes")
	errNoGain    = errors.New("too much of the log is in force")
)

// compacting drops the records that later ones have outdone, each time that the log has doubled, or has a new gap.
// A reader's place is a hash of all before it, so one that has gone makes it begin again.
type compacting struct {
	sifted   int64 // the log's size after the last try
	gaps     int   // that it had then
	rewrites int   // odd while the file may be changing
}

// steady returns a test of whether the file has been the present log's ever since.
func (k *Keeper) steady() func() bool {
	was := k.rewrites
	return func() bool { return k.rewrites == was && was%2 == 0 }
}

func (k *Keeper) compactionDue() bool {
	return (k.log.size >= max(2*k.sifted, leastCompacted) || k.log.gaps > 0 && k.log.gaps != k.gaps) && !k.saving && k.remains == nil && len(k.unwritten) == 0 && k.CaughtUp()
}

// compact is a turn of the intake.
func (k *Keeper) compact() {
	k.busy, k.sifted, k.gaps = true, k.log.size, k.log.gaps
	old, fresh := k.log, newLog(k.cfg.Disk, k.cfg.Box)
	k.saving = true
	saved := savedCursors{end: old.end, cursors: slices.Clone(k.cursors)}
	var data []byte
	var err error
	k.cfg.Host.Work(host.IO, func() {
		size := int64(0)
		err = old.inForce(k.Table, func(record []byte) error {
			if size += int64(len(record) + pages.Overhead); size > k.cfg.Memory || size > old.size/2 && old.gaps == 0 {
				return errNoGain
			}
			return nil
		})
		if err != nil {
			return
		}
		data = make([]byte, 0, size)
		err = old.inForce(k.Table, func(record []byte) error {
			data = fresh.file.Append(data, fresh.size, record)
			fresh.advance(fresh.size, record)
			return nil
		})
		if saved.compacted = fresh.end; err == nil {
			err = k.writeCursors(saved, old)
		}
	}, func() {
		k.saving = err == nil
		if k.busy = err == nil; k.busy {
			k.replaceLog(fresh, data)
		}
		k.work()
	})
}

func (k *Keeper) replaceLog(fresh log, data []byte) {
	k.rewrites++
	var err error
	k.cfg.Host.Work(host.IO, func() { err = k.cfg.Disk.Replace(logName, data) }, func() {
		k.saving = false
		if k.busy = false; err != nil {
			k.cfg.Host.Log().Warn("cannot compact the log of freezes", "err", err)
			k.damaged = true // the file may be either, until it is loaded again
		} else {
			k.rewrites++
			k.log, k.sifted, k.gaps, k.unsaved = fresh, fresh.size, 0, true
			k.announce()
		}
		k.work()
	})
}

// inForce visits the records that give some target its present state. It fails unless the log is whole.
func (l *log) inForce(t *Table, visit func(record []byte) error) error {
	missing := l.records
	err := l.scan(0, func(_ ident.Edition, encoded []byte) error {
		var r freeze.Record
		if err := codec.Decode(encoded, r.Fields); err != nil {
			return err
		}
		missing--
		for i, held := range t.States(&r.Query) {
			if r.State(i) == held {
				return visit(encoded)
			}
		}
		return nil
	})
	if err == nil && missing != 0 {
		err = pages.ErrDamaged
	}
	return cmp.Or(err, t.Err())
}
