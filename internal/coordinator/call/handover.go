package call

import (
	"keelway.example/oncesig/internal/coordinator/admit"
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
	r.state = asking
	t.handed.Push(r.client.share, admit.Entry[*Request]{Call: r, Weight: r.Weight()})
}

// CheckHandOvers starts on those that wait, one job at a time. Clients take turns, since no party has yet
// checked their tags (rule 33). Those that ran out of time are forgotten, and their callers send them again.
func (t *Table) CheckHandOvers() {
	if t.handed.Drop((*Request).answered); t.checking || t.handed.Len() == 0 {
		return
	}
	n := min(t.handed.Len(), handOverJob)
	group, good, signatures := make([]*Request, n), make([]bool, n), make([]frost.Signature, n)
	for i := range group {
		group[i] = t.handed.Next()
		signatures[i] = group[i].Call.Signature // a refusal would overwrite the call's
	}
	t.checking = true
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
			r.unclaimed = true
			verified = append(verified, news{request: r})
			t.Rest(r, timing.Straggler)
		}
		t.announce(verified...)
		t.checking = false
		t.CheckHandOvers()
		t.Advance()
	})
}

// spreadClaimed publishes afresh the hand-overs that a party has now stored. A signature does not name
// its ID, so until then only a seat that keeps a share of that very signature takes it.
func (t *Table) spreadClaimed(requests ...*Request) {
	var claimed []news
	for _, r := range requests {
		if r.unclaimed && r.holders != 0 {
			r.unclaimed = false
			claimed = append(claimed, news{request: r})
		}
	}
	if len(claimed) > 0 {
		t.announce(claimed...)
	}
}
