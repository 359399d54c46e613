package call

import (
	"hash/crc32"

	"keelway.example/oncesig/internal/base/ident"
)

// A retry of a request that was signed burns four nonces to learn so, and a
// storm of them crowds out new work. So the coordinator guesses which requests
// are repeats, queues them behind the rest, and asks the seats before it spends.
// A wrong guess costs a round trip; no rule rests on it.

// maxEvidence is how many surprises it takes to change the guess about a client.
const maxEvidence = 16

// recent remembers roughly the last few seconds of IDs that came here, but for those told to retry.
type recent [1 << 16]uint32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (t *recent) slot(id *ident.RequestID) (*uint32, uint32) {
	mark := crc32.Checksum(id.Stamp.Panel[:4], castagnoli)
	for i := range len(id.Name) {
		mark = castagnoli[byte(mark)^id.Name[i]] ^ mark>>8
	}
	return &t[mark%uint32(len(t))], mark
}

func (t *recent) forget(r *Request) {
	if slot, mark := t.slot(&r.Call.ID); *slot == mark && !r.askFirst {
		*slot = 0
	}
}

// guess judges a request as it arrives. A stamp from another coordinator suggests a
// repeat, unless this client is in the habit of mixing them, or machines have just died
// and their callers are moving here. A later try has no time to lose on a question.
func (t *Table) guess(r *Request) (repeat bool) {
	slot, mark := t.recent.slot(&r.Call.ID)
	seen := *slot == mark
	if *slot = mark; r.try.Number > 1 {
		return false
	}
	r.foreign = !t.Stamps.Own(r.Call.ID.Stamp.Panel)
	return seen || r.foreign && r.client.evidence > 0 && !t.Judge.Outage()
}

// learn notes how a request came by its signature.
func (r *Request) learn(wasRepeat bool) {
	switch cl := r.client; {
	case r.foreign && wasRepeat:
		cl.evidence = min(cl.evidence+1, maxEvidence)
	case r.foreign:
		cl.evidence = max(cl.evidence-1, -maxEvidence)
	}
}
