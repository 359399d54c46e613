package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/testing/sim/ledger"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

const (
	// restTime is how long what one node knows may take to reach every other.
	restTime = 3 * time.Second
	// handoverLimit is how long a handover may take, with every party up.
	handoverLimit = 8 * time.Second
)

// script is what happens in a saga. Its text is the shape, a seed and the steps, as in "2-of-3 7; freeze first c1; stop c1".
// A step that cannot be taken does nothing, so any may be left out. NODES is a list such as "c2,e1.2.3,e2": a
// coordinator, party 3 of the first epoch's second cell, and all the second epoch's parties. A name is one letter.
//
//	start NODES, stop NODES, cut NODES    cut is a power cut
//	isolate NODES, join                   a partition, and its end
//	foul, slow NODES, pause NODES         until the next rest: a network that loses, repeats and reorders; slow disks; paused parties
//	far NODES                             likewise: coordinators whose links take 40 ms each way
//	save NAME                             copies every disk
//	rollback NODES NAME                   stops them, and puts those disks and policy files back
//	restore NODES NAME                    stops them, and restores the backup that party 1 exported then
//	doubt NODES                           gives stopped parties the mark of a restore with no list of keys
//	wipe NODES                            stops them, and empties their disks
//	create, freeze, thaw, revoke LABEL c1 a call; with "&" after it, the next step does not wait for its answer
//	heap c1                               freezes so many paths that a party takes seconds to copy them from a note
//	grow                                  adds a second cell to the newest epoch
//	succeed                               signs a successor, and starts its parties
//	handover c1                           `succession run`; it takes "&" too
//	obey                                  the new operators disable what the old ones have
//	install NODES                         gives coordinators the successor's manifest, if a handover has ended
//	enable LABEL                          the newest epoch's operators alone enable a key again
//	allow LABEL                           those of every epoch do
//	retire                                retires the old epoch, if every node is up and the operators' checks pass
//	signs, denies LABEL c1                demands that answer of the newest epoch
//	wait 20ms, rest                       after a rest, every node must know what those that it reaches knew
//	check                                 asks every coordinator about every key, in every cell
type script struct {
	shape shape
	seed  uint64
	steps []string
}

func (sc script) String() string {
	return strings.Join(append([]string{fmt.Sprintf("%d-of-%d %d", sc.shape.t, sc.shape.n, sc.seed)}, sc.steps...), "; ")
}

func parseScript(text string) (sc script, err error) {
	steps := strings.FieldsFunc(text, func(r rune) bool { return r == ';' || r == '\n' })
	for i := range steps {
		steps[i] = strings.TrimSpace(steps[i])
	}
	if steps = slices.DeleteFunc(steps, func(step string) bool { return step == "" }); len(steps) == 0 {
		return sc, fmt.Errorf("%w: the script is empty", errScript)
	}
	sc.shape.binding, sc.steps = frost.FROST3, steps[1:]
	_, err = fmt.Sscanf(steps[0], "%d-of-%d %d", &sc.shape.t, &sc.shape.n, &sc.seed)
	return sc, err
}

// named lists the nodes that some names stand for.
func (s *saga) named(names string) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return !slices.ContainsFunc(strings.Split(names, ","), func(name string) bool {
			return name == "all" || strings.HasPrefix(n.String()+".", name+".")
		})
	})
}

