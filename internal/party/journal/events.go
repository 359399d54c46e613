package journal

import "keelway.example/oncesig/internal/protocol/event"

const (
	// maxEventBacklog has room for the largest export.
	maxEventBacklog = 32 << 20
	// groupEventBytes is the size past which a group takes no further event.
	groupEventBytes = 256 << 10
)

// events are those that wait for a group.
type events struct {
	waiting []event.Event
	bytes   int
}

// Record adds events to the journal. They wait out a disk that fails, and are dropped only if too many do.
// Unless done is nil, a later step gives it nil once they are durable, or the reason why they are not yet.
func (j *Journal) Record(done func(error), happened ...event.Event) {
	dropped := 0
	for _, whole := range happened {
		for _, e := range whole.Split() {
			if j.events.bytes+e.Size() > maxEventBacklog {
				dropped++
				continue
			}
			j.events.waiting = append(j.events.waiting, e)
			j.events.bytes += e.Size()
		}
	}
	if dropped > 0 {
		j.host.Log().Error("events are left out of the audit record", "events", dropped, "error", ErrBacklog)
	}
	switch {
	case done == nil:
	case dropped > 0:
		j.flushed([]func(error){done}, ErrBacklog)
	default:
		j.flushes = append(j.flushes, done)
	}
	j.write()
}

// take removes the events of the next group.
func (q *events) take() (taken []event.Event) {
	count := 0
	bytes := 0
	for count < len(q.waiting) && bytes < groupEventBytes {
		bytes += q.waiting[count].Size()
		count++
	}
	q.bytes -= bytes
	taken, q.waiting = split(q.waiting, count)
	return taken
}
