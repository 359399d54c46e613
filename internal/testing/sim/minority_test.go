package sim

import (
	"testing"
	"time"

	"keelway.example/oncesig/internal/protocol/service"
)

func TestEachRefusalIsPromptOnceFourPartiesAreKilled(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r, other := w.fresh(c1), w.fresh(c1)
		for p := range set(4, 5, 6, 7).All() {
			w.kill(w.first(p))
		}
		for _, r := range []request{r, other, r} {
			w.mustRefuseWithin(time.Second, c1, r, service.Retry)
		}
	})
}
