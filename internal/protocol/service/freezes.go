package service

import (
	"context"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/freeze"
)

// Freezer freezes and thaws keys (rule 36). Every error is a *Refusal, or its context's.
type Freezer interface {
	// States returns what t parties agree on.
	States(ctx context.Context, q freeze.Query, a Approval) (Shown, error)
	// Certify returns the change with t parties' signatures. It has no effect yet.
	Certify(ctx context.Context, ch freeze.Change, a Approval) (*freeze.Record, error)
	// Store returns once enough parties of every cell obey the change. After Retry, it may hold in some cells.
	Store(ctx context.Context, r *freeze.Record, a Approval) (Changed, error)
}

type beganKey struct{}

// Begin marks the start of a client's call, whose questions and changes then share the time in which it should be refused.
func Begin(ctx context.Context) context.Context {
	return context.WithValue(ctx, beganKey{}, time.Now())
}

// Began is the time of Begin, or else the present.
func Began(ctx context.Context) time.Time {
	if began, ok := ctx.Value(beganKey{}).(time.Time); ok {
		return began
	}
	return time.Now()
}

// Prompt is how long a call may take, if its refusal is to come within a second.
const Prompt = 950 * time.Millisecond

// Deadline is when a client's call must be answered, unless it is about freezes.
func Deadline(ctx context.Context) time.Time { return Began(ctx).Add(Prompt) }

// FreezePatience is how long a call about freezes waits for parties that are slow. It does not wait for silent ones.
const FreezePatience = 8 * time.Second

// Shown is states that t parties have signed for.
type Shown struct {
	States freeze.States
	By     freeze.Signatures
	// Reasons has, by a state's index, what most of those parties give as its reason.
	Reasons map[int]string
	// Clocks is what those parties' read.
	Clocks []freeze.Clock
}

// Skew is how far the median of all the clocks is ahead of the asker's own, which read asked and answered.
func (s *Shown) Skew(asked, answered time.Time) time.Duration {
	skews := []time.Duration{0}
	for _, c := range s.Clocks {
		skews = append(skews, c.Skew(asked, answered))
	}
	slices.Sort(skews)
	return skews[len(skews)/2]
}

// Changed says how firmly a change holds.
type Changed struct {
	// Withstands is how many parties of any cell may be rolled back without undoing it (rule 16).
	Withstands int
	Synced     freeze.Signatures
}

// CheckTargets refuses a query that repeats a target, or has a group that no key could have.
func CheckTargets(q *freeze.Query) *Refusal {
	seen := make(map[freeze.Target]bool, len(q.Targets))
	for i, target := range q.Targets {
		if seen[target] {
			return invalid("keys[%d]: %v is listed twice", i, target.Key)
		}
		seen[target] = true
	}
	return checkGroup(q.Group)
}

// CheckReason refuses text that cannot be a freeze's reason.
func CheckReason(reason string) *Refusal { return checkText(reason, ident.MaxName) }

// The messages with which a request to sign is denied.
const (
	WhyFrozen    = "the group's owner has frozen this key"
	WhyDisabled  = "the operators have disabled this key"
	WhyForbidden = "the parties' policies do not let this client use this key"
)
