package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/protocol/wire"
)

const keysPerScan = 16 << 10

// catalog is every run, in the order that they came. The index has those before its checkpoint. RAM has the later ones, and
// the earlier ones of which there is more to know than that they are confirmed and on the disk. Those in RAM are resident.
type catalog struct {
	recent     []*Run // since the checkpoint
	resident   []*Run
	byID       map[ident.Digest]*Run
	byPosition map[int]*Run
	heirs      map[ident.Digest]*Run // by each of their sources

	count   int  // of keys
	made    int  // keys of the runs that inherit none
	revised bool // some run records a revision
}

// anySettled stands for the run of a share, where that run is not resident.
var anySettled = settledRun()

// Total is the number of runs.
func (st *Store) Total() int { return st.root.Position + len(st.recent) }

// Count is the number of keys.
func (st *Store) Count() int { return st.count }

// Made is the number of keys that this epoch did not inherit.
func (st *Store) Made() int { return st.made }

// Resident returns the run with an ID if it is in RAM, and otherwise nil. A run is from when it comes until [Events.Indexed] names it.
func (st *Store) Resident(id ident.Digest) *Run { return st.byID[id] }

// ResidentHeir is [View.Heir] among the resident runs.
func (st *Store) ResidentHeir(source ident.Digest) *Run { return st.heirs[source] }

// Closings returns the runs that end a handover, which are always resident.
func (st *Store) Closings() []*Run {
	return slices.DeleteFunc(slices.Clone(st.resident), func(r *Run) bool { return r.Keys > 0 })
}

// RunOf returns the run that a share came from. Of one that is not resident, it tells only the standing and that it is on disk.
func (st *Store) RunOf(s *Share) *Run { return cmp.Or(st.byPosition[s.Position()], anySettled) }

// current returns what the party now knows of a run, which may be nil, that it found earlier.
func (st *Store) current(r *Run) *Run {
	if r == nil {
		return nil
	}
	if st.byID[r.ID] == nil {
		r.Ballot = st.ballotOf(r)
	}
	return cmp.Or(st.byID[r.ID], r)
}

// admit makes a run resident, unless it is.
func (st *Store) admit(r *Run) *Run {
	r = st.current(r)
	if st.byID[r.ID] == nil {
		st.resident = append(st.resident, r)
		st.enrol(r)
	}
	return r
}

func (c *catalog) enrol(r *Run) {
	c.byID[r.ID] = r
	c.byPosition[r.Position] = r
	for _, source := range r.Sources {
		c.heirs[source] = r
	}
}

// setResident makes the maps anew, since one never gives memory back.
func (c *catalog) setResident(runs []*Run) {
	c.resident = runs
	c.byID = map[ident.Digest]*Run{}
	c.byPosition = map[int]*Run{}
	c.heirs = map[ident.Digest]*Run{}
	for _, r := range runs {
		c.enrol(r)
	}
}

func (r *Run) lot() wire.Lot { return wire.Lot{CatalogEntry: r.CatalogEntry, Group: r.Group} }

// Listing is a stretch of the catalog.
type Listing struct {
	From  int
	Chain ident.Digest // of all before that, if a checkpoint ended there
	Lots  []wire.Lot
}

// Recent lists up to so many runs from a position on, or from the checkpoint if that is later.
func (st *Store) Recent(from, limit int) Listing {
	l := Listing{From: min(max(from, st.root.Position), st.Total())}
	if l.From == st.root.Position {
		l.Chain = st.root.Chain
	}
	runs := st.recent[l.From-st.root.Position:]
	for _, r := range runs[:min(len(runs), limit)] {
		l.Lots = append(l.Lots, r.lot())
	}
	return l
}

// Catalog passes done up to so many runs from a position on. It does so before it returns if they are recent.
func (st *Store) Catalog(from, limit int, done func(Listing, error)) {
	older := min(st.root.Position-from, limit)
	if older <= 0 {
		done(st.Recent(from, limit), nil)
		return
	}
	l := Listing{From: from, Lots: append(make([]wire.Lot, older), st.Recent(from, limit-older).Lots...)}
	st.search(&st.errands, func(x searcher) (err error) {
		l.Chain, err = x.digest(atPosition(rowChain, from))
		return cmp.Or(err, x.lots(from, l.Lots[:older]))
	}, func(err error) { done(l, err) })
}

// lots fills a stretch of the catalog that the index must have.
func (x searcher) lots(from int, lots []wire.Lot) error {
	sc := x.Scan()
	defer sc.Close()
	err := sc.Seek(atPosition(rowPlace, from))
	for i := 0; i < len(lots) && err == nil; i++ {
		_, value := sc.Row()
		err = codec.Decode(value, lots[i].Fields)
		if err == nil {
			err = sc.Next()
		}
	}
	return err
}

