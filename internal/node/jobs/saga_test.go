package jobs_test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/caller/job"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/node/jobs/witness"
	"keelway.example/oncesig/internal/protocol/service"
)

var sagas = flag.Int("sagas", 100, "how many seeds of faults to put a job store through")

const sagaJobs, sqlitePage = 4, 4096

// saga puts real gateways, witnesses and files through a seeded order of faults, on virtual time. The parties are
// a model, which keeps marks as rule 40 says. Each gateway shows its marks only when a call needs that.
type saga struct {
	*copies
	plan     *rand.Rand
	id       string
	files    [2]string
	gateways [2]*jobs.Gateway
	steps    []string

	// The rest is guarded by the world's lock.
	versions  [][]byte // of the first file, after each transaction
	expired   map[string]bool
	oldEpoch  service.Code // what cell 0 says once it has a successor
	era       int          // the losses that have been accepted, each of which ends the names so far
	suspect   bool         // the store may have lost jobs, or has a copy in use
	damaged   bool
	outcomes  map[string]string
	prunedAll bool
}

type sagaStore struct {
	*store.Store
	*witness.Witness
	saga *saga
}

func (s sagaStore) Swap(ctx context.Context, namespace string, writes []store.Write) ([]store.Row, error) {
	s.saga.travel()
	defer s.saga.travel()
	rows, err := s.Store.Swap(ctx, namespace, writes)
	s.saga.locked(func() { s.saga.versions = append(s.saga.versions, s.saga.read(0)) })
	return rows, err
}

func (s *saga) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *saga) config(file int) config.Jobs { return config.Jobs{ID: s.id, File: s.files[file]} }

func (s *saga) read(file int) []byte {
	whole, _ := os.ReadFile(s.files[file]) // a fault that gets none changes nothing
	return whole
}

func (s *saga) startAt(file int) *jobs.Gateway {
	w := witness.New(s.id, s.copies)
	opened, err := store.Open(s.config(file), w, nil)
	s.must(err)
	_ = w.Refresh(s.Context()) // as its first heartbeat does
	return jobs.New(sagaStore{opened, w, s}, "ours", s)
}

// Submit has cell 0 down, or replaced by a successor, or else goes to parties that may have forgotten an ID.
func (s *saga) Submit(calls []*service.Call) {
	for _, call := range calls {
		var code service.Code
		s.locked(func() {
			switch {
			case call.ID.Stamp.Cell != s.cell:
				code = cmp.Or(s.oldEpoch, service.Retry)
			case s.expired[call.ID.String()]:
				code = service.OutcomeUnknown
			case s.frozen && call.Op == service.Sign:
				code = service.Denied
			}
		})
		if code == "" {
			s.copies.Submit([]*service.Call{call})
		} else {
			call.Refusal = &service.Refusal{Code: code}
			call.Caller.Answer(call)
		}
	}
}

func (s *saga) fails(kind, format string, args ...any) {
	s.Errorf("%s: %s, after: %s", kind, fmt.Sprintf(format, args...), strings.Join(s.steps, ", "))
}

func (s *saga) request(n int) jobs.Request {
	r := payout
	r.Name = fmt.Sprintf("%d-payout-%d", n, s.era)
	return r
}

// judge holds an answer against those that were given before its call. It reports whether the job has ended.
func (s *saga) judge(name string, known string, r jobs.Result) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	outcome := fmt.Sprintf("%.4x", r.Signature)
	if no := r.Refusal; no != nil {
		switch {
		case known != "" && (no.Unfinished || no.Code == service.NotFound):
			s.fails("an ended job is called unfinished", "%s got %v", name, no)
		case no.Code == service.Denied && !s.frozen:
			s.fails("a job is denied for no cause", "%s", name)
		case no.Code == service.OutcomeUnknown && !s.prunedAll:
			s.fails("a job is in doubt", "%s", name)
		}
		if no.Code != service.Cancelled {
			return no.Code == service.OutcomeUnknown
		}
	}
	if outcome = cmp.Or(outcome, "cancelled"); cmp.Or(s.outcomes[name], outcome) != outcome {
		s.fails("a job has two outcomes", "%s was %s, and is %s", name, s.outcomes[name], outcome)
	}
	s.outcomes[name] = outcome
	return true
}

func (s *saga) known(name string) (outcome string) {
	s.locked(func() { outcome = s.outcomes[name] })
	return outcome
}

