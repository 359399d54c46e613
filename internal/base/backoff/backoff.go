// Package backoff lengthens the wait for answers that come late, so that asking
// again cannot fill a link for ever (rule 33).
package backoff

import "time"

// maxDoublings bounds what a peer gains by being slow on purpose.
const maxDoublings = 5

// Wait is a multiple of some shortest wait. The zero value is that wait itself.
type Wait struct{ doublings int }

// Of is how long to wait.
func (w Wait) Of(shortest time.Duration) time.Duration { return shortest << w.doublings }

// Double notes that the wait has passed without an answer.
func (w *Wait) Double() { w.doublings = min(w.doublings+1, maxDoublings) }

// Fit is the least wait that allows twice the time that an answer took.
func Fit(shortest, took time.Duration) (w Wait) {
	for w.doublings < maxDoublings && w.Of(shortest) < 2*took {
		w.Double()
	}
	return w
}
