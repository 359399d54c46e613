package jobs_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/coordinator/marking"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/node/jobs/witness"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/mark"
)

// copies is a world whose store has been copied, with real witnesses. Its parties give an ID one signature, though it may then be in doubt.
type copies struct {
	*world
	stores     [2]database
	lists      [7]list // the parties'
	told       map[telling]bool
	signatures map[string][64]byte
	writers    byte
	doubts     float64 // the chance that an unsigned ID is in doubt
}

// telling is what a party repeats to no gateway.
type telling struct {
	party int
	to    *marking.Gateway
	mark.Mark
}

// list is a party's, as it keeps it.
type list map[mark.Writer]mark.Tagged

func (l list) add(s mark.Signed) {
	if l.has(s.Mark) {
		return
	}
	for _, found := range s.Found {
		if found.Reaches(l[found.Writer].Mark) {
			delete(l, found.Writer)
		}
	}
	l[s.Writer] = s.Tagged
}

func (l list) has(m mark.Mark) bool { return l[m.Writer].Reaches(m) }

type database struct {
	row   store.Row
	marks map[mark.Writer]uint64
}

func newCopies(t *testing.T, seed uint64) *copies {
	c := &copies{world: newWorld(t, seed), told: map[telling]bool{}, signatures: map[string][64]byte{}}
	c.stores[0].marks = map[mark.Writer]uint64{}
	for p := range c.lists {
		c.lists[p] = list{}
	}
	c.copy()
	return c
}

func (c *copies) copy() {
	c.locked(func() { c.stores[1] = database{c.stores[0].row, maps.Clone(c.stores[0].marks)} })
}

// run is one run of a gateway. It shows its marks only when a call needs that, as if it always died just after its answer.
type run struct {
	*copies
	*witness.Witness
	at   func() int // the copy that a transaction reaches
	slot chan mark.Mark
}

func (c *copies) start(at func() int) (*jobs.Gateway, *witness.Witness) {
	r := &run{copies: c, Witness: witness.New("ours", c), at: at, slot: make(chan mark.Mark, 2)}
	c.locked(func() {
		for range cap(r.slot) {
			c.writers++
			r.slot <- mark.Mark{Writer: mark.Writer{c.writers}}
		}
	})
	return jobs.New(r, "ours", c), r.Witness
}

func (c *copies) gatewayAt(copy int) *jobs.Gateway {
	g, _ := c.start(func() int { return copy })
	return g
}

func (r *run) Swap(_ context.Context, _ string, writes []store.Write) (rows []store.Row, err error) {
	own := <-r.slot
	own.Number++
	defer func() { r.slot <- own }()
	required := r.Required()
	found := slices.Clone(required)
	r.travel()
	r.locked(func() {
		db := &r.stores[r.at()]
		if err = db.check(found); err != nil {
			return
		}
		if write := writes[0]; write.Next.ID != "" && (db.row.ID == "" || db.row.Yields(write.Was)) {
			db.row = write.Next
		}
		if db.marks[own.Writer], rows = own.Number, []store.Row{db.row}; r.fault() {
			err = errors.New("the commit's reply was lost")
		}
	})
	if r.travel(); err == nil {
		own.Time = time.Now().UnixMicro()
		r.Confirmed(own, required)
		r.Found(append(found, own))
	}
	return rows, err
}

func (db *database) check(required []mark.Mark) error {
	if slices.ContainsFunc(required, func(m mark.Mark) bool { return db.marks[m.Writer] < m.Number }) {
		return store.ErrLost
	}
	for i, m := range required {
		required[i].Number = db.marks[m.Writer]
	}
	return nil
}

func (r *run) Verify(context.Context, string) (err error) {
	required := r.Required()
	r.travel()
	r.locked(func() { err = r.stores[r.at()].check(required) })
	return err
}

func (*copies) Outlook() service.Outlook { return service.Outlook{} }

func (*copies) Pace() (_, _ time.Duration) { return 0, 0 }

