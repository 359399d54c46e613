package caller

import (
	"fmt"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// Kind is what a call asks for.
type Kind uint8

// The kinds of call.
const (
	Sign     Kind = iota
	Lookup        // its answer needs no taking
	Stamp         // it only waits until there is a stamp
	HandOver      // a Sign becomes one if its signature is not known to be stored
)

// Call is one request on its way through the coordinators. The driver sets the exported fields.
type Call struct {
	Kind Kind
	// ID is random, not zero, and never used again (rule 11).
	ID        uint64
	RequestID string // by which Unclaimed finds it
	Stamp     string // of its request ID
	Size      int    // bytes on the wire
	Deadline  time.Duration
	Owner     any // the driver's own

	state    state
	since    time.Duration // when it began, or its answer was taken
	wake     time.Duration // the end of its pause
	backoff  time.Duration
	turn     *queue  // whose turn it holds, if any
	tried    []*link // those that have failed it in this round
	latest   *Try    // the only one whose answer it may take
	first    Try
	taken    *Try // whose signature is its own, for good
	waiting  bool // its caller is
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

	synced bool // two parties have its signature on disk
}

// ID is what the coordinator knows the try by. It is zero unless the try must be taken or abandoned.
func (t *Try) ID() ident.Try {
	if t.Call.Kind != Sign {
		return ident.Try{}
	}
	return ident.Try{Call: t.Call.ID, Number: t.Number}
}

// awaited reports whether the call is still waiting for this try's answer.
func (t *Try) awaited() bool { return t.Call.latest == t && t.Call.state == sent }

// Failure is why a call has no answer yet.
type Failure struct {
	Link int // whose fault it is, unless Err is nil or ErrBacklog
	Err  error
}

type state uint8

const (
	ended    state = iota // or not begun
	queued                // it waits for a turn, a coordinator or a stamp
	sent                  // its latest try is under way
	checking              // the driver is verifying that try's signature
	paused                // it has failed, and keeps its turn for a while
	kept                  // it has taken a signature, which too few parties are known to have
)

type event uint8

const (
	start  event = iota
	send         // a try leaves, and abandons the one before
	arrive       // a signature comes for the latest try
	take         // that signature is valid, and its coordinator must be told
	fail         // the try was refused with retry, lost, or falsely answered
	resume       // the pause is over
	orphan       // a kept answer is not known to be stored in time
	finish       // nothing is left to do, or the caller has gone
)

// transitions is the whole life of a call. journal/sdk-calls.md draws it.
var transitions = [...]map[event]state{
	ended:    {start: queued},
	queued:   {send: sent, finish: ended},
	sent:     {send: sent, arrive: checking, fail: paused, finish: ended},
	checking: {take: kept, fail: paused, finish: ended},
	paused:   {send: sent, resume: queued, finish: ended},
	kept:     {orphan: queued, finish: ended},
}

func (c *Call) on(e event) {
	next, ok := transitions[c.state][e]
	if !ok {
		panic(fmt.Sprintf("caller: event %d in state %d", e, c.state))
	}
	c.state = next
}

// Over reports whether the driver has been told of the call's end, or has quit it.
func (c *Call) Over() bool { return !c.waiting }
