package status

import "slices"

// OnTCP lists the parties to which a live link does without datagrams.
func OnTCP(links []Link) (parties []int) {
	for _, l := range links {
		if l.Alive && l.DatagramBytes == 0 {
			parties = append(parties, l.Party)
		}
	}
	slices.Sort(parties)
	return slices.Compact(parties)
}
