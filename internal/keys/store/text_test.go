package store

import (
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/crypto/dkg"
)

// An offset that grew with the table would wrap in a large one, and new labels would overwrite old ones.
func TestALabelsOffsetDoesNotGrowWithTheTable(t *testing.T) {
	const runs = 3
	const longest = 128
	label := func(position int) string { return fmt.Sprintf("%0*d", longest, position) }
	table := newTable()
	for run := range runs {
		s := fakeRun(run, dkg.MaxKeys)
		for i := range s.labels {
			s.labels[i] = label(run*dkg.MaxKeys + i)
		}
		table.add(new(Run), s.group, s.labels, s.keys)
	}
	for position := range runs * dkg.MaxKeys {
		s := table.Find(fakeID(position))
		if s.labelAt >= dkg.MaxKeys*longest {
			t.Fatalf("label %d lies at %d, past the text of one run", position, s.labelAt)
		}
		if got := table.Entry(s).Label; got != label(position) {
			t.Fatalf("label %d reads %s", position, got)
		}
	}
}
