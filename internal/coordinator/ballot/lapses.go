package ballot

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
)

// A request that runs out of time may leave an attempt unfinished. Once a member of
// that attempt is gone, no takeover can show it to be dead, but the call's next try can
// abandon it (rule 12). So a try that the coordinator drew is kept for the caller's retry.
const maxLapses = 1 << 14

// sameness is all that must match for a retry to be the same call. That includes the
// tags, since only the parties can tell whether they are good.
type sameness struct {
	id          ident.RequestID
	client      ident.Client
	key         ident.Key
	path        string
	messageHash ident.Digest
	tags        ident.Tags
}

func samenessOf(c *service.Call) sameness {
	return sameness{c.ID, c.Client, c.Key, c.Path, c.MessageHash, c.Tags}
}

// Lapse is the try of a request that was refused after it had made an attempt.
type Lapse struct {
	of  sameness
	at  time.Duration
	try ident.Try
}

// Lapses is those that are kept. Its zero value is empty.
type Lapses struct {
	open map[sameness]*Lapse
	list []*Lapse // oldest first
}

// Keep notes the try of a request that has just been refused. Of two for one request,
// the earlier more likely holds the seats, so the later gets nil.
func (ls *Lapses) Keep(call *service.Call, try ident.Try, now time.Duration) *Lapse {
	of := samenessOf(call)
	if ls.open[of] != nil {
		return nil
	}
	if ls.open == nil {
		ls.open = map[sameness]*Lapse{}
	}
	l := &Lapse{of: of, at: now, try: try}
	ls.open[of], ls.list = l, append(ls.list, l)
	ls.Trim(now)
	return l
}

// End reports whether a call was still open. It ends with the refused request's late
// signature or with a further try, and never with both (rule 12).
func (ls *Lapses) End(l *Lapse) bool {
	open := ls.open[l.of] == l
	if open {
		delete(ls.open, l.of)
	}
	return open
}

// Resume returns the next try of a request's earlier self, if that is kept.
func (ls *Lapses) Resume(call *service.Call) (next ident.Try) {
	if len(ls.open) == 0 {
		return next
	}
	if l := ls.open[samenessOf(call)]; l != nil && ls.End(l) {
		next = ident.Try{Call: l.try.Call, Number: l.try.Number + 1}
	}
	return next
}

// Trim ends those that are too old, or too many.
func (ls *Lapses) Trim(now time.Duration) {
	for len(ls.list) > maxLapses || len(ls.list) > 0 && now-ls.list[0].at > timing.Lapse {
		ls.End(ls.list[0])
		ls.list[0], ls.list = nil, ls.list[1:]
	}
}
