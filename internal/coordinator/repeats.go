package coordinator

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A retry of a request that was signed burns four nonces to learn so, and a
// storm of them crowds out new work. So the coordinator guesses which requests
// are repeats, queues them behind the rest, and asks one party before it spends.
// A wrong guess costs a round trip; no rule rests on it.
const (
	// maxEvidence is how many surprises it takes to change the guess about a client.
	maxEvidence = 16
	// newPerRepeat is how many new requests go first while both kinds wait.
	newPerRepeat = 7
	probePause   = 2 * timing.Poll
)

// recent remembers roughly the last few seconds of IDs that were signed here.
type recent [1 << 16]uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (t *recent) slot(id *ident.RequestID) (*uint32, uint32) {
	mark := crc32.Checksum(id.Stamp.Panel[:4], castagnoli)
	for i := range len(id.Name) {
		mark = castagnoli[byte(mark)^id.Name[i]] ^ mark>>8
	}
	return &t[mark%uint32(len(t))], mark
}

// guess judges a request as it arrives. A stamp from another coordinator
// suggests a retry, unless this client is in the habit of mixing them, or
// machines have just died and their callers are moving here.
func (c *Coordinator) guess(r *request) {
	if r.call.Op == service.Lookup {
		return
	}
	s := c.stamps.current
	if id := r.call.ID.Stamp.Panel; s == nil || s.id != id {
		s = c.stamps.byID[id]
	}
	slot, mark := c.door.recent.slot(&r.call.ID)
	r.foreign = s == nil || !s.own
	r.repeat = *slot == mark || r.foreign && r.client.evidence > 0 && !c.picker.InOutage()
}

// learn notes how a request came by its signature.
func (d *door) learn(r *request, wasRepeat bool) {
	slot, mark := d.recent.slot(&r.call.ID)
	*slot = mark
	switch cl := r.client; {
	case r.foreign && wasRepeat:
		cl.evidence = min(cl.evidence+1, maxEvidence)
	case r.foreign:
		cl.evidence = max(cl.evidence-1, -maxEvidence)
	}
}

// probe asks a near party for a likely repeat's result. After a failover the guess is
// wrong, and a longer trip would make the request late. It reports false if there is nobody to ask.
func (c *Coordinator) probe(rt *router, r *request, now time.Duration) bool {
	if r.repeat = false; rt.probed == nil {
		rt.probed = c.nearLink(now)
	}
	if rt.probed == nil {
		return false
	}
	c.probeAt(r, rt.probed.Peer)
	return true
}

// nearLink is one of the parties that would answer soonest. They take turns.
func (c *Coordinator) nearLink(now time.Duration) *presence.Link {
	near := slices.DeleteFunc(slices.Clone(c.links.All()), func(l *presence.Link) bool { return !l.Alive(now) || !l.Beat.Ready })
	if len(near) == 0 {
		return nil
	}
	wait := func(l *presence.Link) time.Duration { return l.Distance + l.Lag(now) }
	least := wait(slices.MinFunc(near, func(a, b *presence.Link) int { return cmp.Compare(wait(a), wait(b)) }))
	near = slices.DeleteFunc(near, func(l *presence.Link) bool { return wait(l) > least+timing.SameCost })
	return near[c.totals.BatchesTotal%uint64(len(near))]
}

func (c *Coordinator) probeAt(r *request, peer ident.Peer) {
	c.ask(r, wire.Recall, []ident.Peer{peer}, func(q *inquiry, last bool) bool {
		switch {
		case c.tryResults(q) || !last:
			return false
		case q.with(wire.Held) == 0:
			c.again(r)
		case c.host.Now()+probePause < c.blocked(r):
			c.sleep(r, probePause, func(c *Coordinator, r *request) { c.probeAt(r, peer) })
		default:
			c.recall(r)
		}
		return true
	})
}
