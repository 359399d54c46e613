package workload

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// Parties is the number of parties, and of coordinators, that a workload names.
const Parties = 7

// Node is a party or a coordinator.
type Node struct {
	Coordinator bool
	Number      int // from 1 to Parties
}

func (n Node) String() string {
	if n.Coordinator {
		return fmt.Sprintf("c%d", n.Number)
	}
	return fmt.Sprintf("p%d", n.Number)
}

// Nodes is a list without repeats, in the order written. "mN" adds pN and then cN.
type Nodes []Node

// All lists every node.
func All() Nodes {
	var all Nodes
	for number := 1; number <= Parties; number++ {
		all = append(all, Node{false, number}, Node{true, number})
	}
	return all
}

// Has reports whether n is in the list.
func (ns Nodes) Has(n Node) bool { return slices.Contains(ns, n) }

// Coordinators returns the list without its parties.
func (ns Nodes) Coordinators() Nodes {
	return slices.DeleteFunc(slices.Clone(ns), func(n Node) bool { return !n.Coordinator })
}

func (ns Nodes) String() string {
	if len(ns) == 2*Parties {
		return "all"
	}
	var names []string
	for _, n := range ns {
		switch both := ns.Has(Node{!n.Coordinator, n.Number}); {
		case !both:
			names = append(names, n.String())
		case !n.Coordinator:
			names = append(names, fmt.Sprintf("m%d", n.Number))
		}
	}
	return strings.Join(names, ",")
}

// UnmarshalJSON reads a list of names.
func (ns *Nodes) UnmarshalJSON(data []byte) error {
	var names []string
	if err := json.Unmarshal(data, &names); err != nil {
		return fmt.Errorf(`a list of nodes looks like ["p1", "m2"], not %s`, data)
	}
	*ns = nil
	for _, written := range names {
		name, known := strings.ToLower(strings.TrimSpace(written)), false
		for _, n := range All() {
			if name == "all" || name == n.String() || name == fmt.Sprintf("m%d", n.Number) {
				if known = true; !ns.Has(n) {
					*ns = append(*ns, n)
				}
			}
		}
		if !known {
			return fmt.Errorf("%q is not a node: use p1 to p7, c1 to c7, m1 to m7 or all", written)
		}
	}
	return nil
}
