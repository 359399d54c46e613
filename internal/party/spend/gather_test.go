package spend

import (
	"slices"
	"testing"
	"time"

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
		s := m.batch(ticket)
		if s.Offset = 2 * uint32(ticket); ticket == 1 {
			change(s)
		}
		m.Spend(m.coordinator, leasedTo(m.coordinator, s))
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

func TestALargeBatchIsPreparedWhileItsClaimWaitsForCompany(t *testing.T) {
	m := newMemberWithBlocks(t, ownJobFrom)
	m.Lanes.Deduct(m.laneAt(1), new(lane.Block), 100*gatherRate)
	m.gathering.number = 1
	m.account(ident.Peer{Coordinator: 2}).gathered = 1
	large := m.batch(0)
	for part := range wire.Ticket(ownJobFrom/2 - 1) {
		large.Items = append(large.Items, m.batch(1+part).Items...)
	}
	large.Commitments = m.leased.Commitments
	large.Tags = make([]ident.Tag, ownJobFrom)
	if m.spend(large) != nil {
		t.Error("its claim did not wait")
	}
	if m.flying[0].stage != prepared {
		t.Error("its curve work waited")
	}
	m.h.Advance(gatherFor)
	m.vouch(sent[*wire.Receipt](m)[0], 2, 3, 4)
	if replies := sent[*wire.Shares](m); len(replies) != 1 || len(replies[0].Shares) != ownJobFrom {
		t.Errorf("it gave %+v", replies)
	}
	if n := m.account(m.coordinator).preparing; n != 0 {
		t.Errorf("%d requests count as waiting for a core", n)
	}
}

func TestInAQuietClusterOnlyBatchesOnTheBeatWaitForThoseThatAreDue(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		own, other              time.Duration // since each coordinator's last batch
		punctual, otherPunctual int
		waits                   bool
	}{
		"both on the beat":                  {beat, beat - ms, keepsBeat, keepsBeat, true},
		"both have skipped a beat":          {2 * beat, 2*beat - ms, keepsBeat, keepsBeat, true},
		"a caller that waits for answers":   {3 * ms, beat - ms, keepsBeat, keepsBeat, false},
		"the other's callers do so":         {beat, beat - ms, keepsBeat, 1, false},
		"on time by chance":                 {beat, beat - ms, 1, keepsBeat, false},
		"the other is far, and comes later": {beat, beat / 2, keepsBeat, keepsBeat, false},
		"the other has gone":                {beat, 3 * beat, keepsBeat, keepsBeat, false},
	} {
		m := newMember(t)
		m.h.Advance(time.Second)
		m.gathering.number = 1
		*m.account(m.coordinator) = account{gathered: 1, spentAt: m.h.Now() - c.own, punctual: c.punctual}
		*m.account(ident.Peer{Coordinator: 2}) = account{gathered: 1, spentAt: m.h.Now() - c.other, punctual: c.otherPunctual}
		if waits := m.spend(m.batch(1)) == nil; waits != c.waits {
			t.Errorf("%s: the batch waits: %t", name, waits)
		}
		if m.h.Advance(gatherFor); sent[*wire.Receipt](m) == nil {
			t.Errorf("%s: the batch still waits", name)
		}
	}
}

func TestAGatheringIsCutIntoEvenJobs(t *testing.T) {
	one, another := new(ledger), new(ledger)
	var spends []waiter
	for _, l := range []*ledger{one, one, one, one, one, one, one, another} {
		spends = append(spends, waiter{&spend{lane: l}, &work{admitted: make([]int, 100)}})
	}
	for pace, want := range map[time.Duration][]int{0: {7, 1}, jobTime / 600: {4, 3, 1}, jobTime / 10: {1, 1, 1, 1, 1, 1, 1, 1}} {
		var jobs []int
		for rest := spends; len(rest) > 0; rest = rest[jobs[len(jobs)-1]:] {
			jobs = append(jobs, (&gathering{pace: pace}).nextJob(rest))
		}
		if !slices.Equal(jobs, want) {
			t.Errorf("at %v for each request, the jobs have %v batches; want %v", pace, jobs, want)
		}
	}
}

func TestAClockThatGoesBackMakesNoPaceNegative(t *testing.T) {
	m := newMember(t)
	m.h.Skip(time.Minute)
	m.Spend(m.coordinator, leasedTo(m.coordinator, m.batch(0)))
	for m.h.Step() {
		m.h.Skip(-time.Second)
	}
	if m.gathering.pace < 0 {
		t.Errorf("the pace is %v, by which the next job would divide", m.gathering.pace)
	}
}
