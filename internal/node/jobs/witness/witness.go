// Package witness is a gateway's side of rule 40. It stands between the job store, whose transactions
// must find every mark that it knows, and the parties, to whom it shows the marks of its own.
//
// Say that two copies of a store each end a job. Each gateway then shows its mark, and the two polls share a party.
// That one tells the later of the other's mark, which its copy lacks. So it gives no outcome.
package witness

import (
	"context"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/coordinator/marking"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/mark"
)

const (
	// heartbeat is how often an idle gateway asks the parties.
	heartbeat = 500 * time.Millisecond
	// freshness is how long their answer lets a gateway take jobs up. It decides no outcome.
	freshness = 2 * time.Second
	// pollsAtOnce lets a gateway begin one for each transaction, even where a trip to the parties takes 80 ms.
	pollsAtOnce, pollLimit = 16, time.Second
	// A writer of which nothing new has been heard for quietFor may have ended. Marks then name its last,
	// so that the parties drop that. They name any while the parties' list is nearly full.
	quietFor, nearlyFull = 10 * time.Second, wire.MaxStoreMarks * 3 / 4
	// activeFor is how long a gateway counts in the crowd.
	activeFor = 100 * time.Millisecond
)

// Parties is [router.Epochs].
type Parties interface {
	ShowMarks(ctx context.Context, g *marking.Gateway, marks []mark.Signed) error
	// Pace says when batches next go to the parties. Polls go with them, so that all gateways' share a sync.
	Pace() (next, period time.Duration)
}

// Witness is safe for concurrent use.
type Witness struct {
	gateway marking.Gateway
	parties Parties
	unshown chan struct{} // has a token once there is a new mark
	polling chan struct{} // has one for each poll under way

	mu                   sync.Mutex
	own                  []mark.Signed // that imply all its others; polls share the slice, so nobody changes it
	others               map[mark.Writer]other
	now                  int64             // the store's time at the latest of own
	active               map[mark.Run]bool // then
	confirmed, witnessed uint64            // counts of transactions
	heard, began         time.Time         // when the latest poll that succeeded began, and the latest of all
	latest               *poll             // unless it has ended
}

// other is the latest mark that has been heard of another gateway's writer.
type other struct {
	mark.Mark
	heard int64 // as Witness.now
	found bool  // by a transaction, so that own implies it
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
	w := &Witness{
		parties: parties, unshown: make(chan struct{}, 1), polling: make(chan struct{}, pollsAtOnce),
		others: map[mark.Writer]other{}, active: map[mark.Run]bool{},
	}
	w.gateway = marking.Gateway{Key: mark.NewKey(identity), Hear: w.hear}
	return w
}

// Required is the marks that a transaction must find in the store: this gateway's, those that they do not imply, and those that it should name.
func (w *Witness) Required() []mark.Mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	marks := make([]mark.Mark, 0, len(w.own)+len(w.others))
	for i := range w.own {
		marks = append(marks, w.own[i].Mark)
	}
	for _, o := range w.others {
		if !o.found || w.quiet(o) {
			marks = append(marks, o.Mark)
		}
	}
	return marks
}

func (w *Witness) quiet(o other) bool {
	return w.now-o.heard > quietFor.Microseconds() || len(w.others) > nearlyFull
}

// Crowd is how many other gateways were active at this one's latest transaction.
func (w *Witness) Crowd() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.active)
}

// Confirmed takes the mark of a transaction that is durable, and what Required gave for it.
func (w *Witness) Confirmed(own mark.Mark, had []mark.Mark) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.now = own.Time
	var named []mark.Mark
	w.own = slices.DeleteFunc(slices.Clone(w.own), func(s mark.Signed) bool {
		found := slices.Contains(had, s.Mark)
		if found && s.Writer != own.Writer {
			named = append(named, s.Mark)
		}
		return found || s.Writer == own.Writer
	})
	for _, m := range had {
		if o := w.others[m.Writer]; o.Mark == m {
			o.found = true
			if w.others[m.Writer] = o; w.quiet(o) {
				named = append(named, m)
			}
		}
	}
	clear(w.active)
	for writer, o := range w.others {
		if w.now-o.Time < activeFor.Microseconds() {
			w.active[writer.Run()] = true
		}
	}
	w.own = append(w.own, w.gateway.Sign(own, named))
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
// Parties whose lists are full fail every poll, though they show those lists. Only transactions can then name the marks to drop.
func (w *Witness) Refresh(ctx context.Context) error {
	err := w.pollUnless(func() bool { return time.Since(w.heard) < freshness }).wait(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.others) > nearlyFull && ctx.Err() == nil {
		return nil
	}
	return err
}

// Run shows the marks that no job waits for, such as those that bind names, and keeps asking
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
		go w.run(w.latest, next)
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
	p.err = w.parties.ShowMarks(ctx, &w.gateway, own)

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.latest == p {
		w.latest = nil
	}
	if p.err != nil {
		return
	}
	if began.After(w.heard) {
		w.heard = began
	}
	w.witnessed = max(w.witnessed, p.carries)
	for i := range own {
		for _, m := range own[i].Found {
			if w.others[m.Writer].Mark == m {
				delete(w.others, m.Writer)
			}
		}
	}
}

// hear takes a party's list, up to the first mark that it has made up.
func (w *Witness) hear(list []mark.Tagged) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range list {
		m := list[i].Mark
		if w.others[m.Writer].Reaches(m) || slices.ContainsFunc(w.own, func(s mark.Signed) bool { return s.Reaches(m) }) {
			continue
		}
		if !w.gateway.Made(&list[i]) {
			return
		}
		w.others[m.Writer] = other{Mark: m, heard: w.now}
	}
}
