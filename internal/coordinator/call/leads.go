package call

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A lookup by ID that needs the signers' orders takes three or more round trips, which distant parties cannot make in
// one call. So its retry starts from what was found. That is believed only once t parties bear it out anew.
const maxLeads = 4096

type seeker struct {
	id     ident.RequestID
	client ident.Client
}

type lead struct {
	orders  []wire.Ordered
	sources ident.PartySet
	guess   *wire.Result // without its message
}

// leads are all forgotten together.
type leads struct {
	of    map[seeker]lead
	since time.Duration
}

func (ls *leads) keep(r *Request, now time.Duration) {
	if ls.of == nil || len(ls.of) == maxLeads || now-ls.since > timing.Lapse {
		*ls = leads{map[seeker]lead{}, now}
	}
	l := lead{orders: slices.Clip(r.orders), sources: r.sources}
	if g := r.guess; g != nil {
		l.guess = &wire.Result{Key: g.Key, Path: g.Path, MessageHash: g.MessageHash}
	}
	ls.of[seeker{r.Call.ID, r.Call.Client}] = l
}

func (ls *leads) resume(r *Request, now time.Duration) {
	if l, ok := ls.of[seeker{r.Call.ID, r.Call.Client}]; ok && now-ls.since <= timing.Lapse {
		r.orders, r.sources, r.guess, r.awaitsFar = l.orders, l.sources, l.guess, true
	}
}