func (c *copies) ShowMarks(_ context.Context, g *marking.Gateway, marks []mark.Signed, listen func() marking.Ear) (err error) {
	var quorum []int
	var hear marking.Ear
	var told map[telling]bool
	c.locked(func() {
		hear, told = listen(), maps.Clone(c.told)
		if quorum = c.random.Perm(7)[:4]; c.fault() {
			quorum, err = quorum[:c.random.IntN(4)], &service.Refusal{Code: service.Retry}
		}
	})
	for _, p := range quorum {
		c.travel()
		c.locked(func() {
			for _, s := range marks {
				c.lists[p].add(s)
			}
			for _, m := range c.lists[p] {
				if t := (telling{p, g, m.Mark}); !told[t] {
					hear([]mark.Tagged{m})
					c.told[t] = true
				}
			}
		})
	}
	return err
}

func (c *copies) Submit(calls []*service.Call) {
	for _, call := range calls {
		go func() {
			c.travel()
			c.locked(func() { call.Refusal = c.decide(call) })
			c.travel()
			call.Caller.Answer(call)
		}()
	}
}

func (c *copies) decide(call *service.Call) *service.Refusal {
	id, doubt := call.ID.String(), c.random.Float64() < c.doubts
	signature, signed := c.signatures[id]
	switch {
	case signed && !doubt:
		call.Signature = signature
	case call.Op == service.Cancel && !doubt:
		c.cancelled[id] = true
		return &service.Refusal{Code: service.NeverSigned}
	case doubt:
		c.cancelled[id] = c.cancelled[id] || call.Op == service.Cancel
		return &service.Refusal{Code: service.Retry, InDoubt: true}
	case c.cancelled[id]:
		return &service.Refusal{Code: service.Cancelled}
	default:
		c.signAnew(call)
		c.signatures[id] = call.Signature
	}
	return nil
}

func signAnother(g *jobs.Gateway) jobs.Result {
	other := payout
	other.Message = []byte("pay 5000")
	return g.Sign(time.Now(), []jobs.Request{other})[0]
}

// history is what callers were told of the job.
type history struct {
	*copies
	signature, outcome, message string
}

func (h *history) agree(what string, known *string, now string) {
	if *known = cmp.Or(*known, now); *known != now {
		h.Errorf("the job's %s was %q, and then %q", what, *known, now)
	}
}

func (h *history) call(g *jobs.Gateway, which int) {
	var told bool
	h.locked(func() { told = h.message != "" })
	r := []func(*jobs.Gateway) jobs.Result{sign, sign, cancel, lookUp, signAnother}[which](g)
	h.mu.Lock()
	defer h.mu.Unlock()
	var code service.Code
	if r.Refusal != nil {
		code = r.Refusal.Code
	}
	switch {
	case code == service.NotFound && told:
		h.Error("the job was not found after a caller was told of it")
	case code == service.Cancelled, r.Outcome != "":
		h.agree("signature", &h.signature, fmt.Sprintf("[%x]", r.Signature))
	}
	if r.Outcome != "" {
		h.agree("outcome", &h.outcome, string(r.Outcome))
	}
	if which != 3 && code != service.Retry {
		h.agree("message", &h.message, map[bool]string{true: "another", false: "the first"}[(which == 4) != (code == service.Conflict)])
	}
}

func (h *history) keepBusy(g *jobs.Gateway, callers *sync.WaitGroup) {
	for i := range time.Duration(4) {
		callers.Go(func() {
			time.Sleep(i * 50 * time.Millisecond)
			h.call(g, 3)
		})
	}
}

