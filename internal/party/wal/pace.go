package wal

import (
	"math"
	"time"

	"keelway.example/oncesig/internal/host"
)

const (
	never = time.Duration(math.MaxInt64)
	// A commit begins beside others only once the disk has had the last of them for this long.
	leastOverlap, mostOverlap = host.Phase / 3, 2 * host.Phase

	// At full load, commits are this far apart on average. That is 150 a second, whatever the number of coordinators.
	spacing = time.Second / 150
	// So many may come sooner, so that those of a beat need not wait. The last is kept for claims.
	burst = 3
	// fullLoad is in bytes a second, and is a signer's at 25,000 signatures a second. The spacing shrinks with
	// the square of the load, since under a lighter one the callers may each be waiting to call again.
	fullLoad   = 4_500_000
	loadWindow = 250 * time.Millisecond
	// A commit of this many bytes is part of a backlog.
	fullCommit = 256 << 10
)

// pace decides when commits begin.
type pace struct {
	gap     time.Duration // after the last, at which a writer wants the next
	timerAt time.Duration
	lastAt  time.Duration // when the last began
	took    time.Duration // the last to end
	taking  bool

	load   float64       // as of the last commit
	debt   time.Duration // by how much commits were then ahead of their spacing
	urgent bool          // a claim waits
	spare  bool          // a writer would take a commit that leaves credit for a result and a claim
}

func newPace(now time.Duration) pace {
	return pace{gap: never, timerAt: never, lastAt: now - time.Second}
}

// Commit asks for a commit, which may begin before it returns.
func (w *Writer) Commit() {
	w.log.gap = 0
	w.log.urgent = true
	w.log.planCommit()
}

// Share asks for a commit in a later step. That may wait until gap after the last, so that more can share it.
func (w *Writer) Share(gap time.Duration) {
	l := w.log
	l.gap = min(l.gap, gap)
	l.wakeIn(l.wait())
}

// Spare asks for a commit in a later step, once it would hold up no other.
func (w *Writer) Spare() {
	l := w.log
	l.spare = true
	l.wakeIn(l.wait())
}

// wait is how long it is until the next commit, unless something ends first.
func (l *Log) wait() time.Duration {
	if l.gap == never && !l.spare || l.taking || len(l.underWay) == maxCommits || l.tailBytes > maxTailBytes || l.failure() != nil {
		return never
	}
	credit := (burst - 1) * spacing
	if l.urgent {
		credit += spacing
	}
	gap := max(l.gap, l.debt-credit)
	if l.spare {
		gap = min(gap, l.debt-(burst-2)*spacing)
	}
	if len(l.underWay) > 0 {
		gap = max(gap, leastOverlap, min(l.took/maxCommits, mostOverlap))
	}
	now := l.host.Now()
	l.lastAt = min(l.lastAt, now) // a host may set the clock back
	return max(l.lastAt+gap-now, 0)
}

func (l *Log) planCommit() {
	if l.wait() == 0 {
		l.gap = never
		l.urgent = false
		l.spare = false
		l.taking = true
		if l.begin() {
			l.charge()
		}
		l.taking = false
	}
	l.wakeIn(l.wait())
}

// charge notes that a commit has begun.
func (l *Log) charge() {
	since := l.host.Now() - l.lastAt
	l.lastAt += since
	l.load *= max(1-float64(since)/float64(loadWindow), 0)
	share := min(l.load/fullLoad, 1)
	l.debt = max(l.debt-since, 0) + time.Duration(share*share*float64(spacing))
}

// ended notes that a commit of so many bytes has become durable.
func (p *pace) ended(took time.Duration, bytes int) {
	p.took = took
	p.load += float64(bytes) / loadWindow.Seconds()
	if bytes >= fullCommit { // to wait would not make the next any fuller
		p.debt = 0
	}
}

func (l *Log) wakeIn(wait time.Duration) {
	if wait == never || l.host.Now()+wait >= l.timerAt {
		return
	}
	at := l.host.Now() + wait
	l.timerAt = at
	l.host.After(wait, func() {
		if l.timerAt == at {
			l.timerAt = never
			l.planCommit()
		}
	})
}
