package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

var private = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// fakeCluster answers as a test tells it to. Its stamp changes on every look.
type fakeCluster struct {
	// answer may spoil the right answer; if it returns false, none is sent.
	answer func(l *fakeLink, r client.Request, a *client.Answer) bool
	down   bool
	// downAtFirst means that the coordinators were down at time zero only.
	downAtFirst bool
	shared      int // connections
	api         workload.API
	paused      int  // the number of a coordinator that answers no probe
	swamped     bool // none does
	// dismisses says whether a request meets a connection that has had to make way.
	dismisses func(client.Request) bool
	closing   func() // runs as a link is closed
	adjust    func(*Config)
	begin     func(*Driver)

	mu     sync.Mutex
	stamps int
	dials  int
	dead   map[int]bool
	sentTo map[client.RequestID][]int
}

type fakeLink struct {
	*fakeCluster
	api     workload.API
	client  int
	number  int
	url     string
	answers func([]client.Answer)
	calls   chan client.Request
	closed  context.Context
	close   context.CancelFunc
	done    chan struct{}
}

type fakeClient struct {
	*fakeCluster
	from int
}

func (c fakeClient) Probe(ctx context.Context, to Coordinator) error {
	if to.Name.Number == c.paused || c.swamped {
		<-ctx.Done()
		return ctx.Err()
	}
	return nil
}

func (c fakeClient) Dial(_ context.Context, to Coordinator, answers func([]client.Answer)) (Link, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.dead[to.Name.Number] {
		return nil, errors.New("refused")
	}
	c.dials++
	l := &fakeLink{fakeCluster: c.fakeCluster, api: to.API, client: c.from, number: to.Name.Number, url: to.URL, answers: answers, calls: make(chan client.Request, 10_000), done: make(chan struct{})}
	l.closed, l.close = context.WithCancel(context.Background())
	go l.serve()
	return l, nil
}

func (l *fakeLink) serve() {
	defer close(l.done)
	for l.closed.Err() == nil {
		select {
		case <-l.closed.Done():
		case r := <-l.calls:
			a := client.Answer{Ref: r.Ref, Result: client.Result{Signature: ed25519.Sign(private, r.Message)}}
			l.mu.Lock()
			l.sentTo[r.ID] = append(l.sentTo[r.ID], l.number)
			send := l.answer == nil || l.answer(l, r, &a)
			if l.mu.Unlock(); send {
				l.answers([]client.Answer{a})
			}
		}
	}
}

func (l *fakeLink) Send(r client.Request) error {
	if l.dismisses != nil && l.dismisses(r) {
		l.close()
		return &dismissal{}
	}
	l.calls <- r
	return nil
}

func (l *fakeLink) Done() <-chan struct{} { return l.done }

func (l *fakeLink) Close() {
	if l.closing != nil {
		l.closing()
	}
	l.close()
}

func (l *fakeLink) Stamp() client.Stamp {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stamps++
	return client.Stamp(fmt.Sprint(l.stamps))
}

const (
	steady  = `"rate": [[0, 300], [0.3, 300]], "bytes": [[1, 20, 30]]`
	patient = `, "fraction": 1, "within_ms": 60000, "serve": [{"from_s": 0, "to_s": 1}, {"from_s": 0, "to_s": 1, "via": ["c1"]}]`
)

// run plays a workload on virtual time.
func (c *fakeCluster) run(t *testing.T, stream, pass string) (r *Record) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // time stops with the test, and some goroutines end on a timer
		r = c.play(t, stream, pass)
	})
	return r
}

