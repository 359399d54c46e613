package load

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

const (
	// maxDoubted is the most of an SDK's slow calls that are asked for again.
	maxDoubted = 50_000
	// A power loss puts at risk the signatures that are given within riskSpan of it.
	riskSpan = 500 * time.Millisecond
	// OutsideSlack is how far a fault that others make may be from the time that the workload gives it.
	OutsideSlack = 2 * time.Second
	// Signatures that were not given again are asked for calmAtOnce at a time, calmPause apart or more, for up to calmFor.
	calmAtOnce, calmPause, calmFor = 256, 250 * time.Millisecond, 2 * time.Minute
	maxNeverGiven                  = 20
)

// encore is the requests that are sent once more after the load. If the workload limits
// them, those without a signature get this last chance. And where an SDK may have abandoned
// a try, the answer shows whether the parties stored the signature that the SDK returned.
// For the check none_lost, so does the answer for a signature that a power loss put at risk.
type encore struct {
	begun    bool
	requests []*request
	doubted  int
	troubled map[client.RequestID]bool // some try of an SDK's got no signature

	powerLosses []time.Duration // nil unless none_lost is checked
	missed      []*request      // have failed that check, and wait to be asked for calmly
	over        bool            // nothing more is asked for
}

func powerLosses(w *workload.Workload) (times []time.Duration) {
	if !slices.Contains(w.Pass.Always, workload.NoneLost) {
		return nil
	}
	for _, e := range w.Timeline() {
		if e.LoseUnsynced && !e.Undo {
			times = append(times, e.Time)
		}
	}
	return times
}

// risks reports whether a power loss came near some time.
func (d *Driver) risks(given time.Duration) bool {
	span := riskSpan
	if d.cfg.Outside {
		span += OutsideSlack
	}
	return slices.ContainsFunc(d.encore.powerLosses, func(at time.Duration) bool { return (given - at).Abs() <= span })
}

// noteLoss judges a request that has ended for none_lost, and reports whether it is kept to be asked for calmly.
func (d *Driver) noteLoss(r *request) (kept bool) {
	e := &d.encore
	if !r.atRisk || r.givenAgain {
		if r.missed {
			d.record.GivenWhenCalm++
		}
		return false
	}
	if !r.missed {
		r.missed = true
		d.record.violation(workload.NoneLost).add(false, "%s was signed at %.3f s, and after the load got %q", r.id, r.replies[0].arrived.Seconds(), r.refusal)
	}
	if !e.over && !r.unknown {
		e.missed = append(e.missed, r)
		r.open++
		return true
	}
	if len(d.record.NeverGiven) < maxNeverGiven {
		d.record.NeverGiven = append(d.record.NeverGiven, fmt.Sprintf("%s last got %q", r.id, r.refusal))
	}
	return false
}

// askCalmly tells a signature that is lost from one that was only refused. Either fails the check.
// One refusal proves nothing, since other machines' encores may go on for longer than this one's.
func (d *Driver) askCalmly(ctx context.Context) {
	e := &d.encore
	for giveUp := d.now() + calmFor; d.now() < giveUp && ctx.Err() == nil; {
		var batch []*request
		d.do(func() {
			n := min(len(e.missed), calmAtOnce)
			batch, e.missed = e.missed[:n], e.missed[n:]
			for _, r := range batch {
				d.sendOrPark(r.stream.homes[r.session], &attempt{request: r, message: r.message}, d.now())
			}
		})
		if len(batch) == 0 {
			break
		}
		time.Sleep(calmPause)
		d.settle(ctx, client.DefaultTimeout)
	}
	d.do(func() {
		e.over = true
		for _, r := range e.missed {
			d.finish(r)
		}
		e.missed = nil
	})
}

// takes keeps a request for the encore, if it belongs there.
func (d *Driver) takes(r *request) bool {
	e, troubled := &d.encore, d.encore.troubled[r.id]
	delete(e.troubled, r.id)
	switch {
	case e.begun || r.again || r.changed || r.id == "":
		return false
	case len(r.replies) == 0:
		r.again = d.cfg.Workload.Pass.Unsigned != nil
	case d.risks(r.replies[0].arrived):
		r.again = true
		r.atRisk = true
		d.record.AtRisk++
	case r.stream.api == workload.SDK && e.doubted < maxDoubted && (troubled || r.replies[0].arrived-r.due >= leaveAfter):
		r.again = true
		e.doubted++
	}
	if r.again {
		e.requests = append(e.requests, r)
		r.open++
	}
	return r.again
}

func (e *encore) trouble(id client.RequestID) {
	if e.troubled == nil {
		e.troubled = map[client.RequestID]bool{}
	}
	if len(e.troubled) < maxDoubted {
		e.troubled[id] = true
	}
}

// playEncore sends at half the load's mean rate.
func (d *Driver) playEncore(ctx context.Context) {
	var gap time.Duration
	d.do(func() {
		for _, l := range d.lines {
			for _, a := range l.pending {
				if r := a.request; !r.again && len(r.replies) == 0 {
					d.takes(r)
				}
			}
		}
		d.encore.begun, gap = true, 2*d.cfg.Workload.Duration.Duration()/time.Duration(max(d.serial, 1))
	})
	if len(d.encore.requests) == 0 {
		return
	}
	began := time.Now()
	for i, r := range d.encore.requests {
		if ctx.Err() == nil {
			time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
		}
		d.mu.Lock()
		d.record.Again++
		r.lastChance = len(r.replies) == 0
		d.sendOrPark(r.stream.homes[r.session], &attempt{request: r, message: r.message}, d.now())
		d.mu.Unlock()
	}
	d.settle(ctx, client.DefaultTimeout)
}

// waiting counts the requests that stay open only for the encore's sake.
func (e *encore) waiting() int {
	if e.begun {
		return len(e.missed)
	}
	return len(e.requests)
}
