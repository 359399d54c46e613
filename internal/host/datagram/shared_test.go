package datagram

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/host/congestion"
)

func TestAQuietPathTakesParityFromTheLossOfBusyOnes(t *testing.T) {
	for _, c := range []struct {
		what      string
		roundTrip time.Duration
		lost      int // of a thousand
		parity    int
	}{
		{"a clean network", 50 * ms, 0, 0},
		{"usual loss", 50 * ms, 1, 1},
		{"loss within the site", ms, 1, 0},
		{"one bad path", 50 * ms, 70, 1},
	} {
		shared := new(SharedLoss)
		busy := cover{shared: shared}
		quiet := cover{shared: shared}
		var trip congestion.Trip
		trip.Add(0, c.roundTrip)
		quiet.add(0, fate{packets: 1000}, false, &trip)
		for range 20 {
			busy.add(0, fate{1000, c.lost, c.lost}, false, &trip)
		}
		if got := parityFor(1, quiet.loss(0), referenceTrip); got != c.parity {
			t.Errorf("beside %s, a packet has %d of parity", c.what, got)
		}
	}
}
