package service

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// Stage is a part of a request's way through a coordinator. No decision rests on the time that one takes.
type Stage uint8

// The stages, in the order in which a new job passes them.
const (
	Reading    Stage = iota // the call is read and authenticated, and its labels are found
	Room                    // a job waits for room at its gateway
	Binding                 // the job store takes the job's name
	Queued                  // the request waits for a batch
	Hedged                  // a batch has it, and will be given up
	Asking                  // the parties are asked about it or its client, or another ballot is awaited
	Signing                 // a batch has it, until the shares have come and have been verified
	Voting                  // the seats choose the signature
	Syncing                 // until two parties have synced it
	Witnessing              // the parties witness the job store
	Storing                 // the job store takes or shows the job's outcome
	Replying                // all that is left, until the reply is written
	Stages                  // their number
)

var stageNames = [Stages]string{"read", "room", "bind", "queue", "hedge", "ask", "shares", "vote", "sync", "witness", "store", "reply"}

func (s Stage) String() string { return stageNames[s] }

// Times is where a request's time has gone.
type Times struct {
	micros [Stages]int32
	// Slowest is the party that was the slowest of those it waited for, if it waited long.
	Slowest ident.Party
}

// In is the time that was spent in a stage.
func (t *Times) In(s Stage) time.Duration { return time.Duration(t.micros[s]) * time.Microsecond }

// Add counts some time against a stage, up to a minute at once.
func (t *Times) Add(s Stage, spent time.Duration) {
	t.micros[s] += int32(min(max(spent, 0), time.Minute).Microseconds())
}

// Total is the time in all stages.
func (t *Times) Total() (total time.Duration) {
	for s := range Stages {
		total += t.In(s)
	}
	return total
}

// Divide counts some time as inner divides it, as far as that goes, and the rest against a stage.
func (t *Times) Divide(spent time.Duration, inner *Times, rest Stage) {
	for s := range Stages {
		part := min(inner.In(s), spent)
		t.Add(s, part)
		spent -= part
	}
	if t.Add(rest, spent); inner.Slowest != 0 {
		t.Slowest = inner.Slowest
	}
}
