package call

import (
	"slices"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
)

func TestOnlyModestClientsPassAFullDoor(t *testing.T) {
	for name, c := range map[string]struct {
		limit, lastBytes int
		sent, served     []int // by client
	}{
		"alone":              {limit: 1000, sent: []int{10}, served: []int{0}},
		"beside a flood":     {limit: 1000, sent: []int{5000, 250}, served: []int{0, 250}},
		"above its part":     {limit: 1000, sent: []int{5000, 251}, served: []int{0, 0}},
		"among equals":       {limit: 1000, sent: []int{10, 10, 10, 10}, served: []int{0, 0, 0, 0}},
		"among several":      {limit: 800, sent: []int{5000, 100, 101, 1}, served: []int{0, 100, 0, 1}},
		"with long messages": {limit: 1000, lastBytes: 64 << 10, sent: []int{5000, 10}, served: []int{0, 0}},
	} {
		r := newRig(t)
		for i, n := range c.sent {
			who := ident.Client{byte(i + 1)}
			r.Roll.Accept(who)
			calls := r.calls(n)
			for _, call := range calls {
				call.Client = who
				if i == len(c.sent)-1 {
					call.Message = make([]byte, c.lastBytes)
				}
			}
			r.Submit(0, calls)
		}
		served := make([]int, len(c.sent))
		count := func(request *Request) { served[request.Call.Client[0]-1]++ }
		r.ServeModest(c.limit, count)
		if !slices.Equal(served, c.served) {
			t.Errorf("%s: %v passed, not %v", name, served, c.served)
		}
		for r.Waiting() > 0 {
			count(r.Next())
		}
		if !slices.Equal(served, c.sent) {
			t.Errorf("%s: %v were served in all, not %v", name, served, c.sent)
		}
	}
}

func TestASlowRefusalIsOverloadOnlyIfTimeRanOut(t *testing.T) {
	for name, c := range map[string]struct {
		code               service.Code
		after              time.Duration
		contested, presses bool
	}{
		"denied":             {code: service.Denied, after: timing.Hopeless},
		"an unknown key":     {code: service.UnknownKey, after: timing.Hopeless},
		"a conflict":         {code: service.Conflict, after: timing.Hopeless},
		"a retry of its own": {code: service.Retry, after: timing.Hopeless},
		"another ballot":     {code: service.Retry, after: timing.ContestedDeadline, contested: true},
		"time ran out":       {code: service.Retry, after: timing.Deadline, presses: true},
	} {
		r := newRig(t)
		requests, _ := r.fly(r.calls(200)...)
		r.host.Advance(c.after)
		for _, request := range requests {
			r.host.Advance(time.Millisecond / 2)
			request.contested = c.contested
			r.refuse(request, &service.Refusal{Code: c.code})
		}
		if now := r.host.Now(); r.Limit.Pressed(now) != c.presses || r.Thrifty() != c.presses || r.Limit.Held() != 0 {
			t.Errorf("%s: pressed %t, thrifty %t, and %d still count", name, r.Limit.Pressed(now), r.Thrifty(), r.Limit.Held())
		}
	}
}
