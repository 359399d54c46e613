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

	"keelway.example/oncesig/internal/base/gather"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	// heartbeat is how often an idle gateway asks the parties.
	heartbeat = 500 * time.Millisecond
	// freshness is how long their answer lets a gateway take jobs up. It decides no outcome.
	freshness = 2 * time.Second
	// pollsAtOnce lets a busy gateway begin one every pollGap, where a trip to the parties takes 80 ms.
	pollsAtOnce, pollGap = 8, 10 * time.Millisecond
	pollLimit            = time.Second
	backlog              = 1 << 20
)

// Parties is [router.Epochs].
type Parties interface {
	ShowMarks(ctx context.Context, store mark.Store, marks []mark.Signed, hear func([]mark.Signed)) error
}

// Witness is safe for concurrent use.
type Witness struct {
	key     mark.Key
	parties Parties
	polls   gather.Queue[struct{}, struct{}]
	unshown chan struct{} // has a token once there is a new mark

	mu    sync.Mutex
	own   mark.Set
	known mark.Set // which implies own
	heard time.Time
	// These count the transactions: all, those that the latest poll to begin carries, and those that the parties have.
	confirmed, sent, witnessed uint64
}

// New returns the witness of the store that has an identity.
func New(identity string, parties Parties) *Witness {
	w := &Witness{key: mark.NewKey(identity), parties: parties, unshown: make(chan struct{}, 1)}
	w.polls = gather.Queue[struct{}, struct{}]{Serve: w.poll, Rounds: pollsAtOnce, Batch: backlog, Gap: pollGap, Backlog: backlog, Stall: pollLimit}
	return w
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

// Show returns nil once the parties have witnessed every transaction that was confirmed before it was called, and
// Required has their marks. The number of jobs that wait for it sets how long the next poll lets others gather.
func (w *Witness) Show(ctx context.Context, jobs int) error {
	_, err := w.polls.Do(ctx, "", make([]struct{}, jobs))
	return err
}

// Refresh is Show, unless the parties have just been heard. It comes before a call's first transaction. Otherwise a
// gateway that has been away could leave a mark in a stale copy, which would stop the sound one too.
func (w *Witness) Refresh(ctx context.Context) error {
	w.mu.Lock()
	fresh := time.Since(w.heard) < freshness
	w.mu.Unlock()
	if fresh {
		return nil
	}
	return w.Show(ctx, 1)
}

// Run shows the marks that no job waits for, such as those of outcomes, and asks the parties while there are none.
// Once ctx has ended it shows those that are left, and returns.
func (w *Witness) Run(ctx context.Context) {
	for idle := time.NewTimer(0); ctx.Err() == nil; {
		select {
		case <-w.unshown:
			if w.reached(&w.sent) {
				continue
			}
		case <-idle.C:
		case <-ctx.Done():
			continue
		}
		_ = w.Show(ctx, 1) // a job that needs the parties says why they fail
		idle.Reset(heartbeat)
	}
	if !w.reached(&w.witnessed) {
		_, _ = w.poll(nil)
	}
}

func (w *Witness) reached(count *uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return *count == w.confirmed
}

func (w *Witness) poll(waiting []struct{}) ([]struct{}, error) {
	ctx, cancel := context.WithTimeout(context.Background(), pollLimit)
	defer cancel()
	w.mu.Lock()
	own, count := w.own, w.confirmed
	w.sent = count
	w.mu.Unlock()
	if len(own) > wire.MaxShownMarks {
		panic("a store has more writers than a poll can carry")
	}
	if err := w.parties.ShowMarks(ctx, w.key.Store(), own, w.hear); err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heard, w.witnessed = time.Now(), max(w.witnessed, count)
	return waiting, nil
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
