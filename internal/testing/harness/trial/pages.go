package trial

import (
	"bytes"
	"context"
	"sync"
	"time"
)

// pages is all that a party's admin listener shows, or must not.
var pages = []string{"/status", "/metrics", "/readyz", "/livez", "/debug/pprof/goroutine?debug=2"}

// readPages reads the parties' pages, as their hosts might, until search is called.
// That looks for secrets in them, so it is for after the scanner has learnt those.
// A run that takes profiles reads none, since its build is known to show secrets.
func (t *trial) readPages(ctx context.Context, period time.Duration) (search func()) {
	type sighting struct {
		where string
		text  []byte
	}
	var seen []sighting
	var reading sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	reading.Go(func() {
		for ticks := time.Tick(period); t.stage.Watch.Leaks != nil && t.Profiles == ""; {
			for _, n := range t.stage.Layout.Parties {
				for _, page := range pages {
					var text bytes.Buffer
					patience, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
					_ = fetch(patience, "http://"+n.Admin+page)(&text) // a party may be down or paused
					cancel()
					seen = append(seen, sighting{n.Name + page, text.Bytes()})
				}
			}
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
	})
	return func() {
		stop()
		reading.Wait()
		for _, s := range seen {
			t.stage.Watch.Leaks.Text(s.text, s.where)
		}
	}
}
