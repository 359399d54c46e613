package call

import (
	"fmt"
	"slices"
)

// state says what a request is waiting for.
type state uint8

const (
	queued    state = iota // its next step, at the door or past it
	flying                 // the shares of a batch
	asking                 // the parties' replies to a question
	resting                // the end of a pause
	proposing              // the seats' votes
	storing                // acknowledgements of its signature, which is chosen
	locating               // the same, and replies to the question of who has synced it
	done
)

var stateNames = [...]string{"Queued", "Flying", "Asking", "Resting", "Proposing", "Storing", "Locating", "Done"}

func (s state) String() string { return stateNames[s] }

// transitions lists the states that may follow each. No path leads from a state whose signature is chosen
// back to a spend or a proposal (rules 12 and 30).
var transitions = [...][]state{
	queued:    {queued, flying, asking, resting, proposing, storing, locating, done},
	flying:    {queued, asking, resting, proposing, locating, done},
	asking:    {queued, asking, resting, proposing, storing, locating, done},
	resting:   {queued, asking, proposing, storing, locating, done},
	proposing: {queued, storing, done},
	storing:   {locating, done},
	locating:  {storing, done},
	done:      {},
}

// move is the only way in which a request's state changes. Nothing that a peer sends can make it panic.
func (r *Request) move(to state) {
	if !slices.Contains(transitions[r.state], to) {
		panic(fmt.Sprintf("call: a request went from %v to %v", r.state, to))
	}
	if to != r.state && to != done {
		r.lap(to)
	}
	r.state = to
}

// answered reports whether its caller has been told.
func (r *Request) answered() bool { return r.state == done }

// signed reports whether it has its signature, and waits only for two parties to sync that.
func (r *Request) signed() bool { return r.state == storing || r.state == locating }
