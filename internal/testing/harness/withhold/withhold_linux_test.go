package withhold

import (
	"testing"
	"time"
)

// The grandchild ends only once it has seen itself traced, and then has taken a signal.
const script = `sh -c 'trap "exit 7" USR1; p=$$
until grep -q "^State:.t" /proc/$p/status; do :; done &
wait; kill -USR1 $p; sleep 1'; exit $?`

func TestADescendantIsStalledAndStillEndsAsItWould(t *testing.T) {
	r, err := Run(t.Context(), []string{"timeout", "60", "sh", "-c", script}, 0.5, 50*time.Millisecond)
	if err != nil || r.Status != 7 || r.Stalls == 0 {
		t.Fatalf("got %+v and %v", r, err)
	}
}