func (c *fakeCluster) play(t *testing.T, stream, pass string) *Record {
	c.dead, c.sentTo = map[int]bool{}, map[client.RequestID][]int{}
	cfg := Config{
		Workload: parse(t, 0.6, stream, pass), Part: Part{Of: 1}, Connections: c.shared, API: c.api,
		Down: func(_ workload.Node, from, _ time.Duration) bool {
			return c.down || c.downAtFirst && from <= 0
		},
	}
	for i := range cfg.Workload.Clients() {
		cfg.Clients = append(cfg.Clients, fakeClient{c, i + 1})
	}
	for range cfg.Workload.Cluster.Keys {
		cfg.Keys = append(cfg.Keys, client.KeyID(private[ed25519.SeedSize:]))
	}
	for _, n := range workload.All().Coordinators() {
		cfg.Coordinators = append(cfg.Coordinators, Coordinator{Name: n})
	}
	if c.adjust != nil {
		c.adjust(&cfg)
	}
	d, err := Connect(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	d.sleep = time.Sleep
	if c.begin != nil {
		c.begin(d)
	}
	r := d.Run(t.Context(), time.Now())
	if r.Requests < 50 {
		t.Fatalf("only %d requests", r.Requests)
	}
	return r
}

func TestRetriesKeepTheirIDAndAim(t *testing.T) {
	c := &fakeCluster{}
	r := c.run(t, steady+`, "via": ["c1", "c2"], "retries": [{"share": 1, "after_ms": [0, 9], "to": "other"}, {"share": 1, "after_ms": [0, 9], "to": "same"}]`, patient)
	if int64(len(c.sentTo)) != r.Requests || r.Verified != 3*r.Requests || r.NewSignatures() != r.Requests || len(r.Violations) != 0 {
		t.Fatalf("%d IDs for %+v", len(c.sentTo), r)
	}
	for id, to := range c.sentTo {
		if twice := strings.Count(fmt.Sprint(to), "1") == 2 || strings.Count(fmt.Sprint(to), "2") == 2; !twice {
			t.Fatalf("%s went to %v", id, to)
		}
	}
	if all, one := r.Windows[0].Total(), r.Windows[1].Total(); all != (Served{r.Requests, r.Requests}) || one.Requests < r.Requests/4 || one.Requests > r.Requests*3/4 {
		t.Fatalf("windows %+v", r.Windows)
	}
}

func TestARequestThatIsDismissedTwiceIsNotForgotten(t *testing.T) {
	for name, shared := range map[string]int{"own lines": 0, "shared lines": 1} {
		t.Run(name, func(t *testing.T) {
			var first client.RequestID
			times := 0
			c := &fakeCluster{shared: shared, dismisses: func(r client.Request) bool {
				if first = cmp.Or(first, r.ID); r.ID != first || times == 2 {
					return false
				}
				times++
				return true
			}}
			if c.run(t, steady, patient); len(c.sentTo[first]) == 0 {
				t.Errorf("after %d dismissals it was never sent", times)
			}
		})
	}
}

func TestEachClientKeepsToItsOwnLinks(t *testing.T) {
	c := &fakeCluster{answer: func(l *fakeLink, _ client.Request, a *client.Answer) bool {
		if l.client == 2 {
			a.Refusal = &client.Refusal{Code: client.ErrRetry}
		}
		return true
	}}
	r := c.run(t, steady+`}, {"client": 2, "sessions": 7, "retries": [{"share": 1, "after_ms": [0, 9], "to": "any"}], `+steady,
		`, "fraction": 1, "within_ms": 60000, "serve": [{"from_s": 0, "to_s": 1, "client": 1}, {"from_s": 0, "to_s": 1, "client": 2}]`)
	first, second := r.Streams[0].Served, r.Streams[1].Served
	if first.InTime != first.Requests || second.InTime != 0 || second.Requests == 0 || r.Windows[0].Total() != first || r.Windows[1].Total() != second {
		t.Fatalf("the streams got %+v and %+v, and the windows %+v", first, second, r.Windows)
	}
}

func TestInvalidSignatureIsAViolationAndAMiss(t *testing.T) {
	c := &fakeCluster{answer: func(l *fakeLink, _ client.Request, a *client.Answer) bool {
		if l.number == 1 {
			a.Signature[5]++
		}
		return true
	}}
	r := c.run(t, steady, patient)
	if bad := r.Windows[1].Total().Requests; bad == 0 || r.violation(workload.Valid).Count != bad || r.Windows[0].Total().InTime != r.Requests-bad {
		t.Fatalf("got %+v and %+v", r.Windows, r.violation(workload.Valid))
	}
}

func TestSecondSignatureForAnID(t *testing.T) {
	for name, waiver := range map[string]string{"elsewhere": `"from_s": 900`, "waived": `"from_s": 0`} {
		t.Run(name, func(t *testing.T) {
			r := (&fakeCluster{}).run(t, steady+`, "retries": [{"share": 1, "after_ms": [0, 9], "to": "any", "changed": 1}]`,
				patient+`, "waive": [{"check": "one_signature", `+waiver+`, "to_s": 999}]`)
			v := r.violation(workload.OneSignature)
			if v.Count+v.Waived != r.Requests || (v.Count == 0) != (name == "waived") || r.violation(workload.Valid).Count != 0 {
				t.Fatalf("got %+v", v)
			}
			if r.Windows[0].Total().Requests != 0 {
				t.Fatal("requests with a changed message were judged")
			}
		})
	}
}

func TestRefusalIsAMissUnlessARetrySucceeds(t *testing.T) {
	c := &fakeCluster{answer: func(l *fakeLink, _ client.Request, a *client.Answer) bool {
		a.Refusal = &client.Refusal{Code: client.ErrOutcomeUnknown}
		if l.number != 1 {
			a.Refusal = nil
		}
		return true
	}}
	r := c.run(t, steady+`, "via": ["c1"], "retries": [{"share": 0.5, "after_ms": [0, 9], "to": "other", "only_unsigned": true}]`, patient)
	if r.Retries == 0 || r.Windows[0].Total().InTime != r.Retries || r.OutcomeUnknown != r.Requests-r.Retries || r.Refusals["outcome_unknown"] != r.Requests {
		t.Fatalf("got %+v", r)
	}
}

func TestSilenceIsLateUnlessTheCoordinatorWasDown(t *testing.T) {
	for _, down := range []bool{false, true} {
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			c := &fakeCluster{down: down, answer: func(*fakeLink, client.Request, *client.Answer) bool { return false }}
			if r := c.run(t, steady, `, "answer_ms": 10`); (r.Late.Count == r.Requests) == down || (r.Late.Count == 0) != down {
				t.Fatalf("%d of %d are late", r.Late.Count, r.Requests)
			}
		})
	}
}