// Finished passes done which of some runs, in another party's order, are in the index and not
// resident. Those are confirmed, and on the disk. It does so before it returns if RAM has every answer.
func (st *Store) Finished(ids []ident.Digest, done func(map[ident.Digest]bool, error)) {
	held := map[ident.Digest]bool{}
	var sought []ident.Digest
	for _, id := range ids {
		if st.byID[id] != nil {
			held[id] = true
		} else if st.locks[id] == nil { // a lock ends when its run comes
			sought = append(sought, id)
		}
	}
	answer := func(err error) {
		maps.DeleteFunc(held, func(id ident.Digest, _ bool) bool { return st.byID[id] != nil })
		done(held, err)
	}
	if len(sought) == 0 {
		answer(nil)
		return
	}
	indexed := st.root.Position
	st.search(&st.errands, func(x searcher) error { return x.holds(sought, indexed, held) }, answer)
}

// holds adds to held those of some runs that the index has. Parties mostly get runs in about the same order,
// so for as long as that pays, it reads the stretch of the catalog after each run that it had to search for.
func (x searcher) holds(ids []ident.Digest, indexed int, held map[ident.Digest]bool) error {
	const stretch = 128
	credit := 4 * stretch // reading a row in order costs a tenth of a search
	for _, id := range ids {
		if held[id] {
			credit += 10
			continue
		}
		r, err := x.run(id)
		if err != nil {
			return err
		}
		if r == nil {
			continue
		}
		held[id] = true
		lots := make([]wire.Lot, min(stretch, credit, len(ids)-1, indexed-r.Position-1))
		credit -= len(lots)
		if len(lots) == 0 {
			continue
		}
		if err := x.lots(r.Position+1, lots); err != nil {
			return err
		}
		for _, lot := range lots {
			held[lot.ID] = true
		}
	}
	return nil
}

// RunAt returns the run at a position below the total. It blocks.
func (st *Store) RunAt(position int) (*Run, error) {
	if r := st.byPosition[position]; r != nil {
		return r, nil
	}
	r, err := searcher{st.segments}.runAt(position)
	return st.current(r), err
}

// RunsFrom passes done the runs from a position on: the first so many, or fewer that have so many keys.
func (st *Store) RunsFrom(from, limit, keys int, done func([]*Run, error)) {
	st.Catalog(from, limit, func(l Listing, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var ids []ident.Digest
		for i := 0; i < len(l.Lots) && keys > 0; i++ {
			ids = append(ids, l.Lots[i].ID)
			keys -= l.Lots[i].Keys
		}
		st.Look(Query{Runs: ids}, func(v *View, err error) {
			var runs []*Run
			for i := 0; i < len(ids) && err == nil; i++ {
				runs = append(runs, v.Run(ids[i]))
			}
			done(runs, err)
		})
	})
}

// EachKey has jobs call visit for every key that the party has now, or every inherited one, in the order
// of their IDs. A key with two sharings comes twice. It then calls done.
func (st *Store) EachKey(inheritedOnly bool, visit func(ident.Key), done func(error)) {
	var recent []ident.Key
	for _, r := range st.recent {
		for i := 0; i < r.Keys && (!inheritedOnly || len(r.Sources) > 0); i++ {
			recent = append(recent, r.shares[i].id)
		}
	}
	x, release := st.pin()
	scan := &keyScan{Scanner: x.Scan(), recent: recent, inheritedOnly: inheritedOnly, visit: visit}
	var err error
	var next func()
	next = func() {
		if err == nil && !scan.ended {
			st.UseDisk(func() { err = scan.step() }, next)
			return
		}
		scan.Close()
		done(st.unread(err))
		release()
	}
	st.UseDisk(func() {
		slices.SortFunc(recent, func(a, b ident.Key) int { return bytes.Compare(a[:], b[:]) })
		err = scan.Seek([]byte{rowKey})
	}, next)
}

type keyScan struct {
	*index.Scanner
	recent        []ident.Key // in order
	inheritedOnly bool
	visit         func(ident.Key)
	ended         bool
}

func (sc *keyScan) step() error {
	for range keysPerScan {
		key, value := sc.Row()
		sc.ended = key == nil || key[0] != rowKey
		for len(sc.recent) > 0 && (sc.ended || bytes.Compare(sc.recent[0][:], key[1:]) < 0) {
			sc.visit(sc.recent[0])
			sc.recent = sc.recent[1:]
		}
		if sc.ended {
			return nil
		}
		if inherited := value[0] == 1; inherited || !sc.inheritedOnly {
			sc.visit(ident.Key(key[1:]))
		}
		if err := sc.Next(); err != nil {
			return err
		}
	}
	return nil
}
