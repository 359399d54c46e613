package stage

import (
	"errors"
	"fmt"
	"os"
	"time"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/meter"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

// node is an original or a clone, across all its restarts.
type node struct {
	*rig.Node
	end *links.End

	snapshots map[string]*rig.Snapshot // operations on a node run one at a time, and own this
	last      chan struct{}            // closed after the last operation; the timeline owns it
	outage    []span                   // under the stage's lock
}

// span is a time for which a node was killed or paused. A zero end means that it still is.
type span struct{ from, to time.Time }

func (n *node) reading(p *rig.Process) meter.Reading {
	return meter.Reading{Node: n.Name, Party: n.Peer.IsParty(), Clone: n.end.Fork != nil, PID: p.PID(), Usage: p.Usage(), At: time.Now()}
}

// adopt puts a node's ends on record, and gives it routes that lead through the harness.
func (s *Stage) adopt(n *node) error {
	n.WatchSyncs = n.end.Fork == nil && s.cfg.Workload.WatchesSyncs(n.end.Node)
	n.Ended = func(p *rig.Process) { s.keep(n.reading(p)) }
	var routes []config.Route
	for _, t := range links.Targets(s.Layout.Cluster.Manifest, n.Peer) {
		route, err := s.net.Listen(n.end, config.Route{Cell: t.Cell, Party: t.Party, Address: "127.0.0.1:0"})
		if err != nil {
			return err
		}
		routes = append(routes, route)
	}
	return n.Route(routes)
}

// start does nothing if the node is running.
func (s *Stage) start(n *node) error {
	argv, err := s.command(n)
	if err != nil {
		return err
	}
	if cores := s.cfg.MachineCores; cores > 0 {
		argv = rig.Confined(argv, (n.end.Node.Number-1)*cores, cores)
	} else if cores := int(s.cfg.Workload.Cluster.PartyCores); cores > 0 && n.Peer.IsParty() {
		skip := int(n.Peer.Cell) * cores
		if cores%workload.Parties == 0 {
			cores /= workload.Parties
			skip += int(n.Peer.Party-1) * cores
		}
		argv = rig.Confined(argv, skip, cores)
	}
	if err := n.Start(argv); err != nil {
		return err
	}
	s.setDown(n, n.Paused())
	s.keep(n.reading(n.Process()))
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
	s.setDown(n, true)
	rig.Kill(n.Node)
}

func (s *Stage) pause(n *node, paused bool) {
	if n.Running() != nil {
		s.setDown(n, paused)
		n.Pause(paused)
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
	if err := errors.Join(addressErr, adminErr); err != nil {
		return nil, err
	}
	twin, err := s.hosts.Fork(of.Node.Node, s.newPath(of.Name+"-clone"), address, admin)
	if err != nil {
		return nil, err
	}
	n := &node{Node: twin, end: &links.End{Node: of.end.Node, Address: address, Original: of.end, Fork: fork}}
	if err := s.adopt(n); err != nil {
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
	if s.Watch.Leaks == nil || n.Disk == nil {
		return nil
	}
	old, err := n.Disk.Snapshot(s.newPath(n.DataDir + "-discarded"))
	if err == nil {
		s.drop(old)
	}
	return err
}

// drop removes a snapshot in the background, after searching it for secrets.
func (s *Stage) drop(snapshot *rig.Snapshot) {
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
		if n.Disk != nil {
			dirs = append(dirs, n.Disk.Dir)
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
		if n.Process() != nil {
			paths = append(paths, n.Log)
		}
	}
	return paths
}
