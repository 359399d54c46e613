// Package witness is a gateway's side of rule 40. It stands between the job store, whose transactions
// must find every mark that it knows, and the parties, to whom it shows the marks of its own.
//
// Say that two copies of a store each take a job up. Each gateway then shows its mark, and the two polls share a party.
// That one tells the later of the other's mark, which its copy lacks. So its next transaction fails, and it has no outcome.
package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	// heartbeat is how often an idle gateway asks the parties.
	heartbeat = 500 * time.Millisecond
	// freshness is how long their answer lets a gateway take jobs up. It decides no outcome.
	freshness = 2 * time.Second
	// A gateway may begin a poll every pollGap, even where a trip to the parties takes 80 ms.
	pollGap, pollsAtOnce = 5 * time.Millisecond, 16
	pollLimit            = time.Second
)

// Parties is [router.Epochs].
type Parties interface {
	ShowMarks(ctx context.Context, store mark.Store, marks []mark.Signed, hear func([]mark.Signed)) error
	// Pace says when batches next go to the parties. Polls go with them, so that all gateways' share a sync.
	Pace() (next, period time.Duration)
}

// Witness is safe for concurrent use.
type Witness struct {
	key     mark.Key
	parties Parties
	unshown chan struct{} // has a token once there is a new mark
	polling chan struct{} // has one for each poll under way

	mu                   sync.Mutex
	own                  mark.Set
	known                mark.Set  // which implies own
	confirmed, witnessed uint64    // counts of transactions
	heard, began         time.Time // when the latest poll that succeeded began, and the latest of all
	latest               *poll     // unless it has ended
}

// poll is one trip to the parties, which all the transactions before it share.
type poll struct {
	begun   bool
	carries uint64 // as Witness.confirmed
	done    chan struct{}
	err     error
}

// New returns the witness of the store that has an identity.
func New(identity string, parties Parties) *Witness {
	return &Witness{key: mark.NewKey(identity), parties: parties, unshown: make(chan struct{}, 1), polling: make(chan struct{}, pollsAtOnce)}
}

// Required is the marks that a transaction must find in the store. This gateway's come first, so that its next mark names them.
func (w *Witness) Required() []mark.Mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	marks := make([]mark.Mark, 0, len(w.own)+len(w.known))
	for _, s := range slices.Concat(w.own, w.known) {
		if !slices.Contains(marks, s.Mark) {
			marks = append(marks, s.Mark)
		}
	}
	return marks
}

// Confirmed takes the mark of a transaction that is durable, and what Required gave for it.
func (w *Witness) Confirmed(own mark.Mark, had []mark.Mark) {
	signed := w.key.Sign(own, had)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.own, _ = w.own.With(signed)
	w.known, _ = w.known.With(signed)
	w.confirmed++
	select {
	case w.unshown <- struct{}{}:
	default:
	}
}

// Show returns nil once the parties have witnessed every transaction that was confirmed before it was called, and Required has their marks.
func (w *Witness) Show(ctx context.Context) error { return w.pollUnless(w.allShown).wait(ctx) }

func (w *Witness) allShown() bool { return w.witnessed == w.confirmed }

// Refresh asks the parties, unless they have just been heard. It comes before a call's first transaction. Otherwise
// a gateway that has been away could leave a mark in a stale copy, which would stop the sound one too.
func (w *Witness) Refresh(ctx context.Context) error {
	return w.pollUnless(func() bool { return time.Since(w.heard) < freshness }).wait(ctx)
}

// Run shows the marks that no job waits for, such as those of outcomes, and keeps asking
// the parties while there are none. Once ctx has ended it shows those that are left, and returns.
func (w *Witness) Run(ctx context.Context) {
	for beats := time.Tick(heartbeat); ; {
		select {
		case <-w.unshown:
			w.pollUnless(w.allShown)
		case <-beats:
			w.pollUnless(func() bool { return time.Since(w.began) < heartbeat/2 })
		case <-ctx.Done():
			_ = w.Show(context.WithoutCancel(ctx)) // nothing more can be done for them
			return
		}
	}
}

// pollUnless returns a poll that carries all the marks so far, or nil. It calls needless with the lock.
func (w *Witness) pollUnless(needless func() bool) *poll {
	w.mu.Lock()
	defer w.mu.Unlock()
	if needless() {
		return nil
	}
	if p := w.latest; p == nil || p.begun && p.carries < w.confirmed {
		w.latest = &poll{done: make(chan struct{})}
		next, _ := w.parties.Pace()
		go w.run(w.latest, max(next, pollGap-time.Since(w.began)))
	}
	return w.latest
}

func (p *poll) wait(ctx context.Context) error {
	if p == nil {
		return nil
	}
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *Witness) run(p *poll, after time.Duration) {
	defer close(p.done)
	time.Sleep(after)
	w.polling <- struct{}{}
	defer func() { <-w.polling }()

	w.mu.Lock()
	own, began := w.own, time.Now()
	p.begun, p.carries, w.began = true, w.confirmed, began
	w.mu.Unlock()
	if len(own) > wire.MaxShownMarks {
		panic("a store has more writers than a poll can carry")
	}
	ctx, cancel := context.WithTimeout(context.Background(), pollLimit)
	defer cancel()
	p.err = w.parties.ShowMarks(ctx, w.key.Store(), own, w.hear)

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.latest == p {
		w.latest = nil
	}
	if p.err == nil && began.After(w.heard) {
		w.heard, w.witnessed = began, p.carries
	}
}

// hear takes a party's list, up to the first mark that it has made up.
func (w *Witness) hear(list []mark.Signed) {
	for _, s := range list {
		w.mu.Lock()
		known := w.known.Implies(s.Mark)
		w.mu.Unlock()
		if known {
			continue
		}
		if !w.key.Store().Made(&s) {
			return
		}
		w.mu.Lock()
		w.known, _ = w.known.With(s)
		w.mu.Unlock()
	}
}
