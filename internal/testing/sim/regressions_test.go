package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/hostile"
)

// Each scenario here is a failure that random seeds reach about once in ten thousand.

func TestAStandbyCoordinatorLeavesALaneOfLiars(t *testing.T) {
	scenario(t, func(w *world) {
		w.standby, w.latency = true, 20*ms // any faster, and its retries alone would end the standby
		w.size(8, 2)
		w.attackers.liars, w.attackers.lies = set(1), hostile.LiarConfig{Lies: hostile.BadShares, Rate: 1}
		w.open()
		w.demandProgress(recovery)
		w.reached(BadShareAlarm)
	})
}

// laneOf is the last lane of those parties that was listed.
func laneOf(parties ident.PartySet, lists *[]sighting[*wire.Lanes]) (id ident.PanelID) {
	for _, list := range *lists {
		for _, panel := range list.m.Panels {
			if panel.Parties() == parties {
				id = panel.ID()
			}
		}
	}
	return id
}

// A lane that keeps failing is played by leasing and dropping in the coordinator's name.
func TestANewLaneIsLeasedAfterAFailingOneTookTheAllowance(t *testing.T) {
	scenario(t, func(w *world) {
		lists := tap[*wire.Lanes](w)
		c1, _ := w.open()
		w.heal(0)
		w.heal(set(1, 2, 3, 4))
		w.settle()
		w.sever(c1, 1)
		w.settle()
		failing, member := laneOf(set(1, 2, 3, 4), lists), w.first(2)
		done, blocks := uint64(1)<<60, tap[*wire.Leased](w)
		w.every(ms/4, func() {
			done += 64
			c1.step(func(p *process) { p.Send(member.peer, &wire.Lease{Lane: failing, Done: done, Want: done + 64}) })
		})
		w.run(2 * time.Second)
		w.require(len(*blocks) > 500, "only %d blocks were leased", len(*blocks))
		w.startParty(5, w.disks[5])
		w.demandProgress(recovery)
	})
}

// The beat is the first that party 2 gets from a run that has since crashed, and
// shows a shorter journal than that run's successor has.
func TestABeatFromBeforeACrashRaisesNoAlarm(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.heal(set(1, 2, 3, 4))
		crashed, late := w.restart(w.first(1)), []parcel(nil)
		w.filter = func(pc parcel) bool {
			if pc.kind == wire.TypeBeat && pc.from() == crashed && pc.to.owner.peer.Party == 2 {
				late = append(late, pc)
				return false
			}
			return true
		}
		w.run(100 * ms)
		w.end(crashed, time.Minute)
		w.revive(crashed)
		w.settle()
		w.mustCarry(4, c1)
		w.require(late[0].to.open, "the beat can no longer arrive")
		late[0].deliver()
		w.mustCarry(4, c1)
		w.settle()
	})
}

// The beats that wait for a paused party show a fork that has long ended.
func TestAPausedPartyDoesNotReportAnOldForkAgain(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		clone, sleeper := w.fork(1, w.snapshot(1).snapshot(), 0), w.first(2)
		w.settle()
		w.reached(ForkAlarm)
		w.kill(clone)
		w.run(300 * ms)
		sleeper.pause()
		w.run(4 * time.Second)
		before := w.marks[ForkAlarm]
		sleeper.resume()
		w.settle()
		w.require(w.marks[ForkAlarm] == before, "the alarm was raised again")
	})
}

func TestALostFetchOfKeysIsSoonRepeated(t *testing.T) {
	for name, lost := range map[string]wire.Type{"the request": wire.TypeFetch, "the answer": wire.TypeFetched} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				w.open()
				w.heal(set(1, 2, 3, 4))
				dropped := 0
				w.filter = func(pc parcel) bool {
					if pc.kind == lost {
						dropped++
					}
					return pc.kind != lost || dropped > 1
				}
				w.replace(1, w.newDisk(nil, 0))
				w.demandProgress(2 * time.Second)
				w.require(dropped > 0, "nothing was lost")
			})
		})
	}
}

func TestAPartyThatStartedOnAFullDiskIsCloned(t *testing.T) {
	scenario(t, func(w *world) {
		w.attackers.cloneable = set(1)
		c1, _ := w.open()
		old := w.first(1)
		w.kill(old)
		old.disk.SetCapacity(old.disk.Used())
		cramped := w.revive(old)
		w.settle()
		w.cloneMemory(cramped)
		w.mustCarry(4, c1)
	})
}

func TestAHostCannotHideARollbackFromThePeers(t *testing.T) {
	for name, restore := range map[string]func(*world, *disk){
		"behind a run that dies after its first beat": func(w *world, old *disk) {
			decoy := w.replace(1, old)
			w.filter = func(pc parcel) bool { return pc.to.owner != decoy }
			w.run(500 * ms)
			w.restart(decoy)
		},
		"behind a disk that fails at the start": func(w *world, old *disk) {
			w.kill(w.first(1))
			old.FailSyncs(errSync)
			w.fork(1, old, 0)
			w.run(500 * ms)
			old.mend()
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(w *world) {
				c1, _ := w.open()
				w.heal(set(1, 2, 3, 4))
				w.settle()
				w.mustCarry(1, c1)
				old := w.snapshot(1)
				w.mustCarry(4, c1)
				restore(w, old)
				w.demandProgress(recovery)
				w.reached(RollbackAlarm)
				alarms := fmt.Sprint(w.first(2).party.Status().Alarms)
				w.require(strings.Contains(alarms, "journal entries, but"), "party 2 has forgotten the journal's length: %s", alarms)
			})
		})
	}
}
