package config

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"testing"
)

func TestTheMemoryThatARefusalNamesIsTheLeastThatWillDo(t *testing.T) {
	for _, settings := range []string{"", "pool = 20000", "pool = 60_000_000", "names_memory = '3 GiB'", "pool = 777_777\nnames_memory = '5 MB'"} {
		load := func(mib int) error {
			return parse(fmt.Appendf(nil, "%s%s\nmemory = '%d MiB'", party, settings, mib), "/", new(Party))
		}
		named := regexp.MustCompile(`need (\d+) MiB`).FindStringSubmatch(fmt.Sprint(load(32)))
		if named == nil {
			t.Fatalf("%q: %v", settings, load(32))
		}
		if need, _ := strconv.Atoi(named[1]); load(need) != nil || load(need-1) == nil {
			t.Errorf("%q: %d MiB gives %v, and one less %v", settings, need, load(need), load(need-1))
		}
	}
}

func TestANodeKeepsWithinItsCgroupAndMachine(t *testing.T) {
	const mib, refused = 1 << 20, 0
	for _, c := range []struct{ total, cgroup, configured, party, coordinator Size }{
		{8192, 0, 0, 1536, 4096},
		{8192, 600, 0, 600, 600},
		{8192, 600, 2048, 600, 600},
		{8192, 4096, 700, 700, 700},
		{1024, 0, 4096, 1024, 1024},
		{8192, 300, 0, refused, 300},
		{8192, 128, 1024, refused, refused},
	} {
		m, p, n := Machine{Total: c.total * mib, Cgroup: c.cgroup * mib}, Party{Node: Node{Memory: c.configured * mib}}, Node{Memory: c.configured * mib}
		if err := m.FitParty(&p); (err != nil) != (c.party == refused) || err == nil && (p.Memory != c.party*mib || p.Names() > p.Memory/3) {
			t.Errorf("%+v: a party takes %s, %s of it for names: %v", c, p.Memory.text(), p.Names().text(), err)
		}
		if err := m.FitCoordinator(&n); (err != nil) != (c.coordinator == refused) || err == nil && n.Memory != c.coordinator*mib {
			t.Errorf("%+v: a coordinator takes %s: %v", c, n.Memory.text(), err)
		}
	}
}

func TestTheBacklogTakesOnlyWhatMemoryHasLeft(t *testing.T) {
	for _, p := range []Party{{}, {Pool: 100_000, Node: Node{Memory: 128 << 20}}, {NamesMemory: 900 << 20}, {Node: Node{Memory: 459 << 20}}} {
		memory := cmp.Or(p.Memory, PartyMemory)
		if all := Size(p.fixedMemory()) + p.Names() + p.Backlog(); all > memory/10*9 || p.Backlog() < memory/32 {
			t.Errorf("of %d bytes, the backlog has %d, and all together %d", memory, p.Backlog(), all)
		}
	}
}