// call signs, cancels or looks up.
func (s *saga) call(g *jobs.Gateway, how, n int) bool {
	r := s.request(n)
	known := s.known(r.Name)
	switch how {
	case 0:
		return s.judge(r.Name, known, g.Sign(time.Now(), []jobs.Request{r})[0])
	case 1:
		return s.judge(r.Name, known, g.Cancel(time.Now(), r))
	}
	result, _ := g.Lookup(time.Now(), r.Name, nil)
	return s.judge(r.Name, known, result)
}

// ends gives a job two calls, since one may not have time to replace its ID.
func (s *saga) ends(n int) bool {
	for range 2 {
		if s.call(s.gateways[0], 0, n) {
			return true
		}
	}
	return false
}

func (s *saga) lookUpAll() {
	for n := range sagaJobs {
		s.call(s.gateways[1], 2, n)
	}
}

func (s *saga) list() {
	listed, _, no := s.gateways[s.plan.IntN(2)].List(time.Now(), store.Span{Until: store.EndOfTime, Limit: 1000})
	for n := range sagaJobs {
		name := s.request(n).Name
		if no == nil && !s.prunedAll && s.known(name) != "" && !slices.ContainsFunc(listed, func(l jobs.Listed) bool { return l.Name == name }) {
			s.fails("a listing lacks a job", "%s", name)
		}
	}
}

// put replaces a file once the rounds that outlast their calls have ended.
func (s *saga) put(file int, whole func() []byte) {
	time.Sleep(5 * time.Second)
	s.must(os.WriteFile(s.files[file], whole(), 0o600))
	_ = os.Remove(s.files[file] + "-journal") // it may have none
}

// goBack may leave the backup with the pages of one later commit, as that one's journal would.
func (s *saga) goBack(commits int, withJournal bool) {
	s.put(0, func() (backup []byte) {
		s.locked(func() { backup, s.suspect = bytes.Clone(s.versions[max(len(s.versions)-1-commits, 0)]), true })
		if !withJournal {
			return backup
		}
		before := s.read(0)
		_ = store.Check(s.Context(), s.config(0)) // if that commits nothing, no page differs
		for at, after := 0, s.read(0); at < min(len(backup), len(before)); at += sqlitePage {
			if page := before[at : at+sqlitePage]; !bytes.Equal(page, after[at:at+sqlitePage]) {
				copy(backup[at:], page)
			}
		}
		return backup
	})
	s.gateways = [2]*jobs.Gateway{s.startAt(0), s.startAt(0)}
}

func (s *saga) expire() {
	s.locked(func() {
		for id := range s.signatures {
			s.expired[id] = true
		}
	})
}

func (s *saga) leaveCell(says service.Code) {
	s.locked(func() { s.cell, s.oldEpoch, s.downSince = 1, says, time.Now().Add(-time.Minute) })
}

var sagaSteps = []struct {
	name   string
	weight int
	do     func(*saga)
}{
	{"sign", 5, func(s *saga) { s.call(s.gateways[0], 0, s.plan.IntN(sagaJobs)) }},
	{"two calls race", 3, func(s *saga) {
		var calls sync.WaitGroup
		n := s.plan.IntN(sagaJobs)
		for _, g := range s.gateways {
			how := s.plan.IntN(3)
			calls.Go(func() { s.call(g, how, n) })
		}
		calls.Wait()
	}},
	{"a job is left unfinished", 3, func(s *saga) {
		s.locked(func() { s.doubts = 1 })
		s.call(s.gateways[0], 0, s.plan.IntN(sagaJobs))
		time.Sleep(5 * time.Second)
		s.locked(func() { s.doubts = 0 })
	}},
	{"look up", 1, (*saga).lookUpAll},
	{"list", 1, (*saga).list},
	{"a gateway restarts", 1, func(s *saga) { s.gateways[0] = s.startAt(0) }},
	{"the IDs expire", 2, (*saga).expire},
	{"the last commit is lost", 2, func(s *saga) { s.goBack(1, false) }},
	{"a restore", 1, func(s *saga) { s.goBack(2+s.plan.IntN(8), false) }},
	{"a restore meets a journal", 1, func(s *saga) { s.goBack(1+s.plan.IntN(8), true) }},
	{"a gateway goes to a copy", 2, func(s *saga) {
		s.put(1, func() []byte { return s.read(0) })
		s.gateways[1], s.suspect = s.startAt(1), true
		n, freezes := s.plan.IntN(sagaJobs), s.plan.IntN(2) == 0
		s.call(s.gateways[0], 0, n)
		s.locked(func() { s.frozen = freezes })
		s.call(s.gateways[1], 2, n)
		s.locked(func() { s.frozen = false })
	}},
	{"a job is damaged", 1, func(s *saga) {
		name := s.request(1 + s.plan.IntN(sagaJobs-1)).Name
		s.put(0, func() []byte { return bytes.ReplaceAll(s.read(0), []byte(name+"\xffjob"), []byte(name+"\xffjoB")) })
		s.damaged = true
	}},
	{"a prune", 1, func(s *saga) {
		time.Sleep(5 * time.Second)
		s.locked(func() { s.prunedAll = true })
		_, _ = store.Prune(s.Context(), s.config(0), "ours", time.Second, false) // a damaged file refuses
	}},
	{"a cell fails", 1, func(s *saga) { s.leaveCell("") }},
	{"a successor has a new secret", 1, func(s *saga) { s.leaveCell(service.Denied) }},
	{"the old epoch retires", 1, func(s *saga) { s.leaveCell(service.OutcomeUnknown) }},
}

