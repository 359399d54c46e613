package sim

import (
	"maps"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/testing/harness/hostile"
)

const keysDir = "keys/"

// keySet has bit i for the i-th confirmed key.
type keySet uint64

// disk is a party's data directory.
type disk struct {
	*memdisk.Disk
	// keys is the confirmed keys that it must still hold.
	keys keySet
	// damaged means that its keys have been tampered with.
	damaged bool
	// copiedAt is when it was last copied from under a party.
	copiedAt time.Duration
}

func (w *world) newDisk(files map[string][]byte, held keySet) *disk {
	d := &disk{Disk: memdisk.New(w.wallClock), keys: held}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		_ = d.Replace(name, files[name]) // a new disk has room
	}
	return d
}

func (d *disk) snapshot() *disk { return &disk{d.Snapshot(), d.keys, d.damaged, d.copiedAt} }

// copyOf is a snapshot of a disk that is in use.
func (w *world) copyOf(d *disk) *disk {
	d = d.snapshot()
	d.copiedAt = w.referee.Now()
	return d
}

// twin is for memory clones, which must meet the same faults when they replay.
func (d *disk) twin() *disk { return &disk{d.Twin(), d.keys, d.damaged, d.copiedAt} }

// attackers says who misbehaves, in each of their incarnations.
type attackers struct {
	liars  ident.PartySet
	lies   hostile.LiarConfig
	cheat  uint16 // the dishonest coordinator's number, or zero
	tricks hostile.CoordinatorConfig
	// cloneable is the parties whose inputs are kept.
	cloneable ident.PartySet
	// deal gives each spend to one memory clone, and not to all.
	deal bool
}

func (w *world) newSeed() (seed [32]byte) {
	for i := range seed {
		seed[i] = byte(w.rand.Uint32())
	}
	return seed
}

// boot starts every party and some coordinators, and waits until those could sign.
func (w *world) boot(coordinators uint16) {
	for p := range w.cluster.Everyone().All() {
		w.startParty(p, w.disks[p])
	}
	for i := range coordinators {
		w.startCoordinator(i + 1)
	}
	w.reconnect()
	ready := func() bool {
		return !slices.ContainsFunc(w.coordinators(), func(p *process) bool { return !p.coordinator.Ready() })
	}
	if !w.runUntil(recovery, ready) {
		w.fail(ErrStuck, "a new cluster is not ready")
	}
}

func (w *world) startParty(number ident.Party, d *disk) *process {
	p, f, runSeed := w.newProcess(w.newSeed()), w.fixture, seal.Key(w.newSeed())
	p.disk, p.peer = d, ident.Peer{Party: number, Incarnation: safety.NewChannels(&runSeed).Incarnation()}
	w.say("start %v", p)
	if w.attackers.cloneable.Has(number) {
		p.firstDisk = d.twin()
	}
	cfg := party.Config{Manifest: f.Manifest, Secret: f.Parties[number-1], Policy: f.Policies[number-1], Tuning: w.tuning}
	lies, lying := w.attackers.lies, w.attackers.liars.Has(number)
	p.step(func(p *process) {
		cfg.Incarnation = safety.Clone(party.Identity(f.Manifest, cfg.Secret, 0), &runSeed)
		if !lying {
			p.party = party.New(w.hostOf(p), p.disk, cfg)
			p.machine = p.party
			return
		}
		w.referee.Threat.Broken = w.referee.Threat.Broken.With(number)
		lies.Self, lies.Channels, lies.Member = p.peer, safety.NewChannels(&runSeed), keys.NewMember(f.Manifest, cfg.Secret)
		p.liar = hostile.NewLiar(p, lies)
		p.party = party.New(p.liar, p.disk, cfg)
		p.machine = p.liar.Wrap(p.party)
	})
	return p
}

