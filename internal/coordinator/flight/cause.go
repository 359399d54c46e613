package flight

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
)

// cause is why requests were last refused for want of time or room.
type cause struct {
	refusal  *service.Refusal // nil unless something other than load is to blame
	judgedAt time.Duration
	given    *service.Refusal
}

// Hindrance is the refusal that names what holds up even the quickest lane, or else the fallback.
func (d *Dispatcher) Hindrance(fallback *service.Refusal) *service.Refusal {
	if now := d.Host.Now(); now-d.cause.judgedAt >= timing.Heartbeat {
		d.cause = cause{judgedAt: now}
		if l := d.quickestLane(now); l != nil {
			if text := d.Judge.Hindrance(l.links, l.dry()); text != "" {
				d.cause.refusal = &service.Refusal{Code: service.Retry, Message: text}
			}
		}
	}
	d.cause.given = cmp.Or(d.cause.refusal, fallback)
	return d.cause.given
}

// quickestLane is one without nonces only if all are.
func (d *Dispatcher) quickestLane(now time.Duration) (quickest *lane) {
	stocked := slices.ContainsFunc(d.lanes.list, func(l *lane) bool { return l.usable(now) })
	for _, l := range d.lanes.list {
		if l.serving(now) && l.usable(now) == stocked && (quickest == nil || l.Latency < quickest.Latency) {
			quickest = l
		}
	}
	return quickest
}

// Lately is the reason for such refusals in the last few seconds, or nothing.
func (d *Dispatcher) Lately() string {
	cs, now := &d.cause, d.Host.Now()
	if cs.given == nil || now-cs.judgedAt > timing.Calm {
		return ""
	}
	return cs.given.Message
}

// dry is the members that have no nonces leased to this coordinator.
func (l *lane) dry() (set ident.PartySet) {
	for _, m := range l.members {
		if len(m.blocks) == 0 {
			set = set.With(m.peer.Party)
		}
	}
	return set
}
