package requests

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Nothing more waits for a disk that is far behind. The party then says that it did not look.
const (
	maxReads = 256 // of one asker
	hungAt   = time.Second
	// maxUnsent is the most bytes waiting for a link, behind which a large message is sent.
	maxUnsent = 1 << 20
)

// reads is the reads of stored results under way.
type reads struct {
	by    map[ident.Peer]int // asker, without its incarnation
	whole map[ident.Peer]int // the same, in queries that may bring a large message
	order []*read            // oldest first; that one is not done
}

type read struct {
	begun time.Duration
	done  bool
}

func reader(asker ident.Peer) ident.Peer {
	return ident.Peer{Party: asker.Party, Coordinator: asker.Coordinator}
}

// roomForLarge is how many more large messages may be on their way to a peer (rule 33).
func (b *Book) roomForLarge(asker ident.Peer) int {
	if path := b.Host.Path(asker); path.Unsent+path.UnsentLarge > maxUnsent {
		return 0
	}
	return wire.MaxWhole - b.reads.whole[reader(asker)]
}

// read looks results up for a peer, and calls done in a later step. If it may not, they are all unread.
func (b *Book) read(asker ident.Peer, queries []results.Query, done func([]*results.Record)) {
	rs, r := &b.reads, &read{begun: b.Host.Now()}
	who := reader(asker)
	if rs.by[who] >= maxReads || len(rs.order) > 0 && r.begun-rs.order[0].begun > hungAt {
		for i := range queries {
			queries[i].Unread = true
		}
		b.Host.After(0, func() { done(make([]*results.Record, len(queries))) })
		return
	}
	whole := 0
	for _, q := range queries {
		if !q.Bare && !q.Small {
			whole++
		}
	}
	rs.by[who]++
	rs.whole[who] += whole
	rs.order = append(rs.order, r)
	b.Store.Get(queries, func(found []*results.Record) {
		rs.by[who]--
		rs.whole[who] -= whole
		for r.done = true; len(rs.order) > 0 && rs.order[0].done; {
			rs.order = rs.order[1:]
		}
		done(found)
	})
}
