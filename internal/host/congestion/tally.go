package congestion

// Tally is a fading count.
type Tally struct{ Packets, Lost float64 }

// Add fades what it has, and adds more.
func (t *Tally) Add(keep float64, packets, lost int) {
	t.Packets, t.Lost = t.Packets*keep+float64(packets), t.Lost*keep+float64(lost)
}
