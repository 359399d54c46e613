package process_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/ident"
)

func startAlone(t *testing.T, cores int) *node {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	return startNode(t, newCluster(), ident.Peer{Party: 1})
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

func TestBackgroundYieldsToWaitingSignJobs(t *testing.T) {
	n := startAlone(t, 1)
	release, background := make(chan bool), make(chan bool, 1)
	n.Step(func() {
		n.Work(host.Background, func() { background <- true }, func() {})
		for range 2 {
			n.Work(host.Sign, func() { <-release }, func() {})
		}
	})
	time.Sleep(50 * time.Millisecond)
	if len(background) != 0 {
		t.Error("a background job started while a sign job waited")
	}
	close(release)
	next(t, background)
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
