// Package paced serves many TCP connections in bursts, on few goroutines.
//
// A process that wakes for each request pays for the wake-up, and then runs
// every line with cold caches: that costs several times the work itself. A busy
// coordinator passes calls on only once in a period anyway. So while there is a
// period, the listener's sockets are kept from Go's poller, and looked at a few times in each.
//
// For the same reason a Conn has no goroutine of its own. One worker of a Crew
// takes a step for each connection of a burst, all on one warm stack.
package paced

import (
	"net"
	"time"
)

// Config is what Listen needs.
type Config struct {
	// Pace says when input is next needed, and how often. With a short period, or
	// none, input is read as it comes.
	Pace func() (next, period time.Duration)
	// Crew takes the steps that input leads to. It serves no other listener.
	Crew *Crew
	// UserTimeout is how long a peer may acknowledge nothing before the kernel gives
	// its connection up. By default that takes a quarter of an hour.
	UserTimeout time.Duration
}

// Socket is a connection that can also be used without waiting.
type Socket interface {
	net.Conn
	// ReadNow returns ErrDrained where Read would wait.
	ReadNow(p []byte) (int, error)
	// WriteNow writes as much as it can without waiting, which may be nothing.
	WriteNow(p []byte) (int, error)
	// Notify sets what is called when a drained socket may have more to say. It must not block, and may be nil.
	Notify(func())
	// Hurry has input noticed as it comes, from now on.
	Hurry()
	// Gone reports whether it is known to have been closed, at either end, with nothing left to read.
	Gone() bool
	CloseWrite() error
}

// ErrDrained means that there is nothing to read yet. It is temporary, so that
// crypto/tls keeps its place in a record and can be read again.
var ErrDrained net.Error = drained{}

type drained struct{}

func (drained) Error() string   { return "there is no input yet" }
func (drained) Timeout() bool   { return false }
func (drained) Temporary() bool { return true }

const minPeriod = 3 * time.Millisecond

// lastLook is how long before input is needed it is last looked for. Timers may be a millisecond late.
const lastLook = 1500 * time.Microsecond

// fewFound connections are worked through within lastLook.
const fewFound = 4

// untilLook puts looks closer together as the moment nears. Each burst then has half
// as long to be worked through as it took to gather, and one that is late is a small one.
// If the last found only a few connections, one look in a period is enough.
func untilLook(next, period time.Duration, found int) (wait time.Duration) {
	if next <= lastLook {
		next += period
	}
	if found <= fewFound {
		return next - lastLook
	}
	for lead := lastLook; lead < min(next, period); lead = 2*lead + lastLook {
		wait = next - lead
	}
	return wait
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
