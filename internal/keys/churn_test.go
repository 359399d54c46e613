package keys

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/catchup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

var churnSeeds = flag.Uint64("churn-seeds", 60, "how many histories of cells that come and go to simulate")

const churnCells = 4

// churn is a history in which cells are added, removed, listed again, paused and killed, while clients
// make and look up keys through every cell. Revisions reach parties late or never. No disk is lost.
type churn struct {
	*network
	careful bool        // whether operators wait for a cell to have the keys before they remove another
	liars   ident.Party // operators up to this one say that there are no keys

	machines  map[ident.Peer]*machine
	desks     [churnCells]*node
	labels    int
	confirmed map[string]ident.Key // all that a client has been told
	history   []string
	reached   *churnMarks
}

// machine is what a party keeps while it is down.
type machine struct {
	disk     *memdisk.Disk
	manifest *manifest.Manifest
	running  *node
}

// churnMarks counts the rare things that the histories must reach.
type churnMarks struct{ void, unknown, relisted, confirmed atomic.Int64 }

func (c *churn) notef(format string, args ...any) {
	c.history = append(c.history, fmt.Sprint(c.now, ": ")+fmt.Sprintf(format, args...))
}

func (c *churn) failf(format string, args ...any) {
	for _, x := range c.parties() {
		var runs []string
		for _, r := range x.store.Runs() {
			if r.Keys == 0 {
				continue
			}
			key := x.store.Entry(x.store.ShareOf(r, 0))
			runs = append(runs, fmt.Sprintf("%s=%.4v/revision %d/%s", key.Label, key.ID, r.Revision, []string{"void", "unconfirmed", "confirmed"}[r.Standing()]))
		}
		c.notef("%v, on revision %d, whole at %d, has %d locks and %v", x.peer.Identity(), x.copier.Revision(), x.store.WholeAt(), x.store.Unfinished(), runs)
	}
	c.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(c.history, "\n"))
}

// each visits the machines of a cell that has ever been listed.
func (c *churn) each(cell ident.Cell, visit func(ident.Peer, *machine)) {
	for p := range c.Manifest.Cluster().Everyone().All() {
		if peer := (ident.Peer{Cell: cell, Party: p}); c.machines[peer] != nil {
			visit(peer, c.machines[peer])
		}
	}
}

func (c *churn) boot(peer ident.Peer, m *machine) {
	if m.running == nil {
		latest := c.Manifest
		c.Manifest = m.manifest
		m.running = c.startParty(peer.Cell, peer.Party, m.disk)
		c.Manifest = latest
	}
	m.running.paused = false
}

func (c *churn) halt(_ ident.Peer, m *machine) {
	if m.running != nil {
		c.kill(m.running)
		m.running = nil
	}
}

func (c *churn) install(_ ident.Peer, m *machine) {
	if m.running != nil && m.running.paused {
		return
	}
	if m.manifest = c.Manifest; m.running != nil {
		m.running.SetManifest(c.Manifest)
	}
}

func (c *churn) pause(_ ident.Peer, m *machine) {
	if m.running != nil {
		m.running.paused = true
	}
}

// hasKeys reports whether all of a cell is up, with every key.
func (c *churn) hasKeys(cell ident.Cell) bool {
	all := true
	c.each(cell, func(_ ident.Peer, m *machine) {
		all = all && m.running != nil && m.running.afterPowerCut().store.WholeAt() == c.Manifest.Revision
	})
	return all
}

// revise adds a cell or removes it.
func (c *churn) revise(number ident.Cell) {
	cells := slices.DeleteFunc(slices.Clone(c.Manifest.Cells), func(cell manifest.Cell) bool { return cell.Number == number })
	if len(cells) == len(c.Manifest.Cells) {
		cells = append(cells, c.newCell(number))
	}
	next, err := c.Manifest.Revise(func(contents *manifest.Contents) { contents.Cells = cells })
	if err != nil || c.careful && !slices.ContainsFunc(next.Cells[:min(2, len(next.Cells))], func(cell manifest.Cell) bool {
		_, was := c.Manifest.KeyCell(cell.Number)
		return was && c.hasKeys(cell.Number)
	}) {
		return
	}
	if err := c.SetCells(cells...); err != nil {
		c.t.Fatal(err)
	}
	c.notef("revision %d toggles cell %d", c.Manifest.Revision, number)
	if c.machines[ident.Peer{Cell: number, Party: 1}] == nil {
		for p := range c.Manifest.Cluster().Everyone().All() {
			c.machines[ident.Peer{Cell: number, Party: p}] = &machine{disk: memdisk.New(nil), manifest: c.Manifest}
		}
	} else if c.Manifest.Cell(number) != nil {
		c.reached.relisted.Add(1)
	}
	for _, cell := range c.Manifest.Cells {
		if c.rng.IntN(8) > 0 {
			c.notef("cell %d starts on it", cell.Number)
			c.each(cell.Number, c.boot)
			c.each(cell.Number, c.install)
		}
	}
}

