package oncall

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
)

func TestOnlyItsOwnPartyTellsABackupWhichKeysThereAre(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(status.Party{Party: 2, Cell: 1, KeysInStep: true})
	}))
	admin, own := Admin(server.Listener.Addr().String()), ident.Peer{Party: 2, Cell: 1}
	for _, self := range []ident.Peer{own, {Party: 3, Cell: 1}, {Party: 2}} {
		if _, err := KeysHeld(t.Context(), admin, self); (err == nil) != (self == own) {
			t.Errorf("asking as %+v: %v", self, err)
		}
	}
	server.Close()
	for _, silent := range []Admin{admin, ""} {
		if party, err := KeysHeld(t.Context(), silent, own); err == nil {
			t.Errorf("with nothing at %q, got %+v", silent, party)
		}
	}
}
