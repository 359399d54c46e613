package client

import (
	"context"
	"time"
)

// redials spaces the redials of all this process's clients. Thousands that find no room
// at a coordinator would otherwise take the cores from those that did.
var redials = make(spacer, 1)

const redialGap = 2 * time.Millisecond

// spacer holds something for redialGap after each turn. Whoever stops waiting takes none.
type spacer chan struct{}

func (s spacer) await(ctx context.Context) {
	select {
	case s <- struct{}{}:
		time.AfterFunc(redialGap, func() { <-s })
	case <-ctx.Done():
	}
}
