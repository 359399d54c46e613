package loop

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelway.example/oncesig/internal/host"
)

func TestBeatsFallInDifferentPeriodsAndEndWithTheirContext(t *testing.T) {
	const period = 5 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	last, beats := time.Now(), 0
	for now := range Beats(ctx, period) {
		if now.UnixNano()/int64(period) == last.UnixNano()/int64(period) {
			t.Errorf("a beat at %v, in the period of %v", now, last)
		}
		if last, beats = now, beats+1; beats == 10 {
			cancel()
		}
	}
	if beats < 10 {
		t.Errorf("it ended after %d beats", beats)
	}
}

func TestBeatsAreFewOnlyWhileTheProcessDozes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer AllowDoze()()
		var beats atomic.Int32
		go func() {
			for range Beats(t.Context(), host.Phase) {
				beats.Add(1)
			}
		}()
		var first, second Vigil
		for _, c := range []struct {
			vigil *Vigil
			kept  bool
			want  int32
		}{{&first, false, 1}, {&first, true, 10}, {&second, true, 10}, {&first, false, 10}, {&second, false, 1}} {
			c.vigil.Keep(c.kept)
			time.Sleep(host.Phase)
			synctest.Wait()
			beats.Store(0)
			time.Sleep(host.Rest)
			if synctest.Wait(); beats.Load() != c.want {
				t.Errorf("with vigils %v and %v there were %d beats, want %d", first.kept, second.kept, beats.Load(), c.want)
			}
		}
	})
}
