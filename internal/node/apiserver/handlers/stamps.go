package handlers

import (
	"math/rand/v2"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// offer is the signer's stamps, spelled out. It is nil while there are none.
type offer struct {
	service.Stamps
	texts [service.MaxStamps]string
}

func (o *offer) text(turn uint32) string {
	if o == nil {
		return ""
	}
	return o.texts[o.Draw(turn)]
}

// offer returns the same pointer for as long as the stamps stay the same.
func (a *API) offer() *offer {
	stamps := a.signer.Stamps()
	if stamps.Len == 0 {
		return nil
	}
	last := a.lastOffer.Load()
	if last == nil || last.Stamps != stamps {
		last = &offer{Stamps: stamps}
		for i, stamp := range stamps.Of[:stamps.Len] {
			last.texts[i] = stamp.String()
		}
		a.lastOffer.Store(last)
	}
	return last
}

// stamp is one for new request IDs, as text, or empty.
func (a *API) stamp() string { return a.offer().text(rand.Uint32()) }

// draw is one for a job.
func (a *API) draw() (_ ident.Stamp, open bool) {
	stamps := a.signer.Stamps()
	return stamps.Of[stamps.Draw(rand.Uint32())], stamps.Len > 0
}