// told checks what a client hears against all that any has heard.
func (c *churn) told(via ident.Cell, keys ...service.KeyInfo) {
	for _, key := range keys {
		if was, known := c.confirmed[key.Label]; !known {
			c.notef("cell %d confirms %s=%.4v", via, key.Label, key.ID)
			c.reached.confirmed.Add(1)
		} else if was != key.ID {
			c.failf("cell %d gives label %s a second key", via, key.Label)
		}
		c.confirmed[key.Label] = key.ID
	}
}

func (c *churn) label() string { return fmt.Sprint(max(0, c.labels-c.rng.IntN(3))) }

func (c *churn) make(via ident.Cell) {
	c.labels += c.rng.IntN(2)
	r := wanting(slices.Compact([]string{c.label(), c.label()})...)
	c.notef("cell %d is asked to make %v", via, r.Labels)
	c.desks[via].create(r, c.approve(r), func(keys []service.KeyInfo, _ *service.Refusal) { c.told(via, keys...) })
}

// ask looks keys up in every way. A cell that lacks the latest manifest cannot know who makes keys, and may miss some.
func (c *churn) ask(via ident.Cell) {
	owed := maps.Clone(c.confirmed)
	c.each(via, func(_ ident.Peer, m *machine) {
		if m.manifest != c.Manifest {
			clear(owed)
		}
	})
	desk, label := c.desks[via].desk, c.label()
	one := func(key service.KeyInfo, refusal *service.Refusal) {
		if refusal == nil {
			c.told(via, key)
		} else if refusal.Code == service.UnknownKey {
			if c.reached.unknown.Add(1); owed[label] != (ident.Key{}) {
				c.failf("cell %d calls the key of %s unknown", via, label)
			}
		}
	}
	find, get, list, again := service.FindKey{Group: "g", Label: label}, service.GetKey{ID: owed[label]}, service.ListKeys{}, wanting(label)
	desk.Find(find, c.approve(find), one)
	findAll := service.FindKeys{Names: []service.FindKey{find}}
	desk.FindAll(findAll, c.approve(findAll), func(found []service.Finding, _ *service.Refusal) {
		for _, f := range found {
			one(f.Key, f.Refusal)
		}
	})
	desk.Get(get, c.approve(get), one)
	c.desks[via].recall(again, c.approve(again), func(keys []service.KeyInfo, _ *service.Refusal) { c.told(via, keys...) })
	desk.List(list, c.approve(list), func(page service.KeyPage, refusal *service.Refusal) {
		c.told(via, page.Keys...)
		for label, id := range owed {
			if refusal == nil && page.Next == "" && !slices.Contains(page.Keys, service.KeyInfo{ID: id, Group: "g", Label: label}) {
				c.failf("cell %d leaves %s out of a listing", via, label)
			}
		}
	})
}

func (c *churn) run(steps int) {
	for range steps {
		if !c.step() {
			c.tick()
		}
	}
}

// strand kills the cell that makes keys in mid-creation, once it has certificates that the others lack, and removes it.
func (c *churn) strand() {
	maker := c.Manifest.Cells[0].Number
	c.notef("cell %d dies in mid-creation", maker)
	for _, cell := range c.Manifest.Cells {
		c.each(cell.Number, c.boot)
		c.each(cell.Number, c.install)
	}
	c.pass(time.Second)
	for _, cell := range c.Manifest.Cells[1:] {
		c.each(cell.Number, func(peer ident.Peer, m *machine) {
			if c.rng.IntN(8) > 0 {
				c.pause(peer, m)
			}
		})
	}
	c.make(maker)
	c.run(c.rng.IntN(60 * len(c.Parties)))
	c.ask(maker)
	c.run(c.rng.IntN(20 * len(c.Parties)))
	c.each(maker, c.halt)
	c.revise(maker)
	c.make(c.Manifest.Cells[0].Number)
}

