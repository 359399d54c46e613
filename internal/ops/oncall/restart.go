package oncall

import (
	"cmp"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/protocol/status"
)

// Restart is what an operator would do. The zero value restarts any one party, perhaps on a new disk.
type Restart struct {
	Party int
	Gone  []int // other parties, which are gone for good
	// DiskSettled says that the restart costs no disk: the party keeps its own, or has lost it already.
	DiskSettled bool
}

// Obstacles lists why restarting a party now could fail requests or lose a reserve, or replacing
// its disk could lose anything that is stored.
//
// A reserve needs all but one of its witnesses, so it survives one restart at a
// time, and only once it has moved to a panel that includes the last to restart.
// With parties gone for good it survives none, so only requests count.
func Obstacles(c *status.Cluster, r Restart) (reasons []string) {
	party := r.Party
	gone := r.Gone
	if left := c.Parties - len(gone) - 1; left < c.Threshold {
		reasons = append(reasons, fmt.Sprintf("only %d parties would be left to sign, and it takes %d", left, c.Threshold))
	}
	for _, number := range unseenCells(c) {
		reasons = append(reasons, fmt.Sprintf("cell %d is in the parties' manifest, and not in this coordinator's; install the latest there", number))
	}
	for _, cell := range c.Cells {
		if cell.Removed {
			continue
		}
		note := func(format string, args ...any) {
			reasons = append(reasons, fmt.Sprintf("cell %d: ", cell.Coordinator.Cell)+fmt.Sprintf(format, args...))
		}
		if !cell.Coordinator.Ready {
			note("the coordinator cannot sign")
		}
		for _, number := range cell.Coordinator.Unseated {
			if number != party && !slices.Contains(gone, number) {
				note("party %d has no seat yet in the coordinator's stamp", number)
			}
		}
		if reason := lastUncopyable(cell, c.Threshold, r); reason != "" {
			note("%s", reason)
		}
		for number := 1; number <= c.Parties; number++ {
			switch answers := incarnations(cell, number); {
			case slices.Contains(gone, number):
			case len(answers) == 0:
				if number != party {
					note("party %d does not answer", number)
				}
			case len(answers) > 1:
				note("party %d is forked", number)
			default:
				reason := cmp.Or(obstacle(answers[0], cell, party, gone), r.firstGap(answers[0], cell))
				if reason != "" {
					note("party %d %s", number, reason)
				}
			}
		}
	}
	return reasons
}

func partiesOf(c *status.Cluster) (parties []status.Party) {
	for _, cell := range c.Cells {
		parties = append(parties, cell.Parties...)
	}
	return parties
}

// unseenCells goes by the latest manifest that any party has.
func unseenCells(c *status.Cluster) []int {
	parties := partiesOf(c)
	if len(parties) == 0 {
		return nil
	}
	latest := slices.MaxFunc(parties, func(a, b status.Party) int { return cmp.Compare(a.ManifestRevision, b.ManifestRevision) })
	return slices.DeleteFunc(slices.Clone(latest.Cells), func(number int) bool {
		return slices.ContainsFunc(c.Cells, func(cell status.Cell) bool { return cell.Coordinator.Cell == number && !cell.Removed })
	})
}

// UnseenEpochs lists the living epochs that a coordinator's status leaves out: those that do not list it, and a successor that it lacks.
func UnseenEpochs(c *status.Cluster) []int {
	last := slices.MaxFunc(c.Epochs(), func(a, b *status.Cluster) int { return cmp.Compare(a.Epoch, b.Epoch) })
	if slices.ContainsFunc(partiesOf(last), func(p status.Party) bool { return p.Succeeded }) {
		return append(slices.Clone(c.Unseen), last.Epoch+1)
	}
	return c.Unseen
}

func obstacle(p status.Party, cell status.Cell, restarting int, gone []int) string {
	switch {
	case p.FileRefused && (restarting == 0 || restarting == p.Party):
		return "has refused its policy or manifest file, and may not start with it; its log says why"
	case p.Party == restarting && (p.Draining || !p.Ready):
		return "" // it has nothing more to give
	case p.Draining:
		return "is draining"
	case !p.Ready:
		return "is not ready: " + plain(p.Reason)
	case restarting != 0 && len(incarnations(cell, restarting)) == 0:
		return "" // the reserves have already lost that witness
	case len(gone) > 0 && p.LaneNonces == 0:
		return "has not yet stocked its lanes"
	case len(gone) > 0:
	case !p.Reserve.Whole:
		return "has not yet moved its reserve to the witnesses that are up"
	case p.Reserve.Unconfirmed > 0:
		return "is still having its reserve confirmed"
	}
	// A party that has not noticed a restart yet still believes its reserve whole.
	for _, other := range cell.Parties {
		if other.Party == p.Party || slices.Contains(gone, other.Party) {
			continue
		}
		switch runs := heard(p, other.Party); {
		case !slices.Contains(runs, other.Incarnation):
			return fmt.Sprintf("does not hear from party %d", other.Party)
		case len(runs) > 1:
			return fmt.Sprintf("hears %d incarnations of party %d", len(runs), other.Party)
		}
	}
	return ""
}

// heard lists the incarnations of a party with which p has a live link.
func heard(p status.Party, party int) (runs []string) {
	for _, l := range p.Links {
		if l.Party == party && l.Alive {
			runs = append(runs, l.Incarnation)
		}
	}
	return runs
}
