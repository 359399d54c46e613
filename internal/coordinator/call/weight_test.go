package call

import (
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// Package admit shares the door out by these weights.
func TestARequestWeighsAsMuchAsItsMessage(t *testing.T) {
	for length, want := range map[int]int{0: 1, 300: 1, 4 << 10: 5, ident.MaxMessage: 65} {
		if got := (&Request{Call: &service.Call{Message: make([]byte, length)}}).Weight(); got != want {
			t.Errorf("a message of %d bytes weighs %d, not %d", length, got, want)
		}
	}
}