func (s *saga) take(step string) {
	step, hurried := strings.CutSuffix(step, " &")
	words := append(strings.Fields(step), "", "")
	if slices.Contains([]string{"isolate", "slow", "pause", "foul"}, words[0]) {
		s.ledger.Hinder()
	}
	switch verb, first, second := words[0], words[1], words[2]; verb {
	case "start", "stop", "cut", "isolate", "slow", "pause", "far", "rollback", "restore", "doubt", "wipe", "install":
		for _, n := range s.named(first) {
			s.treat(n, verb, second)
		}
	case "create", "freeze", "thaw", "revoke":
		if n := s.named(second)[0]; n.running() {
			s.askFor(verb, first, n)
		}
		s.runUntil(2*callLimit, func() bool { return hurried || s.pending == 0 })
	case "enable":
		s.enable(s.eras[len(s.eras)-1], s.keyOf[first])
	case "allow":
		for _, e := range s.eras {
			s.enable(e, s.keyOf[first])
		}
	case "heap":
		if n := s.named(first)[0]; n.running() {
			s.heap(n)
		}
	case "signs", "denies":
		s.demandAnswer(s.named(second)[0], s.keyOf[first], verb == "signs")
	case "handover":
		s.handOver(s.named(first)[0])
		s.runUntil(handoverLimit, func() bool { return hurried || s.courier == nil })
	case "wait":
		d, err := time.ParseDuration(first)
		s.check(err)
		s.run(d)
	case "save":
		for _, n := range s.nodes {
			s.save(n, first)
		}
	default:
		act := map[string]func(){
			"join": s.join, "grow": s.grow, "succeed": s.succeed, "obey": s.obey, "retire": s.retire, "rest": s.rest, "check": s.checkAll,
			"foul": func() { s.weather = weather{loss: 0.1, duplication: 0.05, reordering: 0.05} },
		}[verb]
		if s.require(act != nil, "there is no step %q", step); act != nil {
			act()
		}
	}
}

func (s *saga) treat(n *node, verb, name string) {
	switch verb {
	case "start":
		s.start(n)
	case "stop":
		s.halt(n, s.kill)
	case "cut":
		s.halt(n, s.cutPower)
	case "isolate":
		s.isolate(n)
	case "slow", "pause":
		if n.process == nil {
			return
		}
		if n.process.slowness[host.IO] = s.upTo(400 * ms); verb == "pause" {
			n.process.pause()
		}
	case "far":
		for i := 0; n.run != nil && i < len(n.run.stations); i++ {
			n.run.stations[i].lag = 40 * ms
		}
	case "doubt":
		s.check(store.RestoreUnchecked.Put(n.disk))
	case "wipe":
		s.wipe(n)
	case "rollback":
		s.putBack(n, cmp.Or(n.saved[name], n.saved[""]))
	case "restore":
		s.restoreFrom(n, name)
	case "install":
		if newest := s.eras[len(s.eras)-1]; newest.arrived && !n.IsParty() {
			s.install(n, newest.Manifest)
		}
	}
}

func (s *saga) restoreFrom(n *node, name string) {
	if !n.IsParty() {
		return
	}
	exporter := s.named(fmt.Sprintf("e%d.1.1", n.Cell.Epoch))[0]
	if c := cmp.Or(exporter.saved[name], exporter.saved[""]); s.export(exporter, c) {
		s.mark(Mark(fmt.Sprint("party restored in epoch ", n.Cell.Epoch)))
		s.restore(n, c)
	}
}

func (s *saga) askFor(verb, label string, n *node) {
	switch key, made := s.keyOf[label]; {
	case verb == "create":
		s.createKey(n, label)
	case !made:
	case verb == "freeze":
		s.freezeKey(n, key)
	case verb == "thaw":
		s.thawKey(n, key)
	default:
		s.revokeKey(n, key)
	}
}

func (s *saga) isolate(far *node) {
	for _, n := range s.nodes {
		n.side = max(n.side, 1)
	}
	far.side = 2
	s.takeSides()
}

func (s *saga) join() {
	for _, n := range s.nodes {
		n.side = 0
	}
	s.takeSides()
}

// takeSides breaks the links that a partition crosses, as their keepalives would in the end.
func (s *saga) takeSides() {
	for _, p := range s.processes {
		if n := s.owners[p]; n != nil {
			p.side = n.side
		}
	}
	for _, p := range s.processes {
		for _, e := range p.ends {
			if s.blocked(p, e.far.owner) {
				s.close(e, s.upTo(time.Second))
			}
		}
	}
}

