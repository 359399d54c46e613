package daemon

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeWhoseStepsStopIsUnreadyAndStillAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turn := make(chan struct{}, 1)
		step := func(f func()) { turn <- struct{}{}; f(); <-turn }
		defer startPulse(step)()
		routes := admin[int]{
			metrics: http.NotFoundHandler(),
			status:  func() int { step(func() {}); return 1 }, unready: func() string { step(func() {}); return "" },
		}.routes()
		get := func(path string) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			routes.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
			return w
		}
		var hung sync.WaitGroup
		hung.Go(func() { step(func() { time.Sleep(time.Minute) }) })
		synctest.Wait()
		for _, want := range []string{"", stuckReason} { // before the pulse has noticed, and after
			for _, path := range []string{"/readyz", "/status"} {
				if w := get(path); w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), want) {
					t.Errorf("%s: %d %s", path, w.Code, w.Body)
				}
			}
		}
		hung.Wait()
		synctest.Wait()
		if w := get("/readyz"); w.Code != http.StatusOK {
			t.Errorf("after the step: %d %s", w.Code, w.Body)
		}
	})
}

func TestANodeThatHangsWhileStoppingEndsAnyway(t *testing.T) {
	for takes, want := range map[time.Duration]int{stopWait: 0, time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			ctx, terminate := context.WithCancel(t.Context())
			var status atomic.Int32
			stopped := endSoonAfter(ctx, func(s int) { status.Store(int32(s)) })
			time.Sleep(time.Hour)
			terminate()
			time.Sleep(takes)
			stopped()
			if time.Sleep(time.Hour); int(status.Load()) != want {
				t.Errorf("a stop of %v: status %d", takes, status.Load())
			}
		})
	}
}
