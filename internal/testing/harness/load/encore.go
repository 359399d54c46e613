package load

import (
	"context"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// maxDoubted is the most signed requests that are asked for again.
const maxDoubted = 50_000

// encore is the requests that are sent once more after the load. If the workload limits
// them, those without a signature get this last chance. And where an SDK may have abandoned
// a try, the answer shows whether the parties stored the signature that the SDK returned.
type encore struct {
	begun    bool
	requests []*request
	doubted  int
	troubled map[client.RequestID]bool // some try of an SDK's got no signature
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
		return 0
	}
	return len(e.requests)
}