func TestTwoCopiesOfAStoreGiveAJobOneOutcome(t *testing.T) {
	outcomes := map[string]int{}
	for seed := uint64(0); seed < 600 && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			h := &history{copies: newCopies(t, seed)}
			h.faults, h.doubts = []float64{0, 0, 0.2}[seed%3], []float64{0, 0.3, 0.9, 0.9, 1}[seed%5]
			plan := rand.New(rand.NewPCG(seed, 1))
			copied, wait := false, time.Duration(plan.IntN(400))*time.Millisecond
			var callers sync.WaitGroup
			for side := range 3 {
				calls, first := plan.Perm(5)[:3], time.Duration(plan.IntN(300))*time.Millisecond
				at := func() int { // the third gateway moves between them
					if copied && (side == 1 || side == 2 && h.random.IntN(2) == 0) {
						return 1
					}
					return 0
				}
				callers.Go(func() {
					time.Sleep(first)
					g, _ := h.start(at)
					for i, which := range calls {
						if seed%2 == 1 { // so that one call's transactions settle another's
							h.keepBusy(g, &callers)
						}
						if h.call(g, which); i == int(seed%4) {
							g, _ = h.start(at)
						}
					}
				})
			}
			time.Sleep(wait)
			h.locked(func() { h.stores[1], copied = database{h.stores[0].row, maps.Clone(h.stores[0].marks)}, true })
			callers.Wait()
			if time.Sleep(time.Minute); h.outcome == string(job.NeverSigned) && len(h.signatures) > 0 {
				t.Error("the job is never_signed, and the parties have signed it")
			}
			if t.Failed() {
				t.Errorf("that was seed %d", seed)
			}
			outcomes[h.outcome]++
		})
	}
	if min(outcomes[string(job.Signed)], outcomes[string(job.NeverSigned)], outcomes[string(job.Withdrawn)], outcomes[""]) == 0 {
		t.Error("some outcome never came")
	}
	t.Log(outcomes)
}

func TestAGatewayThatStartsAtAStaleCopyStopsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		sound := c.gatewayAt(0)
		c.want("signed", sign(sound))
		for _, call := range []func(*jobs.Gateway) jobs.Result{sign, cancel, lookUp} {
			c.want("retry", call(c.gatewayAt(1)))
			c.want("id_conflict", signAnother(sound)) // which takes a poll
		}
	})
}

func TestACommitThatNoCallWaitsForIsWitnessedAtOnceOrAtTheStop(t *testing.T) {
	for _, stops := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCopies(t, 0)
			w, bound := witness.New("ours", c), mark.Mark{Number: 1}
			running, stop := context.WithCancel(t.Context())
			defer stop()
			if !stops {
				go w.Run(running)
			}
			if w.Confirmed(bound, nil); stops {
				stop()
				w.Run(running)
			}
			time.Sleep(170 * time.Millisecond) // two polls
			c.locked(func() {
				if !slices.ContainsFunc(c.lists[:], func(l list) bool { return l.has(bound) }) {
					t.Error("no party has its mark")
				}
			})
		})
	}
}

// The gateway dies just after its answer, and by the next call the parties have forgotten the ID.
func TestAStoreThatLosesOnlyASignaturesOwnCommitSignsNoJobAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		g, _ := c.start(func() int {
			if len(c.stores[0].row.End) == 0 {
				c.stores[1] = database{c.stores[0].row, maps.Clone(c.stores[0].marks)}
			}
			return 0
		})
		c.want("signed", sign(g))
		clear(c.signatures)
		c.want("retry", sign(c.gatewayAt(1)))
	})
}

// dying is the parties, as seen by a gateway none of whose marks reaches them.
type dying struct{ *copies }

func (d dying) ShowMarks(ctx context.Context, g *marking.Gateway, marks []mark.Signed, listen func() marking.Ear) error {
	if len(marks) > 0 {
		return &service.Refusal{Code: service.Retry}
	}
	return d.copies.ShowMarks(ctx, g, nil, listen)
}

func TestAJobWhoseOnlyCommitWasLostUnwitnessedIsNotCalledNeverSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		r := &run{copies: c, Witness: witness.New("ours", dying{c}), at: func() int { return 0 }, slot: make(chan mark.Mark, 1)}
		r.slot <- mark.Mark{Writer: mark.Writer{255}}
		c.want("retry", sign(jobs.New(r, "ours", c)))
		if c.want("never_signed", cancel(c.gatewayAt(1))); len(c.signatures) > 0 {
			t.Error("the parties have signed the job")
		}
	})
}

// The gateway at the other copy has only just heard the parties, so it binds the name.
func TestNoCopyOfAStoreSendsAJobThatAnotherHasCalledNeverSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		stale, w := c.start(func() int { return 1 })
		if w.Refresh(t.Context()) != nil {
			t.Fatal("it has not heard the parties")
		}
		c.want("never_signed", cancel(c.gatewayAt(0)))
		if c.want("retry", sign(stale)); c.stores[1].row.ID == "" || len(c.signatures) > 0 {
			t.Errorf("the copy has ID %q, and the parties have signed %d", c.stores[1].row.ID, len(c.signatures))
		}
	})
}

