package jobs_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// The job's key has the secret 1.
var payout = jobs.Request{Name: "payout", Content: job.Content{Key: ident.Key(edwards25519.NewGeneratorPoint().Bytes()), Message: []byte("pay 5")}}

// world is one job's store and parties, on virtual time. The parties are as bad as clones can
// make them: they sign an ID anew each time. Only their never_signed is always true.
type world struct {
	*testing.T
	mu        sync.Mutex
	random    *rand.Rand
	faults    float64 // the chance of each
	cell      ident.Cell
	trip      time.Duration                        // to the parties and back
	refuses   func(*service.Call) *service.Refusal // if set, it is asked first
	revoked   bool
	disabled  bool      // every key is
	frozen    bool      // likewise
	approver  bool      // a policy names one
	downSince time.Time // of cell 0, unless zero
	stampless bool      // too few parties can sign
	questions int
	row       store.Row
	stored    map[string]bool // the IDs that the row has had
	signed    map[string]bool
	cancelled map[string]bool
}

func newWorld(t *testing.T, seed uint64) *world {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the rounds that outlast their calls
	return &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), stored: map[string]bool{}, signed: map[string]bool{}, cancelled: map[string]bool{}}
}

func (w *world) gateway() *jobs.Gateway { return jobs.New(w, "ours", w) }

func (w *world) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *world) fault() bool { return w.random.Float64() < w.faults }

func (w *world) travel() {
	var wait time.Duration
	w.locked(func() {
		wait = time.Duration(1 + w.random.IntN(20_000_000))
		if w.fault() {
			wait *= 20
		}
	})
	time.Sleep(wait)
}

func (w *world) Space(string) string { return "" }

func (w *world) Failing() error { return nil }

func (w *world) List(context.Context, string, store.Span) (store.Page, error) {
	return store.Page{Jobs: []store.Position{{Name: payout.Name}}}, nil
}

func (w *world) Verify(context.Context, string) error { return nil }

func (w *world) Refresh(context.Context) error { return nil }

func (w *world) Show(context.Context) (_ <-chan struct{}, err error) {
	var trip time.Duration
	w.locked(func() { trip = w.trip })
	time.Sleep(trip)
	w.travel()
	w.locked(func() {
		if w.fault() {
			err = errors.New("too few parties answered")
		}
	})
	return nil, err
}

func (w *world) Swap(_ context.Context, _ string, writes []store.Write) (rows []store.Row, err error) {
	w.travel()
	defer w.travel()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.fault() {
		return nil, errors.New("the commit was lost")
	}
	if write := writes[0]; write.Next.ID != "" && (w.row.ID == "" || w.row.Yields(write.Was)) {
		w.row = write.Next
		w.stored[w.row.ID] = true
	}
	if w.fault() {
		return nil, errors.New("the commit's reply was lost")
	}
	return slices.Repeat([]store.Row{w.row}, len(writes)), nil
}

func (w *world) Stamp() (stamp ident.Stamp, open bool) {
	w.locked(func() { stamp.Cell, open = w.cell, !w.stampless })
	return stamp, open
}

func (w *world) Floor() time.Duration { return 0 }

func (w *world) Outage(cell ident.Cell) (outage time.Duration) {
	w.locked(func() {
		if cell == 0 && !w.downSince.IsZero() {
			outage = time.Since(w.downSince)
		}
	})
	return outage
}

// setDown fails cell 0, or brings it back.
func (w *world) setDown(down bool) {
	w.refuse(service.Refusal{Code: service.Retry}, func(call *service.Call) bool { return down && call.ID.Stamp.Cell == 0 })
	w.locked(func() {
		if w.downSince = (time.Time{}); down {
			w.downSince = time.Now()
		}
	})
}

func (w *world) FindAll(_ context.Context, r service.FindKeys) (found []service.Finding, err error) {
	time.Sleep(w.trip)
	w.travel()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.questions++
	if w.revoked {
		return nil, &service.Refusal{Code: service.Denied}
	}
	found = make([]service.Finding, r.Len())
	for i, key := range r.Readable {
		switch found[i].Supervised = w.approver; {
		case key.ID != payout.Key:
			found[i].Refusal = &service.Refusal{Code: service.Retry} // as for an unknown key, while a cell is down
		case w.disabled:
			found[i].Refusal = &service.Refusal{Code: service.Denied}
		case w.frozen:
			found[i].Unsignable = &service.Refusal{Code: service.Denied}
		}
	}
	return found, nil
}

