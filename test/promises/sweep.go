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

// settle follows up the IDs that were left at "retry", as the documents tell a client to, until each has a final answer.
func (l *load) settle() {
	deadline := time.Now().Add(patience)
	each(slices.Collect(slices.Chunk(l.open, 1+len(l.open)/32)), func(open []call) {
		for i, c := range open {
			for try := i; ; try++ {
				c.Via, c.FollowUp, c.Final = nth(l.cluster.all(), try), true, time.Now().After(deadline) && try > i+coordinators
				answer := l.send(l.sdks[0], c)
				answer.Final = answer.Final || answer.Code.final()
				l.cluster.rec.add(answer)
				if answer.Final {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
			if c.Final && time.Since(deadline) > patience {
				return // enough have been shown stuck
			}
		}
	})
}
