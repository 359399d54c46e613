// Package job is all that a job does about its request IDs (rules 31 and 34), with no I/O.
// The SDK drives one [Worker] at a time, and a gateway many in step.
//
// A store holds one of four states, and each write is a compare-and-swap, so
// any worker can go on from wherever another died.
//
//	State      Goal, and what the parties say          Next
//	an ID      sign: a signature                       ended
//	           sign: outcome_unknown                   a new ID
//	           sign: in doubt, past the patience       given up
//	           cancel, or sign: cancelled              ended
//	           withdraw                                closing
//	given up   sign, which cancels: a signature        ended
//	           sign, which cancels: no signature       a new ID
//	           cancel                                  ended
//	           withdraw                                closing
//	closing    either, which cancels                   ended
//	ended      none
//
// So no ID is left behind before it has been cancelled or has lost its seats. A forked party may sign
// it all the same, but the store takes a signature only for the ID that it holds, and only once.
package job

import (
	"bytes"
	"errors"
	"fmt"
	"time"
)

// What a store may show that ends a worker.
var (
	ErrConflict = errors.New("it was first taken up with another key, path or message")
	ErrDamaged  = errors.New("the store holds an invalid signature for it")
	ErrNotKept  = errors.New("the store did not keep what it was given")
)

// Goal is what a worker wants of a job.
type Goal uint8

// The goals.
const (
	ToSign Goal = iota
	// ToCancel ends the job with the signature that the parties have, if they have one.
	ToCancel
	// ToWithdraw does that too, but first closes the job to new IDs. It cannot ignore the parties'
	// signature, which a copy of the store that has lost only its last commit has given (rule 40).
	ToWithdraw
)

// Step is what a worker needs next.
type Step uint8

// The steps, each with the methods that serve it.
const (
	MakeID Step = iota // stamp NewName, and call TakeID
	Store              // make Write durably, and call Stored
	Sign               // ask the parties to sign ID, and call Heard
	Cancel             // ask them to cancel it, and call Heard
	Done               // State has the job's end, or for ToSign is at least Cancelled
)

// Reply is the parties' last word on an ID.
type Reply uint8

// The replies.
const (
	HasSignature Reply = iota
	HasNone            // cancelled or never_signed
	Forgotten          // outcome_unknown
	InDoubt            // for longer than the driver cares to wait
)

// Worker is one call's view of a job. A driver may drop it at any step.
type Worker struct {
	goal    Goal
	prefix  string // of its IDs' names
	content *Content
	step    Step
	earlier history // for the ID that is to be made
	next    State   // to be offered to the store

	stored State // as the store last showed it
	id     string
	mark   mark
}

// NewWorker takes a job up. Its first write begins the job, or else shows how far it has come.
func NewWorker(goal Goal, prefix string, content *Content) Worker {
	w := Worker{goal: goal, prefix: prefix, content: content}
	w.next.Digest = content.Digest()
	if goal == ToWithdraw {
		w.offer(BlankID, []byte(cancelledAs+NeverSigned))
	} else {
		w.newID(noneSigned)
	}
	return w
}

// Step is what the worker needs next.
func (w *Worker) Step() Step { return w.step }

// State is what the store last showed.
func (w *Worker) State() *State { return &w.stored }

// ID is the request ID that the store last showed.
func (w *Worker) ID() string { return w.id }

// Age is how long ago that ID was made.
func (w *Worker) Age(now time.Time) time.Duration { return ageOf(w.prefix, w.id, now) }

// Replacing reports whether the ID is being cancelled only to make way for another.
func (w *Worker) Replacing() bool { return w.goal == ToSign && w.mark == givenUp }

// Withdrawing reports whether it is being cancelled to end the job.
func (w *Worker) Withdrawing() bool { return w.mark == closing || w.mark == closed }

// NewName makes a name for the job's next request ID.
func (w *Worker) NewName(now time.Time) string { return newName(w.prefix, w.earlier, now) }

// TakeID takes a new ID. It is stored before it is sent, so that no cancel can overlook it.
func (w *Worker) TakeID(id string) {
	w.expect(MakeID)
	w.offer(id, nil)
}

// Write is to be stored if the job has no state, or one that [State.Yields] to was.
func (w *Worker) Write() (was string, next State) {
	w.expect(Store)
	return w.stored.ID, w.next
}

// Denying reports whether the write would end the job as NeverSigned.
func (w *Worker) Denying() bool { return w.step == Store && w.next.Outcome() == NeverSigned }

// Withdraw has such a write say only Withdrawn, since a signature may exist that is of none of the job's IDs.
func (w *Worker) Withdraw() {
	if w.Denying() {
		w.next.End = []byte(cancelledAs + Withdrawn)
	}
}

// Stored takes up what the store durably holds after the write, whoever put it there.
func (w *Worker) Stored(state State) error {
	w.expect(Store)
	own := state.Digest == w.next.Digest && bytes.Equal(state.End, w.next.End)
	if !own {
		if err := state.Check(w.content); err != nil {
			return err
		}
	}
	if state.Yields(w.stored.ID) {
		return ErrNotKept
	}
	w.stored = state
	w.id, w.mark = readStoredID(state.ID)
	switch {
	case len(state.End) > 0, w.mark == closed && w.goal == ToSign:
		w.step = Done
	case w.goal == ToWithdraw && !w.Withdrawing():
		w.offer(closing.on(w.id), nil)
	case state.ID == BlankID:
		w.newID(noneSigned)
	case w.goal == ToSign && w.mark == inUse:
		w.step = Sign
	default:
		w.step = Cancel
	}
	return nil
}

// Heard takes the reply to Sign or Cancel. A signature must have been verified.
func (w *Worker) Heard(reply Reply, signature []byte) {
	if w.step == Sign {
		w.signed(reply, signature)
		return
	}
	w.expect(Cancel)
	w.cancelled(reply, signature)
}

func (w *Worker) signed(reply Reply, signature []byte) {
	switch reply {
	case HasSignature:
		w.offer(w.id, signature)
	case InDoubt:
		w.offer(givenUp.on(w.id), nil)
	case HasNone: // it was cancelled by a worker that has yet to store that, and may have died
		w.step = Cancel
	case Forgotten: // no party has a seat for it, so there is nothing to cancel
		w.newID(unproved)
	}
}

// cancelled may go on after doubt, since a cancel is in doubt only once every lane has a party that refuses the ID.
func (w *Worker) cancelled(reply Reply, signature []byte) {
	all := unproved
	if reply == HasNone {
		all = historyOf(w.prefix, w.id)
	}
	switch {
	case reply == HasSignature && w.mark != closed:
		w.offer(w.id, signature)
	case w.Replacing():
		w.newID(all)
	case all == noneSigned:
		w.offer(w.id, []byte(cancelledAs+NeverSigned))
	case w.Withdrawing():
		w.offer(w.id, []byte(cancelledAs+Withdrawn))
	default:
		w.offer(w.id, []byte(cancelledAs+Unknown))
	}
}

func (w *Worker) newID(earlier history) {
	w.step = MakeID
	w.earlier = earlier
}

func (w *Worker) offer(id string, end []byte) {
	w.step = Store
	w.next.ID = id
	w.next.End = end
}

func (w *Worker) expect(step Step) {
	if w.step != step {
		panic(fmt.Sprintf("a job at step %d was driven as at step %d", w.step, step))
	}
}
