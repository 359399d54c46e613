package config

import (
	"cmp"
	"fmt"
	"math"
)

const (
	// PartyMemory is the default size of a party, of which the names of open stamps get namesShare.
	PartyMemory = 1536 << 20
	namesShare  = 400.0 / 1536

	// MinCoordinatorMemory holds the commitments that a coordinator leases, and leaves its
	// garbage collector room to rest.
	MinCoordinatorMemory = 192 << 20

	// A party has a quarter of its pool in RAM, with its commitments, up to a bound.
	partyBase    = 32 << 20
	pairMemory   = 200
	maxLanePairs = 2 << 20
	// HeapShare is the part of a node's memory that the garbage collector keeps the heap within.
	HeapShare = 0.85
)

// Names is how much RAM the names of open stamps may take.
func (p *Party) Names() Size {
	return cmp.Or(p.NamesMemory, Size(float64(p.memory())*namesShare))
}

func (p *Party) memory() Size { return min(cmp.Or(p.Memory, PartyMemory), 1<<40) }

// spare is what the heap has left beside the pool and the names. The keys and the backlog share it.
// With the least memory it is nothing, and each takes a little from outside the heap's share.
func (p *Party) spare() Size {
	return Size(float64(p.memory())*HeapShare-p.fixedMemory()) - p.Names()
}

// Keys is how much RAM the keys may take before the party makes no more.
func (p *Party) Keys() Size { return max(p.spare()/4*3, p.memory()/16) }

// Backlog is how much RAM records may take while they wait for a slow disk, in a party that has no keys.
func (p *Party) Backlog() Size { return max(p.spare(), p.memory()/32) }

// BacklogForKeys is how much of the backlog gives way to keys, as they come.
func (p *Party) BacklogForKeys() Size { return min(p.Keys(), p.Backlog()-p.memory()/32) }

// Recent is how much of its base the party may spend on a copy of its latest signatures.
func (p *Party) Recent() Size { return cmp.Or(p.Memory, PartyMemory) / 16 }

func (p *Party) fixedMemory() float64 {
	return partyBase + float64(min(cmp.Or(p.Pool, DefaultPool)/4, maxLanePairs))*pairMemory
}

// leastMemory allows for names whose room grows with the memory. It is a whole number of MiB.
func (p *Party) leastMemory() Size {
	fixed, share := p.fixedMemory()+float64(p.NamesMemory), HeapShare
	if p.NamesMemory == 0 {
		share -= namesShare
	}
	return Size(math.Ceil(min(fixed/share, 1<<62)/(1<<20))) << 20
}

// Where a node's memory comes from.
const (
	asSet     = "memory is"
	asAllowed = "its cgroup or machine allows this process"
)

func (p *Party) checkMemory(memory Size, source string) error {
	if need := p.leastMemory(); memory > 0 && memory < need {
		return fmt.Errorf("%s %d MiB, but this pool and names_memory need %d MiB: raise it, or lower them", source, memory>>20, need>>20)
	}
	return nil
}

// Machine is the memory that a process may use.
type Machine struct {
	Total Size
	// Cgroup is the least of its hard and soft limits, or zero if there is none.
	Cgroup Size
}

// fit is the configured size or else the usual one, as far as the machine has it.
func (m Machine) fit(configured, usual Size) Size {
	return min(cmp.Or(configured, usual), m.Total, cmp.Or(m.Cgroup, m.Total))
}

// FitParty sets the party's Memory to what it will keep within, or says why that is too little.
func (m Machine) FitParty(p *Party) error {
	p.Memory = m.fit(p.Memory, PartyMemory)
	return p.checkMemory(p.Memory, asAllowed)
}

// FitCoordinator is FitParty for a coordinator, which takes up to half of the machine.
func (m Machine) FitCoordinator(n *Node) error {
	if n.Memory = m.fit(n.Memory, max(m.Total/2, MinCoordinatorMemory)); n.Memory < MinCoordinatorMemory {
		return fmt.Errorf("%s %d MiB, but a coordinator needs %d MiB", asAllowed, n.Memory>>20, MinCoordinatorMemory>>20)
	}
	return nil
}
