package main

import (
	"slices"
	"time"
)

// custodyDeck strikes coordinators while the SDK's signatures are being chosen and stored. Signers then restart, and forget their votes.
func (h *host) custodyDeck() []card {
	return []card{
		{"kill-and-crash-3", func(order []node) {
			h.rushSDK()
			h.kill(allCoordinators()...)
			h.crash(order[:3], order[3:])
			h.start(allCoordinators()...)
			time.Sleep(asking)
		}},
		{"freeze-and-crash-3", func(order []node) {
			h.rushSDK()
			h.frozen(allCoordinators(), func() { h.crash(order[:3], order[3:]) })
			time.Sleep(asking)
		}},
		{"mute-and-crash-3", func(order []node) { // the coordinators live on, and nothing that they publish arrives
			h.rushSDK()
			h.hindered(outward(allCoordinators(), order), never, func() {
				time.Sleep(sdkLimit)
				h.kill(slices.Concat(order[:3], allCoordinators())...)
				h.network.reset()
			})
			h.start(slices.Concat(order[:3], allCoordinators())...)
			time.Sleep(asking)
		}},
		{"crash-machines", func(order []node) {
			h.rushSDK()
			h.crash(slices.Concat(order[:3], allCoordinators()[:2]), order[3:])
			time.Sleep(asking)
		}},
		{"move-calls", func([]node) {
			time.Sleep(handedOut + recovery) // for a stamp that no party's fault has touched
			h.rushSDK()
			h.crash([]node{coordinator(0)}, allParties())
			h.rushSDK()
			h.frozen(allCoordinators()[1:], func() { time.Sleep(recovery) })
		}},
		{"ask-a-newcomer", func(order []node) {
			via := coordinator(int(order[0]))
			h.kill(via)
			h.start(via)
			for range 200 {
				j := h.errand()
				if c, ok := j.earlier(); ok {
					c.Via, c.Kind = via, []callKind{signCall, matchCall}[j.random.IntN(2)]
					j.jobs.Go(func() { j.do(c) })
				}
				time.Sleep(5 * time.Millisecond)
			}
			time.Sleep(recovery)
		}},
	}
}

// rushSDK is rush, through the SDK.
func (h *host) rushSDK() {
	const half = 300 * time.Millisecond
	end := time.Now().Add(2 * half)
	for range 100 {
		j := h.errand()
		j.jobs.Go(func() {
			for c := j.withKey(j.fresh().Key); time.Now().Before(end); c.Due = 0 {
				j.do(j.renamed(c, sdk))
			}
		})
	}
	time.Sleep(half)
}

// callsMoveFreely demands that no failure of coordinators leaves an SDK call in doubt, if no other caller touched its ID.
func callsMoveFreely(h *history, v *verdict) {
	firstUse := map[string]time.Duration{}
	for _, c := range h.Calls {
		if _, used := firstUse[c.stamp()]; !used {
			firstUse[c.stamp()] = c.Time.From
		}
	}
	h.eachCall(func(c *call) {
		if c.Kind != signCall || c.Via != sdk || c.Earns != "" || !c.decided() || !h.alone(c) {
			return
		}
		if life := (span{firstUse[c.stamp()] - recovery, c.Time.To}); life.length() < leastLife && h.partiesSound(life) && !h.faultless(c.Time) {
			v.require(c.signed(), "no party had failed: %v", c)
		}
	})
}
