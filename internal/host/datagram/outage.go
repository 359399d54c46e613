package datagram

import "time"

// flapWithin is how soon after one outage another shows that the path keeps failing.
const flapWithin = 2 * shortMemory

// outages tells a path that was cut once from one that loses. All that was sent into a cut must be
// resent, which says nothing of what later messages must expect, unless the cuts go on.
type outages struct {
	since   time.Duration // when the latest began
	seenAt  time.Duration // when it was last under way; zero if there has been none
	lone    bool          // no other came shortly before it
	excused uint64        // the resends of the groups before this one do not count as repairs
}

// note takes an outage that has lasted from since until now, and the number of the next group to be sent.
func (o *outages) note(now, since time.Duration, next uint64) {
	if o.seenAt == 0 || since != o.since {
		o.since = since
		o.lone = o.seenAt == 0 || since-o.seenAt > flapWithin
	}
	o.seenAt = now
	if o.lone {
		o.excused = next
	}
}
