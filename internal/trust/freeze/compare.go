package freeze

// Beyond counts the targets whose state is later than in another table. It is slow, and must overlap no [Table.Apply] to either.
func (t *Table) Beyond(other *Table) (targets int) {
	t.each(func(s Subject, state State) {
		if held, _ := other.state(s); state.beats(held) {
			targets++
		}
	})
	return targets
}