func (c *churn) event() {
	cell, maker := ident.Cell(c.rng.IntN(churnCells)), c.Manifest.Cells[0].Number
	switch kind := c.rng.IntN(14); kind {
	case 0, 1:
		c.make(maker)
	case 2:
		c.make(cell)
	case 3, 4, 5:
		c.revise(cell)
	case 6, 7:
		c.strand()
	default:
		act := []func(ident.Peer, *machine){c.halt, c.pause, c.boot, c.boot, c.install, c.install}[kind-8]
		some := ident.PartySet(c.rng.Uint32()|uint32(-c.rng.IntN(2))) & c.Manifest.Cluster().Everyone()
		c.notef("%s %v of cell %d", []string{"halt", "pause", "boot", "boot", "install on", "install on"}[kind-8], some, cell)
		c.each(cell, func(peer ident.Peer, m *machine) {
			if some.Has(peer.Party) {
				act(peer, m)
			}
		})
	}
	c.run(c.rng.IntN(100 * len(c.Parties)))
	c.ask(ident.Cell(c.rng.IntN(churnCells)))
	c.run(c.rng.IntN(20 * len(c.Parties)))
}

// heal starts every machine on the latest manifest. Every cell must then give every confirmed label its key.
func (c *churn) heal() {
	c.notef("everything is mended")
	c.meddle = nil
	for cell := range ident.Cell(churnCells) {
		c.each(cell, c.boot)
		c.each(cell, c.install)
	}
	c.pass(2 * catchup.RemindEvery)
	if maker := c.Manifest.Cells[0].Number; c.careful {
		for i := range c.labels + 1 {
			o := call(c.network, c.desks[maker].create, wanting(fmt.Sprint(i)))
			if c.told(maker, o.value...); o.refusal != nil {
				c.failf("label %d: %v", i, o.refusal)
			}
		}
	}
	for _, cell := range c.Manifest.Cells {
		for _, label := range slices.Sorted(maps.Keys(c.confirmed)) {
			o := call(c.network, c.desks[cell.Number].desk.Find, service.FindKey{Group: "g", Label: label})
			if o.value.ID != c.confirmed[label] && (c.careful || o.code() != service.Retry) {
				c.failf("in cell %d, label %s gives %v, %v", cell.Number, label, o.value, o.refusal)
			}
		}
	}
	if slices.ContainsFunc(c.cell(c.Manifest.Cells[0].Number)[0].store.Runs(), func(r *store.Run) bool { return r.Standing() == store.Void }) {
		c.reached.void.Add(1)
	}
}

func (c *churn) live() {
	c.pass(time.Second)
	c.revise(1)
	for range 25 {
		c.event()
	}
	c.heal()
}

func newChurn(t *testing.T, seed uint64, reached *churnMarks) *churn {
	shape := [][2]int{{2, 3}, {2, 3}, {2, 3}, {3, 5}, {2, 3}, {2, 3}, {4, 7}}[seed%7]
	c := &churn{
		network: newNetwork(t, shape[0], shape[1], seed), careful: seed%2 == 0, reached: reached,
		machines: map[ident.Peer]*machine{}, confirmed: map[string]ident.Key{},
	}
	c.liars = ident.Party(c.rng.IntN(shape[0]))
	for _, x := range c.parties() {
		c.machines[x.peer.Identity()] = &machine{disk: x.disk, manifest: c.Manifest, running: x}
	}
	for cell := range ident.Cell(churnCells) {
		c.desks[cell] = c.startDesk(cell, 3)
	}
	c.meddle = func(p *packet) bool {
		if a, ok := p.m.(*wire.KeyAnswer); ok && p.from.peer.Party <= c.liars && c.rng.IntN(2) == 0 {
			p.m = &wire.KeyAnswer{Ticket: a.Ticket}
		}
		return c.rng.IntN(400) > 0
	}
	return c
}

func TestALabelKeepsItsKeyWhileCellsComeAndGo(t *testing.T) {
	t.Parallel()
	var reached churnMarks
	t.Run("seed", func(t *testing.T) {
		for seed := range *churnSeeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				newChurn(t, seed, &reached).live()
			})
		}
	})
	void, unknown, relisted := reached.void.Load(), reached.unknown.Load(), reached.relisted.Load()
	t.Logf("%d labels confirmed, %d histories with a void run, %d answers of unknown_key, %d cells listed again", reached.confirmed.Load(), void, unknown, relisted)
	if min(void, unknown, relisted) == 0 {
		t.Error("the histories never reach one of those")
	}
}