func (w *world) startCoordinator(number uint16) *process {
	p := w.newProcess(w.newSeed())
	p.peer = ident.Peer{Coordinator: number, Incarnation: w.newSeed()}
	w.say("start %v", p)
	cfg := coordinator.Config{Manifest: w.fixture.Manifest, Self: p.peer, Standby: w.standby}
	p.step(func(p *process) {
		if number != w.attackers.cheat {
			p.coordinator = coordinator.New(p, cfg)
			p.machine = p.coordinator
			return
		}
		w.referee.Threat.Dishonest, w.referee.Threat.Cheat = true, number
		p.cheat = hostile.NewCoordinator(p, w.attackers.tricks)
		p.coordinator = coordinator.New(p.cheat, cfg)
		p.machine = p.cheat.Wrap(p.coordinator)
	})
	return p
}

// kill ends a process. Its peers hear of it at once.
func (w *world) kill(p *process) { w.end(p, w.latency) }

// cutPower ends a process without a word to its peers, and tears its unsynced writes.
func (w *world) cutPower(p *process) {
	if !p.dead && p.disk != nil {
		p.disk.LoseUnsynced(func(n int) int { return w.rand.IntN(n + 1) })
	}
	w.end(p, w.upTo(2*time.Second))
}

func (w *world) end(p *process, noticed time.Duration) {
	if p.dead {
		return
	}
	w.say("kill %v", p)
	if !p.drained {
		w.referee.End(p.peer)
	}
	w.lose(p, p)
	p.dead, p.past, p.backlog = true, nil, nil
	w.processes = slices.DeleteFunc(w.processes, func(o *process) bool { return o == p })
	for _, e := range p.ends {
		e.closing = true
		w.close(e.far, noticed)
	}
}

// revive starts a dead process's successor in its place, unless it has one.
func (w *world) revive(old *process) *process {
	taken := func(p *process) bool { return p.peer.Identity() == old.peer.Identity() && p.disk == old.disk }
	if i := slices.IndexFunc(w.processes, taken); i >= 0 {
		return w.processes[i]
	}
	var p *process
	if old.peer.IsParty() {
		p = w.startParty(old.peer.Party, old.disk)
	} else {
		p = w.startCoordinator(old.peer.Coordinator)
	}
	p.side = old.side
	w.reconnect()
	return p
}

func (w *world) restart(p *process) *process {
	w.kill(p)
	return w.revive(p)
}

func (w *world) tamper(p ident.Party) { w.referee.Threat.Tampered = w.referee.Threat.Tampered.With(p) }

func (w *world) snapshot(p ident.Party) *disk {
	d := w.copyOf(w.disks[p])
	w.snapshots[p] = append(w.snapshots[p], d)
	return d
}

// replace kills every run of a party, and starts one on a copy of d.
func (w *world) replace(p ident.Party, d *disk) *process {
	for _, run := range w.runsOf(p) {
		w.kill(run)
	}
	w.disks[p] = d.snapshot()
	return w.fork(p, w.disks[p], 0)
}

// fork starts one more run of a party, on d and on one side of any partition.
func (w *world) fork(p ident.Party, d *disk, side int) *process {
	w.tamper(p)
	w.referee.Rewind(p, d.copiedAt)
	run := w.startParty(p, d)
	run.side = side
	w.after(0, w.reconnect)
	return run
}

// cloneMemory copies a running party whose inputs have been kept.
func (w *world) cloneMemory(p *process) *process {
	w.referee.Threat.Broken = w.referee.Threat.Broken.With(p.peer.Party)
	twin := p.clone()
	w.say("clone %v as %v", p, twin)
	w.mark(MemoryCloned)
	return twin
}

// damage changes a file under a running party.
func (w *world) damage(p *process, file host.File, change func(*disk)) {
	w.say("damage %s of %v", file.Name, p)
	w.tamper(p.peer.Party)
	if strings.HasPrefix(file.Name, keysDir) {
		p.disk.keys, p.disk.damaged = 0, true
	}
	if holdsMessages(file) {
		w.referee.DamageMessages(p.peer)
	}
	p.step(func(p *process) { change(p.disk) })
}

func holdsMessages(file host.File) bool {
	return strings.HasSuffix(file.Name, ".msg") || strings.HasSuffix(file.Name, ".big")
}
