package caller

import (
	"fmt"
	"time"
)

// Kind is what a call asks for.
type Kind uint8

// The kinds of call.
const (
	Sign Kind = iota
	Lookup
	Stamp // it only waits until there is a stamp
)

// Call is one request on its way through the coordinators. The driver sets the exported fields.
type Call struct {
	Kind     Kind
	Stamp    string // of its request ID
	Size     int    // bytes on the wire
	Deadline time.Duration
	Owner    any // the driver's own

	state    state
	since    time.Duration // when it began
	wake     time.Duration // the end of its pause
	backoff  time.Duration
	turn     *queue  // whose turn it holds, if any
	tried    []*link // those that have failed it in this round
	deniers  []*link
	denial   Failure // the latest that was doubted
	hoped    bool    // a coordinator has said retry
	latest   *Try    // the one that it waits for, or whose answer is being checked
	first    Try
	sendings uint32
	failure  Failure
	appealed bool
	returns  int // how often it has moved back to a coordinator that it had left
}

// Try is one sending of a call to one coordinator.
type Try struct {
	Call   *Call
	Conn   *Conn
	Ref    uint64 // its answer repeats it
	Number uint32 // from 1
	Sent   time.Duration
	// Urgent means that its call has lost time to a coordinator that failed, and should not wait for a batch to fill.
	Urgent bool
}

// awaited reports whether the call is still counting on this try. An earlier one's signature would do as well.
func (t *Try) awaited() bool { return t.Call.latest == t && t.Call.state == sent }

// Failure is why a call has no answer yet.
type Failure struct {
	Link int // whose fault it is, unless Err is nil or ErrBacklog
	Err  error
	// Stands means that Err is a denial, and that no gateway has said otherwise.
	Stands bool
}

type state uint8

const (
	ended    state = iota // or not begun
	queued                // it waits for a turn, a coordinator or a stamp
	sent                  // its latest try is under way
	checking              // the driver is verifying that try's signature
	paused                // it has failed, and keeps its turn for a while
)

type event uint8

const (
	start  event = iota
	send         // a try leaves
	arrive       // a signature comes for any try
	fail         // the try was refused with retry, lost, or falsely answered
	resume       // the pause is over
	finish       // nothing is left to do, or the caller has gone
)

// transitions is the whole life of a call.
var transitions = [...]map[event]state{
	ended:    {start: queued},
	queued:   {send: sent, arrive: checking, finish: ended},
	sent:     {send: sent, arrive: checking, fail: paused, finish: ended},
	checking: {fail: paused, finish: ended},
	paused:   {send: sent, arrive: checking, resume: queued, finish: ended},
}

func (c *Call) on(e event) {
	next, ok := transitions[c.state][e]
	if !ok {
		panic(fmt.Sprintf("caller: event %d in state %d", e, c.state))
	}
	c.state = next
}

// Over reports whether the driver has been told of the call's end, or has quit it.
func (c *Call) Over() bool { return c.state == ended }
