package journal

import (
	"slices"

	"keelway.example/oncesig/internal/host/pages"
)

// view is the files as they were when no job had them.
type view struct {
	older    []Segment
	current  Segment
	firstOwn uint64
	tip      uint64
	damaged  string
}

func (j *Journal) look() {
	f := j.files
	j.bytes, j.view = f.bytes, view{older: f.older, current: f.current, firstOwn: f.firstOwn, tip: f.tipSegment, damaged: f.damaged}
	if !f.listed {
		j.view.older = nil // the next try will change them
	}
}

// Damaged names a file that the journal has found, at its start or on writing, to be damaged as no crash could have.
func (j *Journal) Damaged() string { return j.view.damaged }

// Samples returns the oldest file, the newest, and one that differs from turn to turn.
func (j *Journal) Samples(turn int) (samples []pages.Sample) {
	v := j.view
	picked := []Segment{v.current}
	if n := len(v.older); n > 0 {
		picked = append(picked, v.older[0], v.older[turn%n], v.older[n-1])
	}
	for _, s := range slices.Compact(picked) {
		if s.Size > 0 && !s.failed {
			samples = append(samples, pages.Sample{File: s.File(j.files.box), Size: s.Size, Own: s.Number >= v.firstOwn, Kept: func() bool {
				return s.Number >= j.view.current.Number || len(j.view.older) > 0 && s.Number >= j.view.older[0].Number
			}, Abandon: func() { j.abandon(s.Number) }})
		}
	}
	return samples
}

// abandon goes on in a new file if the chain ends in a damaged one, which can then be
// taken away without the journal growing shorter.
func (j *Journal) abandon(segment uint64) {
	if segment >= j.view.tip {
		j.moveOn = true
		j.write()
	}
}
