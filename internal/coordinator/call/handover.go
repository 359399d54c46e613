package call

import "keelway.example/oncesig/internal/host"

// handOverJob is how many signatures one job verifies. When a coordinator dies, its
// callers hand over a second of answers just as their other calls move here.
const handOverJob = 64

// handOver verifies and publishes a signature that a caller took from a coordinator which then failed (rule 12).
func (t *Table) handOver(r *Request) {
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
		for i, h := range results {
			if good[i] {
				t.announce(h.request, h.signature)
			}
		}
		t.sendNews(t.Host.Now()) // first, since a caller forgets its signature on the answer
		for i, h := range results {
			if good[i] {
				t.succeed(h.request, h.signature)
			} else {
				t.refuse(h.request, errBadHandOver)
			}
		}
		t.checking = false
		t.CheckHandOvers()
		t.Advance()
	})
}