func (s *saga) grow() {
	if e := s.eras[len(s.eras)-1]; len(e.Manifest.Cells) == 1 {
		s.launch(s.listCell(e))
	}
}

// listCell revises an epoch's manifest, and returns the new cell's hosts.
func (s *saga) listCell(e *era) []*node {
	old := e.Manifest
	cell := manifest.Cell{Number: old.Cells[len(old.Cells)-1].Number + 1}
	for p := range s.n {
		cell.Addresses = append(cell.Addresses, fmt.Sprintf("party%d.invalid:%d", p+1, 7400+cell.Number))
	}
	if !s.check(e.SetCells(append(slices.Clone(old.Cells), cell)...)) {
		return nil
	}
	for _, n := range s.nodes {
		if n.manifest == old {
			s.install(n, e.Manifest)
		}
	}
	return s.addCell(e)
}

func (s *saga) launch(nodes []*node) {
	for _, n := range nodes {
		s.save(n, "")
		s.start(n)
	}
}

func (s *saga) succeed() {
	old := s.eras[0]
	if len(s.eras) > 1 {
		return
	}
	next, err := old.Succeed(rand.NewChaCha8(s.newSeed()), s.t, s.n, s.cluster.Everyone())
	if !s.check(err) {
		return
	}
	for p := range s.cluster.Everyone().All() {
		carried, err := policy.Carry(s.cluster, p, old.Policies...)
		s.check(cmp.Or(err, next.Amend(p, func(r *policy.Rules) { *r = carried })))
	}
	nodes := s.addCell(s.addEra(*next))
	for _, n := range nodes {
		s.check(store.FirstStart.Put(n.disk))
	}
	s.launch(nodes)
}

func (s *saga) obey() {
	for _, key := range s.eras[0].Policies[0].Rules().Disabled {
		s.disable(s.eras[len(s.eras)-1], key)
	}
}

func (s *saga) retire() {
	next := s.eras[len(s.eras)-1]
	if !next.arrived || next.blank || next.Manifest.Retired || s.ledger.MayHaveLostKeys(1) || s.ledger.MayHaveLostKeys(2) {
		return
	}
	var ending []byte
	for _, n := range s.nodes {
		if !n.running() || n.side != 0 || !n.IsParty() && n.manifest != next.Manifest {
			return
		}
		if n.Cell.Epoch == 2 {
			state := n.process.party.Status()
			if ending = state.HandoverEnd; ending == nil || oncall.KeepsRevocations(&state) != nil {
				return
			}
		}
	}
	if !s.check(next.Revise(func(c *manifest.Contents) { c.Retired, c.Ending = true, string(ending) })) {
		return
	}
	s.mark("old epoch retired")
	s.dismissCourier()
	s.ledger.Lift(func(f *ledger.Fact) bool { return f.Epoch == 1 }) // they now rest on the new policies, which nobody has awaited
	for _, n := range s.named("e1") {
		s.halt(n, s.kill)
	}
	s.nodes = s.named("c1,c2,e2")
	for _, n := range s.nodes {
		s.install(n, next.Manifest)
	}
}

// handOver starts a courier in the place of any other. That is dismissed when it has ended.
func (s *saga) handOver(n *node) {
	if s.dismissCourier(); len(s.eras) == 1 || s.eras[1].Manifest.Retired {
		return
	}
	next := s.eras[1]
	c, ended := s.sendCourier(n, next.Manifest), s.ledger.HandOver(ledger.Cell{Epoch: 1, Number: 1}, ledger.Cell{Epoch: 2, Number: 1})
	s.courier = c
	var watch func()
	watch = func() {
		switch {
		case s.courier != c:
		case c.machine.Progress().Ended:
			s.say("the handover has ended")
			s.mark(Mark(fmt.Sprint("handover ended, with an earlier one ended: ", next.arrived)))
			next.arrived, next.blank = true, c.machine.Progress().Blank
			ended()
			s.dismissCourier()
		default:
			s.after(100*ms, watch)
		}
	}
	watch()
}

