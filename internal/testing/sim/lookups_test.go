package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

func TestLookupsOfLargeMessagesDoNotSwampALink(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r, shares := w.fresh(c1), tap[*wire.Shares](w)
		r.message = strings.Repeat("x", ident.MaxMessage)
		w.mustSign(c1, r)
		w.settle()
		waiting := 0
		w.filter = func(pc parcel) bool {
			unread := pc.kind == wire.TypeFindings && pc.from() == (*shares)[0].from
			if unread {
				waiting += len(pc.encoded)
			}
			return !unread
		}
		for range 2000 {
			w.submit(c1, lookupOf(r))
		}
		w.run(500 * ms)
		w.require(waiting <= 24<<20, "a party sent %d MiB that its coordinator had yet to read", waiting>>20)
	})
}

func TestLookupsThatFindNoRoomForALargeMessageAskAgain(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		r.message = strings.Repeat("x", ident.MaxMessage)
		signature := w.mustSign(c1, r)
		w.settle()
		w.queue(wire.TypeFindings, 70*ms)
		calls, found := w.submit(c1, slices.Repeat([]request{lookupOf(r)}, 6*wire.MaxWhole)...), 0
		w.run(time.Second)
		for _, c := range calls {
			w.require(c.answered, "a lookup has no answer")
			if c.final() {
				w.require(c.signed() && c.Signature == signature && string(c.Message) == r.message, "a lookup got %v", c.Refusal)
				found++
			}
		}
		w.require(found > 2*wire.MaxWhole, "only %d were found", found)
	})
}
