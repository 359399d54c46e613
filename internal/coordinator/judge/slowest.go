package judge

import (
	"math"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// Slowest is the one of some parties that holds a batch up most, by its silence, its distance, and the queue and disk that it reports.
// The last to send its shares would be the wrong one, since every member waits for the slowest's receipt.
func (j *Judge) Slowest(among ident.PartySet) (slowest ident.Party) {
	now, worst := j.host.Now(), time.Duration(-1)
	for party := range among.All() {
		delay := time.Duration(math.MaxInt64)
		for _, l := range j.links.All() {
			if l.Peer.Party == party {
				delay = min(delay, l.Lag(now)+l.RoundTrip+min(l.Beat.Delay, far)+min(l.Beat.DiskDelay, far))
			}
		}
		if delay > worst {
			slowest, worst = party, delay
		}
	}
	return slowest
}
