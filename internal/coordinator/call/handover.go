package call

import (
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// handOverJob is how many signatures one job verifies. When a coordinator dies, its
// callers hand over its last answers just as their other calls move here.
const handOverJob = 64

// handOver verifies and publishes a signature that a caller took, and then asks the parties whether
// they have it. The caller forgets the signature on the answer (rule 12).
func (t *Table) handOver(r *Request) {
	if r.announced {
		t.ask(r, wire.Recall, 0, t.everyone())
		return
	}
	t.dropLateHandOvers()
	r.state, t.handed = asking, append(t.handed, r)
}

// dropLateHandOvers forgets those that ran out of time while they waited. Their callers send them again.
func (t *Table) dropLateHandOvers() {
	for len(t.handed) > 0 && t.handed[0].answered() {
		t.handed[0], t.handed = nil, t.handed[1:]
	}
}

// CheckHandOvers starts on those that wait, one job at a time.
func (t *Table) CheckHandOvers() {
	if t.dropLateHandOvers(); t.checking || len(t.handed) == 0 {
		return
	}
	n := min(len(t.handed), handOverJob)
	group, good := t.handed[:n:n], make([]bool, n)
	results := make([]result, n)
	for i, r := range group {
		results[i] = result{r, r.Call.Signature} // a refusal would overwrite the call's
	}
	t.handed, t.checking = t.handed[n:], true
	t.Host.Work(host.Background, func() {
		for i, h := range results {
			call := h.request.Call
			good[i] = valid(call.Key, call.Path, call.Message, h.signature)
		}
	}, func() {
		var verified []news
		for i, h := range results {
			if h.request.announced = good[i]; good[i] {
				verified = append(verified, news{result: h})
				t.Rest(h.request, timing.Slack)
			} else {
				t.refuse(h.request, errBadHandOver)
			}
		}
		t.announce(verified...)
		t.checking = false
		t.CheckHandOvers()
		t.Advance()
	})
}

// lodged ends a hand-over once t parties have its signature. A stamp may have fewer seats left
// than that. Then t parties must have replied, and none that could still store it may lack it.
func (t *Table) lodged(q *inquiry) (moved bool) {
	r, quorum := q.request, t.Cluster.Threshold
	holders, lacking := q.holding(r.Call.Signature), q.with(wire.Vacant)|q.with(wire.Held)|q.with(wire.Cancelled)
	switch why := t.objection(r, nil); {
	case holders.Len() >= quorum:
		t.succeed(r, r.Call.Signature)
	case why != nil:
		t.object(r, why)
	case !q.last:
		return false
	case lacking != 0 || q.incomplete(quorum):
		t.Rest(r, r.Age(t.Host.Now()))
	case holders != 0:
		t.succeed(r, r.Call.Signature)
	case q.answered != t.Cluster.Everyone():
		t.refuse(r, errStampApart)
	default:
		t.refuse(r, errClosed)
	}
	return true
}
