package sim

import (
	"errors"
	"testing"

	"keelway.example/oncesig/internal/testing/known"
)

// This storm forks every party, makes a key and signs with it, and then leaves only forks from before the key.
func TestAnIDWhoseKeyNoRunningPartyHasEndsOrIsInDoubt(t *testing.T) {
	t.Parallel()
	err := Run(578537293454, Options{}).Err
	if err != nil && !errors.Is(err, ErrStuck) {
		t.Fatal(err)
	}
	known.Bug(t, "id-of-hidden-key-gets-bare-retry", err)
}