func TestABreakIsExcusedOnlyIfTheConnectionWasSilentSinceAnOutage(t *testing.T) {
	for _, answers := range []int{0, 3} {
		t.Run(fmt.Sprint(answers), func(t *testing.T) {
			var first *fakeLink
			calls := 0
			c := &fakeCluster{shared: 1, downAtFirst: true, answer: func(l *fakeLink, _ client.Request, _ *client.Answer) bool {
				if first = cmp.Or(first, l); l != first {
					return true
				}
				if calls++; calls > answers {
					l.close()
				}
				return calls <= answers
			}}
			if r := c.run(t, steady+`, "via": ["c1"]`, patient+`, "answer_ms": 60000`); (r.Late.Count == 0) != (answers == 0) {
				t.Fatalf("%d attempts are late", r.Late.Count)
			}
		})
	}
}

func TestEachSessionIsAConnectionUnlessToldToShare(t *testing.T) {
	for _, shared := range []int{0, 3} {
		t.Run(fmt.Sprint(shared), func(t *testing.T) {
			c := &fakeCluster{shared: shared}
			r := c.run(t, steady, patient)
			want := 7 * shared
			if shared == 0 {
				want = 7 + int(parse(t, 1, steady, patient).Streams[0].Sessions)
			}
			if c.dials != want || r.Connections != want || r.Shared != (shared > 0) || r.NewSignatures() != r.Requests {
				t.Fatalf("%d connections, not %d, for %+v", c.dials, want, r)
			}
		})
	}
}

func TestSessionsMoveAndResend(t *testing.T) {
	for _, shared := range []int{0, 2} {
		t.Run(fmt.Sprint(shared), func(t *testing.T) { moveAndResend(t, shared) })
	}
}

