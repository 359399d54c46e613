package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	// slowTransaction is too long for a job, which takes two of them and a signature in its second.
	slowTransaction = 450 * time.Millisecond
	// probeGap is how often an idle gateway tries its store.
	probeGap = time.Second
	// outage is how long a store may go without a timely commit before it counts as failing.
	outage = 3 * probeGap
	// logGap is the least time between two lines about failures.
	logGap = 10 * time.Second
)

// ErrSlow means that the store works, but too slowly for a job to end in one call.
var ErrSlow = errors.New("the job store is too slow; look at its disk and load, its synchronous standbys, and the network")

// timely returns ErrSlow for a transaction that began too long ago.
func timely(began time.Time) error {
	if took := time.Since(began); took > slowTransaction {
		return fmt.Errorf("%w (a transaction took %v, and a job needs two in a second)", ErrSlow, took.Round(time.Millisecond))
	}
	return nil
}

// health is how a gateway's latest transactions went.
type health struct {
	log *slog.Logger

	mu      sync.Mutex
	worked  time.Time
	fault   error     // of the latest
	failing bool      // as the log last said
	logged  time.Time // the latest failure
	warned  time.Time // the latest lesser fault

	// A bad page of an index may refuse all of a namespace's jobs, which the trial does not show.
	unwritten           error // why a sound job could not be written, if none has ended since
	firstTime, lastTime time.Time
}

// note takes a transaction's end. Reads and short rows may succeed in a store that can end no job, so only a trial shows that it has mended.
func (h *health) note(err error, trial bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if isBroken(h.fault) && !isBroken(err) && !trial {
		return
	}
	if h.fault = err; err == nil {
		h.worked = time.Now()
	}
	switch {
	case err != nil && time.Since(h.logged) > logGap:
		h.log.Error("the job store failed, so jobs get retry", "cause", err)
		h.logged = time.Now()
		h.failing = true
	case err == nil && h.failing:
		h.log.Info("the job store works again")
		h.failing = false
	}
}

// noteUnwritten takes nil for a job that has ended.
func (h *health) noteUnwritten(why error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.unwritten == nil || time.Since(h.lastTime) > outage {
		h.firstTime = time.Now()
	}
	h.unwritten, h.lastTime = why, time.Now()
}

func (h *health) endsNoJob() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.firstTime) < outage || time.Since(h.lastTime) > outage {
		return nil
	}
	return h.unwritten
}

func isBroken(fault error) bool { return fault != nil && !errors.Is(fault, ErrSlow) }

func (h *health) needsTrial() bool {
	_, fault := h.latest()
	return isBroken(fault)
}

// warn logs a fault that stops no other job.
func (h *health) warn(what string, fault error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.warned) > logGap {
		h.log.Error(what, "cause", fault)
		h.warned = time.Now()
	}
}

func (h *health) latest() (sinceWorked time.Duration, fault error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.worked), h.fault
}

// Failing returns why the store has made no timely commit for some seconds, or nil. It needs Watch to run.
func (s *Store) Failing() error {
	if since, fault := s.health.latest(); since > outage {
		return cmp.Or(fault, ErrSlow)
	}
	return s.health.endsNoJob()
}

// Watch tries the store whenever it has been idle or failing for a second, until ctx ends. So even
// a gateway that has no callers finds out if the store has gone back, and stops the others.
func (s *Store) Watch(ctx context.Context) {
	for ctx.Err() == nil {
		since, _ := s.health.latest()
		if since >= probeGap {
			_, _ = s.queue.Do(ctx, "", []Write{{probe: true}}) // the transaction notes its outcome
			since = 0
		}
		select {
		case <-ctx.Done():
		case <-time.After(probeGap - since):
		}
	}
}
