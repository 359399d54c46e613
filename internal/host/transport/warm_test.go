package transport

import (
	"testing"
	"time"
)

func TestPaddingFitsTheWindow(t *testing.T) {
	const far, goal = 70 * time.Millisecond, 100_000
	for w, want := range map[window]int{
		{size: 16_000, growing: true, roundTrip: far}:                    14_000,
		{size: 16_000, used: 1001, growing: true, roundTrip: far}:        12_996,
		{size: 16_000, used: 16_000, growing: true, roundTrip: far}:      0,
		{size: 16_000, growing: false, roundTrip: far}:                   0,
		{size: 16_000, growing: true, roundTrip: 100 * time.Microsecond}: 0,
		{size: goal, growing: true, roundTrip: far}:                      0,
	} {
		if got := w.padding(goal); got != want {
			t.Errorf("%+v: %d bytes, want %d", w, got, want)
		}
	}
}
