package trace

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/testing/harness/load"
)

// Stage is a part of a call's way. journal/honest-harness.md says where each begins and ends.
type Stage int

// The stages, in the order in which a call passes them.
const (
	Harness  Stage = iota // until the harness gave it to its session
	Failover              // until the try that succeeded began
	Queue                 // until that try's first batch left the coordinator
	Hedge                 // until the batch that signed it left
	Receipts              // until the members had all of that batch's receipts
	Shares                // until the coordinator had all its shares
	Answer                // until the caller had the signature
	Recall                // in place of the last three, for a try that no batch signed
	Untraced              // in place of the last six, where the batches were not seen
	Verify                // until the SDK returned it
	Stages                // their number
)

func (s Stage) String() string {
	return [...]string{"harness", "failover", "queue", "hedge", "receipts", "shares", "answer", "recall", "untraced", "verify"}[s]
}

// Times is how long a call spent in each stage. They add up to its latency.
type Times [Stages]time.Duration

// Longest is the stage that took most time.
func (t *Times) Longest() Stage { return Stage(slices.Index(t[:], slices.Max(t[:]))) }

// Story is what is known of one call.
type Story struct {
	*load.Call
	Times Times // zero if it was not signed
	// Events is its tries and batches in order, with times in milliseconds from when it was due.
	Events []string
}

// Explain tells the stories of calls whose times count from zero. The log may be nil. It must see no more messages.
func (l *Log) Explain(calls []*load.Call, zero time.Time) []Story {
	names := make([]string, len(calls))
	for i, call := range calls {
		names[i] = call.ID.Name()
	}
	stories := make([]Story, len(calls))
	for i, batches := range l.batchesOf(names, zero) {
		call := calls[i]
		stories[i] = Story{Call: call, Events: events(call, batches)}
		if call.Signed != 0 {
			stories[i].Times = split(call, batches, l.covers(zero.Add(call.Signed)))
		}
	}
	slices.SortFunc(stories, func(a, b Story) int { return cmp.Compare(a.Due, b.Due) })
	return stories
}

// split divides a signed call's latency among the stages.
func split(call *load.Call, batches []batch, traced bool) (times Times) {
	reached := call.Due
	until := func(stage Stage, end time.Duration) {
		end = min(max(end, reached), call.Signed)
		times[stage] = end - reached
		reached = end
	}
	until(Harness, begun(call))
	try, found := successful(call)
	if !found {
		until(Untraced, call.Signed)
		return times
	}
	until(Failover, try.Began)
	batches = slices.DeleteFunc(slices.Clone(batches), func(b batch) bool {
		return b.coordinator != try.Coordinator || b.sent < try.Began || b.sent > try.Ended
	})
	if len(batches) > 0 {
		until(Queue, batches[0].sent)
	}
	switch b, signed := signing(batches, try.Ended); {
	case signed:
		until(Hedge, b.sent)
		until(Receipts, min(b.receipted, b.answered))
		until(Shares, b.answered)
		until(Answer, try.Ended)
	case traced:
		until(Recall, try.Ended)
	default:
		until(Untraced, try.Ended)
	}
	until(Verify, call.Signed)
	return times
}

// begun is when a call left the harness's hands. One through an SDK first waits for a goroutine.
func begun(call *load.Call) time.Duration {
	if !call.SDK || len(call.Tries) == 0 {
		return call.Begun
	}
	return slices.MinFunc(call.Tries, func(a, b load.Try) int { return cmp.Compare(a.Began, b.Began) }).Began
}

// successful finds the try whose signature the caller got. An SDK takes the first to come,
// and may report its end just after the call has returned.
func successful(call *load.Call) (load.Try, bool) {
	signed := slices.DeleteFunc(slices.Clone(call.Tries), func(try load.Try) bool { return try.Failure != "" || try.Began > call.Signed })
	if len(signed) == 0 {
		return load.Try{}, false
	}
	return slices.MinFunc(signed, func(a, b load.Try) int { return cmp.Compare(a.Ended, b.Ended) }), true
}

// signing finds the last batch that all its members had answered by some time.
func signing(batches []batch, by time.Duration) (last batch, found bool) {
	for _, b := range batches {
		if b.shared == b.lane && b.answered <= by && (!found || b.answered > last.answered) {
			last = b
			found = true
		}
	}
	return last, found
}

func events(call *load.Call, batches []batch) (texts []string) {
	type event struct {
		at   time.Duration
		text string
	}
	var all []event
	ms := func(t time.Duration) int64 { return (t - call.Due).Milliseconds() }
	end := call.Signed
	for _, try := range call.Tries {
		if call.Signed != 0 && try.Began > call.Signed {
			continue
		}
		text := fmt.Sprintf("try at c%d, until %d: %s", try.Coordinator, ms(try.Ended), cmp.Or(try.Failure, "signed"))
		all = append(all, event{try.Began, text})
		end = max(end, try.Ended)
	}
	for _, b := range batches {
		if b.sent < call.Due || b.sent > end {
			continue // another name has the same hash
		}
		outcome := fmt.Sprintf("receipts at %d, shares at %d", ms(b.receipted), ms(b.answered))
		if b.shared != b.lane {
			outcome = fmt.Sprintf("no shares from %v", b.lane&^b.shared)
		}
		all = append(all, event{b.sent, fmt.Sprintf("batch of %d from c%d to %v: %s", len(b.names), b.coordinator, b.lane, outcome)})
	}
	slices.SortStableFunc(all, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, e := range all {
		texts = append(texts, fmt.Sprintf("%d %s", ms(e.at), e.text))
	}
	return texts
}
