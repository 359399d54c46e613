package load

import (
	"context"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/testing/harness/workload"
)

// A paused coordinator breaks no connection, and one that has lost power none that anybody
// hears of. Sessions learn of that as real callers must, from silence. The sessions of one
// process watch each coordinator together, so that it is spared 10,000 heartbeats. Both the
// requests and the probe get their round trip on top of these times.
const (
	// probeAfter is the silence after which a coordinator that owes answers is asked for a sign of life.
	probeAfter = 25 * time.Millisecond
	// leaveAfter is the silence after which sessions go elsewhere.
	leaveAfter = 100 * time.Millisecond
)

// A coordinator that is swamped is silent too. If all its calls went on to the next, and from there to another, the
// cluster would get many times the workload. So moves are paid for, as the SDK's are. A second of the peak
// may be owed, and each new request pays off a part of one. A move that gets its signature costs nothing.
const maxMoves, movesPerRequest = 30_000, 0.1

// vigil is what a process has lately heard from one coordinator.
type vigil struct {
	owed    int           // answers
	since   time.Duration // when it last spoke, or began to owe answers
	probed  time.Duration // when the first probe since then began, or zero
	probing bool
	silent  bool // sessions are leaving it
}

func (v *vigil) expect(now time.Duration) {
	if v.owed++; v.owed == 1 && !v.silent {
		v.since, v.probed = now, 0
	}
}

func (v *vigil) hear(at time.Duration) { v.since, v.probed, v.silent = max(v.since, at), 0, false }

// watch keeps a vigil up to date. A probe gets time of its own, since this process may have stalled.
func (d *Driver) watch(t *target, now time.Duration) {
	if t.API == workload.SDK || t.owed == 0 && !t.silent || now-t.since < probeAfter+t.RoundTrip {
		return
	}
	if t.probed == 0 {
		t.probed = now
	}
	if t.silent = now-t.probed >= leaveAfter-probeAfter+t.RoundTrip; t.probing {
		return
	}
	t.probing = true
	d.keepers.Go(func() {
		ctx, cancel := context.WithTimeout(d.stopped, time.Second)
		defer cancel()
		err := t.dialer.Probe(ctx, t.Coordinator)
		if err != nil {
			time.Sleep(probeAfter)
		}
		d.do(func() {
			if t.probing = false; err == nil {
				t.hear(d.now())
			}
		})
	})
}

// noticeSilence moves the requests that wait at a silent coordinator. It needs the lock.
func (d *Driver) noticeSilence() {
	now, some := d.now(), false
	for _, t := range d.targets {
		d.watch(t, now)
		some = some || t.silent
	}
	if !some || d.cfg.Connections > 0 {
		return
	}
	affordable := maxMoves - int(d.moves)
	for _, s := range d.streams {
		left := slices.DeleteFunc(slices.Clone(s.all), func(t *target) bool { return !t.silent || len(s.alternatives(t)) == 0 })
		for _, l := range s.homes {
			if affordable <= 0 {
				return
			}
			if slices.Contains(left, l.target) && len(l.pending) > 0 {
				affordable -= len(l.pending)
				signal(l.leave)
			}
		}
		for _, t := range left {
			d.move(t.lines[0].pending)
		}
	}
}

// move has the sessions send these attempts again.
func (d *Driver) move(pending map[uint64]*attempt) {
	for _, ref := range slices.Sorted(maps.Keys(pending)) {
		if a := pending[ref]; !a.moved {
			r := a.request
			r.open++
			again := *a
			again.paid = true
			d.moves++
			d.sendOrPark(r.stream.homes[r.session], &again, d.now())
			a.moved = true
			d.record.Resent++
		}
	}
}

// abandon resends what a session has not been answered, as after a break. The old connection
// stays open, since whatever the coordinator says when it wakes must be checked too.
func (d *Driver) abandon(l *line) {
	link := l.link
	old := &line{target: l.target, link: link, heard: l.heard, pending: l.pending, abandoned: true}
	l.tie.line, l.link, l.pending = old, nil, nil
	d.record.Left++
	if d.move(old.pending); len(old.pending) == 0 {
		d.hangUp(link)
	}
	d.keepers.Go(func() { d.hold(old, link) })
}

// hangUp closes a link without holding up the load. Closing a socket waits for the goroutine that
// reads it, and thousands are closed together when a coordinator wakes.
func (d *Driver) hangUp(link Link) { d.keepers.Go(link.Close) }
