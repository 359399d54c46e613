package call

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
)

// A request that runs out of time may leave an attempt unfinished. Once a member of
// that attempt is gone, no takeover can show it to be dead, but the call's next try can
// abandon it (rule 12). So a try that was drawn here is kept for the caller's retry.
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

func samenessOf(r *Request) sameness {
	c := r.Call
	return sameness{c.ID, c.Client, c.Key, c.Path, c.MessageHash, c.Tags}
}

// lapse is the try of a request that was refused after it had made an attempt.
type lapse struct {
	of  sameness
	at  time.Duration
	try ident.Try
}

type lapses struct {
	open map[sameness]*lapse
	list []*lapse // oldest first
}

func newLapses() lapses { return lapses{open: map[sameness]*lapse{}} }

// keep notes the try of a request that has just been refused. Of two for one request,
// the earlier more likely holds the seats.
func (ls *lapses) keep(r *Request, now time.Duration) {
	if r.try.Number == 0 || r.callerDecides() || r.ballot.Attempt == 0 && r.try.Number == 1 {
		return
	}
	if of := samenessOf(r); ls.open[of] == nil {
		r.lapse = &lapse{of: of, at: now, try: r.try}
		ls.open[of], ls.list = r.lapse, append(ls.list, r.lapse)
		ls.trim(now)
	}
}

// end reports whether a call was still open. It ends with the refused request's late
// signature or with a further try, and never with both (rule 12).
func (ls *lapses) end(l *lapse) bool {
	open := ls.open[l.of] == l
	if open {
		delete(ls.open, l.of)
	}
	return open
}

// resume returns the next try of a request's earlier self, if that is kept.
func (ls *lapses) resume(r *Request) (next ident.Try) {
	if len(ls.open) == 0 {
		return next
	}
	if l := ls.open[samenessOf(r)]; l != nil && ls.end(l) {
		next = ident.Try{Call: l.try.Call, Number: l.try.Number + 1}
	}
	return next
}

func (ls *lapses) trim(now time.Duration) {
	for len(ls.list) > maxLapses || len(ls.list) > 0 && now-ls.list[0].at > timing.Lapse {
		ls.end(ls.list[0])
		ls.list[0], ls.list = nil, ls.list[1:]
	}
}
