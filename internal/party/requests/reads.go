package requests

import (
	"time"

	"keelway.example/oncesig/internal/party/results"
)

// Questions travel together, and most need no disk. So that those are answered
// whatever the disk does, nothing more waits for one that is far behind.
const (
	maxReads = 256 // of one coordinator
	hungAt   = time.Second
)

// reads is the reads of stored results under way.
type reads struct {
	by    map[uint16]int // coordinator
	order []*read        // oldest first; that one is not done
}

type read struct {
	begun time.Duration
	done  bool
}

// read looks results up for a coordinator, or reports false and never calls done.
func (b *Book) read(asker uint16, queries []results.Query, done func([]*results.Record)) bool {
	rs, r := &b.reads, &read{begun: b.host.Now()}
	if rs.by[asker] >= maxReads || len(rs.order) > 0 && r.begun-rs.order[0].begun > hungAt {
		return false
	}
	rs.by[asker]++
	rs.order = append(rs.order, r)
	b.store.Get(queries, func(found []*results.Record) {
		rs.by[asker]--
		for r.done = true; len(rs.order) > 0 && rs.order[0].done; {
			rs.order = rs.order[1:]
		}
		done(found)
	})
	return true
}
