package journal

import (
	"slices"

	"keelway.example/oncesig/internal/host/pages"
)

// Samples returns the oldest file, the newest, and one that differs from turn to turn.
func (j *Journal) Samples(turn int) (samples []pages.Sample) {
	picked := []Segment{j.current}
	if n := len(j.older); n > 0 {
		picked = append(picked, j.older[0], j.older[turn%n], j.older[n-1])
	}
	for _, s := range slices.Compact(picked) {
		size := j.writer.Stored(s.Name(), s.Size)
		if size == 0 {
			continue
		}
		samples = append(samples, pages.Sample{
			File: s.File(j.box), Size: size, Own: s.Number >= j.firstOwn,
			Kept:    func() bool { return s.Number >= j.current.Number || len(j.older) > 0 && s.Number >= j.older[0].Number },
			Abandon: func() { j.abandon(s.Number) },
		})
	}
	return samples
}

// abandon goes on in a new file if the chain ends in a damaged one, which can then be
// taken away without the journal growing shorter.
func (j *Journal) abandon(segment uint64) {
	if segment >= j.tipSegment {
		j.moveOn = true
		j.write()
	}
}
