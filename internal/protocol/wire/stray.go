package wire

// A result is a stray if it came to a seat apart from its batch: it was rebuilt, or handed over.
// That a party has it then says nothing of the batch's other signatures (rule 12).
//
// Both marks are values that otherwise mean nothing, so a node that does not know them ignores them.

// MarkStrays says that the outcomes are strays, by adding sums for no batch.
func (m *Publish) MarkStrays() { m.Sums = []Sums{{}} }

// Strays reports whether the outcomes are strays.
func (m *Publish) Strays() bool { return len(m.Sums) == 1 && len(m.Sums[0].Sums) == 0 }

// MarkStray says that a Settled finding's result is a stray, or may be.
func (f *Finding) MarkStray() { f.Round = 1 }

// Stray reports whether a Settled finding was marked so.
func (f *Finding) Stray() bool { return f.Round != 0 }
