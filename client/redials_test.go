package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestRedialsThatWereCancelledHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, begun := make(spacer, 1), time.Now()
		s.await(t.Context())
		closed, cancel := context.WithCancel(t.Context())
		for range 10_000 {
			go s.await(closed)
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		if s.await(t.Context()); time.Since(begun) != redialGap {
			t.Errorf("the next waited for %v", time.Since(begun))
		}
		time.Sleep(redialGap)
	})
}
