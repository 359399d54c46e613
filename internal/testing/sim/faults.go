package sim

import (
	"errors"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/protocol/wire"
)

// maxExtra bounds the forks and clones that are alive, besides a fork of everyone.
const maxExtra = 2

var errSync = errors.New("input/output error")

// fault is something that befalls a live process, or the cluster around it.
type fault struct {
	weight int
	strike func(*storm, *process)
}

// accidents need no ill will.
var accidents = []fault{
	{12, (*storm).crash}, {2, (*storm).crashMany}, {4, (*storm).freeze}, {5, (*storm).partition},
	{3, (*storm).resetLinks}, {4, (*storm).turnWeather}, {4, (*storm).eatMessages}, {3, (*storm).slowDown},
	{3, (*storm).failDisk}, {3, (*storm).makeKey},
}

// sabotage is what hostile hosts add.
var sabotage = []fault{
	{6, (*storm).restore}, {2, (*storm).restoreAll}, {5, (*storm).forkOne}, {2, (*storm).forkAll}, {4, (*storm).raceToMove},
	{5, (*storm).split}, {2, (*storm).wipe}, {4, (*storm).corrupt}, {3, (*storm).setClock},
}

// rarities are faults whose branches the random ones reach too seldom for a
// hundred seeds to be sure of. They strike on top of those, and early, while
// the cluster is still whole.
var rarities = []struct {
	from   threat
	chance float64
	strike func(*storm, *process)
}{
	{badLuck, 0.1, (*storm).failJournal}, {hostileHosts, 0.35, (*storm).raceToMove},
	{hostileHosts, 0.08, (*storm).forkAll}, {hostileHosts, 0.07, (*storm).restoreAll},
}

// storm is the part of a run in which faults strike.
type storm struct {
	*world
	faults []fault
	over   bool
	// stretch multiplies the length of the storm and of each fault.
	stretch time.Duration
}

// moments are the messages at whose sending a fault hurts most.
var moments = []wire.Type{
	wire.TypeSpend, wire.TypeReceipt, wire.TypeReceipt, wire.TypeShares, wire.TypeShares, wire.TypeShares,
	wire.TypeWithdrawal, wire.TypeWithdrawal, wire.TypeInquiry, wire.TypeFindings, wire.TypeJoin, wire.TypeStore, wire.TypePropose, wire.TypeVoted,
}

// strike lets one fault loose, now or when a certain message is next sent.
func (s *storm) strike() {
	total := 0
	for _, f := range s.faults {
		total += f.weight
	}
	i, roll := 0, s.rand.IntN(total)
	for ; roll >= s.faults[i].weight; i++ {
		roll -= s.faults[i].weight
	}
	hit := func(p *process) {
		if !s.over && !p.dead {
			s.faults[i].strike(s, p)
		}
	}
	if s.chance(0.5) && len(s.processes) > 0 {
		hit(pick(s.world, s.processes...))
		return
	}
	s.when(pick(s.world, moments...), func(from *process, to ident.Peer) {
		ends := append(s.all(func(p *process) bool { return p.peer == to }), from)
		s.after(s.anyScale(4*s.latency), func() { hit(pick(s.world, ends...)) })
	})
}

// aim lets some rarities loose in the first half of a storm.
func (s *storm) aim(against threat, length time.Duration) {
	for _, r := range rarities {
		if against >= r.from && s.chance(r.chance) {
			s.after(s.upTo(length/2), func() {
				if len(s.processes) > 0 {
					r.strike(s, pick(s.world, s.processes...))
				}
			})
		}
	}
}

// later ends a fault after a while, unless the storm is over by then.
func (s *storm) later(undo func()) {
	s.after(s.upTo(pick(s.world, 20*ms, 300*ms, 300*ms, 1500*ms))*s.stretch, func() {
		if !s.over {
			undo()
		}
	})
}

// partyNear is p if it is a party, or else any party that is running, or nil.
func (s *storm) partyNear(p *process) *process {
	if p.peer.IsParty() {
		return p
	}
	if parties := s.parties(); len(parties) > 0 {
		return pick(s.world, parties...)
	}
	return nil
}

func (s *storm) crash(p *process) {
	pick(s.world, s.kill, s.cutPower)(p)
	s.later(func() {
		// A restore or a wipe may have taken its place.
		if !p.peer.IsParty() || s.disks[p.peer.Party] == p.disk {
			s.revive(p)
		}
	})
}

func (s *storm) crashMany(*process) {
	doomed := s.someParties(s.cluster.Everyone(), pick(s.world, 2, s.n-s.t, s.n))
	for _, p := range s.all(func(p *process) bool { return doomed.Has(p.peer.Party) }) {
		s.crash(p)
	}
}

func (s *storm) freeze(p *process) {
	p.pause()
	s.later(p.resume)
}

