package wire

// Heavy is a message that may carry megabytes, such as everyone's dealings. Encoding those for each
// party would hold up signing, so a host may do it after the step: one must not change once it is sent.
type Heavy interface {
	Message
	// Load is the length of what it carries.
	Load() int
}

// Weight is no less than the encoded length of a heavy message, and zero for any other.
func Weight(m Message) int {
	const otherFields = 4 << 10
	if heavy, is := m.(Heavy); is {
		return heavy.Load() + otherFields
	}
	return 0
}

// Load implements Heavy.
func (m *Check) Load() (bytes int) {
	for _, dealing := range m.Dealings {
		bytes += len(dealing)
	}
	return bytes
}

// Load implements Heavy.
func (m *Store) Load() int { return len(m.Checked.Transcript) }
