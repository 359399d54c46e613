// Package holdup says where a node was held up, once for each time.
//
// A frozen process finds afterwards that its step, its disk and its links all
// took long. So the caller's own lateness is the witness: if it overslept, the
// whole process did, and what the parts report about that time is dropped.
//
// Each place is logged at most once in five seconds, with a count in "times".
package holdup

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/process"
)

const (
	// Limit is the least that counts as a hold-up.
	Limit = 100 * time.Millisecond
	// echoes is how long after a hold-up its effects on the rest are still reported.
	echoes = time.Second
	// logPause is the least time between two lines about one place. The next says how many it stands for.
	logPause = 5 * time.Second
)

// Place is where a node was held up.
type Place string

// The places. A hold-up in one also shows in those that follow it.
const (
	Machine   Place = "machine"
	Collector Place = "collector"
	Step      Place = "step"
	Cores     Place = "cores"
	Disk      Place = "disk"
	Link      Place = "link"
)

// Places lists them all.
var Places = []Place{Machine, Collector, Step, Cores, Disk, Link}

// Station is one of a process's machines, with its links.
type Station interface {
	Cell() ident.Cell
	Totals() process.Totals
	TakeWorst() process.Worst
	LinkHoldUp() (ident.Peer, time.Duration)
}

// Look is what the caller knows of the time since it last looked.
type Look struct {
	Now        time.Duration
	Overslept  time.Duration
	Collecting time.Duration // for which the garbage collector stopped or borrowed the program
}

type finding struct {
	place Place
	took  time.Duration
	what  func() string
}

type record struct {
	count, logged uint64
	quietUntil    time.Duration
}

// Watch is safe for concurrent use.
type Watch struct {
	mu       sync.Mutex
	stations []Station
	records  map[Place]record
	cause    Place // of the last hold-up, whose effects last until
	until    time.Duration
}

// Process is this process's watch.
var Process Watch

// Add watches a station until remove is called.
func (w *Watch) Add(s Station) (remove func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stations = append(w.stations, s)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.stations = slices.DeleteFunc(w.stations, func(o Station) bool { return o == s })
	}
}

// Look is to be called at intervals of half the Limit or less.
func (w *Watch) Look(log *slog.Logger, look Look) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f, found := judge(look, w.gather())
	if !found || look.Now < w.until && isEffect(f.place, w.cause) {
		return
	}
	w.cause, w.until = f.place, look.Now+echoes
	if w.records == nil {
		w.records = map[Place]record{}
	}
	r := w.records[f.place]
	if r.count++; look.Now >= r.quietUntil {
		log.Warn("held up", "where", f.place, "for", f.took.Round(time.Millisecond).String(), "what", f.what(), "times", r.count-r.logged)
		r.logged, r.quietUntil = r.count, look.Now+logPause
	}
	w.records[f.place] = r
}

func isEffect(place, cause Place) bool {
	return slices.Index(Places, place) > slices.Index(Places, cause) && cause != Disk
}

// gather returns what the stations have found, in the order of Places.
func (w *Watch) gather() (all []finding) {
	add := func(place Place, took time.Duration, what func() string) {
		all = append(all, finding{place, took, what})
	}
	for _, s := range w.stations {
		worst := s.TakeWorst()
		if worst.Step.Took >= Limit {
			add(Step, worst.Step.Took, worst.Step.Name)
		} else if worst.Turn.Took >= Limit {
			add(Step, worst.Turn.Took, func() string { return "many steps were ahead of " + worst.Turn.Name() })
		}
		if worst.Core.Took >= Limit {
			add(Cores, worst.Core.Took, func() string { return "no core was free for " + worst.Core.Name() })
		}
		if worst.Disk.Took >= Limit {
			add(Disk, worst.Disk.Took, worst.Disk.Name)
		}
		if peer, took := s.LinkHoldUp(); took >= Limit {
			add(Link, took, func() string { return "to " + peer.String() + ", or that node itself" })
		}
	}
	slices.SortStableFunc(all, func(a, b finding) int { return slices.Index(Places, a.place) - slices.Index(Places, b.place) })
	return all
}

// judge picks the cause. A stop of the Limit may have begun up to half of it before the caller was due.
func judge(look Look, all []finding) (f finding, found bool) {
	if found = len(all) > 0; found {
		f = all[0]
	}
	if look.Overslept >= Limit || found && look.Overslept >= max(Limit, f.took)/2 {
		f, found = finding{Machine, max(f.took, look.Overslept), func() string { return "the process was paused, or given no CPU" }}, true
	}
	if found && (f.place == Machine || f.place == Step || f.place == Cores) && look.Collecting >= f.took/2 {
		f.place, f.what = Collector, func() string { return "garbage collection; the process may be short of memory" }
	}
	return f, found
}

// Counts is the hold-ups so far.
func (w *Watch) Counts() map[Place]uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	counts := map[Place]uint64{}
	for place, r := range w.records {
		counts[place] = r.count
	}
	return counts
}

// Steps is the stations' totals by cell.
func (w *Watch) Steps() map[ident.Cell]process.Totals {
	w.mu.Lock()
	defer w.mu.Unlock()
	cells := map[ident.Cell]process.Totals{}
	for _, s := range w.stations {
		sum, t := cells[s.Cell()], s.Totals()
		cells[s.Cell()] = process.Totals{Steps: sum.Steps + t.Steps, Busy: sum.Busy + t.Busy, Wait: sum.Wait + t.Wait}
	}
	return cells
}
