package router

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator"
	"keelway.example/oncesig/internal/coordinator/desk"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/trust/manifest"
)

const (
	// TendInterval is the period for [Epochs.Tend].
	TendInterval = 2 * host.Phase
	// settling is how long a new cell's stamps are held back, so that the other
	// coordinators have read the manifest before a retry brings them one.
	settling = 2 * time.Second
	// A cell that could not sign for an outage is ready again with its first block
	// of nonces. If another cell can serve, it gets warming to stock its lanes.
	outage  = time.Second
	warming = 5 * time.Second
	// retirement is how long a cell is still served after it left the manifest:
	// longer than its stamps live.
	retirement = 15 * time.Minute
	// lastAnswers is longer than any call waits for its answer.
	lastAnswers = 2 * time.Second
	// busyCalls in one TendInterval keep a cell out of standby for busySpell.
	busyCalls = 100
	busySpell = time.Second
)

// cell is the coordinator of one cell.
type cell struct {
	Station
	number  ident.Cell
	machine *coordinator.Coordinator
	fitness fitness // its machine's
	keys    desk.Service
	calls   atomic.Int64 // since it was last tended
	spacing atomic.Int64 // of its batches, when it last got a call

	// Guarded by the router's lock.
	ready, settled, retired, busy time.Time
	standby                       bool
	copying
}

// fitness is what cells are ranked by.
type fitness interface {
	Ready() bool
	Hung() bool
	Cramped() bool
	KeyRuns() uint64
}

// able reports whether the cell can sign now, with the keys that it has.
func (c *cell) able() bool { return c.fitness.Ready() && !c.fitness.Hung() }

// view is the cells at one moment. It never changes.
type view struct {
	manifest *manifest.Manifest
	cluster  ident.Cluster
	all      []*cell // by number
	stamps   []*cell // those that may give stamps, best first
	usual    []*cell // those of them that are settled
	helpers  []helper
	maker    *cell // of keys
	second   *cell // that would take over from it, or nil
}

func (v *view) find(number ident.Cell) *cell {
	i, found := slices.BinarySearchFunc(v.all, number, func(c *cell, n ident.Cell) int { return cmp.Compare(c.number, n) })
	if !found {
		return nil
	}
	return v.all[i]
}

// serving is the best cell that can sign now, or nil.
func (v *view) serving() *cell {
	for _, c := range v.stamps {
		if c.able() {
			return c
		}
	}
	return nil
}

// Adopt starts a machine for each new cell, and retires those that m leaves out.
func (r *Router) Adopt(m *manifest.Manifest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, old := time.Now(), r.view.Load()
	r.manifest = m
	r.chooseHome(old)
	all := slices.Clone(old.all)
	for i, listed := range m.Cells {
		if old.find(listed.Number) == nil {
			c := r.startCell(listed.Number, i != r.home())
			if len(old.all) > 0 {
				c.settled = now.Add(settling)
			}
			all = append(all, c)
		}
	}
	for _, c := range all {
		if m.Cell(c.number) != nil {
			c.retired = time.Time{}
		} else if c.retired.IsZero() {
			c.retired = now
			c.Log().Info("retiring the cell: it gets no new request IDs")
		}
		c.Follow(m)
		c.Step(func() { c.machine.Relay().AdoptManifest(m) })
	}
	slices.SortFunc(all, func(a, b *cell) int { return cmp.Compare(a.number, b.number) })
	r.publish(all, now)
}

func (r *Router) startCell(number ident.Cell, standby bool) *cell {
	self := ident.Peer{Cell: number, Coordinator: r.cfg.Number}
	rand.Read(self.Incarnation[:])
	c := &cell{Station: r.cfg.Open(self, r.manifest), number: number, standby: standby}
	c.Step(func() {
		c.machine = coordinator.New(c.Station, coordinator.Config{
			Manifest: r.manifest, Self: self, Standby: standby, AskLowest: r.askLowest(c), Facts: r.cfg.Note.Memo(), Memory: r.cfg.Memory,
		})
	})
	c.fitness = c.machine
	c.keys = desk.NewService(c.Step, c.machine.Desk)
	c.Start(c.machine)
	return c
}

