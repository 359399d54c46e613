package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/service"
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

func TestALookupOfALargeMessageThatIsGoneEnds(t *testing.T) {
	for name, lose := range map[string]func(d *disk, file string) error{
		"dropped": func(d *disk, file string) error { return d.Remove(file) },
		"damaged": func(d *disk, file string) error { return d.Replace(file, []byte{1}) },
	} {
		t.Run(name, func(t *testing.T) {
			warm(t, func(w *world, c1, _ *process) {
				r := w.fresh(c1)
				r.message = strings.Repeat("x", ident.MaxMessage)
				w.mustSign(c1, r)
				w.settle()
				w.heal(0)
				w.referee.Threat.Broken = w.cluster.Everyone() // it knows of no lost message
				for p := range w.cluster.Everyone().All() {
					files, err := w.disks[p].List(results.Dir)
					for _, f := range files {
						if strings.HasSuffix(f.Name, ".big") {
							err = errors.Join(err, lose(w.disks[p], results.Dir+"/"+f.Name))
						}
					}
					w.require(err == nil, "%v", err)
				}
				w.heal(w.cluster.Everyone())
				w.run(3 * time.Second)
				asked := tap[*wire.Inquiry](w)
				w.mustRefuse(c1, lookupOf(r), service.MessageDropped)
				fetched := slices.ContainsFunc(*asked, func(s sighting[*wire.Inquiry]) bool { return s.m.Questions[0].Whole })
				w.require(fetched == (name == "damaged"), "whether it was fetched: %v", fetched)
			})
		})
	}
}

// Only signers keep a message. Their files of messages are damaged in turn, while they run.
func TestAMessageIsDroppedOnceItsLastCopyIsDamaged(t *testing.T) {
	warm(t, func(w *world, c1, _ *process) {
		r, spends := w.fresh(c1), tap[*wire.Spend](w)
		signature := w.mustSign(c1, r)
		w.run(3 * time.Second)
		for _, spend := range *spends {
			w.require(w.mustSign(c1, r) == signature, "the repeat got another signature")
			if c := w.ask(c1, lookupOf(r)); !c.signed() {
				w.mustHaveGot(c, service.MessageNeeded)
			}
			signer := w.first(spend.to.Party)
			for _, f := range signer.disk.Files() {
				if holdsMessages(f) {
					w.damage(signer, f, func(d *disk) { d.Truncate(f.Name, 0) })
				}
			}
		}
		w.mustRefuse(c1, lookupOf(r), service.MessageDropped)
		w.require(w.mustSign(c1, matchOf(r)) == signature, "the lookup got another signature")
	})
}

// Each message takes 20 ms of a link that all share, as one of 64 KiB does at 26 Mbit/s.
func TestLookupsOfLargeMessagesThatOverloadALinkAreStillFound(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		r := w.fresh(c1)
		r.message = strings.Repeat("x", ident.MaxMessage)
		w.mustSign(c1, r)
		w.settle()
		const each, length = 20 * ms, 5 * time.Second
		var free time.Duration
		w.filter = func(pc parcel) bool {
			if pc.kind == wire.TypeLargeFindings {
				free = max(free, w.now) + each*time.Duration(len(pc.encoded)/ident.MaxMessage)
				w.after(free-w.now, pc.deliver)
			}
			return pc.kind != wire.TypeLargeFindings
		}
		calls, found := slices.Clone(w.submit(c1, slices.Repeat([]request{lookupOf(r)}, 64)...)), 0
		for end := w.now + length; w.now < end && !w.failed(); w.run(10 * ms) {
			for i, c := range calls {
				if c.signed() {
					found++
				}
				if c.answered {
					calls[i] = w.submit(c1, lookupOf(r))[0]
				}
			}
		}
		w.require(found >= int(length/each)/2, "%d were found, and the link could carry %d", found, length/each)
		w.require(free-w.now < 500*ms, "messages will fill the link for %v more", free-w.now)
	})
}
