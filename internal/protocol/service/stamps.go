package service

import "keelway.example/oncesig/internal/base/ident"

const (
	// Lots is the parts in which new request IDs are shared out among cells.
	Lots = 64
	// MaxStamps is the most cells that get any. A coordinator leases commitments in each.
	MaxStamps = 3
)

// Stamps is the stamps for new request IDs, each with its lots. The zero value has none.
type Stamps struct {
	Of   [MaxStamps]ident.Stamp
	upTo [MaxStamps]uint8
	Len  int
}

// Add gives a stamp the next lots, or all that are left. The last must take those.
func (s *Stamps) Add(stamp ident.Stamp, lots int) {
	if s.Len > 0 {
		lots += int(s.upTo[s.Len-1])
	}
	s.Of[s.Len], s.upTo[s.Len] = stamp, uint8(min(lots, Lots))
	s.Len++
}

// Draw is the position of the stamp for a turn. Any few turns in a row are spread evenly over the lots.
func (s *Stamps) Draw(turn uint32) (i int) {
	const stride = 39 // near the golden section of Lots, and prime to it
	for lot := uint8(turn * stride % Lots); i < s.Len-1 && lot >= s.upTo[i]; {
		i++
	}
	return i
}
