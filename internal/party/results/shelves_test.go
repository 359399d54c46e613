package results_test

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

const catalogues = ".stamps.idx"

// shelve closes stamps of three rows in groups, with each stamp in two parts, and leaves few in memory.
func (r *rig) shelve(first, groups, size int) {
	r.store.LimitClosed(size)
	for group := range groups {
		tables := map[int]*results.Table{}
		from := first + group*size
		for s := from; s < from+size; s++ {
			tables[s] = r.store.Begin(stamp(s))
			put(tables[s], s, 0, 2)
		}
		r.host.Advance(time.Minute)
		for s := from; s < from+size; s++ {
			put(tables[s], s, 2, 3)
			tables[s].Close()
		}
		r.host.Advance(3 * time.Second)
	}
}

// list goes through the store's list as a peer does, and returns each stamp's rows.
func (r *rig) list(m *wire.ListStamps) map[ident.PanelID]uint64 {
	rows := map[ident.PanelID]uint64{}
	more := true
	for tries := 0; more && tries < 100; tries++ {
		r.store.List(2, m, func(list *wire.StampList) {
			if list == nil || len(list.Stamps) > wire.MaxListedStamps {
				return
			}
			for _, s := range list.Stamps {
				rows[s.Stamp] = s.Rows
			}
			m.After = list.Next
			more = list.More
		})
		r.host.Run()
	}
	return rows
}

func (r *rig) expectShelved(when string, stamps int) {
	r.Helper()
	for s := range stamps {
		r.expect(when, s, 0, 4, 3)
		r.rows(when, s, 3)
	}
	listed := r.list(&wire.ListStamps{All: true})
	for s := range stamps {
		if listed[stamp(s)] != 3 {
			r.Fatalf("%s: stamp %d is listed with %d rows", when, s, listed[stamp(s)])
		}
	}
	if r.unread(stamps, 0) {
		r.Fatalf("%s: it cannot say that it lacks a stamp", when)
	}
}

func TestNeitherMemoryNorAStartGrowsWithClosedStamps(t *testing.T) {
	r := newRig(t, 1<<40)
	r.shelve(0, 40, 10)
	if held := r.store.Sections(); held >= 10 || len(r.files(catalogues)) != 2 {
		t.Errorf("it holds %d sections, and has %v", held, r.files(catalogues))
	}
	r.expectShelved("in the run that wrote them", 400)
	d := r.reopen("")
	r.host.Run()
	if !r.store.Counted() || d.reads > 4 || r.store.Sections() >= 10 {
		t.Errorf("a start made %d reads, and holds %d sections", d.reads, r.store.Sections())
	}
	r.expectShelved("after a kill", 400)
	r.host.Advance(retention + time.Minute)
	if len(r.files("")) > 0 || r.store.Bytes() != 0 {
		t.Errorf("once all has expired it has %v, and counts %d bytes", r.files(""), r.store.Bytes())
	}
}

func TestAPeerHearsOfStampsThatWereShelvedSinceItLastAsked(t *testing.T) {
	const size = wire.MaxListedStamps + 10
	r := newRig(t, 1<<40)
	r.shelve(0, 1, 5)
	place := new(wire.ListStamps)
	r.list(place)
	r.shelve(5, 1, size)
	if got := len(r.list(place)); got != size {
		t.Errorf("it hears of %d", got)
	}
	if got := len(r.list(place)); got != 0 {
		t.Errorf("it hears of %d again", got)
	}
}

func TestNoCatalogueThatIsLostOldOrDamagedHidesASignature(t *testing.T) {
	const stamps = 120
	r := newRig(t, 1<<40)
	r.shelve(0, 2, stamps/4)
	oldName := r.files(catalogues)[0]
	old, _ := r.disk.Read(oldName)
	r.shelve(stamps/2, 2, stamps/4)
	clean := r.disk
	name := r.files(catalogues)[0]
	whole, _ := clean.Read(name)
	for how, spoil := range map[string]func(){
		"deleted":             func() { _ = r.disk.Remove(name) },
		"cut short":           func() { r.disk.Truncate(name, 1500) },
		"in a bucket":         func() { r.disk.Corrupt(name, 8*1500) },
		"in its list":         func() { r.disk.Corrupt(name, uint64(8*(len(whole)-50))) },
		"replaced by the old": func() { _ = r.disk.Replace(name, old) },
		"beside the old":      func() { _ = r.disk.Replace(oldName, old) },
		"rolled back":         func() { _ = r.disk.Replace(oldName, old); _ = r.disk.Remove(name) },
	} {
		for _, running := range []bool{true, false} {
			r.disk = clean.Snapshot()
			r.restart(2)
			r.host.Run()
			spoil()
			if !running {
				r.restart(3)
			}
			r.store.LimitClosed(stamps / 4)
			r.expectShelved(how, stamps)
			r.host.Advance(10 * time.Second)
			losses := r.store.Losses()
			r.restart(4)
			r.store.LimitClosed(stamps / 4)
			r.host.Advance(2 * time.Second)
			if r.store.Sections() > 0 || len(r.files(catalogues)) != 1 || losses > 0 {
				t.Errorf("%s: it ends with %d sections, %d losses and %v", how, r.store.Sections(), losses, r.files(catalogues))
			}
		}
	}
}

func TestACatalogueThatCannotBeReadDeniesNothing(t *testing.T) {
	r := newRig(t, 1<<40)
	r.shelve(0, 1, 5)
	d := r.reopen("")
	r.host.Run()
	d.suffix = catalogues
	if !r.unread(1, 0) || len(r.list(&wire.ListStamps{All: true})) > 0 {
		t.Error("it answers without it")
	}
	d.suffix = ""
	r.expectShelved("once it can be", 5)
}

func TestRowsThatAShelvedPartHasLostAreMissed(t *testing.T) {
	r := newRig(t, 1<<40)
	r.shelve(0, 2, 5)
	indexes := slices.DeleteFunc(r.files(".idx"), func(name string) bool { return slices.Contains(r.files(catalogues), name) })
	r.disk.Truncate(indexes[0], 1100)
	r.expectShelved("with an index cut short", 10)
	r.host.Advance(10 * time.Second)
	r.disk.Corrupt(r.files(".log")[0], 8*40)
	r.expect("with a page damaged", 0, 0, 3, 1)
	r.host.Advance(10 * time.Second)
	if rows := r.list(&wire.ListStamps{All: true})[stamp(0)]; rows != 1 || r.store.Losses() != 1 {
		t.Errorf("it lists %d rows, and has counted %d losses", rows, r.store.Losses())
	}
}
