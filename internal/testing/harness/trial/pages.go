package trial

import (
	"bytes"
	"context"
	"time"
)

// pages is all that a party's admin listener shows, or must not.
var pages = []string{"/status", "/metrics", "/readyz", "/livez", "/debug/pprof/goroutine?debug=2"}

// readPages searches the parties' pages for secrets, as their hosts might, until over is closed.
func (t *trial) readPages(ctx context.Context, over <-chan struct{}) {
	for ticks := time.Tick(time.Second); t.stage.Watch.Leaks != nil; {
		for _, n := range t.stage.Layout.Parties {
			for _, page := range pages {
				var text bytes.Buffer
				patience, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
				_ = fetch(patience, "http://"+n.Admin+page)(&text) // a party may be down or paused
				cancel()
				t.stage.Watch.Leaks.Text(text.Bytes(), n.Name+page)
			}
		}
		select {
		case <-over:
			return
		case <-ticks:
		}
	}
}
