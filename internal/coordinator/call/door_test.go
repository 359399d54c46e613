package call

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

func TestOnlyModestClientsPassAFullWindow(t *testing.T) {
	for name, c := range map[string]struct {
		window, lastBytes int
		sent, served      []int // by client
	}{
		"alone":              {window: 1000, sent: []int{10}, served: []int{0}},
		"beside a flood":     {window: 1000, sent: []int{5000, 250}, served: []int{0, 250}},
		"above its part":     {window: 1000, sent: []int{5000, 251}, served: []int{0, 0}},
		"among equals":       {window: 1000, sent: []int{10, 10, 10, 10}, served: []int{0, 0, 0, 0}},
		"among several":      {window: 800, sent: []int{5000, 100, 101, 1}, served: []int{0, 100, 0, 1}},
		"with long messages": {window: 1000, lastBytes: 64 << 10, sent: []int{5000, 10}, served: []int{0, 0}},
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
		r.ServeModest(c.window, count)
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
