package coordinator

import (
	"time"

	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/presence"
)

// ticks come at every heartbeat, except that an idle coordinator dozes from one multiple of timing.Doze to the
// next. Whatever could give it work ends that: a call, a link's change, a message, or a party's word of a failure.
type ticks struct {
	planned    uint64 // only the timer that was set last counts
	dozing     bool
	reviewedAt time.Duration
	current    bool // the lanes were reviewed at the last, and no beat has come since
}

func (c *Coordinator) tick() {
	now := c.host.Now()
	skip := c.current && c.dozing && c.dispatcher.Idle() || c.dispatcher.Routine() && now-c.reviewedAt < timing.Doze*3/4
	if c.current = !skip; !skip {
		c.reviewedAt = now
		c.dispatcher.Tick()
		c.reviewFitness()
	}
	c.relay.Tick()
	c.marking.Tick()
	c.stamps.Tend()
	c.calls.Tidy()
	c.links.Tick()
	if c.dispatcher.Idle() {
		c.planTick(timing.Doze)
	} else {
		c.planTick(presence.Period)
	}
}

func (c *Coordinator) stir() {
	if c.dozing {
		c.planTick(presence.Period)
	}
}

// planTick skips no multiple of period, since beats have been promised for those.
func (c *Coordinator) planTick(period time.Duration) {
	c.planned++
	now, number := c.host.Now(), c.planned
	at := (host.Next(now, presence.Period) + period - 1).Truncate(period)
	c.dozing = period == timing.Doze
	c.host.After(at-now, func() {
		if number == c.planned {
			c.tick()
		}
	})
}