func (w *world) Submit(calls []*service.Call) {
	for _, call := range calls {
		go func() {
			time.Sleep(w.trip)
			w.travel()
			w.locked(func() { call.Refusal = w.decide(call) })
			w.travel()
			call.Caller.Answer(call)
		}()
	}
}

func (w *world) decide(call *service.Call) *service.Refusal {
	id := call.ID.String()
	if !w.stored[id] {
		w.Errorf("%s was sent before it was stored", id)
	}
	switch {
	case w.refuses != nil && w.refuses(call) != nil:
		return w.refuses(call)
	case w.fault():
		return &service.Refusal{Code: service.Retry, InDoubt: w.random.IntN(3) > 0}
	case w.fault():
		return &service.Refusal{Code: service.OutcomeUnknown}
	case call.Op == service.Cancel && !w.signed[id]:
		w.cancelled[id] = true
		return &service.Refusal{Code: service.NeverSigned}
	case w.cancelled[id]:
		return &service.Refusal{Code: service.Cancelled}
	}
	w.signed[id] = true
	if w.fault() {
		return &service.Refusal{Code: service.Retry, InDoubt: true}
	}
	w.signAnew(call)
	return nil
}

func (w *world) signAnew(call *service.Call) {
	nonce := scalarOf(fmt.Append(nil, w.random.Uint64()))
	r := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	challenge := scalarOf(slices.Concat(r, call.Key[:], call.Message))
	call.Signature = [64]byte(append(r, nonce.Add(nonce, challenge).Bytes()...))
}

func scalarOf(text []byte) *edwards25519.Scalar {
	digest := sha512.Sum512(text)
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // it fails only for another length
	return scalar
}

// ledger holds all that callers were told against rule 34.
type ledger struct {
	*world
	signature []byte
	outcome   job.Outcome // of a cancel
	refused   bool        // as cancelled
}

// note reports whether the result is final.
func (l *ledger) note(r jobs.Result) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch no := r.Refusal; {
	case no != nil && (no.Code == service.Retry && !no.InDoubt || no.Code == service.NotFound):
		return false
	case no != nil && no.Code == service.Cancelled:
		l.refused = true
	case no != nil:
		l.Errorf("a caller got %+v", *no)
	case l.outcome != "" && (l.outcome != r.Outcome || !slices.Equal(l.signature, r.Signature)):
		l.Errorf("the job was %s with %x, and then %s with %x", l.outcome, l.signature, r.Outcome, r.Signature)
	case r.Outcome == job.Signed && (!slices.Equal(r.Signature, l.row.End) || !ed25519.Verify(payout.Key[:], payout.Message, r.Signature)):
		l.Error("a caller got a signature that is not stored, or not valid")
	default:
		l.outcome = r.Outcome
		l.signature = r.Signature
	}
	return true
}

func (l *ledger) persist(call func(*jobs.Gateway) jobs.Result) {
	g := l.gateway()
	for range 500 {
		l.travel()
		began := time.Now()
		result := call(g)
		if took := time.Since(began); took > time.Second {
			l.Errorf("an answer took %v", took)
		}
		if l.note(result) {
			return
		}
	}
	l.Error("the job never ended")
}

func sign(g *jobs.Gateway) jobs.Result   { return g.Sign(time.Now(), []jobs.Request{payout})[0] }
func cancel(g *jobs.Gateway) jobs.Result { return g.Cancel(time.Now(), payout) }

func lookUp(g *jobs.Gateway) jobs.Result {
	result, _ := g.Lookup(time.Now(), payout.Name, nil)
	return result
}

func TestAJobHasOneOutcomeWhateverFails(t *testing.T) {
	outcomes := map[job.Outcome]int{}
	for seed := uint64(0); seed < 3000 && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			l := &ledger{world: newWorld(t, seed)}
			l.faults = []float64{0, 0.1, 0.3}[seed%3]
			calls := []func(*jobs.Gateway) jobs.Result{sign, sign, sign, lookUp, cancel, cancel}
			var callers sync.WaitGroup
			for _, call := range calls[:4+seed/3%3] {
				callers.Go(func() { l.persist(call) })
				synctest.Wait()
				l.travel()
			}
			callers.Wait()
			time.Sleep(time.Minute)
			l.persist(cancel)
			if l.outcome == job.NeverSigned && len(l.signed) > 0 || l.outcome == job.Signed && l.refused || t.Failed() {
				t.Errorf("seed %d: the job is %s, %d of its IDs were signed, and a caller was told that it is cancelled: %v", seed, l.outcome, len(l.signed), l.refused)
			}
			outcomes[l.outcome]++
		})
	}
	if min(outcomes[job.Signed], outcomes[job.NeverSigned], outcomes[job.Withdrawn]) < 50 || len(outcomes) != 3 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}

