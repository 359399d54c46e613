package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// maxComeback is the longest that a coordinator takes to get all its calls back.
const maxComeback = 3 * time.Second

// comeback returns calls to a coordinator gradually, over as long as it was away. It
// leases nonces for the load that it sees, and its first stamps leave parties out.
type comeback struct {
	awayAt time.Time // zero while it is here; tend's
	backAt moment
	span   atomic.Int64
}

// note takes the coordinator's health. Only tend may call it.
func (c *comeback) note(h health, now time.Time) {
	switch {
	case h == opening || h > unready && c.awayAt.IsZero():
		return
	case h > unready:
		defer func() { c.awayAt = time.Time{} }()
	case c.awayAt.IsZero():
		c.awayAt = now
	}
	c.span.Store(int64(min(now.Sub(c.awayAt), maxComeback)))
	c.backAt.set(now)
}

// due reports whether a call should go to the coordinator, if another could take it.
// Its share grows with the square of the time, so that few calls meet its first faults.
func (c *comeback) due() bool {
	age, span := c.backAt.age(), time.Duration(c.span.Load())
	return age >= span || age > max(rand.N(span), rand.N(span))
}
