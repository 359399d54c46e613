package keys

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// indexed makes so many runs, which all leave RAM.
func (n *network) indexed(prefix string, runs int) (keys []service.KeyInfo) {
	for i := range runs {
		keys = append(keys, n.create(fmt.Sprintf("%s%02d", prefix, i))...)
	}
	n.pass(time.Second)
	return keys
}

func TestIndexesThatGoBadUnderEveryRunningPartyLoseNoKey(t *testing.T) {
	t.Parallel()
	for _, harm := range []func(d *memdisk.Disk, f host.File) error{
		func(d *memdisk.Disk, f host.File) error { return d.Remove(f.Name) },
		func(d *memdisk.Disk, f host.File) error { return d.Replace(f.Name, make([]byte, f.Size)) },
	} {
		n := newLimitedNetwork(t, 2, 3, 1, tiny)
		keys := n.indexed("a", 6)
		for _, x := range n.parties() {
			for _, f := range x.disk.Files() {
				if strings.HasSuffix(f.Name, index.Suffix) {
					must(0, harm(x.disk, f))
				}
			}
		}
		desk := n.coordinator(1)
		found := begin(n, desk.desk.Find, service.FindKey{Group: "g", Label: keys[0].Label})
		got := begin(n, desk.desk.Get, service.GetKey{ID: keys[0].ID})
		made := begin(n, desk.create, wanting(keys[0].Label))
		n.until("the answers", func() bool { return found.done && got.done && made.done })
		for _, o := range []*outcome[service.KeyInfo]{found, got} {
			if o.value != keys[0] && o.code() != service.Retry {
				t.Errorf("a key that exists gives %v", o.refusal)
			}
		}
		n.pass(2 * time.Second)
		keys = append(keys, n.indexed("b", 1)...)
		n.checkNamed(0, keys)
		n.checkSettled(keys)
	}
}

func TestAPartyThatIsCertainCallsNoKeyUnknownThatItCannotRead(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	keys := n.indexed("a", 6)
	x := n.party(1)
	for _, f := range x.disk.Files() {
		if strings.HasSuffix(f.Name, index.Suffix) {
			must(0, x.disk.Replace(f.Name, make([]byte, f.Size)))
		}
	}
	if !x.copier.Certain() {
		t.Fatal("the party would call no key unknown anyway")
	}
	n.untilReadable(x, keys)
	n.untilCertain(x, keys)
	if x.edition != 1 {
		t.Error("the party never met the damage")
	}
}

func TestPeersReadTheCatalogAgainOfAPartyThatRebuildsItsIndex(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	keys := n.indexed("a", 3)
	x := n.party(1)
	for _, f := range x.disk.Files() {
		must(0, x.disk.Remove(f.Name))
	}
	fromStart := false
	n.meddle = func(p *packet) bool {
		m, ok := p.m.(*wire.CatalogQuery)
		fromStart = fromStart || ok && p.to == x && (m.From == 0 || m.Resume)
		return true
	}
	x.LookForLosses(func() {})
	n.pass(3 * time.Second)
	n.untilCertain(x, keys)
	if !fromStart {
		t.Error("its peers take the positions of its old catalog for those of the new")
	}
}

// countListed counts the entries of catalogs that are sent from now on.
func (n *network) countListed() *int {
	entries := new(int)
	n.meddle = func(p *packet) bool {
		if m, ok := p.m.(*wire.Catalog); ok {
			*entries += len(m.Entries)
		}
		return true
	}
	return entries
}

func TestARestartReadsOnlyTheEndOfEachCatalog(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	keys := n.indexed("a", 40)
	entries := n.countListed()
	n.untilCertain(n.restart(n.party(1)), keys)
	n.pass(time.Second)
	if *entries >= len(keys) {
		t.Errorf("%d entries were sent", *entries)
	}
}

func TestABookmarkSkipsNothingOfAnotherCatalog(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	keys := n.indexed("a", 6)
	kept := n.party(1).disk.Snapshot()
	n.rollBackToFirstStart()
	keys = slices.Concat(keys, n.indexed("b", 8))
	x := n.restartOn(n.party(1), kept)
	n.pass(2 * time.Second)
	n.checkHeld(x, keys)
}

// putBack makes a running party's disk what it was.
func (x *node) putBack(old *memdisk.Disk) {
	for _, f := range x.disk.Files() {
		must(0, x.disk.Remove(f.Name))
	}
	for _, f := range old.Files() {
		must(0, x.disk.Replace(f.Name, must(old.Read(f.Name))))
	}
	x.LookForLosses(func() {})
}

func TestRunningPartiesWhoseDisksArePutBackForgetNoKeyOrLock(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	keys := n.indexed("a", 2)
	old := map[*node]*memdisk.Disk{}
	for _, x := range n.parties() {
		old[x] = x.disk.Snapshot()
	}
	keys = append(keys, n.indexed("b", 3)...)
	locked := n.storedOnly("c")
	kept := n.party(1).disk.Snapshot()
	for _, x := range n.parties() {
		x.putBack(old[x])
	}
	n.party(2).disk.SetReadOnly(pendingDir) // so that only its memory has the lock
	n.pass(2 * time.Second)
	n.party(2).disk.SetReadOnly("")
	n.checkRefuses(0, keys[4], "has lost 3 transcripts")
	for _, x := range n.parties() {
		if x.edition != 1 || x.store.LockOf(locked) == nil {
			t.Errorf("after %d reloads, %v has forgotten what it signed", x.edition, x.peer)
		}
	}
	n.restartOn(n.party(1), kept)
	n.pass(2 * time.Second)
	for _, x := range n.parties() {
		x.alarms = nil
	}
	keys = append(keys, n.create("c")...)
	n.checkNamed(0, keys)
}

func TestAnOldEpochDisownsNoKeyThatItHasYetToRead(t *testing.T) {
	t.Parallel()
	n := newLimitedNetwork(t, 2, 3, 1, tiny)
	key, later := n.indexed("a", 6)[0].ID, ident.Key{1}
	n.handOver(n.succeed(n.Cluster, 2, 3, partySet(1, 2, 3)))
	x := n.restart(n.party(1))
	n.until("a later key is disowned", func() bool { return x.Missing(later) == wire.Outlived })

	x.stalled = true
	var loaded []Loaded
	x.Load([]ident.Key{key}, func(l []Loaded) { loaded = l })
	n.until("the read is given up", func() bool { return loaded != nil })
	if verdict := x.Missing(key); !loaded[0].Unread() || verdict != wire.Unsure {
		t.Errorf("unread is %v, and the verdict %d", loaded[0].Unread(), verdict)
	}
}
