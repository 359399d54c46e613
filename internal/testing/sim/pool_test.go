package sim

import (
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/hostile"
)

// Each scenario here broke some simpler way of keeping nonces.

// With any three witnesses, 1a would ask {2,3,4} and 1b would ask {5,6,7}.
// The new lanes must also not wait for draws whose witnesses have just gone silent.
func TestTwoForksPickDisjointWitnesses(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.divide(set(1, 2, 3, 4))
		twin := w.fork(1, w.snapshot(1).snapshot(), 2)
		drawn := w.first(1).party.Status().DrawnTotal
		w.settle()
		w.mustCarry(12, c1, c2)
		w.require(w.first(1).party.Status().DrawnTotal == drawn && twin.party.Status().DrawnTotal == 0, "a side drew with three witnesses")
	})
}

// A quorum of four for every spend would need five parties up.
func TestEverySetOfFourSignsFromCold(t *testing.T) {
	scenario(t, func(w *world) {
		w.standby = true
		w.startCoordinator(1)
		for up := range w.cluster.Everyone() {
			if up.Len() == w.t && w.cluster.Everyone().Covers(up) {
				w.heal(0)
				w.heal(up)
				w.demandProgress(recovery)
			}
		}
	})
}

// With a draw quorum of four, two liars and two honest seats each would do.
func TestTwoLiarsGiveEachForkFourWitnesses(t *testing.T) {
	scenario(t, func(w *world) {
		w.grantAll(2, 3)
		c1, c2 := w.open()
		a, b := w.first(1), w.fork(1, w.snapshot(1).snapshot(), 0)
		w.sever(a, 6, 7)
		w.sever(b, 4, 5)
		drawn := a.party.Status().DrawnTotal
		w.settle()
		w.mustCarry(12, c1, c2)
		w.require(a.party.Status().DrawnTotal == drawn && b.party.Status().DrawnTotal == 0, "a fork drew with four witnesses")
	})
}

// Both forks reach five seats. Party 6 is the one honest seat that they share.
func TestThreeLiarsLeaveOneHonestWitness(t *testing.T) {
	scenario(t, func(w *world) {
		w.grantAll(2, 3, 4)
		c1, c2 := w.open()
		release := w.hold(func(pc parcel) bool { return pc.kind == wire.TypeWithdrawal && pc.from().peer.Party == 1 })
		a, b := w.first(1), w.fork(1, w.snapshot(1).snapshot(), 0)
		w.sever(a, 7)
		w.sever(b, 5)
		w.restart(c1)
		w.run(600 * ms)
		release()
		w.mustCarry(12, w.coordinators()[1], c2)
		w.reached(DrawRefused)
	})
}

func TestALyingWitnessHidesDrawsFromTheHeir(t *testing.T) {
	scenario(t, func(w *world) {
		w.grantAll(2, 3, 4)
		c1, _ := w.open()
		old := w.snapshot(1)
		c1 = w.restart(c1) // its leases are burned, and drawn again
		w.fill()
		w.mustCarry(8, c1)
		w.replace(1, old)
		w.settle()
		w.reached(ReserveTrimmed)
		w.mustCarry(8, c1)
	})
}

// If a lane could admit a restarted member, b would admit a' and a would admit b'.
func TestTwoForkedMembersAndTwoLiars(t *testing.T) {
	scenario(t, func(w *world) {
		w.grantAll(3, 4)
		c1, c2 := w.open()
		w.heal(set(1, 2, 3, 4))
		w.fork(1, w.snapshot(1).snapshot(), 0)
		w.fork(2, w.snapshot(2).snapshot(), 0)
		w.settle()
		w.mustCarry(12, c1, c2)
		w.reached(ForkAlarm)
	})
}

// Three uses of a pair give its key share away, however it is masked.
func TestThreeStartsOnOneDisk(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		old := w.snapshot(1)
		for range 3 {
			w.replace(1, old)
			w.settle()
			w.mustCarry(6, c1)
		}
	})
}

