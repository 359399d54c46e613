package load

import (
	"testing"
	"time"

	"keelway.example/oncesig/client"
)

func TestEachMissIsToldWithItsTries(t *testing.T) {
	const slow = 300 * time.Millisecond
	refusal := &client.Refusal{Code: client.ErrRetry, Message: "no room"}
	c := &fakeCluster{answer: func(l *fakeLink, _ client.Request, a *client.Answer) bool {
		switch l.number {
		case 1:
			a.Refusal = refusal
		case 2:
			time.AfterFunc(slow, func() { l.answers([]client.Answer{*a}) })
			return false
		}
		return true
	}}
	r := c.run(t, steady, `, "fraction": 1, "within_ms": 250, "serve": [{"from_s": 0, "to_s": 1, "via": ["c1"]}, {"from_s": 0, "to_s": 1, "via": ["c2"]}]`)
	m := r.Misses
	refused := r.Windows[0].Total().Requests
	if refused == 0 || Histogram(m.Unsigned).Count() != refused || int64(len(m.UnsignedCalls)) != refused {
		t.Errorf("%d were refused, and the counts are %v, with %d stories", refused, m.Unsigned, len(m.UnsignedCalls))
	}
	for _, call := range m.UnsignedCalls {
		if call.Refusal != refusal.Error() || len(call.Tries) != 1 || call.Tries[0].Failure != call.Refusal {
			t.Fatalf("an unsigned call is %+v", call)
		}
	}
	delayed := r.Windows[1].Total().Requests
	if delayed == 0 || Histogram(m.Late).Count() != delayed || int64(len(m.LateCalls)) != delayed {
		t.Errorf("%d were delayed, and the counts are %v, with %d stories", delayed, m.Late, len(m.LateCalls))
	}
	for _, call := range m.LateCalls {
		if call.Signed-call.Begun != slow || len(call.Tries) != 1 || call.Tries[0] != (Try{Began: call.Begun, Ended: call.Signed}) {
			t.Fatalf("a late call is %+v", call)
		}
	}
}

func TestTheSampleOfMissesIsBoundedAndCoversTheRun(t *testing.T) {
	const room, calls = 200, 20_000
	d := &Driver{triesOf: map[client.RequestID]*[]Try{}}
	var kept []*Call
	for i := range calls {
		due := time.Duration(i)
		d.sample(&kept, room, i+1, &Call{ID: client.RequestID(due.String()), Due: due})
	}
	quarters := map[time.Duration]int{}
	for _, call := range kept {
		quarters[4*call.Due/calls]++
	}
	if len(kept) != room || len(d.triesOf) != room || len(quarters) != 4 {
		t.Errorf("kept %d calls and the tries of %d, from the quarters %v", len(kept), len(d.triesOf), quarters)
	}
}
