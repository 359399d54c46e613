package dkg

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
)

func TestACutOpensAloneToTheKeysOfItsSpares(t *testing.T) {
	members, run := newMembers(2, 3), SpareRun(7, 5)
	published := dealAll(members, run)
	for _, m := range members {
		spares, keys, err := m.Check(run, published)
		if err != nil {
			t.Fatal(err)
		}
		for first := range 4 {
			cut := must(m.Parse(m.Cut(spares, first, newRun(2)).Bytes))
			if got := must(m.Open(cut)); !slices.Equal(got, keys[first:first+2]) || !slices.Equal(cut.Labels, newRun(2).Labels) {
				t.Errorf("%v opens the cut at %d to other keys or labels", m, first)
			}
			for _, wrong := range []origin{{8, 5, first}, {7, 6, first}, {7, 5, first + 1}, {7, 5, 1 << 40}, {7, 1 << 40, first}} {
				cut.origin = wrong
				if forged, err := m.Parse(codec.Append(nil, cut.fields)); err == nil {
					if _, err = m.Open(forged); err == nil {
						t.Errorf("%v opens the cut at %d as %v", m, first, wrong)
					}
				}
			}
		}
	}
}
