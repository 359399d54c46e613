package call

import (
	"fmt"
	"os"
	"slices"
	"strings"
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

func TestARequestThatHasASignatureIsNeverSignedAgain(t *testing.T) {
	for _, from := range []state{checking, offered, storing, locating, done} {
		if slices.Contains(following(from), flying) {
			t.Errorf("%v leads to a batch", from)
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

func TestThePackageCommentDrawsTheTransitions(t *testing.T) {
	comment, err := os.ReadFile("request.go")
	if err != nil {
		t.Fatal(err)
	}
	for from := range done {
		for to := range done {
			drawn := strings.Contains(string(comment), fmt.Sprintf("%v --> %v", from, to))
			if allowed := slices.Contains(transitions[from], to); drawn != allowed {
				t.Errorf("%v to %v is drawn: %v, and allowed: %v", from, to, drawn, allowed)
			}
		}
	}
}