func inWorld(t *testing.T, test func(*world, *jobs.Gateway)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		test(w, w.gateway())
	})
}

// want takes an outcome or a refusal's code.
func (w *world) want(want string, r jobs.Result) {
	w.Helper()
	got := string(r.Outcome)
	if r.Refusal != nil {
		got = string(r.Refusal.Code)
	}
	if got != want {
		w.Fatalf("want %s, got %s: %v", want, got, r.Refusal)
	}
}

func (w *world) refuse(no service.Refusal, when func(*service.Call) bool) {
	w.locked(func() {
		w.refuses = func(call *service.Call) *service.Refusal {
			if when(call) {
				return &no
			}
			return nil
		}
	})
}

func always(*service.Call) bool { return true }

// begin leaves the job with an ID that no party has signed, and returns that.
func (w *world) begin(g *jobs.Gateway) (id string) {
	w.refuse(service.Refusal{Code: service.Retry}, always)
	w.want("retry", sign(g))
	w.locked(func() {
		w.refuses = nil
		id = w.row.ID
	})
	return id
}

func TestACancelClosesTheJobToNewIDsAndEndsWithThePartiesSignature(t *testing.T) {
	for outcome, signed := range map[string]bool{"signed": true, "never_signed": false} {
		inWorld(t, func(w *world, g *jobs.Gateway) {
			w.signed[w.begin(g)] = signed
			w.refuse(service.Refusal{Code: service.Retry}, func(call *service.Call) bool { return call.Op == service.Cancel })
			for _, call := range []func(*jobs.Gateway) jobs.Result{cancel, sign, lookUp} {
				w.want("retry", call(g))
			}
			w.refuses = nil
			w.want(map[bool]string{true: "signed", false: "cancelled"}[signed], sign(g))
			w.want(outcome, cancel(g))
		})
	}
}

func TestAJobThatMayHaveAnApprovalIsOnlyWithdrawn(t *testing.T) {
	for _, finish := range []func(*jobs.Gateway) jobs.Result{nil, cancel, sign} {
		inWorld(t, func(w *world, g *jobs.Gateway) {
			if w.approver = true; finish != nil {
				w.begin(g)
				w.refuse(service.Refusal{Code: service.Retry}, always)
				w.want("retry", cancel(g))
				w.refuses = nil
				finish(g)
				w.approver = false
			}
			w.want("withdrawn", cancel(g))
		})
	}
}

func TestJobsThatFinishOthersCancelsShareOneQuestion(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.begin(g)
		w.row.ID = strings.Replace(w.row.ID, ".", "$", 1)
		w.trip = 100 * time.Millisecond
		for _, result := range g.Sign(time.Now(), slices.Repeat([]jobs.Request{payout}, 40)) {
			w.want("cancelled", result)
		}
	})
}

func TestAFinishedJobNeedsNoStamp(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.stampless = true
		if w.want("retry", sign(g)); w.row.ID != "" {
			t.Errorf("the job has ID %q", w.row.ID)
		}
		w.stampless = false
		w.want("signed", sign(g))
		w.stampless = true
		w.want("signed", sign(g))
		w.want("id_conflict", signAnother(g))
	})
}

func TestAJobThatAnEarlierReleaseClosedGivesNoSignature(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.signed[w.begin(g)] = true
		w.row.ID = strings.Replace(w.row.ID, ".", "#", 1)
		w.want("cancelled", sign(g))
		w.want("cancelled", lookUp(g))
		w.want("withdrawn", cancel(g))
	})
}

func TestACancelEndsThoughACallHasTimeForOnlyOneTrip(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.trip = 700 * time.Millisecond
		w.want("retry", cancel(g))
		w.want("never_signed", cancel(g))
		w.want("cancelled", lookUp(g))
	})
}

