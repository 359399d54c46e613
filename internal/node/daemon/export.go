package daemon

import (
	"encoding/hex"
	"net/http"

	"keelway.example/oncesig/internal/keys/export"
	"keelway.example/oncesig/internal/trust/manifest"
)

// announceExport demands the consent of the party's own operator, since any user of the machine can call it.
func (p *partyDaemon) announceExport(own *manifest.Card) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		text, _ := hex.DecodeString(r.PathValue("consent")) // what is cut short does not parse
		consent, err := export.ParseConsent(text)
		if err != nil || !consent.By(own) {
			http.Error(w, "this party's operator has not signed that order", http.StatusForbidden)
			return
		}
		order, err := export.ReadOrder(r.Body)
		if err != nil || order.ID != consent.Order {
			http.Error(w, "that is not the order which this party's operator signed", http.StatusBadRequest)
			return
		}
		recorded := make(chan error, 1)
		p.Step(func() { p.party.AnnounceExport(order, func(err error) { recorded <- err }) })
		select {
		case err := <-recorded:
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			}
		case <-r.Context().Done():
			http.Error(w, "the record is not synced yet", http.StatusServiceUnavailable)
		}
	}
}
