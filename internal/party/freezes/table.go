package freezes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/trust/freeze"
)

// Any t parties can certify a freeze, and every party must obey it. So one with less memory keeps the excess on its disk (rule 33).

const (
	tableDir   = "frozen"
	remainsDir = tableDir + "/remains"
	// leastSegment is the bound on a merge, where memory would set a lower one.
	leastSegment = 32 << 20
)

var errForgotten = errors.New("it has lost freezes from both " + logName + " and " + tableDir + "/, and no peer has given them back (docs/runbook.md#storage_damaged)")

// Table is a [freeze.Table] that keeps within some memory.
type Table struct {
	freeze.Table
	shelving
}

// shelving is for whoever applies changes.
type shelving struct {
	cfg    *Config
	dir    *index.Dir
	set    index.Set
	serial uint64
	failed int // the states in RAM, if they could not be written
}

// newTable removes the files of any earlier one. It blocks.
func newTable(cfg *Config, dir string) *Table {
	sweep(cfg.Disk, dir)
	d := &index.Dir{From: cfg.Disk, Box: cfg.Box, Path: dir, Stem: func(key []byte) []byte { return key }}
	d.Cache.Limit = cfg.Memory / 2
	return &Table{Table: freeze.Table{Binding: cfg.Binding, ReasonRoom: cfg.Memory / 4}, shelving: shelving{cfg: cfg, dir: d}}
}

// sweep removes files that only waste room, so errors do not matter.
func sweep(d host.Disk, dir string) {
	files, _ := d.List(dir)
	for _, f := range files {
		_ = d.Remove(dir + "/" + f.Name)
	}
}

// Apply merges a change in. It blocks. What the disk refuses stays in RAM.
func (t *Table) Apply(ch *freeze.Change) {
	t.Table.Apply(ch)
	room := int(t.cfg.Memory / freeze.TargetMemory)
	states, all := t.InRAM()
	if !all {
		room /= 4 // the rest is for the cache, and for writing
	}
	if states <= room+t.failed || t.Err() != nil {
		return
	}
	var merged index.Set
	err := t.Shelve(func(states map[freeze.Subject]freeze.State) (freeze.Shelf, error) {
		err := t.write(states)
		if err == nil {
			merged = t.merge()
		}
		return &shelf{t.set}, err
	})
	if t.failed = 0; err != nil {
		t.cfg.Host.Log().Error("cannot write the table of freezes; keeping it in memory", "err", err)
		t.failed = states
	}
	for _, s := range merged {
		t.dir.Cache.Forget(s)
		_ = t.cfg.Disk.Remove(t.dir.File(s.Name))
	}
}

func (t *shelving) write(states map[freeze.Subject]freeze.State) error {
	t.serial++
	b := index.NewBatch(t.serial)
	var row []byte
	for _, s := range freeze.Sorted(states) {
		state := states[s]
		row = codec.Append(row[:0], state.Fields)
		b.Add(s[:], row)
	}
	segment, err := t.dir.Write(t.cfg.Disk, b)
	if err == nil {
		t.set = append(slices.Clip(t.set), segment)
	}
	return err
}

// merge returns the segments that it has replaced. One that fails is tried again after the next write.
func (t *shelving) merge() index.Set {
	m := &index.Merge{Of: t.set.Ripe(max(4*t.cfg.Memory, leastSegment))}
	for len(m.Of) > 0 {
		merged, err := m.Step(t.cfg.Disk)
		if err != nil {
			break
		}
		if merged != nil {
			t.set = m.Apply(t.set, merged)
			return m.Of
		}
	}
	return nil
}

type shelf struct{ set index.Set }

func (x *shelf) Find(s freeze.Subject) (state freeze.State, _ error) {
	err := x.set.Latest(s[:], func(_, value []byte) error { return codec.Decode(value, state.Fields) })
	return state, err
}

func (x *shelf) Each(visit func(freeze.Subject, freeze.State)) error {
	sc := x.set.Scan()
	defer sc.Close()
	err := sc.Seek(nil)
	for ; err == nil; err = sc.Next() {
		var state freeze.State
		key, value := sc.Row()
		if key == nil {
			break
		}
		if err := codec.Decode(value, state.Fields); err != nil {
			return err
		}
		visit(freeze.Subject(key), state)
	}
	return err
}

// unsure says why the table may lack a freeze that it had.
func (k *Keeper) unsure() error {
	if err := k.Table.Err(); err != nil {
		return fmt.Errorf("it is reading its freezes again: %w", err)
	}
	if k.Table.Weight() < k.hadWeight {
		return errForgotten
	}
	return nil
}

// rebuild is a turn of the intake. It makes a table whose files have failed again, from the log.
// If that has lost records too, the party signs nothing until its peers have made up for them.
func (k *Keeper) rebuild() {
	k.busy = true
	k.cfg.Host.Log().Warn("the table of freezes is unreadable, and will be built again", "err", k.Table.Err())
	left := newLog(k.cfg.Disk, k.cfg.Box)
	var t *Table
	var err error
	k.cfg.Host.Work(host.IO, func() {
		t = newTable(&k.cfg, tableDir)
		_, err = left.load(t.Apply)
		for i := range k.unwritten {
			t.Apply(&k.unwritten[i].Change)
		}
	}, func() {
		k.busy, k.rebuildAt = false, k.cfg.Host.Now()+checkEvery
		if cmp.Or(err, t.Err()) == nil {
			if left.records < k.log.records || k.remains != nil {
				k.cfg.Damaged(logName)
				k.fetchAgain()
				k.level, k.levelPeers = map[ident.Peer]bool{}, 0
			}
			k.hadWeight = max(k.hadWeight, k.Table.Weight())
			k.loaded(left)
			k.remains, k.sum, k.Table.shelving = nil, nil, t.shelving
			k.carryAgain()
			k.Table.Become(&t.Table)
			k.cfg.Announce(k.log.head, k.Table.Weight())
			k.announced = k.log.head
		}
		k.work()
	})
}