func TestAllSevenAreRestoredThreeTimes(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		var old [ident.MaxParties + 1]*disk
		for p := range w.cluster.Everyone().All() {
			old[p] = w.snapshot(p)
		}
		for range 3 {
			r := w.fresh(c1)
			w.mustSign(c1, r)
			for p := range w.cluster.Everyone().All() {
				w.replace(p, old[p])
			}
			w.demandProgress(recovery)
			w.settle()
			w.mustRefuse(c1, r, service.OutcomeUnknown)
			w.mustCarry(4, c1)
		}
		w.reached(ReserveBurned)
	})
}

// Nonces kept only in memory would be lost here.
func TestARestartKeepsTheReserveAndRaisesNoAlarm(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		for p := range w.cluster.Everyone().All() {
			w.mustCarry(2, c1)
			w.run(300 * ms)
			old := w.first(p)
			w.cutPower(old)
			next := w.revive(old)
			kept := next.party.Status().Reserve.Unconfirmed
			w.require(kept >= 8*w.tuning.BlockSize, "party %d kept %d nonces", p, kept)
			w.settle()
			w.demandReserves()
			w.require(next.party.Status().DrawnTotal > 0, "party %d cannot draw", p)
		}
		w.reached(Moved)
		w.require(w.marks[ReserveTrimmed] == 0, "a reserve was trimmed")
	})
}

func TestARestoredPartyIsReported(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		old := w.snapshot(1)
		w.mustCarry(2, c1)
		w.replace(1, old)
		w.demandProgress(recovery)
		w.reached(RollbackAlarm)
	})
}

// The honest members are offered other blocks of their own each time, so only
// their memory of the clone's serials can refuse.
func TestMemoryClonesAreAimedAtOneNonce(t *testing.T) {
	for _, liars := range [][]ident.Party{nil, {2, 3}} {
		t.Run(set(liars...).String(), func(t *testing.T) {
			scenario(t, func(w *world) {
				w.grantAll(liars...)
				a := &w.attackers
				a.cloneable, a.deal, a.cheat = set(1), true, 1
				a.tricks = hostile.CoordinatorConfig{Tricks: hostile.Equivocate, Rate: 1, Victims: set(1)}
				c1, _ := w.open()
				for _, p := range []ident.Party{5, 6, 7} {
					w.kill(w.first(p))
				}
				w.settle()
				w.cloneMemory(w.first(1))
				w.cloneMemory(w.first(1))
				w.load(12, c1)
				w.reached(OverlapRefused, ClonesSigned)
			})
		})
	}
}

// Clones have one random stream, so they draw one seed for different blocks.
func TestMemoryClonesDrawOneSeedForTwoBlocks(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.cloneable = set(1)
		c1, c2 := w.open()
		w.divide(set(1, 2, 3, 4))
		w.cloneMemory(w.first(1)).side = 2
		w.settle()
		w.mustCarry(16, c1, c2)
		w.reached(ClonesSigned)
	})
}

func TestDrawReceiptsAreReplayed(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		old := w.snapshot(1)
		var receipts []parcel
		w.duplication, w.filter = 1, func(pc parcel) bool {
			if pc.kind == wire.TypeReceipt && pc.to.owner.peer.Party == 1 {
				receipts = append(receipts, pc)
			}
			return true
		}
		c1 = w.restart(c1)
		w.fill()
		w.require(len(receipts) > 0, "party 1 drew nothing")
		heir := w.replace(1, old)
		w.when(wire.TypeSurvey, func(*process, ident.Peer) {
			for _, pc := range receipts {
				w.after(0, func() { heir.step(func(p *process) { p.receive(pc.from().peer, pc.encoded) }) })
			}
		})
		w.settle()
		w.mustCarry(8, c1, c2)
	})
}

func TestThreeWitnessesAreHeardTwice(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		a, drawn := w.first(1), w.first(1).party.Status().DrawnTotal
		w.duplication, w.filter = 1, func(pc parcel) bool {
			return pc.kind != wire.TypeWithdrawal || pc.from() != a || pc.to.owner.peer.Party <= 4
		}
		w.restart(c1)
		w.mustCarry(8, c2)
		w.run(4 * time.Second)
		w.require(a.party.Status().DrawnTotal == drawn, "three witnesses sufficed")
	})
}

