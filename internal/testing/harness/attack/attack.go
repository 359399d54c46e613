// Package attack tries to steal key shares from real processes. Each attack runs
// the same script against the product and against a build that lacks the one
// protection which should stop it, so that finding nothing means something.
package attack

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keelway.example/oncesig/internal/testing/harness/arena"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/hosted"
)

// Attack is one script.
type Attack struct {
	Name string
	// Story says in a sentence what the attacker does.
	Story string
	// StoppedBy is the protection without which it steals a share, if there is one.
	StoppedBy hosted.Protection

	script func(context.Context, *arena.Arena) error
	// reached says how the attack met the protection, and whether it did at all.
	reached func(arena.Counts) (string, bool)
}

// All lists the attacks.
var All = []Attack{
	{"restore", "A host puts the same old copy of party 1's disk back, again and again.", hosted.DrawWitnesses, restoreOne, drawsRefused},
	{"forks", "A host runs two copies of party 1 at once, from one disk image, for two coordinators.", hosted.DrawWitnesses, forks, drawsRefused},
	{"restore-all", "All seven hosts put old copies of their disks back together, again and again.", hosted.SeatsInMemory, restoreAll, drawsRefused},
	{
		"clones", "A host clones party 1's live memory, a coordinator asks each clone to sign something else with one nonce, and two more parties lie for them.",
		hosted.SpendWitnesses, equivocate, spendsRefused,
	},
	{
		"tricks", "A coordinator with three memory clones also replays, reorders and alters batches, reflects receipts and forges requests.",
		hosted.SpendWitnesses, allTricks, func(c arena.Counts) (string, bool) {
			text, ok := spendsRefused(c)
			return fmt.Sprintf("%s, and forged requests were denied %d times", text, c.Denied), ok && c.Denied > 0
		},
	},
	{
		"liars", "Three parties send false receipts, bad shares, small-order points and bad dealings while a client signs.",
		"", liars, func(c arena.Counts) (string, bool) {
			return fmt.Sprintf("each liar was named and nobody else, and dealings were refused from %v", c.Accused), c.Accused != 0
		},
	},
}

func drawsRefused(c arena.Counts) (string, bool) {
	return fmt.Sprintf("witnesses refused party 1 its old nonces %d times", c.DrawsRefused), c.DrawsRefused > 0
}

func spendsRefused(c arena.Counts) (string, bool) {
	return fmt.Sprintf("a witness refused %d of the %d rival batches that a clone had accepted", c.SpendsRefused, c.Contested), c.SpendsRefused > 0
}

// The ways in which an outcome is not what it should be, besides those of package capture.
var (
	ErrNothingStolen = errors.New("the attack stole no key share from the unprotected build, so it proves nothing about the real one")
	ErrNotReached    = errors.New("the attack never met the protection, so it proves nothing")
	ErrInvalid       = errors.New("a client was returned an invalid signature")
	ErrUnapproved    = errors.New("a share was released that no client approved")
)

// Outcome is what came of an attack on one build.
type Outcome struct {
	*Attack
	Without hosted.Protection // empty for the real build
	arena.Counts
	*capture.Verdict
	Took time.Duration
}

// Run carries the attack out. An error means that it could not be finished.
func (a *Attack) Run(ctx context.Context, cfg arena.Config) (*Outcome, error) {
	began := time.Now()
	record, err := arena.Run(ctx, cfg, a.script)
	if err != nil {
		return nil, err
	}
	verdict, err := record.Judge()
	return &Outcome{a, cfg.Without, record.Counts(), verdict, time.Since(began)}, err
}

// Evidence says how the attack met the protection.
func (o *Outcome) Evidence() string {
	text, _ := o.reached(o.Counts)
	return text
}

// Check is nil if an unprotected build was robbed, or the real one was put to the
// test and kept every promise.
func (o *Outcome) Check() error {
	if o.Without != "" {
		if o.Reused == 0 || len(o.Solution.Stolen) == 0 {
			return ErrNothingStolen
		}
		return nil
	}
	errs := []error{o.Err()}
	if _, reached := o.reached(o.Counts); !reached || o.Shares == 0 || o.Signatures == 0 {
		errs = append(errs, ErrNotReached)
	}
	if o.Invalid > 0 {
		errs = append(errs, fmt.Errorf("%w, %d times", ErrInvalid, o.Invalid))
	}
	if o.Unapproved > 0 {
		errs = append(errs, fmt.Errorf("%w, %d times", ErrUnapproved, o.Unapproved))
	}
	return errors.Join(errs...)
}