func moveAndResend(t *testing.T, shared int) {
	c := &fakeCluster{shared: shared, down: true, answer: func(l *fakeLink, _ client.Request, _ *client.Answer) bool {
		if l.number == 1 {
			l.dead[1] = true
			l.close()
		}
		return l.number != 1
	}}
	r := c.run(t, steady+`, "via": ["c1", "c2"]`, patient)
	if r.Resent == 0 || r.Windows[0].Total().InTime != r.Requests || r.Windows[1].Total().Requests == 0 || int64(len(c.sentTo)) != r.Requests {
		t.Fatalf("%d IDs for %+v", len(c.sentTo), r)
	}
	for id, to := range c.sentTo {
		if to[len(to)-1] != 2 {
			t.Fatalf("%s went to %v", id, to)
		}
	}
}

// c1 holds its answers, which are wrong, until c2 has signed the same ID.
func TestSessionsLeaveASilentCoordinatorAndStillHearIt(t *testing.T) {
	held, resent := map[client.RequestID]func(){}, map[client.RequestID]bool{} // either may come first
	c := &fakeCluster{api: workload.Batches, paused: 1, answer: func(l *fakeLink, r client.Request, a *client.Answer) bool {
		if l.number == 1 {
			a.Signature[5]++
			held[r.ID] = func() { l.answers([]client.Answer{*a}) }
			return resent[r.ID]
		}
		if resent[r.ID] = true; held[r.ID] != nil {
			held[r.ID]()
		}
		return true
	}}
	r := c.run(t, steady+`, "via": ["c1", "c2"]`, patient)
	if first := r.Windows[1].Total().Requests; first == 0 || r.Left == 0 || r.Windows[0].Total().InTime != r.Requests || r.violation(workload.OneSignature).Count != first {
		t.Fatalf("got %+v and %+v", r, r.violation(workload.OneSignature))
	}
}

func TestSessionsStayWithASlowCoordinatorThatAnswersProbes(t *testing.T) {
	c := &fakeCluster{api: workload.Batches, down: true, answer: func(l *fakeLink, _ client.Request, a *client.Answer) bool {
		time.AfterFunc(5*leaveAfter, func() { l.answers([]client.Answer{*a}) })
		return false
	}}
	if r := c.run(t, steady, patient); r.Resent > 0 || r.NewSignatures() != r.Requests {
		t.Fatalf("got %+v", r)
	}
}

const ofRetries = `, "fraction": 1, "within_ms": 60000, "serve": [{"from_s": 0, "to_s": 1}, {"from_s": 0, "to_s": 1, "of": "retries"}]`

func TestARetryIsJudgedByItsOwnAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		changed int
		refusal client.Code
		inTime  bool
	}{
		"signed":                  {0, "", true},
		"refused":                 {0, client.ErrRetry, false},
		"in conflict with itself": {0, client.ErrConflict, false},
		"changed, in conflict":    {1, client.ErrConflict, true},
		"changed, in doubt":       {1, client.ErrOutcomeUnknown, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := &fakeCluster{answer: func(l *fakeLink, _ client.Request, a *client.Answer) bool {
				if l.number != 1 && c.refusal != "" {
					a.Refusal = &client.Refusal{Code: c.refusal}
				}
				return true
			}}
			r := cluster.run(t, steady+fmt.Sprintf(`, "via": ["c1"], "retries": [{"share": 0.5, "after_ms": [0, 9], "to": "other", "changed": %d}]`, c.changed), ofRetries)
			want := Served{Requests: r.Retries}
			if c.inTime {
				want.InTime = r.Retries
			}
			if firsts := r.Windows[0].Total(); r.Retries == 0 || r.Windows[1].Total() != want || r.Streams[0].Retries.Total() != want || firsts.Fraction() != 1 {
				t.Fatalf("%d retries gave %+v", r.Retries, r.Windows)
			}
		})
	}
}