func TestAStaleCopyDoesNotSayThatASignedJobIsUnfinished(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCopies(t, 0)
			sound := c.gatewayAt(0)
			c.doubts = 1
			c.want("retry", sign(sound))
			time.Sleep(time.Minute)
			c.copy()
			stale, w := c.start(func() int { return 1 })
			if c.locked(func() { c.doubts = 0 }); w.Refresh(t.Context()) != nil {
				t.Fatal("it has not heard the parties")
			}
			c.want("signed", sign(sound))
			c.locked(func() { c.frozen = frozen })
			if no := lookUp(stale).Refusal; no.Code != service.Retry || no.Unfinished {
				t.Errorf("it got %+v", *no)
			}
		})
	}
}

func TestAPartyThatMakesUpAMarkStopsNoStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		for p := range c.lists {
			c.lists[p].add(mark.NewKey("theirs").Sign(mark.Mark{Number: 1}, nil))
		}
		c.want("signed", sign(c.gatewayAt(0)))
	})
}

func TestThePartiesDropTheMarksOfGatewaysThatHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		for range 100 {
			g := c.gatewayAt(0)
			c.want("signed", sign(g))
			c.want("id_conflict", signAnother(g))
		}
		c.locked(func() {
			if longest := slices.MaxFunc(c.lists[:], func(a, b list) int { return len(a) - len(b) }); len(longest) > 2*mark.MaxFound {
				t.Errorf("a party has %d marks", len(longest))
			}
		})
	})
}

// overflowing is parties that fail every poll while any has too many marks.
type overflowing struct{ *copies }

func (o overflowing) ShowMarks(ctx context.Context, g *marking.Gateway, marks []mark.Signed, listen func() marking.Ear) error {
	err := o.copies.ShowMarks(ctx, g, marks, listen)
	o.locked(func() {
		if slices.ContainsFunc(o.lists[:], func(l list) bool { return len(l) >= 240 }) {
			err = &service.Refusal{Code: service.Retry}
		}
	})
	return err
}

func TestJobsGoOnAfterThePartiesListsHaveOverflowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		for writer := range byte(250) {
			old := mark.NewKey("ours").Sign(mark.Mark{Writer: mark.Writer{0, writer}, Number: 1}, nil)
			for p := range c.lists {
				c.lists[p].add(old)
			}
			c.stores[0].marks[old.Writer] = 1
		}
		r := &run{copies: c, Witness: witness.New("ours", overflowing{c}), at: func() int { return 0 }, slot: make(chan mark.Mark, 1)}
		r.slot <- mark.Mark{Writer: mark.Writer{1}}
		g := jobs.New(r, "ours", c)
		for range 30 {
			sign(g)
		}
		c.want("signed", sign(g))
	})
}

func show(t *testing.T, w *witness.Witness) error {
	_, err := w.Show(t.Context())
	return err
}

func TestAPollIsSettledByOneTransactionThatFindsAllItsMarks(t *testing.T) {
	own, earlier, later := mark.Mark{Writer: mark.Writer{1}, Number: 2}, mark.Mark{Writer: mark.Writer{2}, Number: 2}, mark.Mark{Writer: mark.Writer{3}, Number: 2}
	behind := func(m mark.Mark) mark.Mark { return mark.Mark{Writer: m.Writer, Number: 1} }
	for _, duringPoll := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newCopies(t, 0)
			w := witness.New("ours", c)
			list := func(m mark.Mark) {
				for p := range c.lists {
					c.lists[p].add(mark.NewKey("ours").Sign(m, nil))
				}
			}
			list(earlier)
			for range 20 { // until every party has told it
				w.Confirmed(behind(own), nil)
				_ = show(t, w)
			}
			list(later)
			if w.Confirmed(own, nil); duringPoll {
				w.Found([]mark.Mark{own, earlier, later})
			}
			found, err := w.Show(t.Context())
			for _, marks := range [][]mark.Mark{{behind(own), earlier, later}, {own, behind(earlier), later}, {own, earlier, behind(later)}, {own, earlier, later}} {
				if isClosed(found) != duringPoll || err != nil {
					t.Fatalf("before %v, it is settled: %v, %v", marks, !duringPoll, err)
				}
				w.Found(marks)
			}
			if !isClosed(found) || w.Crowd() != 1 {
				t.Errorf("it is not settled, or the crowd is %d", w.Crowd())
			}
		})
	}
}

