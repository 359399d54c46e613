package spend

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/protocol/wire"
)

// sharesOf spends three batches, and returns each one's shares. Under load,
// another coordinator is expected and never comes.
func sharesOf(t *testing.T, loaded bool, change func(*wire.Spend)) (shares [3][]frost.Share) {
	m := newMember(t)
	if loaded {
		m.Lanes.Deduct(m.laneAt(1), new(lane.Block), 100*gatherRate)
		m.gathering.number, m.account(ident.Peer{Coordinator: 2}).gathered = 1, 1
	}
	for ticket := range wire.Ticket(len(shares)) {
		s := leasedTo(m.coordinator, m.batch(ticket))
		if s.Offset = 2 * uint32(ticket); ticket == 1 {
			change(s)
		}
		m.Spend(m.coordinator, s)
	}
	if m.h.Run(); loaded && sent[*wire.Receipt](m) != nil {
		t.Error("a batch did not wait for company")
	}
	m.h.Advance(gatherFor)
	for _, receipt := range sent[*wire.Receipt](m) {
		m.vouch(receipt, 2, 3, 4)
	}
	for _, reply := range sent[*wire.Shares](m) {
		shares[reply.Ticket] = reply.Shares
	}
	return shares
}

func TestGatheredBatchesGiveTheSharesThatTheyWouldAlone(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*wire.Spend)
		want   int // shares of the changed batch
	}{
		"all good":             {func(s *wire.Spend) { slices.Reverse(s.Commitments) }, 2},
		"a request unapproved": {func(s *wire.Spend) { s.Tags[0][0]++ }, 1},
		"a batch unapproved":   {func(s *wire.Spend) { s.Tags[0][0], s.Tags[1][0] = 1, 1 }, 0},
		"a bad commitment":     {func(s *wire.Spend) { s.Commitments[1].E[0]++ }, 0},
	} {
		alone, gathered := sharesOf(t, false, c.change), sharesOf(t, true, c.change)
		for i, want := range []int{2, c.want, 2} {
			if len(gathered[i]) != want || !slices.Equal(gathered[i], alone[i]) {
				t.Errorf("%s: batch %d has shares %x, and alone %x; want %d", name, i, gathered[i], alone[i], want)
			}
		}
	}
}