func TestUnsignedRequestsAreSentOnceMoreAfterTheLoad(t *testing.T) {
	c := &fakeCluster{answer: func(l *fakeLink, r client.Request, a *client.Answer) bool {
		if l.number == 1 || l.number == 2 && len(l.sentTo[r.ID]) == 1 {
			a.Refusal = &client.Refusal{Code: client.ErrOutcomeUnknown}
		}
		return true
	}}
	r := c.run(t, steady, patient+`, "unsigned": 0`)
	if lost := r.Windows[1].Total().Requests; lost == 0 || r.Unsigned.Count != lost || r.Again <= lost || r.Attempts != r.Requests+r.Again || r.Again == r.Requests {
		t.Fatalf("got %+v", r)
	}
}

func TestASignatureThatAnSDKWaitedForIsComparedWithTheStoredOne(t *testing.T) {
	c := &fakeCluster{answer: func(l *fakeLink, r client.Request, a *client.Answer) bool {
		if l.api != workload.SDK {
			return true
		}
		if len(l.sentTo[r.ID]) > 1 {
			a.Signature[5]++
		}
		time.AfterFunc(leaveAfter, func() { l.answers([]client.Answer{*a}) })
		return false
	}}
	r := c.run(t, steady+`}, {"api": "sdk", "sessions": 7, `+steady, patient)
	if n := r.Streams[1].Requests; n == 0 || r.Again != n || r.violation(workload.OneSignature).Count != n {
		t.Fatalf("got %+v and %+v", r, r.violation(workload.OneSignature))
	}
}

func losePower(cfg *Config) {
	cfg.Workload.Pass.Always = []workload.Check{workload.NoneLost}
	cfg.Workload.Faults = []workload.Fault{{At: new(workload.Seconds(0.6)), Times: new(workload.Count(1)), Do: workload.Kill, LoseUnsynced: true}}
}

func TestASignatureThatAPowerLossTakesIsAViolation(t *testing.T) {
	lost := int64(0)
	c := &fakeCluster{answer: func(l *fakeLink, r client.Request, a *client.Answer) bool {
		if l.number == 1 && len(l.sentTo[r.ID]) > 1 {
			a.Refusal = &client.Refusal{Code: client.ErrOutcomeUnknown}
			lost++
		}
		return true
	}}
	c.adjust = losePower
	r := c.run(t, steady, patient)
	if lost == 0 || r.violation(workload.NoneLost).Count != lost || r.AtRisk <= lost || r.AtRisk >= r.Requests {
		t.Fatalf("%d were lost, and it has %d at risk of %d: %+v", lost, r.AtRisk, r.Requests, r.violation(workload.NoneLost))
	}
}

func TestASignatureThatIsOnlyRefusedAtFirstIsAViolationTooButIsToldApart(t *testing.T) {
	var lost, delayed int64
	c := &fakeCluster{adjust: losePower, answer: func(l *fakeLink, r client.Request, a *client.Answer) bool {
		asked := len(l.sentTo[r.ID])
		if l.number == 1 && asked > 1 || l.number == 2 && asked == 2 {
			a.Refusal = &client.Refusal{Code: client.ErrRetry}
		}
		if asked == 2 && l.number == 1 {
			lost++
		} else if asked == 2 && l.number == 2 {
			delayed++
		}
		return true
	}}
	r := c.run(t, steady, patient)
	if lost == 0 || delayed == 0 || r.violation(workload.NoneLost).Count != lost+delayed || r.GivenWhenCalm != delayed {
		t.Fatalf("%d were lost and %d delayed, but it has %d given when calm, and %+v", lost, delayed, r.GivenWhenCalm, r.violation(workload.NoneLost))
	}
	if int64(len(r.NeverGiven)) != min(lost, maxNeverGiven) || !strings.Contains(r.NeverGiven[0], "retry") {
		t.Errorf("%d were lost, and it lists %q", lost, r.NeverGiven)
	}
}

