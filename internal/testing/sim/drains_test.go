package sim

import (
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/wire"
)

func (w *world) drain(member *process) (drained func() bool) {
	member.drained = false
	member.step(func(p *process) { p.party.Drain(func(err error) { p.drained = err == nil }) })
	return func() bool { return member.drained }
}

// Only its members can tell another coordinator how a request's last attempt ended.
func TestADrainWaitsForTheRetryOfAnUnfinishedRequest(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, member := w.lapsed(c1)
		w.kill(c1)
		drained := w.drain(member)
		if w.runUntil(5*time.Second, drained) {
			w.kill(member)
			w.settle()
		}
		w.mustSign(c2, r)
		w.require(w.runUntil(time.Second, drained), "the drain has not ended")
	})
}

func TestAPlannedStopOfEveryPartyKeepsTheMessage(t *testing.T) {
	scenario(t, func(w *world) {
		w.stallCopying()
		c1, _ := w.open()
		r := w.fresh(c1)
		w.mustSign(c1, r)
		var parties []*process
		for p := range w.cluster.Everyone().All() {
			parties = append(parties, w.first(p))
			w.first(p).step(func(p *process) {
				p.party.Leave(func() {
					p.party.Finish(func() {
						p.drained = true
						w.after(0, func() { w.cutPower(p) })
					})
				})
			})
		}
		w.run(7 * time.Second)
		for _, p := range parties {
			w.require(p.drained, "%v has not stopped", p)
			w.revive(p)
		}
		w.settle()
		w.mustSign(c1, lookupOf(r))
	})
}

func TestADrainEndsThoughARequestIsNeverRetried(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		_, member := w.lapsed(c1)
		w.require(w.runUntil(11*time.Second, w.drain(member)), "the drain has not ended")
	})
}

// mustFailToDrain requires a drain to end with an error that has the given words.
func (w *world) mustFailToDrain(member *process, words string) {
	var failure error
	ended := false
	member.step(func(p *process) { p.party.Drain(func(err error) { ended, failure = true, err }) })
	w.require(w.runUntil(party.DrainWithin+time.Second, func() bool { return ended }), "the drain has not ended")
	w.require(failure != nil && strings.Contains(failure.Error(), words), "the drain ended with %v", failure)
}

func TestADrainedPartyThatIsNeededAgainDoesNotDrain(t *testing.T) {
	scenario(t, func(w *world) {
		w.open()
		w.require(w.runUntil(3*time.Second, w.drain(w.first(1))), "the first drain has not ended")
		w.lastFour()
		w.mustFailToDrain(w.first(1), "would stop all signing")
	})
}

func TestAPartyWhoseDiskFailsDoesNotDrain(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		w.hangDisks(2)
		p := w.first(1)
		p.step(func(p *process) { p.disk.FailSyncs(errSync) })
		six, seven := w.first(6), w.first(7)
		w.kill(six)
		w.kill(seven)
		w.settle()
		w.mustCarry(10, c1)
		w.mustFailToDrain(p, errSync.Error())
		w.revive(six)
		w.revive(seven)
		w.mustFailToDrain(w.first(2), "has not answered")
		w.require(!w.first(2).party.Status().Ready, "a party whose disk hangs says that it is ready")
	})
}

// The other voter shows the signature while its holders are away.
func TestADrainLosesNoSignatureWhoseHoldersAreFrozen(t *testing.T) {
	scenario(t, func(w *world) {
		c1, c2 := w.open()
		r, signature, holders, others := w.storedByTwo(c1)
		for _, p := range holders {
			p.pause()
		}
		w.require(w.runUntil(11*time.Second, w.drain(others[0])), "the drain has not ended")
		w.restart(others[0])
		w.settle()
		w.require(w.mustSign(c2, r) == signature, "a retry got another signature")
	})
}

func TestADrainDoesNotWaitForAShareThatARestartHasLost(t *testing.T) {
	scenario(t, func(w *world) {
		c1, _ := w.open()
		shares := tap[*wire.Shares](w)
		w.halt(c1, w.fresh(c1))
		w.kill(c1)
		w.restart((*shares)[1].from)
		w.require(w.runUntil(11*time.Second, w.drain((*shares)[0].from)), "the drain has not ended")
	})
}
