package mark

import "slices"

// Set is marks of one store, of which none implies another.
type Set []Signed

// Implies reports whether one of the set does.
func (set Set) Implies(m Mark) bool {
	for i := range set {
		if set[i].Implies(m) {
			return true
		}
	}
	return false
}

// With returns the set that also implies s, and the marks that it no longer needs. The old set stays as it is.
func (set Set) With(s Signed) (_ Set, dropped []Mark) {
	if set.Implies(s.Mark) {
		return set, nil
	}
	kept := slices.DeleteFunc(slices.Clone(set), func(old Signed) bool {
		needless := s.Implies(old.Mark)
		if needless {
			dropped = append(dropped, old.Mark)
		}
		return needless
	})
	return append(kept, s), dropped
}
