package config

import "testing"

func TestKeysAndTheBacklogShareWhatMemoryHasLeft(t *testing.T) {
	for _, p := range []Party{{}, {Pool: 100_000, Node: Node{Memory: 63 << 20}}, {NamesMemory: 900 << 20}, {Node: Node{Memory: 459 << 20}}, {Node: Node{Memory: 64 << 30}}} {
		backlog := p.Backlog() - p.BacklogForKeys()
		all := Size(p.fixedMemory()) + p.Names() + p.Keys() + backlog
		if all > p.memory()/20*19 || backlog < p.memory()/32 || p.Keys() < p.memory()/16 {
			t.Errorf("of %d bytes, keys have %d, the backlog beside them %d, and all together %d", p.memory(), p.Keys(), backlog, all)
		}
	}
}
