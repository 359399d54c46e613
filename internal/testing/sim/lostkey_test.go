package sim

import "testing"

// This storm forks every party, makes a key and signs with it, and then leaves only forks from before the key.
func TestAnIDWhoseKeyNoRunningPartyHasEndsOrIsInDoubt(t *testing.T) {
	t.Parallel()
	if err := Run(578537293454, Options{}).Err; err != nil {
		t.Fatal(err)
	}
}
