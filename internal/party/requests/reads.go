package requests

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
)

// Nothing more waits for a disk that is far behind. The party then says that it did not look.
const (
	maxReads = 256 // of one asker
	hungAt   = time.Second
)

// reads is the reads of stored results under way.
type reads struct {
	by    map[ident.Peer]int // asker, without its incarnation
	order []*read            // oldest first; that one is not done
}

type read struct {
	begun time.Duration
	done  bool
}

// read looks results up for a peer, and calls done in a later step. If it may not, they are all unread.
func (b *Book) read(asker ident.Peer, queries []results.Query, done func([]*results.Record)) {
	rs, r := &b.reads, &read{begun: b.Host.Now()}
	who := ident.Peer{Party: asker.Party, Coordinator: asker.Coordinator}
	if rs.by[who] >= maxReads || len(rs.order) > 0 && r.begun-rs.order[0].begun > hungAt {
		for i := range queries {
			queries[i].Unread = true
		}
		b.Host.After(0, func() { done(make([]*results.Record, len(queries))) })
		return
	}
	rs.by[who]++
	rs.order = append(rs.order, r)
	b.Store.Get(queries, func(found []*results.Record) {
		rs.by[who]--
		for r.done = true; len(rs.order) > 0 && rs.order[0].done; {
			rs.order = rs.order[1:]
		}
		done(found)
	})
}
