package store

import (
	"errors"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/index"
)

const (
	// ErrandsAtOnce bounds the jobs that wait for the disk, beside one writer for each directory.
	// The host has few workers for that, and signing needs them too.
	ErrandsAtOnce = 8
	// LookupsAtOnce is as many more, for searches of the index that a client waits for. Those for
	// the keys of requests have as many again, or long searches for labels would keep them waiting.
	LookupsAtOnce = 16
	maxSearches   = 4096 // that wait, in each queue
	// Once such a search has waited for behindFrom, the newest go first: those can still be in time, and in order
	// none would be. If they keep coming until it has waited for staleFrom, its client has had an answer, and it is given up.
	behindFrom, staleFrom = LoadWait / 2, time.Second
)

// ErrUnread wraps every failure to search the index. It says nothing of what is there.
var ErrUnread = errors.New("it could not read its index of keys")

var errOverloaded = errors.New("too many reads wait for the disk")

type errand struct {
	job  func()
	done func() // follows it, or the decision that it is not to run
	at   time.Duration
}

// queue runs jobs that wait for the disk, so many at once.
type queue struct {
	limit    int
	waiting  []errand
	underway int
	awaited  bool // by clients
}

func (q *queue) add(h host.Host, e errand) {
	e.at = h.Now()
	q.waiting = append(q.waiting, e)
	for q.overdue(h, staleFrom) {
		h.After(0, q.take(0).done)
	}
	q.run(h)
}

// overdue reports whether a client has waited for so long.
func (q *queue) overdue(h host.Host, wait time.Duration) bool {
	return q.awaited && h.Now()-q.waiting[0].at > wait
}

// take removes the first errand or the last.
func (q *queue) take(i int) errand {
	e := q.waiting[i]
	q.waiting[i] = errand{}
	if i == 0 {
		q.waiting = q.waiting[1:]
	} else {
		q.waiting = q.waiting[:i]
	}
	return e
}

func (q *queue) run(h host.Host) {
	for ; len(q.waiting) > 0 && q.underway < q.limit; q.underway++ {
		next := 0
		if q.overdue(h, behindFrom) {
			next = len(q.waiting) - 1
		}
		e := q.take(next)
		h.Work(host.IO, e.job, func() {
			q.underway--
			e.done()
			q.run(h)
		})
	}
}

// UseDisk runs a job that waits for the disk, in its turn.
func (st *Store) UseDisk(job, done func()) { st.errands.add(st.host, errand{job: job, done: done}) }

// cohort is the searches that began while the index had the same segments.
type cohort struct {
	underway int
	then     func() // once they and all earlier ones have ended; nil in the latest
}

// pin keeps the index's present files, and keeps in RAM all that they lack, until release is called.
// So what a job finds in those files and what a step finds in RAM before then are together all that the party has.
func (st *Store) pin() (_ searcher, release func()) {
	c := st.cohorts[len(st.cohorts)-1]
	c.underway++
	return searcher{st.segments}, func() {
		c.underway--
		st.endCohorts()
	}
}

// replaceSegments calls then once no search of the former ones is left.
func (st *Store) replaceSegments(segments index.Set, then func()) {
	st.segments = segments
	st.cohorts[len(st.cohorts)-1].then = then
	st.cohorts = append(st.cohorts, new(cohort))
	st.endCohorts()
}

func (st *Store) endCohorts() {
	for len(st.cohorts) > 1 && st.cohorts[0].underway == 0 {
		then := st.cohorts[0].then
		st.cohorts[0] = nil
		st.cohorts = st.cohorts[1:]
		then()
	}
}

// search runs a job on the index, and then done. With no index, it runs both before it returns.
func (st *Store) search(q *queue, job func(searcher) error, done func(error)) {
	switch {
	case len(st.segments) == 0:
		done(job(searcher{}))
	case len(q.waiting) >= maxSearches:
		done(st.unread(errOverloaded))
	default:
		x, release := st.pin()
		err := errOverloaded
		end := func() {
			done(st.unread(err))
			release()
		}
		q.add(st.host, errand{job: func() { err = job(x) }, done: end})
	}
}

// unread takes the outcome of reading the index.
func (st *Store) unread(err error) error {
	if err == nil {
		return nil
	}
	if index.Damaged(err) && !st.broken {
		st.host.Log().Warn("the index of keys is damaged, and will be built again", "err", err)
		st.broken = true
	}
	return fmt.Errorf("%w: %w", ErrUnread, err)
}

// Broken reports whether the index has turned out damaged. The store must then be opened again, without it.
func (st *Store) Broken() bool { return st.broken }
