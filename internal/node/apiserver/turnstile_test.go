package apiserver

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestATurnstileTakesTheLatestFirstAndLosesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &turnstile{free: 1}
		order := make(chan int, 4)
		gate.enter(0)
		for i, patience := range []time.Duration{time.Hour, time.Hour, time.Second, time.Hour} {
			go func() {
				if gate.enter(patience) {
					order <- i
					gate.leave()
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		gate.leave()
		synctest.Wait()
		if got := []int{<-order, <-order, <-order}; !slices.Equal(got, []int{3, 1, 0}) || gate.free != 1 || gate.waiting.Len() != 0 {
			t.Errorf("served %v, and left %d turns free", got, gate.free)
		}
	})
}