func TestOneCallReplacesAnIDThatCannotBeSigned(t *testing.T) {
	for _, no := range []service.Refusal{{Code: service.Retry, InDoubt: true}, {Code: service.OutcomeUnknown}, {Code: service.Cancelled}, {Code: service.Conflict}} {
		inWorld(t, func(w *world, g *jobs.Gateway) {
			first := w.begin(g)
			w.refuse(no, func(call *service.Call) bool { return call.ID.String() == first })
			w.want("signed", sign(g))
		})
	}
}

func TestAJobWhoseKeyIsInDoubtKeepsItsID(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		first := w.begin(g)
		w.refuse(service.Refusal{Code: service.Retry, InDoubt: true, OfKey: true}, func(call *service.Call) bool { return call.ID.Stamp.Cell == 0 })
		time.Sleep(time.Minute)
		if w.want("retry", sign(g)); w.row.ID != first {
			t.Error("the job went through other IDs, which could fare no better")
		}
		w.cell = 1 // which has the key
		w.want("signed", sign(g))
	})
}

func TestAJobLeavesACellThatIsDown(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		first := w.begin(g)
		w.refuse(service.Refusal{Code: service.Retry}, func(call *service.Call) bool { return call.ID.Stamp.Cell == 0 })
		time.Sleep(time.Minute)
		w.want("retry", sign(g))
		if w.row.ID != first {
			t.Error("the job gave up its ID with no other cell to go to")
		}
		w.cell = 1
		w.want("signed", sign(g))
	})
}

func TestAJobLeavesADeadCellAtOnceAndABusyOneLater(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		first := w.begin(g)
		w.refuse(service.Refusal{Code: service.Retry}, func(call *service.Call) bool { return call.ID.Stamp.Cell == 0 })
		w.cell = 1
		if w.want("retry", sign(g)); w.row.ID != first {
			t.Error("the job gave up its ID for one retry from a cell that can sign")
		}
		w.setDown(true)
		w.want("signed", sign(g))
	})
}

func TestAJobLeavesAnEpochThatDeniesWhatTheNewestAllows(t *testing.T) {
	for outcome, call := range map[string]func(*jobs.Gateway) jobs.Result{"signed": sign, "withdrawn": cancel} {
		inWorld(t, func(w *world, g *jobs.Gateway) {
			first := w.begin(g)
			w.refuse(service.Refusal{Code: service.Denied}, func(call *service.Call) bool { return call.ID.Stamp.Cell == 0 })
			w.cell, w.disabled = 1, true
			if w.want("denied", call(g)); w.row.ID != first {
				t.Error("the job gave up its ID, though every epoch denies it")
			}
			w.locked(func() { w.disabled = false })
			w.want(outcome, call(g))
		})
	}
}

func TestACancelEndsWithoutACellThatStaysDown(t *testing.T) {
	for outcome, returns := range map[string]bool{"withdrawn": false, "never_signed": true} {
		inWorld(t, func(w *world, g *jobs.Gateway) {
			w.begin(g)
			w.refuse(service.Refusal{Code: service.UnknownKey}, always) // which shows that the cell is up
			w.want("unknown_key", sign(g))
			time.Sleep(time.Minute)
			w.setDown(true)
			w.cell = 1
			w.want("retry", cancel(g))
			if time.Sleep(3 * time.Second); returns {
				w.setDown(false)
			}
			w.want(outcome, cancel(g))
		})
	}
}

func TestAnOutageThatHasEndedCostsNoLaterCancelItsProof(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.begin(g)
		w.cell = 1
		for range 2 {
			w.setDown(true)
			w.want("retry", cancel(g))
			w.setDown(false)
			time.Sleep(time.Hour)
		}
		w.want("never_signed", cancel(g))
	})
}

func TestAJobEndsThoughACallHasTimeForOnlyOneTrip(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		inWorld(t, func(w *world, g *jobs.Gateway) {
			w.trip = 700 * time.Millisecond
			for range 3 {
				sign(g)
				time.Sleep(pause)
			}
			w.want("signed", sign(g))
			time.Sleep(time.Minute)
			w.want("signed", cancel(g))
			w.locked(func() { w.revoked, w.trip = true, w.trip/2 })
			w.want("denied", sign(g))
		})
	}
}

func TestAListingEndsThoughACallHasTimeForOnlyOneTrip(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.want("signed", sign(g))
		time.Sleep(time.Minute)
		w.trip = 700 * time.Millisecond
		if listed, _, no := g.List(time.Now(), store.Span{}); len(listed) != 1 || listed[0].Row == nil {
			t.Errorf("got %v and %v", listed, no)
		}
	})
}