// Other machines' encores may overload the cluster for long after this one's, and a JSON caller makes one try.
func TestASignatureIsAskedForUntilTheClusterIsCalm(t *testing.T) {
	c := &fakeCluster{adjust: losePower}
	var began time.Time
	c.begin = func(*Driver) { began = time.Now() }
	c.answer = func(l *fakeLink, r client.Request, a *client.Answer) bool {
		if len(l.sentTo[r.ID]) > 1 && time.Since(began) < calmFor/2 {
			a.Refusal = &client.Refusal{Code: client.ErrRetry}
		}
		return true
	}
	r := c.run(t, steady, patient)
	if missed := r.violation(workload.NoneLost).Count; missed == 0 || missed != r.AtRisk || r.GivenWhenCalm != missed || len(r.NeverGiven) != 0 {
		t.Fatalf("of %d at risk, %d were refused, %d given when calm, and these never: %q", r.AtRisk, missed, r.GivenWhenCalm, r.NeverGiven)
	}
}

// Each coordinator in turn is silent for long enough to be left, and then refuses what it was sent.
func TestSwampedCoordinatorsGetLittleMoreThanTheWorkload(t *testing.T) {
	c := &fakeCluster{api: workload.Batches, swamped: true, answer: func(l *fakeLink, _ client.Request, a *client.Answer) bool {
		const round = 3 * leaveAfter
		a.Refusal = &client.Refusal{Code: client.ErrRetry}
		phase := time.Duration(time.Now().UnixNano()) + time.Duration(l.number)*round/7
		time.AfterFunc(2*round-phase%round, func() { l.answers([]client.Answer{*a}) })
		return false
	}}
	c.begin = func(d *Driver) { d.moves = maxMoves }
	if r := c.run(t, `"rate": [[0, 3000], [0.6, 3000]], "bytes": [[1, 20, 30]]`, patient); r.Resent == 0 || r.Resent > r.Requests/4 {
		t.Fatalf("%d requests were sent again %d times", r.Requests, r.Resent)
	}
}

func TestTheWorstStretchMayStraddleTwoWindows(t *testing.T) {
	series := Series{{10, 0}, {10, 10}, {10, 10}, {10, 7}, {10, 6}, {10, 10}}
	if worst, from := series.Worst(1, 2); worst != (Served{20, 13}) || from != 3 {
		t.Errorf("got %+v from %d", worst, from)
	}
	if worst, _ := series.Worst(4, 10); worst != (Served{20, 16}) {
		t.Errorf("a short series gave %+v", worst)
	}
}

func TestClosingALeftConnectionHoldsUpNoSend(t *testing.T) {
	var closed, underLock atomic.Int64
	c := &fakeCluster{api: workload.Batches, paused: 1}
	c.answer = func(l *fakeLink, _ client.Request, a *client.Answer) bool {
		if l.number == 1 {
			time.AfterFunc(2*leaveAfter, func() { l.answers([]client.Answer{*a}) })
		}
		return l.number != 1
	}
	c.closing = func() {
		closed.Add(1)
		if bytes.Contains(debug.Stack(), []byte("(*Driver).collect")) {
			underLock.Add(1)
		}
	}
	if r := c.run(t, steady+`, "via": ["c1", "c2"]`, patient); r.Left == 0 || closed.Load() < r.Left || underLock.Load() > 0 {
		t.Errorf("%d sessions left, and %d of %d links were closed under the senders' lock", r.Left, underLock.Load(), closed.Load())
	}
}

// The clerk may tick between the end of the last keeper and its own dismissal. A probe that
// it began then would wait for it for ever, which the bubble reports as a deadlock.
func TestAClosingDriverBeginsNoProbe(t *testing.T) {
	c := &fakeCluster{paused: 1, answer: func(l *fakeLink, _ client.Request, _ *client.Answer) bool { return l.number != 1 }}
	c.begin = func(d *Driver) {
		dismiss := d.dismiss
		d.dismiss = func() {
			time.Sleep(probeAfter / 2)
			dismiss()
		}
	}
	if r := c.run(t, steady, patient); r.Left == 0 {
		t.Fatal("no session left the paused coordinator")
	}
}
