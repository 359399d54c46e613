package store

import (
	"errors"
	"log/slog"
	"testing"
)

func TestOnlyATrialShowsThatAStoreHasMended(t *testing.T) {
	h, full := health{log: slog.New(slog.DiscardHandler)}, errors.New("no space left")
	h.note(full, false)
	for _, read := range []error{nil, ErrSlow} {
		if h.note(read, false); !h.needsTrial() || !h.worked.IsZero() {
			t.Errorf("a transaction that gave %v left the fault %v", read, h.fault)
		}
	}
	if h.note(nil, true); h.fault != nil || h.worked.IsZero() {
		t.Errorf("a trial left the fault %v", h.fault)
	}
}
