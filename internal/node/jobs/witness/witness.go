// Package witness is a gateway's side of rule 40. It stands between the job store, whose transactions
// must find every mark that it knows, and the parties, to whom it shows the marks of its own.
//
// Say that two copies of a store each end a job. Each gateway then shows its mark, and the two polls share a party.
// That one tells the later of the other's mark, which its copy lacks. So it gives no outcome.
//
// Every transaction says how far each writer has come in its copy. A mark reaches a gateway sooner
// that way than through the parties, so a busy one has mostly found a poll's marks by the time that it hears them.
package witness

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keelway.example/oncesig/internal/coordinator/marking"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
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
	// Jobs are in a hurry once the parties' distance costs a signature far, unless so many gateways would swamp the store and the parties.
	far, many = 2 * timing.Spacing, 12
	// activeFor is how long a gateway counts in the crowd.
	activeFor = 100 * time.Millisecond
)

// Parties is [router.Epochs].
type Parties interface {
	ShowMarks(ctx context.Context, g *marking.Gateway, marks []mark.Signed, listen func() marking.Ear) error
	// Pace says when batches next go to the parties. Polls go with them, so that all gateways' share a sync, unless jobs are in a hurry.
	Pace() (next, period time.Duration)
	Outlook() service.Outlook
}

// Witness is safe for concurrent use.
type Witness struct {
	gateway marking.Gateway
	parties Parties
	unshown chan struct{} // has a token once there is a new mark
	polling chan struct{} // has one for each poll under way

	mu           sync.Mutex
	own          []mark.Signed // that imply all its others; polls share the slice, so nobody changes it
	writers      numbers       // of its own
	others       map[mark.Writer]other
	now          int64             // the store's time at the latest of own
	active       map[mark.Run]bool // then
	confirmed    uint64            // transactions
	heard, began time.Time         // when the latest poll that succeeded began, and the latest of all
	latest       *poll             // unless it has ended
	shown        *poll             // of those that have succeeded, the one that carried most
	unfound      []*poll           // those whose marks no transaction has yet found
	found        numbers           // by the latest transaction
}

// numbers has one mark for each of some writers.
type numbers map[mark.Writer]mark.Mark

func (n numbers) add(marks ...mark.Mark) {
	for _, m := range marks {
		if !n[m.Writer].Reaches(m) {
			n[m.Writer] = m
		}
	}
}

func (n numbers) reach(others numbers) bool {
	for writer, m := range others {
		if !n[writer].Reaches(m) {
			return false
		}
	}
	return true
}

// other is the latest mark that has been heard of another gateway's writer.
type other struct {
	mark.Mark
	heard int64 // as Witness.now
}

// poll is one trip to the parties, which all the transactions before it share.
type poll struct {
	hurry   chan struct{} // has a token once it should wait for no batch
	begun   bool
	carries uint64 // as Witness.confirmed
	done    chan struct{}
	err     error
	marks   numbers       // that it has carried or heard, and that earlier ones had heard
	found   chan struct{} // is closed once it has succeeded, and one transaction has found them all
}

// New returns the witness of the store that has an identity.
func New(identity string, parties Parties) *Witness {
	w := &Witness{
		parties: parties, unshown: make(chan struct{}, 1), polling: make(chan struct{}, pollsAtOnce),
		writers: numbers{}, shown: &poll{}, others: map[mark.Writer]other{}, active: map[mark.Run]bool{},
	}
	w.gateway = marking.Gateway{Key: mark.NewKey(identity)}
	return w
}

// Required is the marks that a transaction must find in the store: all that the gateway knows.
func (w *Witness) Required() []mark.Mark {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.known()
}

func (w *Witness) known() []mark.Mark {
	marks := slices.AppendSeq(make([]mark.Mark, 0, len(w.writers)+len(w.others)), maps.Values(w.writers))
	for _, o := range w.others {
		marks = append(marks, o.Mark)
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

// Hurried reports whether the parties are so far that jobs have no time to wait for company.
func (w *Witness) Hurried() bool { return w.parties.Outlook().Floor >= far && w.Crowd() < many }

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
		if o := w.others[m.Writer]; o.Mark == m && w.quiet(o) {
			named = append(named, m)
		}
	}
	clear(w.active)
	for writer, o := range w.others {
		if w.now-o.Time < activeFor.Microseconds() {
			w.active[writer.Run()] = true
		}
	}
	w.own = append(w.own, w.gateway.Sign(own, named))
	w.writers.add(own)
	w.confirmed++
	offer(w.unshown)
}

func offer(tokens chan<- struct{}) {
	select {
	case tokens <- struct{}{}:
	default:
	}
}

// Found takes marks that one transaction has found together, or stored.
func (w *Witness) Found(marks []mark.Mark) {
	found := make(numbers, len(marks))
	found.add(marks...)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.found = found
	w.review()
}

func (w *Witness) review() {
	w.unfound = slices.DeleteFunc(w.unfound, func(p *poll) bool {
		if !w.found.reach(p.marks) {
			return false
		}
		close(p.found)
		return true
	})
}

// Show succeeds once the parties have witnessed every transaction that was confirmed before it was called, and Required has their marks.
// Those transactions are settled by any that begins later and succeeds, or else as soon as found is closed.
func (w *Witness) Show(ctx context.Context) (found <-chan struct{}, _ error) {
	var shown *poll
	if p := w.pollUnless(func() bool { shown = w.shown; return w.allShown() }); p != nil {
		if w.Hurried() {
			offer(p.hurry)
		}
		return p.found, p.wait(ctx)
	}
	return shown.found, nil
}

func (w *Witness) allShown() bool { return w.shown.carries == w.confirmed }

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
			_, _ = w.Show(context.WithoutCancel(ctx)) // nothing more can be done for them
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
		w.latest = &poll{hurry: make(chan struct{}, 1), done: make(chan struct{}), found: make(chan struct{}), marks: numbers{}}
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
	if after > 0 {
		select {
		case <-time.After(after):
		case <-p.hurry:
		}
	}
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
	p.err = w.parties.ShowMarks(ctx, &w.gateway, own, func() marking.Ear { return w.listen(p) })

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
	if p.carries >= w.shown.carries {
		w.shown = p
	}
	w.unfound = append(w.unfound[max(len(w.unfound)-pollsAtOnce, 0):], p)
	w.review()
	for i := range own {
		for _, m := range own[i].Found {
			if w.others[m.Writer].Mark == m {
				delete(w.others, m.Writer)
			}
		}
	}
}

// listen begins a poll's marks with all that are known, since the parties will not repeat those.
func (w *Witness) listen(p *poll) marking.Ear {
	w.mu.Lock()
	defer w.mu.Unlock()
	p.marks.add(w.known()...)
	return func(list []mark.Tagged) { w.hear(p, list) }
}

// hear takes a party's list, up to the first mark that it has made up.
func (w *Witness) hear(p *poll, list []mark.Tagged) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := range list {
		m := list[i].Mark
		if !w.others[m.Writer].Reaches(m) && !w.writers[m.Writer].Reaches(m) {
			if !w.gateway.Made(&list[i]) {
				return
			}
			w.others[m.Writer] = other{Mark: m, heard: w.now}
		}
		p.marks.add(m)
	}
}
