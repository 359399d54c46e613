// Package paced is a TCP listener whose connections are read in bursts.
//
// A process that wakes for each request pays for the wake-up, and then runs
// every line with cold caches: that costs several times the work itself. A busy
// coordinator passes calls on only once in a period anyway. So while there is a
// period, these connections are kept from Go's poller, and looked at twice in each.
package paced

import "time"

// Config is what Listen needs.
type Config struct {
	// Pace says when input is next needed, and how often. With a short period, or
	// none, input is read as it comes.
	Pace func() (next, period time.Duration)
	// UserTimeout is how long a peer may acknowledge nothing before the kernel gives
	// its connection up. By default that takes a quarter of an hour.
	UserTimeout time.Duration
}

// Hurrier is a connection that can stop waiting for the others.
type Hurrier interface {
	// Hurry has its input read as it comes, from now on.
	Hurry()
}

const minPeriod = 3 * time.Millisecond

// untilLook leaves an eighth of the period to work through a burst.
func untilLook(next, period time.Duration) time.Duration {
	return period/2 - (period/8+period-next%period)%(period/2)
}
