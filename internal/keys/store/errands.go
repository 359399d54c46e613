package store

import (
	"errors"
	"fmt"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/index"
)

const (
	// ErrandsAtOnce bounds the jobs that wait for the disk, beside one writer for each directory.
	// The host has few workers for that, and signing needs them too.
	ErrandsAtOnce = 8
	// LookupsAtOnce is as many more, for searches of the index that a client waits for.
	LookupsAtOnce = 16
	maxSearches   = 4096 // that wait, in each queue
)

// ErrUnread wraps every failure to search the index. It says nothing of what is there.
var ErrUnread = errors.New("it could not read its index of keys")

var errOverloaded = errors.New("too many reads wait for the disk")

type errand struct{ job, done func() }

// queue runs jobs that wait for the disk, so many at once.
type queue struct {
	limit    int
	waiting  []errand
	underway int
}

func (q *queue) add(h host.Host, job, done func()) {
	q.waiting = append(q.waiting, errand{job, done})
	q.run(h)
}

func (q *queue) run(h host.Host) {
	for ; len(q.waiting) > 0 && q.underway < q.limit; q.underway++ {
		e := q.waiting[0]
		q.waiting[0] = errand{}
		q.waiting = q.waiting[1:]
		h.Work(host.IO, e.job, func() {
			q.underway--
			e.done()
			q.run(h)
		})
	}
}

// UseDisk runs a job that waits for the disk, in its turn.
func (st *Store) UseDisk(job, done func()) { st.errands.add(st.host, job, done) }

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
		var err error
		q.add(st.host, func() { err = job(x) }, func() {
			done(st.unread(err))
			release()
		})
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
