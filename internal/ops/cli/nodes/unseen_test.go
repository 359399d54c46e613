package nodes

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/protocol/status"
)

func TestWhatACoordinatorCannotSeeIsNotCalledSafe(t *testing.T) {
	for _, c := range []struct {
		epoch  int
		unseen []int
		party  status.Party
		want   string
	}{
		{0, nil, status.Party{Cells: []int{0}}, ""},
		{0, []int{1}, status.Party{}, "cannot judge epochs [1]"},
		{0, nil, status.Party{Succeeded: true}, "cannot judge epochs [3]"},
		{2, []int{1}, status.Party{Succeeded: true}, ""},
		{2, nil, status.Party{Cells: []int{0, 1}}, "cell 1 is in the parties' manifest"},
	} {
		c.party.Party, c.party.Ready, c.party.Reserve.Whole = 1, true, true
		cell := status.Cell{Coordinator: status.Coordinator{Ready: true}, Parties: []status.Party{c.party}}
		reasons, err := restart{epoch: c.epoch}.obstacles(&status.Cluster{Epoch: 2, Parties: 1, Cells: []status.Cell{cell}, Unseen: c.unseen})
		if got := strings.Join(reasons, "; "); err != nil || (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("got %q and %v, want %q", got, err, c.want)
		}
	}
}
