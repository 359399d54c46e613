package sim

// This file does for a saga what package daemon and the backup commands do for real processes.

import (
	"context"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing/fstest"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator"
	"keelway.example/oncesig/internal/coordinator/router"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/loop"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/keys/handover"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/testing/sim/ledger"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// node is the host of a party or a coordinator.
type node struct {
	ledger.Node
	manifest *manifest.Manifest // as installed
	policy   *policy.Signed     // likewise
	disk     *disk              // a party's; a coordinator has a directory
	saved    map[string]*saved  // by name; the empty one is from before its first start
	side     int

	process *process        // a party's, while it runs
	run     *coordinatorRun // likewise
}

func (n *node) running() bool { return n.process != nil || n.run != nil }

// saved is a copy of a node's disk.
type saved struct {
	memory   ledger.Memory
	exported ledger.Memory // what a backup of it must hold
	policy   *policy.Signed
	disk     *disk
	notes    fs.FS
	backup   fs.FS // once one has been exported from it
}

// coordinatorRun is one run of a coordinator's process.
type coordinatorRun struct {
	*router.Epochs
	ctx      context.Context
	end      context.CancelFunc
	stations []*station
}

// station implements router.Station.
type station struct {
	*process
	s *saga
}

func (st *station) Step(f func())          { st.s.inside(func() { st.step(func(*process) { f() }) }) }
func (st *station) Stop()                  { st.s.inside(func() { st.s.kill(st.process) }) }
func (*station) Follow(*manifest.Manifest) {}

func (st *station) Start(m host.Machine) {
	st.machine = m
	st.coordinator, _ = m.(*coordinator.Coordinator)
}

func (st *station) Disconnect() {
	st.s.inside(func() {
		delete(st.s.owners, st.process)
		for _, e := range st.ends {
			st.s.close(e, 0)
			st.s.close(e.far, st.s.latency)
		}
	})
}

func (s *saga) spawn(n *node, self ident.Peer) *process {
	p := s.newProcess(s.newSeed())
	p.peer, p.unjudged, p.side = self, true, n.side
	p.log = slog.New(alarmTap{s, n.String(), self.Cell})
	s.owners[p] = n
	s.say("start %v as %v in cell %d", n, p, self.Cell)
	return p
}

func (s *saga) start(n *node) {
	switch {
	case n.running():
	case n.IsParty():
		s.runParty(n)
	default:
		s.runCoordinator(n)
	}
	s.after(s.upTo(20*ms), s.reconnect)
}

func (s *saga) secretOf(n *node) (*secret.Party, ident.Cell) {
	e := s.eras[n.Cell.Epoch-1]
	return e.Parties[n.Number-1], e.Manifest.Cells[n.Cell.Number-1].Number
}

func (s *saga) runParty(n *node) {
	own, cell := s.secretOf(n)
	runSeed := seal.Key(s.newSeed())
	incarnation := safety.Clone(party.Identity(n.manifest, own, cell), &runSeed)
	n.process = s.spawn(n, incarnation.Self())
	n.process.disk = n.disk
	for _, c := range s.runningCoordinators() {
		if c.side == 0 && n.side == 0 && s.weather == (weather{}) && c.manifest.Epoch() == 1 && len(s.eras) == 1 {
			s.ledger.Beside(c.Node, n.Node)
		}
	}
	n.process.step(func(p *process) {
		p.party = party.New(p, p.disk, party.Config{Manifest: n.manifest, Secret: own, Incarnation: incarnation, Policy: n.policy, Tuning: s.tuning})
		p.party.SetManifest(n.manifest)
		p.machine = p.party
	})
}

func (s *saga) notesOf(n *node) string { return filepath.Join(s.dir, n.String()) }

func (s *saga) loadNote(n *node) (*seen.Note, error) {
	return seen.Load(filepath.Join(s.notesOf(n), "keys.note"))
}

func (s *saga) runCoordinator(n *node) {
	note, err := s.loadNote(n)
	if !s.check(err) {
		return
	}
	run, log := new(coordinatorRun), slog.New(alarmTap{s: s, name: n.String()})
	open := func(self ident.Peer, _ *manifest.Manifest) router.Station {
		st := &station{s: s}
		s.inside(func() { st.process, run.stations = s.spawn(n, self), append(run.stations, st) })
		return st
	}
	run.ctx, run.end = context.WithCancel(s.ctx)
	run.Epochs = router.NewEpochs(router.Config{Number: uint16(n.Number), Open: open, Log: log, Refused: new(service.Tally), Note: note})
	n.run = run
	s.outside(func() { go note.Keep(run.ctx, log) })
	s.outside(func() {
		run.Adopt(n.manifest)
		go run.Tend(func(tend func(time.Time) bool) {
			for range loop.Beats(run.ctx, router.TendInterval) {
				time.Sleep(time.Duration(n.Number)) // or two coordinators would link to a successor in any order
				if run.ctx.Err() != nil || !tend(time.Now()) {
					return
				}
			}
		})
	})
}

// halt ends a node's processes in some way.
func (s *saga) halt(n *node, end func(*process)) {
	if n.process != nil {
		end(n.process)
	}
	if n.run != nil {
		for _, st := range n.run.stations {
			end(st.process)
		}
		s.outside(n.run.end)
	}
	if s.courier != nil && s.courier.owner == n {
		s.dismissCourier()
	}
	n.process, n.run = nil, nil
	s.ledger.Stop(n.Node)
}

// install gives a node a later manifest.
func (s *saga) install(n *node, m *manifest.Manifest) {
	if n.manifest == m {
		return
	}
	if n.manifest = m; n.process != nil {
		n.process.step(func(p *process) { p.party.SetManifest(m) })
	} else if n.run != nil {
		s.outside(func() { n.run.Adopt(m) })
	}
}

func (s *saga) installPolicy(n *node, signed *policy.Signed) {
	if n.policy = signed; n.process != nil {
		n.process.step(func(p *process) { p.party.SetPolicy(signed) })
	}
}

func (s *saga) save(n *node, name string) {
	c := &saved{memory: s.ledger.Save(n.Node), policy: n.policy}
	if n.saved[name] = c; n.IsParty() {
		if c.disk, c.exported = n.disk.snapshot(), c.memory.Backup(); s.lags(n) {
			c.exported = s.ledger.Unconfirmed(c.exported)
		}
		return
	}
	dir := s.tempDir()
	s.check(os.MkdirAll(s.notesOf(n), 0o700))
	s.check(os.CopyFS(dir, os.DirFS(s.notesOf(n))))
	c.notes = os.DirFS(dir)
}

// lags reports whether a foul network has kept a party from confirming a run that a peer has. `backup export --offline` cannot tell.
func (s *saga) lags(n *node) bool {
	confirmed := func(n *node) (runs uint64) {
		if n.process != nil && n.process.party != nil {
			runs = n.process.party.Status().ConfirmedTranscripts
		}
		return runs
	}
	return s.weather != weather{} && slices.ContainsFunc(s.nodes, func(peer *node) bool { return peer.Cell == n.Cell && confirmed(peer) > confirmed(n) })
}

func (s *saga) tempDir() string {
	dir, err := os.MkdirTemp(s.dir, "")
	s.check(err)
	return dir
}

// putBack stops a node, and gives it a copy of a disk.
func (s *saga) putBack(n *node, c *saved) {
	s.halt(n, s.kill)
	if s.ledger.Replace(n.Node, c.memory); n.IsParty() {
		n.disk, n.policy = c.disk.snapshot(), c.policy
		return
	}
	s.check(os.RemoveAll(s.notesOf(n)))
	s.check(os.CopyFS(s.notesOf(n), c.notes))
}

func (s *saga) wipe(n *node) {
	s.putBack(n, &saved{policy: n.policy, disk: s.newDisk(nil, 0), notes: fstest.MapFS{}})
}

// operatorOf is what a backup command has, at a party whose data directory holds some files.
func (s *saga) operatorOf(n *node, d *disk) (o backup.Operator, dataDir string) {
	files := fstest.MapFS{}
	for _, f := range d.Files() {
		data, _ := d.Read(f.Name) // it was just listed
		files[f.Name] = &fstest.MapFile{Data: data}
	}
	own, cell := s.secretOf(n)
	cfg := config.Party{DataDir: s.tempDir(), Cell: cell}
	cfg.Manifest = filepath.Join(s.tempDir(), "manifest.toml")
	s.check(os.CopyFS(cfg.DataDir, files))
	s.check(os.WriteFile(cfg.Manifest, n.manifest.Bytes(), 0o600))
	o, _, err := oncall.LoadOperator(&cfg, func(string) (*secret.Party, error) { return own, nil })
	s.check(err)
	return o, cfg.DataDir
}

// export makes a backup from a copy of a party's disk, and reports whether the command would succeed.
func (s *saga) export(n *node, c *saved) bool {
	if c.backup != nil {
		return true
	}
	o, dataDir := s.operatorOf(n, c.disk)
	dir := s.tempDir()
	report, err := o.Export(s.ctx, os.DirFS(dataDir), dir, s.wallClock())
	if err == nil {
		err = report.Err()
	}
	if err != nil {
		s.say("%v exports no backup: %v", n, err)
		return false
	}
	c.backup = os.DirFS(dir)
	return true
}

// restore stops a party, and restores a backup onto an empty disk.
func (s *saga) restore(n *node, c *saved) {
	d := s.newDisk(nil, 0)
	o, _ := s.operatorOf(n, d)
	if _, err := o.Restore(s.ctx, c.backup, d, nil); s.check(err) {
		s.putBack(n, &saved{memory: c.exported, policy: n.policy, disk: d})
	}
}

// courierRun is one `succession run`. Like the real one, it has a station in each epoch.
type courierRun struct {
	*process
	old     *process
	owner   *node
	machine *handover.Courier
}

func (c *courierRun) Send(to ident.Peer, m wire.Message) {
	if to.Cell == c.old.peer.Cell {
		c.old.Send(to, m)
	} else {
		c.process.Send(to, m)
	}
}

func (c *courierRun) LinkUp(peer ident.Peer)   { c.step(func(*process) { c.machine.LinkUp(peer) }) }
func (c *courierRun) LinkDown(peer ident.Peer) { c.step(func(*process) { c.machine.LinkDown(peer) }) }

func (c *courierRun) Receive(from ident.Peer, m wire.Message) {
	c.step(func(*process) { c.machine.Receive(from, m) })
}

func (s *saga) sendCourier(n *node, successor *manifest.Manifest) *courierRun {
	open := func(m *manifest.Manifest) *process {
		return s.spawn(n, ident.Peer{Cell: m.Cells[0].Number, Coordinator: uint16(n.Number), Incarnation: s.newSeed()})
	}
	c := &courierRun{process: open(successor), old: open(successor.Source()), owner: n}
	note, err := s.loadNote(n)
	s.check(err)
	c.step(func(*process) { c.machine = handover.New(c, successor, handover.Old{Facts: note.Memo()}) })
	c.process.machine, c.old.machine = c.machine, c
	s.reconnect()
	return c
}

func (s *saga) dismissCourier() {
	if c := s.courier; c != nil {
		s.kill(c.process)
		s.kill(c.old)
	}
	s.courier = nil
}
