package call

import (
	"slices"
	"testing"
)

// following is the states that any number of transitions lead to.
func following(from state) []state {
	all := slices.Clone(transitions[from])
	for i := 0; i < len(all); i++ {
		for _, next := range transitions[all[i]] {
			if !slices.Contains(all, next) {
				all = append(all, next)
			}
		}
	}
	return all
}

func TestARequestWhoseSignatureIsChosenIsNeverSignedAgain(t *testing.T) {
	for _, from := range []state{storing, locating, done} {
		if next := following(from); slices.Contains(next, flying) || slices.Contains(next, proposing) {
			t.Errorf("%v leads to a batch or a proposal", from)
		}
	}
	defer func() {
		if recover() == nil {
			t.Error("a request that has its signature was put in a batch")
		}
	}()
	(&Request{state: storing}).move(flying)
}

func TestARequestCanBeRefusedInAnyState(t *testing.T) {
	for from := range done {
		if !slices.Contains(transitions[from], done) {
			t.Errorf("not in %v", from)
		}
	}
}
