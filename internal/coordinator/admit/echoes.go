package admit

import "time"

// A caller that sends its next call only once it has an answer is slowed by every wait
// for company, and gains nothing. Such calls show themselves by coming just after an answer,
// one for one, or by never meeting another.
const (
	echoWithin = 5 * time.Millisecond
	// spontaneousShare is how many of the calls must follow no answer, for a wait to be worth it.
	spontaneousShare = 0.1
	// loneCalls is how many in a row must find no other under way, to be one caller's.
	loneCalls = 32
)

// Echoes tells callers that wait for their answers from those that do not. The zero value says that they wait.
type Echoes struct {
	answers     int // that no call has yet followed
	answeredAt  time.Duration
	spontaneous float64 // the share of recent arrivals
	alone       int
}

// Answer notes that a call has been answered.
func (e *Echoes) Answer(now time.Duration) {
	if now-e.answeredAt > echoWithin {
		e.answers = 0
	}
	e.answers, e.answeredAt = e.answers+1, now
}

// Arrive notes some calls, and whether no other is under way.
func (e *Echoes) Arrive(now time.Duration, calls int, alone bool) {
	if now-e.answeredAt > echoWithin {
		e.answers = 0
	}
	echoes := min(calls, e.answers)
	e.answers -= echoes
	e.spontaneous += (float64(calls-echoes)/float64(max(calls, 1)) - e.spontaneous) / 64
	if e.alone++; !alone || calls > 1 {
		e.alone = 0
	}
}

// InTurn reports whether the callers seem to wait for each answer before their next call.
func (e *Echoes) InTurn() bool {
	return e.spontaneous < spontaneousShare || e.alone >= loneCalls
}
