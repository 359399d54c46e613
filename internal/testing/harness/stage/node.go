package stage

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/machine"
	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

// node is an original or a clone, across all its restarts.
type node struct {
	dev.Node
	end         *links.End
	party       *config.Party // one of these two
	coordinator *config.Coordinator
	disk        *machine.Disk // of a party
	process     atomic.Pointer[machine.Process]

	// Operations on a node run one at a time, and own these.
	paused    bool
	mourned   chan struct{} // closed once the process's end is on record
	snapshots map[string]*machine.Snapshot

	last   chan struct{} // closed after the last operation; the timeline owns it
	outage []span        // under the stage's lock
}

// span is a time for which a node was killed or paused. A zero end means that it still is.
type span struct{ from, to time.Time }

func (n *node) common() *config.Node {
	if n.party != nil {
		return &n.party.Node
	}
	return &n.coordinator.Node
}

func (n *node) file() config.File {
	if n.party != nil {
		return n.party
	}
	return n.coordinator
}

func (n *node) reading(p *machine.Process) meter.Reading {
	return meter.Reading{Node: n.Name, Party: n.party != nil, Clone: n.end.Fork != nil, PID: p.PID(), Usage: p.Usage(), At: time.Now()}
}

func (n *node) running() *machine.Process {
	if p := n.process.Load(); p != nil && p.Running() {
		return p
	}
	return nil
}

// start does nothing if the node is running.
func (s *Stage) start(n *node) error {
	if n.running() != nil {
		return nil
	}
	if err := config.Save(n.Config, n.file()); err != nil {
		return err
	}
	var watched *machine.Disk
	if n.end.Fork == nil && s.cfg.Workload.WatchesSyncs(n.end.Node) {
		watched = n.disk
	}
	p, err := machine.Start(n.Argv(s.cfg.Binary), n.Log, watched)
	if err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	mourned := make(chan struct{})
	n.process.Store(p)
	n.paused, n.mourned = false, mourned
	s.setDown(n, false)
	s.keep(n.reading(p))
	go func() {
		defer close(mourned)
		<-p.Done()
		s.keep(n.reading(p))
		if crash := p.Crash(); crash != nil {
			s.trouble(fmt.Errorf("%s ended by itself (%w); its log ends with:\n%s", n.Name, crash, n.LogTail(60)))
		}
	}()
	return nil
}

// trouble fails the run, and ends it at once if the load has not begun.
func (s *Stage) trouble(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.zero.IsZero() {
		s.fail(err)
	}
	s.troubles = append(s.troubles, err.Error())
}

func (s *Stage) kill(n *node) {
	if p := n.process.Load(); p != nil {
		s.setDown(n, true)
		p.Kill()
		<-n.mourned
	}
}

func (s *Stage) pause(n *node, paused bool) {
	p := n.running()
	if p == nil {
		return
	}
	if n.paused = paused; paused {
		s.setDown(n, true)
		p.Freeze()
	} else {
		p.Thaw()
		s.setDown(n, false)
	}
}

func (s *Stage) setDown(n *node, down bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch was := len(n.outage) > 0 && n.outage[len(n.outage)-1].to.IsZero(); {
	case down && !was:
		n.outage = append(n.outage, span{from: time.Now()})
	case was && !down:
		n.outage[len(n.outage)-1].to = time.Now()
	}
}

// Down reports whether a fault had a node killed or paused at some time in a span.
func (s *Stage) Down(name workload.Node, from, to time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.originals {
		for _, out := range n.outage {
			if n.end.Node == name && !out.from.After(s.zero.Add(to)) && (out.to.IsZero() || !out.to.Before(s.zero.Add(from))) {
				return true
			}
		}
	}
	return false
}

// newPath is an unused name in the stage's directory.
func (s *Stage) newPath(prefix string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.serial++
	return fmt.Sprintf("%s-%d", prefix, s.serial)
}

// newClone prepares a second process with an original's identity.
func (s *Stage) newClone(of *node, fork *workload.Occurrence) (*node, error) {
	address, addressErr := s.cfg.Scratch.Address()
	admin, adminErr := s.cfg.Scratch.Address()
	name := s.newPath(of.Name + "-clone")
	base := s.Layout.Dir + "/" + name
	n := &node{
		Node: dev.Node{
			Name: name, Peer: of.Peer, Address: address, Admin: admin,
			Config: base + ".toml", DataDir: base, Log: s.Layout.Dir + "/logs/" + name + ".log",
		},
		end: &links.End{Node: of.end.Node, Address: address, Original: of.end, Fork: fork},
	}
	if of.party != nil {
		n.party = new(*of.party)
		n.party.Listen, n.party.DataDir = address, base
	} else {
		n.coordinator = new(*of.coordinator)
		n.coordinator.Listen = address
	}
	n.common().Admin = admin
	if err := errors.Join(addressErr, adminErr); err != nil {
		return nil, err
	}
	if err := s.connect(n); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nodes, s.clones[fork] = append(s.nodes, n), append(s.clones[fork], n)
	return n, nil
}

// discard makes way for a disk's replacement. If secrets are being searched for,
// a snapshot keeps the files until that is done, so the fault need not wait.
func (s *Stage) discard(n *node) error {
	if s.Watch.Leaks == nil || n.disk == nil {
		return nil
	}
	old, err := n.disk.Snapshot(s.newPath(n.DataDir + "-discarded"))
	if err == nil {
		s.drop(old)
	}
	return err
}

// drop removes a snapshot in the background, after searching it for secrets.
func (s *Stage) drop(snapshot *machine.Snapshot) {
	s.busy.Go(func() {
		var err error
		if s.Watch.Leaks != nil {
			err = s.Watch.Leaks.Disk(snapshot.Dir)
		}
		if err = errors.Join(err, os.RemoveAll(snapshot.Dir)); err != nil {
			s.trouble(err)
		}
	})
}

// Disks lists the directories of all disks and snapshots. The stage must be stopped.
func (s *Stage) Disks() (dirs []string) {
	for _, n := range s.nodes {
		if n.disk != nil {
			dirs = append(dirs, n.disk.Dir)
		}
		for _, snapshot := range n.snapshots {
			dirs = append(dirs, snapshot.Dir)
		}
	}
	return dirs
}

// Logs lists the logs of all nodes that ever ran. The stage must be stopped.
func (s *Stage) Logs() (paths []string) {
	for _, n := range s.nodes {
		if n.process.Load() != nil {
			paths = append(paths, n.Log)
		}
	}
	return paths
}
