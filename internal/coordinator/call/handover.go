package call

import (
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
)

// handOverJob is how many signatures one job verifies. When a coordinator dies, its
// callers hand over its last answers just as their other calls move here.
const handOverJob = 64

// handOver verifies and publishes a signature that a caller took, and answers once two parties
// have synced it (rules 12 and 30).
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
	signatures := make([]frost.Signature, n)
	for i, r := range group {
		signatures[i] = r.Call.Signature // a refusal would overwrite the call's
	}
	t.handed, t.checking = t.handed[n:], true
	t.Host.Work(host.Background, func() {
		for i, r := range group {
			good[i] = valid(r.Call.Key, r.Call.Path, r.Call.Message, signatures[i])
		}
	}, func() {
		var verified []news
		for i, r := range group {
			if !good[i] {
				t.refuse(r, errBadHandOver)
				continue
			}
			r.hold(signatures[i])
			verified = append(verified, news{request: r})
			t.Rest(r, timing.Straggler)
		}
		t.announce(verified...)
		t.checking = false
		t.CheckHandOvers()
		t.Advance()
	})
}
