package requests

import (
	"encoding/binary"
	"math/bits"

	"keelway.example/oncesig/internal/host/prefetch"
	"keelway.example/oncesig/internal/party/results"
)

// pending is a stamp's entries by name, in a linear-probing table that is at most
// half full. Unlike a map, it can say where a name lies without reading anything,
// so a batch's misses overlap. The zero value is empty.
type pending struct {
	slots []slot // a power of two
	count int
}

type slot struct {
	hash  uint64
	entry *entry
}

// hashOf need not be secret, since a name is already a keyed hash.
func hashOf(name results.Name) uint64 {
	return (binary.LittleEndian.Uint64(name[:8]) ^ binary.LittleEndian.Uint64(name[8:])) * 0x9e3779b97f4a7c15
}

func (p *pending) home(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(p.slots)))
	return int(home)
}

func (p *pending) after(i int) int { return (i + 1) & (len(p.slots) - 1) }

func (p *pending) expect(soon *prefetch.List, name results.Name) {
	if len(p.slots) > 0 {
		home := p.home(hashOf(name))
		prefetch.Start(soon, &p.slots[home])
		prefetch.Start(soon, &p.slots[p.after(home+1)])
	}
}

// likely returns the first entry with the name's hash, without reading it.
func (p *pending) likely(name results.Name) *entry {
	hash := hashOf(name)
	for i := p.home(hash); p.count > 0 && p.slots[i].entry != nil; i = p.after(i) {
		if p.slots[i].hash == hash {
			return p.slots[i].entry
		}
	}
	return nil
}

func (p *pending) find(name results.Name) *entry {
	hash := hashOf(name)
	for i := p.home(hash); p.count > 0 && p.slots[i].entry != nil; i = p.after(i) {
		if s := p.slots[i]; s.hash == hash && s.entry.name == name {
			return s.entry
		}
	}
	return nil
}

// add takes an entry whose name the table lacks.
func (p *pending) add(e *entry) {
	if p.count++; 2*p.count > len(p.slots) {
		p.resize(max(2*len(p.slots), minSlots))
	}
	p.place(slot{hashOf(e.name), e})
}

const minSlots = 16

func (p *pending) resize(size int) {
	old := p.slots
	p.slots = make([]slot, size)
	for _, s := range old {
		if s.entry != nil {
			p.place(s)
		}
	}
}

func (p *pending) place(s slot) {
	i := p.home(s.hash)
	for p.slots[i].entry != nil {
		i = p.after(i)
	}
	p.slots[i] = s
}

// remove takes out an entry that the table has, and closes the gap.
func (p *pending) remove(e *entry) {
	gap, mask := p.home(hashOf(e.name)), len(p.slots)-1
	for p.slots[gap].entry != e {
		gap = p.after(gap)
	}
	for i := p.after(gap); p.slots[i].entry != nil; i = p.after(i) {
		if (i-p.home(p.slots[i].hash))&mask >= (i-gap)&mask {
			p.slots[gap], gap = p.slots[i], i
		}
	}
	p.slots[gap] = slot{}
	p.count--
}