func TestARefusedJobEndsThoughACallHasTimeForOnlyOneTrip(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.trip, w.disabled = 700*time.Millisecond, true
		w.refuse(service.Refusal{Code: service.Denied}, always)
		w.want("denied", sign(g))
		if time.Sleep(time.Minute); len(w.stored) != 1 {
			t.Errorf("%d IDs were stored", len(w.stored))
		}
	})
}

func TestALookupWritesAndSignsNothing(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.want("not_found", lookUp(g))
		w.begin(g)
		w.want("retry", lookUp(g))
		if len(w.stored) != 1 || len(w.signed) != 0 {
			t.Errorf("%d IDs were stored, and %d signed", len(w.stored), len(w.signed))
		}
	})
}

func TestALookupSaysThatNobodyIsFinishingAJob(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		looksUpAs := func(code string, unfinished bool) {
			t.Helper()
			result := lookUp(g)
			if w.want(code, result); result.Refusal.Unfinished != unfinished {
				t.Errorf("it got %+v", *result.Refusal)
			}
		}
		w.begin(g)
		looksUpAs("retry", false)
		w.frozen = true
		looksUpAs("denied", true)
		time.Sleep(2 * time.Second)
		w.frozen = false
		looksUpAs("retry", true)
		w.disabled = true
		looksUpAs("denied", false)
	})
}

func TestAFreezeStopsOnlyRequestsToSign(t *testing.T) {
	for _, idle := range []time.Duration{0, time.Minute} {
		inWorld(t, func(w *world, g *jobs.Gateway) {
			w.want("signed", sign(g))
			time.Sleep(idle)
			w.frozen = true
			w.want("denied", sign(g))
			w.want("signed", lookUp(g))
			w.want("signed", cancel(g))
		})
	}
}

func TestAnIdleGatewayDeniesAJobThoughNoKeyCanBeCalledUnknown(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.disabled = true
		w.refuse(service.Refusal{Code: service.Denied}, always)
		if w.want("denied", sign(g)); w.row.ID == "" || w.questions != 1 {
			t.Errorf("after %d questions the job has ID %q", w.questions, w.row.ID)
		}
	})
}

func TestARevokedClientLearnsAndClosesNothing(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.revoked = true
		w.want("denied", lookUp(g))
		w.want("denied", cancel(g))
		w.revoked = false
		w.begin(g)
		w.revoked = true
		w.want("denied", cancel(g))
		w.revoked, w.disabled = false, true
		w.want("denied", cancel(g))
		w.disabled = false
		w.want("signed", sign(g))
		w.want("signed", sign(g))
		w.revoked = true
		for _, call := range []func(*jobs.Gateway) jobs.Result{sign, lookUp, cancel} {
			w.want("denied", call(g))
		}
		w.want("denied", g.Sign(time.Now(), []jobs.Request{{Name: payout.Name}})[0])
	})
}

func TestADamagedSignatureIsNotGiven(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		w.want("signed", sign(g))
		w.row.End[0]++
		w.want("retry", sign(g))
		w.want("retry", cancel(g))
	})
}

func TestARevokedClientBindsNoName(t *testing.T) {
	for name, before := range map[string]func(*world, *jobs.Gateway){
		"at a new gateway": func(*world, *jobs.Gateway) {},
		"a second after its last signature": func(w *world, g *jobs.Gateway) {
			w.want("signed", sign(g))
			time.Sleep(time.Second)
		},
		"once it has been denied": func(w *world, g *jobs.Gateway) {
			w.begin(g)
			w.refuse(service.Refusal{Code: service.Denied}, always)
			w.want("denied", sign(g))
		},
	} {
		inWorld(t, func(w *world, g *jobs.Gateway) {
			before(w, g)
			w.row = store.Row{}
			w.revoked = true
			for _, result := range g.Sign(time.Now(), []jobs.Request{payout, payout}) {
				w.want("denied", result)
			}
			if w.row.ID != "" {
				t.Errorf("it bound a name %s", name)
			}
		})
	}
}

func TestABusyGatewayAsksNoQuestionForANewJob(t *testing.T) {
	inWorld(t, func(w *world, g *jobs.Gateway) {
		for range 100 {
			w.want("signed", sign(g))
			w.row = store.Row{}
		}
		if w.questions != 1 {
			t.Errorf("it asked %d", w.questions)
		}
	})
}