// paced is parties whose next batch is always a second away, and whose polls take a time.
type paced struct{ trip time.Duration }

func (p paced) Outlook() service.Outlook { return service.Outlook{Floor: 2 * p.trip} }

func (paced) Pace() (_, _ time.Duration) { return time.Second, time.Second }

func (p paced) ShowMarks(context.Context, *marking.Gateway, []mark.Signed, func() marking.Ear) error {
	time.Sleep(p.trip)
	return nil
}

func TestAPollToDistantPartiesWaitsForNoBatch(t *testing.T) {
	for trip, want := range map[time.Duration]time.Duration{time.Millisecond: time.Second, 70 * time.Millisecond: 0} {
		synctest.Test(t, func(t *testing.T) {
			w, began := witness.New("ours", paced{trip}), time.Now()
			w.Confirmed(mark.Mark{Number: 1}, nil)
			if err := show(t, w); err != nil || time.Since(began) != want+trip {
				t.Errorf("with a trip of %v, it took %v: %v", trip, time.Since(began), err)
			}
		})
	}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// found is a store whose polls are settled by other transactions, and which would fail another.
type found struct{ *world }

func (found) Verify(ctx context.Context, _ string) error {
	<-ctx.Done()
	return ctx.Err()
}

func (found) Show(context.Context) (<-chan struct{}, error) {
	settled := make(chan struct{})
	time.AfterFunc(10*time.Millisecond, func() { close(settled) })
	return settled, nil
}

func TestAJobWaitsForNoLookOnceItsMarksAreFound(t *testing.T) {
	inWorld(t, func(w *world, _ *jobs.Gateway) { w.want("signed", sign(jobs.New(found{w}, "ours", w))) })
}

func TestAMarkThatIsHeardDuringATransactionIsStillRequired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		ours, theirs, later := witness.New("ours", c), witness.New("ours", c), mark.Mark{Writer: mark.Writer{2}, Number: 2}
		hear := func(m mark.Mark) {
			theirs.Confirmed(m, nil)
			time.Sleep(time.Minute)
			if err := errors.Join(show(t, theirs), ours.Refresh(t.Context())); err != nil {
				t.Fatal(err)
			}
		}
		hear(mark.Mark{Writer: later.Writer, Number: 1})
		had := ours.Required()
		hear(later)
		if ours.Confirmed(mark.Mark{Writer: mark.Writer{1}, Number: 1}, had); !slices.Contains(ours.Required(), later) {
			t.Errorf("it requires only %v", ours.Required())
		}
	})
}

// unwitnessed is a store whose polls fail.
type unwitnessed struct{ *world }

func (unwitnessed) Show(context.Context) (<-chan struct{}, error) {
	return nil, errors.New("too few parties answered")
}

func TestAJobGetsNoAnswerWhileThePartiesWitnessNothing(t *testing.T) {
	for _, first := range []func(*jobs.Gateway) jobs.Result{sign, cancel} {
		inWorld(t, func(w *world, _ *jobs.Gateway) {
			g := jobs.New(unwitnessed{w}, "ours", w)
			for _, call := range []func(*jobs.Gateway) jobs.Result{lookUp, first, signAnother, cancel, lookUp} {
				w.want("retry", call(g))
			}
		})
	}
}

func TestAPollServesOnlyTheTransactionsBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCopies(t, 0)
		w, later := witness.New("ours", c), mark.Mark{Number: 2}
		w.Confirmed(mark.Mark{Number: 1}, nil)
		go func() { _ = show(t, w) }()
		synctest.Wait()
		w.Confirmed(later, nil)
		err := show(t, w)
		c.locked(func() {
			if holders := slices.DeleteFunc(slices.Clone(c.lists[:]), func(l list) bool { return !l.has(later) }); len(holders) != 4 || err != nil {
				t.Errorf("%d parties have the later mark: %v", len(holders), err)
			}
		})
	})
}
