package policy

// Earlier is what a successor's party knows of the epoch that it took its keys from, until that is retired.
// An epoch that has forgotten its successor can still confirm a revocation, which must hold here too (rule 41).
type Earlier struct {
	// Held is that epoch's latest policies, of which it takes Revokers to forbid something.
	Held     []*Signed
	Revokers int
	// Carried, unless nil, is a policy of the party's own that granted nothing new. What it forbids
	// too has not been revoked since, so the new operators may grant that by themselves.
	Carried *Signed
}

func (e *Earlier) revokes(forbids func(*Signed) bool) bool {
	against := 0
	for _, s := range e.Held {
		if forbids(s) {
			against++
		}
	}
	return against > 0 && against >= e.Revokers && (e.Carried == nil || !forbids(e.Carried))
}

// Upheld is an error if a policy of the successor allows something that the earlier epoch has revoked. It is slow.
func (e Earlier) Upheld(by *Signed) error { return (&Gate{earlier: e}).Upheld(by) }

// After returns a gate that also refuses what an earlier epoch has revoked.
func (g Gate) After(e Earlier) *Gate {
	g.earlier, g.recent = e, new(standings)
	return &g
}
