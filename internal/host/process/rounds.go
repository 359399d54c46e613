package process

import (
	"time"

	"keelway.example/oncesig/internal/host"
)

// briefJob is the longest that the loop expects to stay away from its sockets for a job.
const briefJob = time.Millisecond

// rounds is a process as its loop sees it.
type rounds Process

// Settle runs the steps of all that the loop has read, and of the timers that are due.
func (r *rounds) Settle() {
	p := (*Process)(r)
	p.mu.Lock()
	if now := p.Clock(); p.timers.alarm.Take(now) {
		p.waiting = append(p.waiting, step{run: p.timers.fire, due: now})
	}
	p.takeTurn(&p.jobs.lodger)
}

// Spare runs the job that the loop has kept for itself. Its step joins those of the next round.
func (r *rounds) Spare() bool {
	p := (*Process)(r)
	if p.jobs.lodger.job.run == nil {
		return false
	}
	p.runJob(&p.jobs.lodger)
	p.mu.Unlock()
	return true
}

// lodge gives the loop a Brief or Sign job, if Sign jobs have lately been brief. Waking a worker would take as long as the job.
func (j *jobs) lodge() {
	if j.signTakes > 0 && j.signTakes < briefJob && (j.mayStart(host.Brief) || j.mayStart(host.Sign)) {
		j.lodger.job, _ = j.take()
	}
}
