package process_test

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
)

func startAlone(t *testing.T, cores int) *node {
	n := startNode(t, newCluster(), ident.Peer{Party: 1})
	n.Step(func() { n.SetCores(cores) })
	return n
}

func TestJobsRunInOrderUpToTheirLimit(t *testing.T) {
	for class, limit := range map[host.Class]int{host.Sign: 8, host.Refill: 4, host.Background: 2, host.IO: 64} {
		n := startAlone(t, 8)
		const jobs = 100
		started, release, done := make(chan int, jobs), make(chan bool), make(chan bool, jobs)
		n.Step(func() {
			for i := range jobs {
				n.Work(class, func() { started <- i; <-release }, func() { done <- true })
			}
		})
		for range limit {
			if i := next(t, started); i >= limit {
				t.Errorf("class %d: job %d started before its turn", class, i)
			}
		}
		for want := limit; want < jobs; want++ {
			release <- true
			if i := next(t, started); i != want {
				t.Errorf("class %d: job %d started, want %d", class, i, want)
			}
		}
		close(release)
		for range jobs {
			next(t, done)
		}
	}
}

func TestABriefJobGoesBeforeThoseThatWait(t *testing.T) {
	n := startAlone(t, 1)
	started, finish := make(chan host.Class, 10), make(chan bool)
	work := func(class host.Class) { n.Work(class, func() { started <- class; <-finish }, func() {}) }
	n.Step(func() { work(host.Sign); work(host.Sign) })
	next(t, started)
	n.Step(func() { work(host.Brief) })
	close(finish)
	if a, b := next(t, started), next(t, started); a != host.Brief || b != host.Sign {
		t.Errorf("classes %d and %d started, in that order", a, b)
	}
}

func TestWhoGetsAFreeCore(t *testing.T) {
	n := startAlone(t, 2)
	started, finishSign, finishRefill := make(chan host.Class, 10), make(chan bool), make(chan bool)
	defer close(finishRefill)
	n.Step(func() {
		n.Work(host.Background, func() { started <- host.Background }, func() {})
		for range 3 {
			n.Work(host.Sign, func() { started <- host.Sign; <-finishSign }, func() {})
		}
		n.Work(host.Refill, func() { started <- host.Refill; <-finishRefill }, func() {})
	})
	if a, b := next(t, started), next(t, started); min(a, b) != host.Sign || max(a, b) != host.Refill {
		t.Errorf("classes %d and %d started first; refill must keep one core", a, b)
	}
	for _, want := range []host.Class{host.Sign, host.Sign, host.Background} {
		finishSign <- true
		if got := next(t, started); got != want {
			t.Errorf("class %d started, want %d", got, want)
		}
	}
}

func TestTimersFireInOrderAndNotEarly(t *testing.T) {
	n := startAlone(t, 2)
	fired := make(chan time.Duration, 10)
	var spin func()
	spin = func() { n.After(0, spin) } // must not shut out the others
	n.Step(func() {
		start := n.Now()
		for _, d := range []time.Duration{time.Hour, 200 * time.Millisecond, 0, 100 * time.Millisecond} {
			n.After(d, func() {
				if n.Now()-start < d {
					t.Errorf("%v fired early", d)
				}
				fired <- d / time.Millisecond
			})
		}
		spin()
	})
	if got := []time.Duration{next(t, fired), next(t, fired), next(t, fired)}; !slices.IsSorted(got) {
		t.Errorf("fired in the order %d", got)
	}
}

func TestTimeStandsStillDuringAStep(t *testing.T) {
	n := startAlone(t, 1)
	var began, ended, later time.Duration
	n.Step(func() {
		began = n.Now()
		time.Sleep(time.Millisecond)
		ended = n.Now()
	})
	n.Step(func() { later = n.Now() })
	if ended != began || later < began+time.Millisecond {
		t.Errorf("a step ran from %v to %v, and the next at %v", began, ended, later)
	}
}

func TestJobsGoOnWhileAStepRuns(t *testing.T) {
	p := startAlone(t, 1)
	inStep, second, finished := make(chan struct{}), make(chan struct{}), make(chan struct{})
	p.Step(func() {
		p.Work(host.Sign, func() { <-inStep }, func() { close(finished) })
		p.Work(host.Sign, func() { close(second) }, nil)
	})
	p.Step(func() {
		close(inStep)
		<-second // the one core must not wait for this step to end
		select {
		case <-finished:
			t.Error("two steps overlapped")
		default:
		}
	})
	<-finished
}

func TestPostedStepsRunInOrderWithoutTheirPoster(t *testing.T) {
	p := startAlone(t, 1)
	var order []int
	var last <-chan struct{}
	p.Step(func() {
		for i := range 3 {
			last = p.Post(func() {
				order = append(order, i)
			})
		}
	})
	if <-last; !slices.Equal(order, []int{0, 1, 2}) {
		t.Errorf("they ran in the order %d", order)
	}
}