func (s *saga) rest() {
	if s.weather != (weather{}) { // what was lost is sent again within seconds
		s.weather = weather{}
		s.run(restTime)
	}
	for _, p := range s.processes {
		p.hurry()
	}
	for _, p := range s.parties() {
		p.resume()
	}
	s.runUntil(2*callLimit, func() bool { return s.pending == 0 })
	s.run(restTime)
	var links []ledger.Link
	for i, a := range s.processes {
		for _, b := range s.processes[:i] {
			if a.resident() && b.resident() && s.dial(a, b) && !s.blocked(a, b) {
				links = append(links, ledger.Link{A: s.owners[a].Node, B: s.owners[b].Node})
			}
		}
	}
	s.ledger.Rest(links)
}

// resident is false for a courier.
func (p *process) resident() bool { return p.party != nil || p.coordinator != nil }

func (s *saga) labelsMade() []string { return slices.Sorted(maps.Keys(s.keyOf)) }

func (s *saga) checkAll() {
	waiting := 0
	for _, n := range s.runningCoordinators() {
		for _, label := range s.labelsMade() {
			key := s.keyOf[label]
			s.findKey(n, label)
			if slices.Contains(s.stopped, key) {
				s.showFreeze(n, key)
			}
			for _, stamp := range stampsOf(n) {
				waiting++
				s.sign(n, stamp, key, func(*service.Refusal) { waiting-- })
			}
		}
	}
	if !s.runUntil(2*callLimit, func() bool { return waiting+s.pending == 0 }) {
		s.fail(ErrStuck, "%d calls have no answer", waiting+s.pending)
	}
}

// healAll starts every node, finishes any succession, and demands signatures: of all parties, and then of t alone.
func (s *saga) healAll() {
	for _, step := range []string{"join", "start all", "rest", "check", "obey"} {
		s.take(step)
	}
	serving := s.eras[len(s.eras)-1]
	if serving.number > 1 {
		lost := s.ledger.MayHaveLostKeys(1)
		s.take(pick(s.world, "handover c1", "handover c2"))
		if s.courier != nil && !lost && s.ledger.MayHaveLostFreezes() && strings.Contains(s.courier.machine.Progress().Trouble, "fewer freezes") {
			for _, step := range []string{"wipe c1,c2", "start all", "rest", "handover c1"} { // as the refusal advises
				s.take(step)
			}
		}
		if s.courier != nil {
			// A new party that lost its disk before it had met the others needs its operator, as the command says.
			why := s.courier.machine.Progress().Trouble
			if !lost && (!strings.Contains(why, "first-start file") || !s.ledger.LostADisk(2)) {
				s.fail(ErrStuck, "the handover does not end: %s", why)
			}
			return
		}
		if serving.blank && !serving.asked {
			s.declareNew(serving)
		}
		for _, step := range []string{"install all", "rest", "check"} {
			s.take(step)
		}
	}
	s.demandKeys(serving)
	s.demandChanges(serving)
	cell, up := ledger.Cell{Epoch: serving.number, Number: 1 + s.rand.IntN(len(serving.Manifest.Cells))}, s.someParties(s.cluster.Everyone(), s.t)
	restart := s.chance(0.3)
	s.say("only %v of %v stay up; restart %v", up, cell, restart)
	for _, n := range s.nodes {
		stays := !n.IsParty() || n.Cell == cell && up.Has(ident.Party(n.Number))
		if !stays || restart {
			s.halt(n, s.kill)
		}
		if stays {
			s.start(n)
		}
	}
	s.demandKeys(serving)
}

