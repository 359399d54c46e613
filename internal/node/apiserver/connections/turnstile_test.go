package connections

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestATurnstileTakesTheStaleLastAndLosesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &turnstile{free: 1}
		order := make(chan int, 5)
		gate.enter(time.Hour)
		for i, c := range []struct{ patience, gap time.Duration }{
			{time.Hour, time.Millisecond}, {2 * staleAfter, time.Millisecond}, {time.Hour, time.Minute}, {time.Hour, time.Millisecond}, {time.Hour, time.Millisecond},
		} {
			go func() {
				if gate.enter(c.patience) {
					order <- i
					gate.leave()
				}
			}()
			time.Sleep(c.gap)
		}
		gate.leave()
		synctest.Wait()
		if got := []int{<-order, <-order, <-order, <-order}; !slices.Equal(got, []int{3, 4, 0, 2}) || gate.free != 1 || len(order) != 0 {
			t.Errorf("served %v, and left %d turns free", got, gate.free)
		}
	})
}
