package call

// A retry of a request that was signed burns four nonces to learn so, and a
// storm of them crowds out new work. So the coordinator guesses which requests
// are repeats, queues them behind the rest, and asks the seats before it spends.
// A wrong guess costs a round trip; no rule rests on it.

// maxEvidence is how many surprises it takes to change the guess about a client.
const maxEvidence = 16

// guess judges a request as it arrives. A stamp from another coordinator suggests a
// repeat, unless this client is in the habit of mixing them, or the caller has likely just moved
// here: parties have died, or its stream is new. One that its caller has moved has no time to lose on a question.
func (t *Table) guess(r *Request) (repeat bool) {
	r.repeated = t.recent.Note(&r.Call.ID)
	if r.Call.Sending > 1 {
		return false
	}
	r.foreign = !t.Stamps.Own(r.Call.ID.Stamp.Panel) && !r.Call.Newcomer
	return r.repeated || r.foreign && r.client.evidence > 0 && !t.Judge.Shaken()
}

// moved reports whether a request has left another coordinator, or likely has: its stamp is that one's, and parties have just died.
func (t *Table) moved(r *Request) bool {
	return r.Call.Sending > 1 || t.Judge.Shaken() && !r.repeated && r.client.evidence > -maxEvidence && !t.Stamps.Own(r.Call.ID.Stamp.Panel)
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
