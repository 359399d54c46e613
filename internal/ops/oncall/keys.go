package oncall

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
)

const (
	inStepWait  = 10 * time.Second
	startOrName = "start them, or name those that are lost for good with --gone"
)

// KeysHeld returns the status of a party once that has every key that the other parties hold.
// If the party answers and does not get that far, its status comes with the error.
// Nothing else can tell which keys there are: a cluster that is stopped has them still.
func KeysHeld(ctx context.Context, own Admin, self ident.Peer, gone ...int) (*status.Party, error) {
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
		}
		if err := ReadyForBackup(party, gone...); err == nil || time.Now().After(deadline) {
			return party, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// ReadyForBackup fails unless a party's answer at /keys shows its disk to have all that belongs in a backup.
// The transcripts that it has lost are left out, since a backup is compared with the list of those.
// It waits for no party that is gone for good.
func ReadyForBackup(party *status.Party, gone ...int) error {
	i := slices.IndexFunc(party.Unstored, func(gap status.Gap) bool {
		_, left := gap.Except(func(peer int) bool { return slices.Contains(gone, peer) })
		return left && gap.Of != status.Signatures && gap.Of != status.AuditRecords
	})
	switch {
	case i < 0 && (party.KeysInStep || party.KeysUnheard != "" && len(gone) > 0):
		return nil
	case party.Reason != "":
		return fmt.Errorf("the party is not ready: %s", party.Reason)
	case party.KeysUnheard != "":
		return fmt.Errorf("parties %s have not been heard in full since this one started, and may have keys that the others have lost; %s", party.KeysUnheard, startOrName)
	case i >= 0 && len(party.Unstored[i].From) > 0:
		return fmt.Errorf("the party's disk is not complete: %v; %s", party.Unstored[i], startOrName)
	case i >= 0:
		return fmt.Errorf("the party's disk is not complete: %v", party.Unstored[i])
	}
	return errors.New("the party is still copying keys from the others, or cannot reach enough of its own cell, or its twin in one of the two lowest cells")
}
