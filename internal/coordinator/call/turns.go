package call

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

// turns tells callers that wait for their answers from those that do not. The zero value says that they wait.
type turns struct {
	answers     int // that no call has yet followed
	answeredAt  time.Duration
	spontaneous float64 // the share of recent arrivals
	alone       int
}

func (t *turns) answer(now time.Duration) {
	if now-t.answeredAt > echoWithin {
		t.answers = 0
	}
	t.answers, t.answeredAt = t.answers+1, now
}

func (t *turns) arrive(now time.Duration, calls int, alone bool) {
	if now-t.answeredAt > echoWithin {
		t.answers = 0
	}
	echoes := min(calls, t.answers)
	t.answers -= echoes
	t.spontaneous += (float64(calls-echoes)/float64(max(calls, 1)) - t.spontaneous) / 64
	if t.alone++; !alone || calls > 1 {
		t.alone = 0
	}
}

// InTurn reports whether the callers seem to wait for each answer before their next call.
func (t *Table) InTurn() bool {
	return t.turns.spontaneous < spontaneousShare || t.turns.alone >= loneCalls
}
