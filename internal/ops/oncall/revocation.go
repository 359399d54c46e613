package oncall

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/policy"
)

// Revocation is how firmly something is forbidden (rule 16). It rests only on what
// operators and parties have signed, so a coordinator can hold it up and no more.
type Revocation struct {
	cluster  ident.Cluster
	revokers ident.PartySet
	cells    []cellCount
}

// cellCount gives, for each party that answered, the revokers whose policies it has synced.
type cellCount struct {
	number ident.Cell
	holds  map[ident.Party]ident.PartySet
}

// Revocation counts the operators whose latest policies forbid something, and the parties
// that hold them. Some policies may be given that the cluster has yet to see.
func (s *State) Revocation(forbids func(*policy.Signed) bool, given ...*policy.Signed) *Revocation {
	m := s.History.InForce()
	r := &Revocation{cluster: m.Cluster()}
	revoking := slices.DeleteFunc(policy.Latest(slices.Concat(s.Policies, given)), func(p *policy.Signed) bool { return !forbids(p) })
	for _, signed := range revoking {
		r.revokers = r.revokers.With(signed.Party())
	}
	numbers := slices.Collect(maps.Keys(s.Held))
	// A removed cell counts for as long as enough of its parties answer to sign.
	numbers = slices.DeleteFunc(numbers, func(cell ident.Cell) bool { return m.Cell(cell) != nil || len(s.Held[cell]) < m.Threshold })
	for _, cell := range m.Cells {
		numbers = append(numbers, cell.Number)
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		count := cellCount{number, map[ident.Party]ident.PartySet{}}
		for party, held := range s.Held[number] {
			var holds ident.PartySet
			for _, signed := range revoking {
				if held.Policies[signed.Party()] == signed.Edition() {
					holds = holds.With(signed.Party())
				}
			}
			count.holds[party] = holds
		}
		r.cells = append(r.cells, count)
	}
	return r
}

// holders counts the parties that refuse by themselves.
func (r *Revocation) holders(c cellCount) (count int) {
	for _, holds := range c.holds {
		if holds.Len() >= policy.Revokers(r.cluster) {
			count++
		}
	}
	return count
}

// Withstands is how many hostile hosts cannot undo the revocation, or -1 if it is not done.
func (r *Revocation) Withstands() int {
	fewest := r.cluster.Parties
	for _, c := range r.cells {
		fewest = min(fewest, r.holders(c))
	}
	return max(policy.Withstands(r.cluster, fewest), -1)
}

// String says who has revoked, which parties of each cell fall short, and then the verdict.
func (r *Revocation) String() string {
	needed := policy.Revokers(r.cluster)
	lines := []string{fmt.Sprintf("the latest policies of %d operators %v forbid it, and it takes %d", r.revokers.Len(), r.revokers, needed)}
	for _, c := range r.cells {
		if r.revokers.Len() < needed {
			break
		}
		lines = append(lines, fmt.Sprintf("cell %d: %d of %d parties hold at least %d of them on disk", c.number, r.holders(c), r.cluster.Parties, needed))
		for party := range r.cluster.Everyone().All() {
			switch holds, answered := c.holds[party]; {
			case !answered:
				lines = append(lines, fmt.Sprintf("  party %d has not answered", party))
			case holds.Len() < needed:
				lines = append(lines, fmt.Sprintf("  party %d has not acknowledged the policies of %v", party, r.revokers&^holds))
			}
		}
	}
	verdict := fmt.Sprintf("hostile hosts that the revocation withstands: %d", r.Withstands())
	if r.Withstands() < 0 {
		verdict = "the revocation is NOT in force"
	}
	return strings.Join(append(lines, verdict), "\n")
}
