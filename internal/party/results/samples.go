package results

import (
	"slices"

	"keelway.example/oncesig/internal/host/pages"
)

// Samples returns the files of the oldest part, the newest, and one that differs from turn to turn.
func (s *Store) Samples(turn int) (samples []pages.Sample) {
	all := s.allParts()
	n := len(all)
	if n == 0 {
		return nil
	}
	newest := all[n-1]
	if len(s.parts) > 0 {
		newest = s.parts[len(s.parts)-1]
	}
	for _, p := range slices.Compact([]*part{all[0], all[turn%n], newest}) {
		for _, k := range []kind{logKind, detailsKind, busyKind} {
			size := s.log.Stored(p.path(k), p.size[k])
			if p.good > 0 && size > 0 && !p.failed {
				samples = append(samples, pages.Sample{
					File: p.file(s.box, k), Size: size, Own: !s.inherited(p), Kept: func() bool { return !p.dropped[k] },
					Abandon: func() { s.damaged(p) },
				})
			}
		}
	}
	return samples
}