// partition cuts a minority or half off, one way or both, silently or not.
func (s *storm) partition(p *process) {
	share := pick(s.world, 0, 0.2, 0.5)
	inside := s.all(func(o *process) bool { return o == p || s.chance(share) })
	outward, inward, loud := s.chance(0.7), s.chance(0.7), s.chance(0.3)
	var cuts []cut
	for _, a := range inside {
		for _, e := range a.ends {
			if b := e.far.owner; !slices.Contains(inside, b) {
				if outward || !inward {
					cuts = append(cuts, cut{a, b})
				}
				if inward {
					cuts = append(cuts, cut{b, a})
				}
				if loud {
					s.reset(e)
				}
			}
		}
	}
	s.say("cut off %v (outward %v, inward %v, loud %v)", inside, outward || !inward, inward, loud)
	s.cuts = append(s.cuts, cuts...)
	s.later(func() {
		s.say("rejoin %v", inside)
		s.cuts = slices.DeleteFunc(s.cuts, func(c cut) bool { return slices.Contains(cuts, c) })
	})
}

func (s *storm) resetLinks(p *process) {
	s.say("reset links of %v", p)
	for _, e := range p.ends {
		if s.chance(0.5) {
			s.reset(e)
		}
	}
}

func (s *storm) turnWeather(*process) {
	rate := func() float64 { return pick(s.world, 0, 0, 0.01, 0.05, 0.2) }
	s.weather = weather{loss: rate(), duplication: rate(), replay: rate(), reordering: rate(), misrouting: rate(), eaten: s.eaten}
	s.say("weather %+v", s.weather)
}

// eatMessages loses every message of one type for a while.
func (s *storm) eatMessages(*process) {
	kind := pick(s.world, wire.TypePropose, wire.TypeVoted, wire.TypePublish, wire.TypeShares, wire.Type(1+s.rand.IntN(int(wire.TypePublish))))
	s.say("lose all messages of type %d", kind)
	s.eaten |= 1 << kind
	s.later(func() { s.eaten &^= 1 << kind })
}

func (s *storm) slowDown(p *process) {
	if d := s.upTo(400 * ms); s.chance(0.3) {
		p.lag = d / 2
	} else {
		p.slowness[pick(s.world, host.IO, host.IO, host.Sign, host.Refill)] = d
	}
	s.say("slow %v: network %v, jobs %v", p, p.lag, p.slowness)
	s.later(p.hurry)
}

func (p *process) hurry() {
	p.lag = 0
	clear(p.slowness[:])
}

func (s *storm) failDisk(p *process) {
	if p = s.partyNear(p); p == nil {
		return
	}
	full, room := s.chance(0.6), s.rand.Int64N(2000)
	s.say("disk of %v fails (full %v)", p, full)
	p.step(func(p *process) {
		if full {
			p.disk.SetCapacity(p.disk.Used() + room)
		} else {
			p.disk.FailSyncs(errSync)
		}
	})
	s.later(func() { p.step(func(p *process) { p.disk.mend() }) })
}

func (d *disk) mend() {
	d.SetCapacity(memdisk.Unlimited)
	d.FailSyncs(nil)
	d.SetReadOnly("")
}

func (s *storm) makeKey(*process) {
	if cs := s.coordinators(); len(cs) > 0 {
		s.create(pick(s.world, cs...), pick(s.world, "third", "fourth"))
	}
}

// oldDisk is a copy of a party's disk as it is, or as it once was.
func (s *storm) oldDisk(p ident.Party) *disk {
	if s.chance(0.3) {
		return s.copyOf(s.disks[p])
	}
	return s.snapshots[p][max(0, len(s.snapshots[p])-1-s.rand.IntN(3))].snapshot()
}

func (s *storm) restore(p *process) {
	if p = s.partyNear(p); p != nil {
		s.say("restore %v", p)
		s.replace(p.peer.Party, s.oldDisk(p.peer.Party)).side = p.side
	}
}

func (s *storm) restoreAll(*process) {
	s.say("restore all")
	s.mark(AllRestored)
	for p := range s.cluster.Everyone().All() {
		s.replace(p, s.oldDisk(p))
	}
}

func (s *storm) wipe(p *process) {
	if p = s.partyNear(p); p != nil {
		s.say("wipe %v", p)
		s.replace(p.peer.Party, s.newDisk(nil, 0)).side = p.side
	}
}

func (s *storm) crowded() bool { return len(s.parties()) >= s.n+maxExtra }

// twin starts a second run of a party: a memory clone if it may have one, or else a fork.
func (s *storm) twin(p *process, side int) {
	if p.firstDisk != nil && !p.paused && s.chance(0.9) {
		s.cloneMemory(p).side = side
		return
	}
	s.say("fork %v", p)
	s.fork(p.peer.Party, s.oldDisk(p.peer.Party), side)
}