// sweep sends every job, alone and then in a batch, and returns how many have ended.
func (s *saga) sweep() (ended int) {
	var requests []jobs.Request
	var alone []bool
	for n := range sagaJobs {
		requests, alone = append(requests, s.request(n)), append(alone, s.ends(n))
	}
	for n, r := range s.gateways[0].Sign(time.Now(), requests) {
		if s.judge(requests[n].Name, "", r) {
			ended++
		} else if alone[n] && !s.suspect {
			s.fails("a job fails with its batch", "%s got %v", requests[n].Name, r.Refusal)
		}
	}
	return ended
}

func (s *saga) run() {
	s.gateways = [2]*jobs.Gateway{s.startAt(0), s.startAt(0)}
	var weighted []int
	for i, step := range sagaSteps {
		weighted = append(weighted, slices.Repeat([]int{i}, step.weight)...)
	}
	for range 2 {
		for range 7 {
			step := sagaSteps[weighted[s.plan.IntN(len(weighted))]]
			s.steps = append(s.steps, step.name)
			step.do(s)
		}
		if s.sweep() < sagaJobs && !s.suspect && !s.damaged {
			s.fails("a job does not end", "the store has lost nothing")
		}
		if s.list(); s.Failed() || !s.suspect && !s.damaged {
			continue
		}
		time.Sleep(5 * time.Second)
		s.must(store.AcceptLoss(s.Context(), s.config(0)))
		s.locked(func() { s.era, s.suspect, s.damaged, s.versions = s.era+1, false, false, [][]byte{s.read(0)} })
		s.steps, s.gateways[1] = append(s.steps, "the loss is accepted"), s.startAt(0)
		if !s.ends(0) {
			s.fails("a job does not end", "the loss was accepted")
		}
	}
}

// sagaFile has other jobs between the saga's, so that no two of those share a page.
func sagaFile(t *testing.T) (id string, whole []byte) {
	cfg := config.Jobs{File: t.TempDir() + "/jobs.db"}
	var err error
	if cfg.ID, err = store.Create(t.Context(), cfg); err != nil {
		t.Fatal(err)
	}
	var fillers []store.Write
	for n := range (sagaJobs + 1) * 12 {
		fillers = append(fillers, store.Write{Name: fmt.Sprintf("%d-%0200d", n/12, n), Next: store.Row{State: job.State{ID: strings.Repeat("i", 200)}}})
	}
	s, _ := store.Open(cfg, nil, nil) // it reaches no file
	if _, err = s.Swap(t.Context(), "ours", fillers); err != nil {
		t.Fatal(err)
	}
	if whole, err = os.ReadFile(cfg.File); err != nil {
		t.Fatal(err)
	}
	return cfg.ID, whole
}

func TestAJobHasOneOutcomeWhateverHappensToItsFile(t *testing.T) {
	id, first := sagaFile(t)
	for seed := range uint64(*sagas) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dir, err := os.MkdirTemp("/dev/shm", "jobs") //nolint:usetesting // it must be in RAM
			if err != nil {
				dir = t.TempDir()
			}
			defer os.RemoveAll(dir)
			synctest.Test(t, func(t *testing.T) {
				s := &saga{
					copies: newCopies(t, seed), plan: rand.New(rand.NewPCG(seed, 2)), id: id, files: [2]string{dir + "/a.db", dir + "/b.db"},
					versions: [][]byte{first}, expired: map[string]bool{}, outcomes: map[string]string{},
				}
				s.put(0, func() []byte { return first })
				s.run()
			})
		})
	}
}
