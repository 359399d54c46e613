package gather

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// echo serves each round in some time, and notes its items.
type echo struct {
	Queue[int, int]
	noting sync.Mutex
	rounds [][]int
}

func newEcho(takes time.Duration) *echo {
	e := &echo{}
	e.Queue = Queue[int, int]{Rounds: 1, Batch: 100, Gap: 10 * time.Millisecond, Backlog: 300, Stall: time.Second}
	e.Serve = func(items []int) ([]int, error) {
		e.noting.Lock()
		e.rounds = append(e.rounds, items)
		e.noting.Unlock()
		time.Sleep(takes)
		return items, nil
	}
	return e
}

func (e *echo) sizes() (sizes []int) {
	e.noting.Lock()
	defer e.noting.Unlock()
	for _, round := range e.rounds {
		sizes = append(sizes, len(round))
	}
	return sizes
}

// longestWait is that of callers who come a millisecond apart.
func (e *echo) longestWait(t *testing.T) (longest time.Duration) {
	var callers sync.WaitGroup
	for i := range 3000 {
		callers.Go(func() {
			began := time.Now()
			_, _ = e.Do(t.Context(), "", []int{i}) // a refusal would be quick
			e.noting.Lock()
			defer e.noting.Unlock()
			if i > 2000 {
				longest = max(longest, time.Since(began))
			}
		})
		time.Sleep(time.Millisecond)
	}
	callers.Wait()
	return longest
}

func TestADistantServersRoundsAreEvenlySpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEcho(80 * time.Millisecond)
		e.Rounds = 4
		if longest := e.longestWait(t); longest > 100*time.Millisecond {
			t.Errorf("a caller waited %v", longest)
		}
	})
}

func TestAHurriedQueueWaitsLessForCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEcho(time.Millisecond)
		e.Crowded, e.Hurried = func() (int, time.Duration) { return 1, 20 * time.Millisecond }, func() bool { return true }
		if longest := e.longestWait(t); longest > 6*time.Millisecond {
			t.Errorf("a caller waited %v", longest)
		}
	})
}

func TestCallersShareRoundsAndGetTheirOwnResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEcho(time.Millisecond)
		began := time.Now()
		var callers sync.WaitGroup
		for i := range 111 {
			callers.Go(func() {
				if got, err := e.Do(t.Context(), "", []int{i, -i}); !slices.Equal(got, []int{i, -i}) {
					t.Errorf("caller %d got %v and %v", i, got, err)
				}
			})
			synctest.Wait()
		}
		callers.Wait()
		// The first round and the full ones begin at once, and the last after the gap.
		if took := time.Since(began); !slices.Equal(e.sizes(), []int{2, 100, 100, 20}) || took != 13*time.Millisecond {
			t.Errorf("rounds of %v took %v", e.sizes(), took)
		}
	})
}

func TestAStuckQueueHoldsNobodyAndNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEcho(time.Minute)
		wait := func(owner string, items int, want error) {
			ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
			defer cancel()
			if _, err := e.Do(ctx, owner, make([]int, items)); !errors.Is(err, want) {
				t.Errorf("%d items of %s: want %v, got %v", items, owner, want, err)
			}
		}
		wait("first", 1, context.DeadlineExceeded)
		go wait("greedy", 300, context.DeadlineExceeded)
		synctest.Wait()
		wait("greedy", 1, ErrBusy)
		wait("modest", 1, context.DeadlineExceeded)
		wait("late", 1, ErrBusy)
		time.Sleep(time.Hour)
		wait("greedy", 2, context.DeadlineExceeded)
		time.Sleep(time.Hour)
		if !slices.Equal(e.sizes(), []int{1, 2}) {
			t.Errorf("it served rounds of %v", e.sizes())
		}
	})
}

func TestOnlyCallersThatOverlapOrAreInACrowdWait(t *testing.T) {
	for name, c := range map[string]struct {
		apart, crowd time.Duration
		rounds       int
	}{"alone": {2 * time.Millisecond, 0, 100}, "overlapping": {500 * time.Microsecond, 0, 17}, "in a crowd": {2 * time.Millisecond, 50 * time.Millisecond, 5}} {
		synctest.Test(t, func(t *testing.T) {
			e := newEcho(time.Millisecond)
			e.Rounds, e.Crowded = 4, func() (int, time.Duration) { return 4, c.crowd }
			for range 100 {
				go func() { _, _ = e.Do(t.Context(), "", make([]int, 1)) }()
				time.Sleep(c.apart)
			}
			if time.Sleep(time.Second); len(e.sizes()) != c.rounds {
				t.Errorf("%s, the rounds had %v", name, e.sizes())
			}
		})
	}
}

func TestOneOwnersBulkHoldsAnotherUpForOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = 50 * time.Millisecond
		e := newEcho(round)
		e.Backlog = 2000
		for range 10 {
			go func() { _, _ = e.Do(t.Context(), "bulk", make([]int, 90)) }()
			go func() { _, _ = e.Resume(t.Context(), "bulk", make([]int, 90)) }()
		}
		synctest.Wait()
		began := time.Now()
		_, err := e.Do(t.Context(), "quiet", make([]int, 1))
		if took := time.Since(began); err != nil || took != 2*round || e.sizes()[1] != 1 {
			t.Errorf("it took %v, with rounds of %v: %v", took, e.sizes(), err)
		}
		time.Sleep(time.Minute)
	})
}

func TestTwoOwnersLargeCallsShareRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEcho(50 * time.Millisecond)
		for _, owner := range []string{"a", "a", "b", "a", "b", "a", "b"} {
			go func() { _, _ = e.Do(t.Context(), owner, make([]int, 30)) }()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		if !slices.Equal(e.sizes(), []int{30, 90, 90}) {
			t.Errorf("the rounds had %v", e.sizes())
		}
	})
}

func TestResumedWorkGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEcho(500 * time.Millisecond)
		for _, items := range []int{1, 100} {
			go func() { _, _ = e.Do(t.Context(), "", make([]int, items)) }()
			synctest.Wait()
		}
		_, err := e.Resume(t.Context(), "", make([]int, 101))
		if time.Sleep(time.Second); err != nil || !slices.Equal(e.sizes(), []int{1, 101, 100}) {
			t.Errorf("it got %v, in rounds of %v", err, e.sizes())
		}
	})
}
