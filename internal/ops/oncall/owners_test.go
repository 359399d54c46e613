package oncall

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/protocol/status"
)

func TestARunBelongsToAPartyOfOneEpoch(t *testing.T) {
	var cell status.Cell
	cell.Coordinator.Links = []status.Link{{Party: 3, Incarnation: "00112233aabbccdd"}}
	c := &status.Cluster{Epoch: 2, Cells: []status.Cell{cell}, Others: []*status.Cluster{{Epoch: 1}}}
	for epoch, want := range map[int][]int{1: nil, 2: {3}} {
		if got := Owners(c, epoch, "00112233aabbccdd"); !slices.Equal(got, want) {
			t.Errorf("in epoch %d it is a run of %v", epoch, got)
		}
	}
}
