package coordinator

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/coordinator/hindrance"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
)

// cause is why requests were last refused for want of time or room.
type cause struct {
	refusal  *service.Refusal // nil unless something other than load is to blame
	judgedAt time.Duration
	given    *service.Refusal
}

// hindrance is the refusal that names what holds up even the quickest lane, or else the fallback.
func (c *Coordinator) hindrance(fallback *service.Refusal) *service.Refusal {
	if now := c.host.Now(); now-c.cause.judgedAt >= timing.Heartbeat {
		c.cause = cause{judgedAt: now}
		if l := c.quickestLane(now); l != nil {
			if text := hindrance.Name(c.examine(l, now)); text != "" {
				c.cause.refusal = refusal(service.Retry, text)
			}
		}
	}
	c.cause.given = cmp.Or(c.cause.refusal, fallback)
	return c.cause.given
}

// quickestLane is one without nonces only if all are.
func (c *Coordinator) quickestLane(now time.Duration) (quickest *lane) {
	stocked := slices.ContainsFunc(c.lanes.list, func(l *lane) bool { return l.usable(now) })
	for _, l := range c.lanes.list {
		if l.serving(now) && l.usable(now) == stocked && (quickest == nil || l.Latency < quickest.Latency) {
			quickest = l
		}
	}
	return quickest
}

// lately is the reason for such refusals in the last few seconds, or nothing.
func (c *cause) lately(now time.Duration) string {
	if c.given == nil || now-c.judgedAt > timing.Calm {
		return ""
	}
	return c.given.Message
}

// examine describes the members of a formed lane. A bad link between two members
// is held against the one whose other links are bad too.
func (c *Coordinator) examine(l *lane, now time.Duration) []hindrance.Member {
	members := make([]hindrance.Member, len(l.members))
	for i, m := range l.members {
		losses, trips := []float64{0}, []time.Duration{0}
		for _, other := range l.members {
			if r := reach(m.link, other.peer); r != nil {
				losses, trips = append(losses, float64(r.LossPermille)/1000), append(trips, min(r.RoundTrip, far)+min(r.Lag, far))
			}
		}
		slices.Sort(losses)
		slices.Sort(trips)
		path := c.host.Path(m.peer)
		members[i] = hindrance.Member{
			Party: m.peer.Party, Delay: min(m.link.Beat.Delay, far), Disk: m.link.Beat.DiskDelay, Dry: len(m.blocks) == 0,
			Loss: max(path.Loss, min(losses[len(losses)/2], 1)), TCP: path.Datagram == 0,
			RoundTrip: max(m.link.RoundTrip+m.link.Lag(now), trips[len(trips)/2]),
		}
	}
	return members
}