func (s *storm) forkOne(p *process) {
	if p = s.partyNear(p); p != nil && !s.crowded() {
		s.twin(p, 0)
	}
}

// raceToMove forks a party with its reserve as it is, and then restarts a
// witness, so that both runs move the same chunks.
func (s *storm) raceToMove(p *process) {
	if p = s.partyNear(p); p == nil || s.crowded() {
		return
	}
	s.say("fork %v", p)
	s.fork(p.peer.Party, s.copyOf(p.disk), p.side)
	s.after(8*s.latency+s.upTo(100*ms), func() {
		witnesses := s.all(func(o *process) bool { return o.peer.IsParty() && o.peer.Party != p.peer.Party })
		if !s.over && len(witnesses) > 0 {
			s.restart(pick(s.world, witnesses...))
		}
	})
}

// failJournal breaks a party's disk just as it is sent a batch.
func (s *storm) failJournal(*process) {
	s.when(wire.TypeSpend, func(_ *process, to ident.Peer) {
		for _, p := range s.all(func(p *process) bool { return p.peer == to }) {
			s.say("disk of %v fails", p)
			p.step(func(p *process) { p.disk.FailSyncs(errSync) })
			s.later(func() { p.step(func(p *process) { p.disk.mend() }) })
		}
	})
}

func (s *storm) cloneOne(*process) {
	if runs := s.all(func(p *process) bool { return p.firstDisk != nil }); len(runs) > 0 {
		pick(s.world, s.forkOne, s.forkOne, s.split)(pick(s.world, runs...))
	}
}

// forkAll starts a second cluster from copies of all the disks. Coordinators
// see one or both.
func (s *storm) forkAll(*process) {
	if s.crowded() {
		return
	}
	s.say("fork all")
	s.mark(AllForked)
	for _, p := range s.processes {
		if p.side = 1; !p.peer.IsParty() {
			p.side = s.rand.IntN(3)
		}
	}
	for p := range s.cluster.Everyone().All() {
		s.fork(p, s.oldDisk(p), 2)
	}
}

// split makes two sides that each look like t healthy parties, such as
// {1a,2,3,4} and {1b,5,6,7}, with coordinators on both.
func (s *storm) split(p *process) {
	if p = s.partyNear(p); p == nil || s.crowded() {
		return
	}
	others := s.cluster.Everyone().Without(p.peer.Party)
	doubled := s.someParties(others, 2*s.t-s.n-1).With(p.peer.Party)
	s.divide(s.someParties(others&^doubled, s.n-s.t) | doubled)
	for _, run := range s.all(func(o *process) bool { return doubled.Has(o.peer.Party) }) {
		s.twin(run, 2)
	}
	if s.chance(0.4) {
		s.later(s.unite)
	}
}

// divide puts some parties and the odd coordinators on side 1, and the rest on side 2.
func (w *world) divide(first ident.PartySet) {
	w.say("split: %v against the rest", first)
	w.mark(Split)
	for _, p := range w.processes {
		if p.side = 2; first.Has(p.peer.Party) || p.peer.Coordinator%2 == 1 {
			p.side = 1
		}
	}
}

func (w *world) unite() {
	w.say("unite")
	for _, p := range w.processes {
		p.side = 0
	}
}

func (s *storm) corrupt(p *process) {
	if p = s.partyNear(p); p == nil || len(p.disk.Files()) == 0 {
		return
	}
	files := p.disk.Files()
	file, other, how, at := pick(s.world, files...), pick(s.world, files...), s.rand.IntN(4), s.rand.Uint64()
	s.damage(p, file, func(d *disk) {
		switch how {
		case 0:
			d.Corrupt(file.Name, at)
		case 1:
			d.Truncate(file.Name, int64(at%uint64(file.Size+1)))
		case 2:
			_ = d.Remove(file.Name) // it cannot fail
		default:
			if data, err := d.Read(other.Name); err == nil {
				_ = d.Replace(file.Name, data) // a full disk is spared this
			}
		}
	})
	if s.chance(0.6) {
		s.crash(p)
	}
}

func (s *storm) setClock(p *process) {
	rate := pick(s.world, 1, 1, 0.5, 0.9, 1.1, 2)
	jump := pick(s.world, 0, s.upTo(time.Second), s.upTo(2*time.Minute), 11*time.Minute, -s.upTo(time.Second))
	s.say("clock of %v: rate %v, jump %v", p, rate, jump)
	if jump < 0 && p.peer.IsParty() {
		s.tamper(p.peer.Party)
	}
	p.clock.set(s.now, rate, jump)
	p.disturbances++
	s.wallSkew += pick(s.world, 0, 0, -48*time.Hour, 48*time.Hour)
}
