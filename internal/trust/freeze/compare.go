package freeze

// Beyond counts the targets whose state is later than in another table. It is slow, and must overlap no [Table.Apply] to either.
func (t *Table) Beyond(other *Table) (targets int) {
	for s, state := range t.states {
		if state.beats(other.states[s]) {
			targets++
		}
	}
	return targets
}