func TestTwoForksMoveOneReserve(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		w.fork(1, w.snapshot(1).snapshot(), 0)
		w.duplication = 1
		w.restart(w.first(7))
		w.settle()
		w.mustCarry(8, c1, c2)
		w.reached(Moved, MoveRefused)
	})
}

func TestSealedChunksAreCopiedOverEachOther(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		p := w.first(1)
		var model []byte
		for _, f := range p.disk.Files() {
			if !strings.HasPrefix(f.Name, "reserve/") || f.Name == "reserve/deed" {
				continue
			}
			if model == nil {
				model, _ = p.disk.Read(f.Name)
			}
			w.damage(p, f, func(d *disk) { _ = d.Replace(f.Name, model) })
		}
		w.require(model != nil, "the reserve has no chunk")
		drawn := p.party.Status().DrawnTotal
		w.eaten = 1 << wire.TypeSurveyed
		w.restart(c1)
		w.run(20 * ms)
		w.require(p.party.Status().DrawnTotal-drawn <= uint64(w.tuning.BlockSize), "a copied chunk was loaded")
		w.settle()
		w.mustCarry(8, c2)
	})
}

func TestAPartyIsHandedItsOwnReceipts(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		replies := tap[*wire.Shares](w)
		w.filter = func(pc parcel) bool {
			if pc.kind == wire.TypeReceipt {
				w.after(ms, parcel{pc.to.far, pc.kind, pc.encoded}.deliver)
			}
			return pc.kind != wire.TypeReceipt
		}
		w.mustRefuse(c1, w.fresh(c1), service.Retry)
		w.settle()
		w.require(len(*replies) > 0 && sharesIn(replies) == 0, "%d replies held %d shares", len(*replies), sharesIn(replies))
	})
}

func TestALostBatchIsBurnedWhenReplayed(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		spends := tap[*wire.Spend](w)
		w.eaten = 1 << wire.TypeShares
		w.mustRefuse(c1, w.fresh(c1), service.Retry)
		w.eaten = 0
		replies := tap[*wire.Shares](w)
		for _, s := range *spends {
			w.send(c1, s.to, s.m)
			s.m.Ticket++
			s.m.Items[0].Turn.Serial += 100
			w.send(c1, s.to, s.m)
		}
		w.run(100 * ms)
		w.require(len(*replies) > 0 && sharesIn(replies) == 0, "%d replies held %d shares", len(*replies), sharesIn(replies))
		w.reached(OverlapRefused)
	})
}

// The referee works out each share's binding factor by itself, from that
// signature's inputs alone.
func TestEverySignatureOfABatchHasItsOwnFactor(t *testing.T) {
	scenario(t, func(w *world) {
		w.appoint(1)
		c1, _ := w.open()
		w.mustCarry(3, c1)
		found, _ := w.referee.Judge()
		w.require(found.Shares == 24 && found.Sampled == 24, "%d of %d shares were checked", found.Sampled, found.Shares)
	})
}

// A coordinator that could choose a signer's group commitment could forge.
func TestOneMemberIsSentOtherCommitments(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		w.settle()
		replies := tap[*wire.Shares](w)
		w.filter = func(pc parcel) bool {
			m, _ := wire.Decode(append([]byte(nil), pc.encoded...))
			spend, ok := m.(*wire.Spend)
			if !ok || pc.to.owner.peer.Party != 4 {
				return true
			}
			c := &spend.Commitments[0]
			c.D, c.E = c.E, c.D
			w.after(ms, parcel{pc.to, pc.kind, wire.Append(nil, spend)}.deliver)
			return false
		}
		w.mustRefuse(c1, w.fresh(c1), service.Retry)
		w.require(len(*replies) > 0 && sharesIn(replies) == 0, "%d replies held %d shares", len(*replies), sharesIn(replies))
	})
}
