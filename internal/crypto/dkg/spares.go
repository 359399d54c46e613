package dkg

import (
	"keelway.example/oncesig/internal/base/codec"
)

// A set of spares is the outcome of a run whose keys have no labels yet. Nobody endorses or
// stores it. [Roster.Cut] makes a transcript of some of its keys, which stands alone.

// SpareRun is the run that makes a set of spares. It is like no other, since no group or label is empty.
func SpareRun(serial uint64, keys int) *Run {
	return &Run{Serial: serial, Labels: make([]string, keys)}
}

// origin says where in which set of spares a transcript's keys were dealt. It is zero if they were dealt for their labels.
type origin struct {
	serial      uint64
	keys, first int
}

func (o *origin) fields(c *codec.Codec, labels int) {
	codec.Uint(c, &o.serial)
	codec.Uint(c, &o.keys)
	codec.Uint(c, &o.first)
	c.Require(o.keys <= MaxKeys && o.first <= o.keys-labels)
}

// dealt is the run that the transcript's dealings are bound to.
func (t *Transcript) dealt() *Run {
	if t.origin.keys > 0 {
		return SpareRun(t.origin.serial, t.origin.keys)
	}
	return &t.Run
}

// Cut gives a run's labels to the keys of a set of spares from first on. A party must endorse
// at most one cut of each key, or two labels would have it.
func (r *Roster) Cut(spares *Transcript, first int, run *Run) *Transcript {
	t := &Transcript{Run: *run, dealers: spares.dealers, origin: origin{spares.Serial, len(spares.Labels), first}}
	for _, row := range spares.Commitments {
		t.Commitments = append(t.Commitments, row[first:first+len(run.Labels)])
	}
	for _, row := range spares.Shares {
		t.Shares = append(t.Shares, row[first:first+len(run.Labels)])
	}
	r.encode(t)
	return t
}