// chooseHome moves this coordinator only from a cell that has left, or to one that
// is new or configured. Otherwise every change would move nearly all the load.
func (r *Router) chooseHome(old *view) {
	cells := r.manifest.Cells
	due := cells[int(r.cfg.Number-1)%len(cells)].Number
	known := old.find(due)
	switch {
	case r.cfg.Home != nil && r.manifest.Cell(*r.cfg.Home) != nil:
		r.homeCell = *r.cfg.Home
	case known == nil || !known.retired.IsZero() || r.manifest.Cell(r.homeCell) == nil:
		r.homeCell = due
	}
}

// home is the position of the home cell in the manifest.
func (r *Router) home() int {
	return slices.IndexFunc(r.manifest.Cells, func(c manifest.Cell) bool { return c.Number == r.homeCell })
}

// publish ranks the cells: home, then the others, then those that lack room for some client, then those still settling, then those that lack keys. Each
// coordinator of one home starts the others elsewhere, to share out its load.
// A retired cell gives no stamps, since its IDs would be forgotten with it.
func (r *Router) publish(all []*cell, now time.Time) {
	v := &view{manifest: r.manifest, cluster: r.manifest.Cluster(), all: all}
	v.maker = v.find(r.manifest.Cells[0].Number)
	listed, home := r.manifest.Cells, r.home()
	if len(listed) > 1 {
		v.second = v.find(listed[1].Number)
	}
	others := slices.Concat(listed[home+1:], listed[:home])
	v.stamps = append(v.stamps, v.find(listed[home].Number))
	for i := range others {
		v.stamps = append(v.stamps, v.find(others[(i+int(r.cfg.Number-1)/len(listed))%len(others)].Number))
	}
	var cramped, unsettled, behind []*cell
	v.stamps = slices.DeleteFunc(v.stamps, func(c *cell) bool {
		switch {
		case c.behind(now):
			behind = append(behind, c)
		case now.Before(c.settled):
			unsettled = append(unsettled, c)
		case c.fitness.Cramped():
			cramped = append(cramped, c)
		default:
			return false
		}
		return true
	})
	v.stamps = append(v.stamps, cramped...)
	v.usual, v.helpers = v.stamps, slices.Clone(r.spill.helpers)
	v.stamps = slices.Concat(v.stamps, unsettled, behind)
	r.view.Store(v)
}

func (r *Router) tendOnce(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var kept, gone []*cell
	for _, c := range r.view.Load().all {
		if c.calls.Swap(0) >= busyCalls {
			c.busy = now
		}
		if c.able() {
			c.ready = now
		} else if now.Sub(c.ready) > outage {
			c.settled = now.Add(warming)
		}
		if !c.retired.IsZero() && now.Sub(c.retired) > retirement {
			gone = append(gone, c)
		} else {
			kept = append(kept, c)
		}
	}
	r.compareKeys(kept, now)
	r.steer()
	r.publish(kept, now)
	for _, c := range gone {
		// With its links closed, the machine refuses what it still holds within a second.
		c.Disconnect()
		time.AfterFunc(lastAnswers, c.Stop)
		c.Log().Info("forgot the retired cell")
	}
	serving, home := r.view.Load().serving(), r.manifest.Cells[r.home()].Number
	for _, c := range kept {
		standby := c != serving && c.number != home && now.Sub(c.busy) > busySpell
		if standby != c.standby {
			c.standby = standby
			c.Step(func() { c.machine.SetStandby(standby) })
		}
	}
}

// Close ends every cell's links and steps.
func (r *Router) Close() {
	for _, c := range r.view.Load().all {
		c.Disconnect()
		c.Stop()
	}
}
