package oncall

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// ErrSuperseded means that a policy is not the one that the parties obey.
var ErrSuperseded = errors.New("that policy is not in force")

// Revocation gathers the parties' acknowledgements of some operators' policies.
// It believes only what they signed, so a coordinator can hold it up and no more.
type Revocation struct {
	manifest *manifest.Manifest
	policies []*policy.Signed
	holds    map[ident.Cell]map[ident.Party]ident.PartySet
}

// NewRevocation takes one revoking policy from each of enough operators.
func NewRevocation(m *manifest.Manifest, policies []*policy.Signed) (*Revocation, error) {
	r := &Revocation{manifest: m, policies: policies, holds: map[ident.Cell]map[ident.Party]ident.PartySet{}}
	if c, operators := m.Cluster(), r.operators(); operators.Len() != len(policies) {
		return nil, errors.New("two of the policies are one operator's")
	} else if needed := policy.Revokers(c); len(policies) < needed {
		return nil, fmt.Errorf("it takes the policies of %d operators, and these are of %d: the other %d can still sign", needed, len(policies), c.Parties-len(policies))
	}
	for _, cell := range m.Cells {
		r.holds[cell.Number] = map[ident.Party]ident.PartySet{}
	}
	return r, nil
}

func (r *Revocation) operators() (set ident.PartySet) {
	for _, s := range r.policies {
		set = set.With(s.Party())
	}
	return set
}

// Take adds the acknowledgements in a status.
func (r *Revocation) Take(c *status.Cluster) error {
	for _, cell := range c.Cells {
		number := ident.Cell(cell.Coordinator.Cell)
		if r.holds[number] == nil {
			return fmt.Errorf("the coordinator serves cell %d, which this manifest lacks; get the latest, or stop a retired cell", number)
		}
		for _, p := range cell.Parties {
			party := ident.Party(p.Party)
			held, err := policy.ParseHolding(r.manifest, number, party, p.PoliciesHeld)
			if err != nil {
				continue
			}
			for _, s := range r.policies {
				switch has := held[s.Party()]; {
				case has == s.Edition():
					r.holds[number][party] = r.holds[number][party].With(s.Party())
				case has.Version >= s.Version() && party == s.Party(): // no other party's word can veto
					return fmt.Errorf("%w: party %d obeys a policy of version %d that is not the version %d given here", ErrSuperseded, party, has.Version, s.Version())
				}
			}
		}
	}
	return nil
}

// Withstands is how many hostile hosts cannot undo the revocation, or -1 if it is not in force.
func (r *Revocation) Withstands() int {
	hosts := r.manifest.Threshold
	for _, holds := range r.holds {
		hosts = min(hosts, policy.HostsToUndo(r.manifest.Cluster(), holds))
	}
	return hosts - 1
}

// String says, for each cell, who has not acknowledged what, and then the verdict.
func (r *Revocation) String() string {
	var lines []string
	everyone := r.manifest.Cluster().Everyone()
	for _, cell := range r.manifest.Cells {
		var lacks []string
		for party := range everyone.All() {
			if missing := r.operators() &^ r.holds[cell.Number][party]; missing != 0 {
				lacks = append(lacks, fmt.Sprintf("  party %d has not acknowledged the policies of %v", party, missing))
			}
		}
		lines = slices.Concat(lines, []string{fmt.Sprintf("cell %d: %d of %d parties hold all %d policies on disk",
			cell.Number, everyone.Len()-len(lacks), everyone.Len(), len(r.policies))}, lacks)
	}
	verdict := fmt.Sprintf("hostile hosts that the revocation withstands: %d", r.Withstands())
	if r.Withstands() < 0 {
		verdict = "the revocation is NOT in force"
	}
	return strings.Join(append(lines, verdict), "\n")
}
