package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

func isFindings(pc parcel) bool {
	return pc.kind == wire.TypeFindings || pc.kind == wire.TypeLargeFindings
}

func TestLookupsOfLargeMessagesDoNotSwampALink(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r, shares := w.fresh(c1), tap[*wire.Shares](w)
		r.message = strings.Repeat("x", ident.MaxMessage)
		w.mustSign(c1, r)
		w.settle()
		waiting := 0
		w.filter = func(pc parcel) bool {
			unread := isFindings(pc) && pc.from() == (*shares)[0].from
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
		w.filter = func(pc parcel) bool {
			if isFindings(pc) {
				w.after(70*ms, pc.deliver)
			}
			return !isFindings(pc)
		}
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

// The messages take longer than the parties' other replies are awaited.
func TestALargeMessageComesOnceAndNotAheadOfHeartbeats(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		r.message = strings.Repeat("x", ident.MaxMessage)
		w.mustSign(c1, r)
		w.settle()
		urgent, bulk := 0, 0
		w.filter = func(pc parcel) bool {
			switch {
			case !isFindings(pc):
			case pc.kind.Bulk():
				bulk += len(pc.encoded)
				w.after(200*ms, pc.deliver)
				return false
			default:
				urgent += len(pc.encoded)
			}
			return true
		}
		calls := w.submit(c1, slices.Repeat([]request{lookupOf(r)}, 64)...)
		w.run(150 * ms)
		w.require(bulk < 3<<20, "%d KiB were on their way at once", bulk>>10)
		w.await(calls...)
		w.require(!slices.ContainsFunc(calls, func(c *call) bool { return !c.signed() }), "a lookup was refused")
		w.require(urgent < 256<<10 && bulk < 5<<20, "for 4 MiB of messages, %d KiB came as urgent and %d KiB as bulk", urgent>>10, bulk>>10)
	})
}