// declareNew does what `succession run` advises for a successor that has never made a key.
func (s *saga) declareNew(e *era) {
	s.require(s.ledger.LostADisk(e.number), "the successor has lost no disk, and is not known to be new")
	for _, n := range s.named(fmt.Sprint("e", e.number)) {
		s.halt(n, s.kill)
		s.check(store.FirstStart.Put(n.disk))
	}
	for _, step := range []string{"start all", "rest", "handover c1"} {
		s.take(step)
	}
	if s.courier != nil || e.blank {
		s.fail(ErrStuck, "the handover still fails once every new party has its first-start file")
	}
}

// giveUpKeys requires a refusal to name the way out for keys that were retired with their epoch, and takes that.
func (s *saga) giveUpKeys() {
	if s.take("create probe " + pick(s.world, "c1", "c2")); s.refusal == nil { // no node knows of them
		return
	}
	if !strings.Contains(s.refusal.Error(), "deleting the coordinators' notes") {
		s.fail(ErrStuck, "a call to create gets %v", s.refusal)
	}
	for _, step := range []string{"wipe c1,c2", "start all", "rest"} {
		s.take(step)
	}
}

// demandChanges requires a whole cluster to make, freeze and thaw a key, unless it may rightly miss others.
func (s *saga) demandChanges(e *era) {
	if s.ledger.MayHaveLostKeys(1) || s.ledger.MayHaveLostKeys(e.number) {
		return
	}
	if e.Manifest.Retired && s.ledger.LeftBehind(e.number) {
		s.giveUpKeys()
	}
	for _, verb := range []string{"create", "freeze", "thaw"} {
		before := s.ledger.Confirmed()
		for range 10 {
			if s.take(fmt.Sprint(verb, " last ", pick(s.world, "c1", "c2"))); s.ledger.Confirmed() > before {
				break
			}
			s.run(500 * ms)
		}
		if s.ledger.Confirmed() == before {
			s.fail(ErrStuck, "a call to %s gets %v", verb, s.refusal)
		}
	}
}

// demandKeys requires each coordinator to sign with every key that an epoch has kept, and that nothing may stop.
func (s *saga) demandKeys(e *era) {
	var owed []string
	for _, n := range s.runningCoordinators() {
		for _, label := range s.labelsMade() {
			key := s.keyOf[label]
			if !s.ledger.Keeps(e.number, key.String()) || !s.ledger.Call(n.Node, s.cellsOf(e.Manifest)...).Free(key.String()) {
				continue
			}
			debt := fmt.Sprint(label, " through ", n)
			owed = append(owed, debt)
			s.persistIn(e, n, key, func() { owed = slices.DeleteFunc(owed, func(d string) bool { return d == debt }) })
		}
	}
	if !s.runUntil(2*recovery, func() bool { return len(owed) == 0 }) {
		s.fail(ErrStuck, "no signature for %s", strings.Join(owed, ", "))
	}
}

func (s *saga) demandAnswer(n *node, key ident.Key, signature bool) {
	stamp := n.run.Stamps().Of[0]
	s.require(s.cellOf(stamp.Cell).Epoch == len(s.eras), "%v has no stamp of the newest epoch", n)
	answered := false
	s.sign(n, stamp, key, func(no *service.Refusal) {
		answered = true
		s.require(signature && no == nil || !signature && no != nil && no.Code == service.Denied, "a request to sign gets %v", no)
	})
	s.require(s.runUntil(recovery, func() bool { return answered }), "a request to sign has no answer")
}

// persistIn asks for a signature of an epoch, under the coordinator's new IDs, until it gets one.
func (s *saga) persistIn(e *era, n *node, key ident.Key, done func()) {
	again := func() { s.after(100*ms, func() { s.persistIn(e, n, key, done) }) }
	stamps := n.run.Stamps()
	stamp := stamps.Of[0]
	if stamps.Len == 0 || s.cellOf(stamp.Cell).Epoch != e.number {
		again()
		return
	}
	s.sign(n, stamp, key, func(no *service.Refusal) {
		if no == nil {
			done()
		} else {
			again()
		}
	})
}
