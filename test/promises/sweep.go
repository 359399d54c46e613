package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// sweep ends a run on a healed cluster: every key signs and is listed, and old IDs are asked for again.
// Each of its clients takes sweepShare keys.
func (l *load) sweep(sweepShare int) {
	l.learn(l.do(call{Kind: findCall, Via: l.cluster.nearby()[0]})) // a call that failed may still have made its keys
	var firsts []int
	for i := 0; i < len(l.keys); i += sweepShare {
		firsts = append(firsts, i)
	}
	deadline := time.Now().Add(patience)
	each(firsts, func(first int) {
		r := rand.New(rand.NewPCG(l.cluster.seed, uint64(first)))
		for i := first; i < min(first+sweepShare, len(l.keys)); i++ {
			j := &job{load: l, number: -i - 1, random: r}
			await(func() bool {
				c := j.fresh()
				c.ID, c.Key = fmt.Sprint(j.stamp(c.Via), ".", l.cluster.name, "sweep-", r.Uint64()), l.keys[i].ID
				return l.do(c).Code != retry || time.Now().After(deadline)
			})
			j.again(signCall)
		}
	})
}

// settle follows up the IDs that were left at "retry", as the documents tell a client to.
func (l *load) settle() {
	for i := range l.open {
		l.open[i].Via, l.open[i].FollowUp = nth(l.cluster.all(), i), true
	}
	l.pursue(l.open, 32)
}

// pursue sends each call until it is settled, so many at a time. A request for an old ID goes round the coordinators.
func (l *load) pursue(calls []call, clients int) {
	deadline := time.Now().Add(patience)
	each(slices.Collect(slices.Chunk(calls, 1+len(calls)/clients)), func(calls []call) {
		stuck := 0
		for i, c := range calls {
			for try := 0; ; try++ {
				c.Final = time.Now().After(deadline) && try > coordinators
				answer := l.send(l.sdks[i%len(l.sdks)], c)
				if !answer.settled() && answer.Final {
					stuck++
				}
				answer.Final = answer.Final || answer.settled()
				l.cluster.rec.add(answer)
				if answer.Final {
					break
				}
				if c.Via != sdk && c.Kind != findCall && c.Form != byLabel {
					c.Via = nth(l.cluster.all(), i+try+1)
				}
				time.Sleep(100 * time.Millisecond)
			}
			if stuck > coordinators {
				return // enough have been shown stuck
			}
		}
	})
}
