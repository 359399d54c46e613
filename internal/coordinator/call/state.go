package call

import (
	"fmt"
	"slices"
)

// state says what a request is waiting for.
type state uint8

const (
	queued     state = iota // its next step, at the door or past it
	flying                  // the shares of a batch
	asking                  // the parties' replies to a question
	resting                 // the end of a pause
	checking                // a job that verifies the signature which its caller hands over
	tracing                 // the seats, to show that this ID made that signature, and to ratify it
	canvassing              // the near seats, to show that the signature which it has made has no rival
	offered                 // its caller, to take the signature or abandon it
	taken                   // the seats, to ratify the signature that its caller took
	storing                 // acknowledgements of its signature, which is taken for good
	locating                // the same, and replies to the question of who has synced it
	done
)

var stateNames = [...]string{"Queued", "Flying", "Asking", "Resting", "Checking", "Tracing", "Canvassing", "Offered", "Taken", "Storing", "Locating", "Done"}

func (s state) String() string { return stateNames[s] }

// transitions lists the states that may follow each. No path leads from a state whose signature has left
// the coordinator back to flying, so such a request is never signed again (rules 12 and 30).
var transitions = [...][]state{
	queued:     {queued, flying, asking, resting, checking, done},
	flying:     {storing, canvassing, offered, queued, asking, resting, done},
	asking:     {locating, queued, asking, resting, done},
	resting:    {queued, done},
	checking:   {tracing, done},
	tracing:    {storing, done},
	canvassing: {storing, queued, done},
	offered:    {taken, done},
	taken:      {done},
	storing:    {done, locating},
	locating:   {done, storing},
	done:       {},
}

// move is the only way in which a request's state changes. Nothing that a peer sends can make it panic.
func (r *Request) move(to state) {
	if !slices.Contains(transitions[r.state], to) {
		panic(fmt.Sprintf("call: a request went from %v to %v", r.state, to))
	}
	r.state = to
}

// answered reports whether its caller has been told.
func (r *Request) answered() bool { return r.state == offered || r.state == taken || r.state == done }

// signed reports whether it has its signature, and waits only for two parties to sync that.
func (r *Request) signed() bool { return r.state == storing || r.state == locating }
