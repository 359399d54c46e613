package oncall

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
)

const inStepWait = 10 * time.Second

// KeysHeld returns the status of a party once that has every key that the other parties hold.
// If the party answers and does not get that far, its status comes with the error.
// Nothing else can tell which keys there are: a cluster that is stopped has them still.
func KeysHeld(ctx context.Context, own Admin, self ident.Peer) (*status.Party, error) {
	for deadline := time.Now().Add(inStepWait); ; {
		text, err := own.call(ctx, http.MethodGet, "/keys", nil, 2*askWait)
		party := new(status.Party)
		if err == nil {
			err = json.Unmarshal(text, party)
		}
		switch {
		case err != nil:
			return nil, fmt.Errorf("only this party can ask the cluster which keys there are: %w", err)
		case party.Party != int(self.Party) || party.Cell != int(self.Cell):
			return nil, fmt.Errorf("something other than this party answers at %s", own)
		case party.KeysInStep:
			return party, nil
		case time.Now().After(deadline) && party.Reason != "":
			return party, fmt.Errorf("the party is not ready: %s", party.Reason)
		case time.Now().After(deadline) && party.KeysUnheard != "":
			return party, fmt.Errorf("parties %s have not been heard in full since this one started, and may have keys that the others have lost", party.KeysUnheard)
		case time.Now().After(deadline):
			return party, errors.New("the party is still copying keys from the others, or cannot reach enough of its own cell, or its twin in one of the two lowest cells")
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
}
