package ballot

import "keelway.example/oncesig/internal/protocol/wire"

// Prospects is what the replies to a lookup show of the shares that cancelled seats keep: whether
// there are any, and whether one may still become a result, by a hand-over or as an orphan.
func Prospects(f *Findings) (shared, pending bool) {
	for p := range f.With(wire.Cancelled).All() {
		attempt := &f[p].Kept.Attempt
		if attempt.Members == 0 {
			continue
		}
		// Nothing can be rebuilt without a member's seat, but a caller may hold the signature.
		lost := attempt.Members&f.With(wire.Closed) != 0 && !f[p].Awaited
		shared, pending = true, pending || !lost && !f.stopped(attempt)
	}
	return shared, pending
}

// stopped reports whether one of an attempt's members has cancelled the name, and keeps no share
// of that attempt. It then never released one and never will, or the attempt was abandoned (rule 12).
// A seat that gives no number is judged by the members alone.
func (f *Findings) stopped(attempt *wire.Attempt) bool {
	for member := range (attempt.Members & f.With(wire.Cancelled)).All() {
		kept := &f[member].Kept.Attempt
		if kept.Members != attempt.Members || kept.Number != 0 && attempt.Number != 0 && *kept != *attempt {
			return true
		}
	}
	return false
}
