// Package rig is the hostile host under real nodes, for the harness and the
// end-to-end tests alike. It starts, freezes, kills and forks a node, and
// snapshots, restores and damages its disk. Most of it works on Linux only.
package rig

import (
	"fmt"
	"path/filepath"
	"sync/atomic"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
)

// Node is a party or a coordinator, across its restarts. Process and Running may
// be called at any time, and the other methods one at a time.
type Node struct {
	*dev.Node
	Disk *Disk // nil for a coordinator
	// WatchSyncs sends the syncs of later processes through Disk.
	WatchSyncs bool
	// Ended, if set, is told of each process's end before Kill or Stop returns.
	Ended func(*Process)

	crashed func(error)
	process atomic.Pointer[Process]
	paused  bool
	mourned chan struct{} // closed once Ended has returned
}

// NewNode takes charge of a node that is not running, and of its disk as that stands.
// crashed is told, with the end of the log, if a process ends although nobody asked it to.
func NewNode(n *dev.Node, crashed func(error)) (_ *Node, err error) {
	node := &Node{Node: n, crashed: crashed}
	if n.DataDir != "" {
		node.Disk, err = NewDisk(n.DataDir)
	}
	return node, err
}

// Process is the latest one, alive or not, or nil if the node never ran.
func (n *Node) Process() *Process { return n.process.Load() }

// Running is the live process, or nil.
func (n *Node) Running() *Process {
	if p := n.Process(); p != nil && p.Running() {
		return p
	}
	return nil
}

// Start runs a command as the node, unless that is running.
func (n *Node) Start(argv []string) error {
	if n.Running() != nil {
		return nil
	}
	var watched *Disk
	if n.WatchSyncs {
		watched = n.Disk
	}
	p, err := Start(argv, n.Log, watched)
	if err != nil {
		return fmt.Errorf("starting %s: %w", n.Name, err)
	}
	mourned := make(chan struct{})
	n.process.Store(p)
	n.paused, n.mourned = false, mourned
	go func() {
		defer close(mourned)
		<-p.Done()
		if n.Ended != nil {
			n.Ended(p)
		}
		if crash := p.Crash(); crash != nil {
			n.crashed(fmt.Errorf("%s ended by itself (%w); its log ends with:\n%s", n.Name, crash, n.LogTail(60)))
		}
	}()
	return nil
}

// Kill ends the nodes together and without warning, and waits for that.
func Kill(nodes ...*Node) { end(nodes, (*Process).Kill) }

// Stop ends the nodes as an operator would, and waits for that.
func Stop(nodes ...*Node) { end(nodes, (*Process).Stop) }

func end(nodes []*Node, how func(*Process)) {
	for _, n := range nodes {
		if p := n.Process(); p != nil {
			how(p)
		}
	}
	for _, n := range nodes {
		if n.mourned != nil {
			<-n.mourned
		}
	}
}

// Paused reports whether the latest process was left frozen.
func (n *Node) Paused() bool { return n.paused }

// Pause freezes or wakes the node, if it is running.
func (n *Node) Pause(paused bool) {
	p := n.Running()
	if p == nil {
		return
	}
	if n.paused = paused; paused {
		p.Freeze()
	} else {
		p.Thaw()
	}
}

// Hold keeps the nodes' disks still, as a snapshot needs, until release is
// called. A node that was paused stays so.
func Hold(nodes ...*Node) (release func()) {
	var woken []*Process
	for _, n := range nodes {
		if p := n.Running(); p != nil && !n.paused {
			p.Freeze()
			woken = append(woken, p)
		}
	}
	for _, n := range nodes {
		if p := n.Running(); p != nil {
			p.AwaitFrozen()
		}
	}
	return func() {
		for _, p := range woken {
			p.Thaw()
		}
	}
}

// Edit changes the node's configuration file, for its next start. Each function
// may be nil, and only that for the node's role is called.
func (n *Node) Edit(party func(*config.Party), coordinator func(*config.Coordinator)) error {
	if n.Peer.IsParty() {
		return rewrite(n.Config, n.Config, party)
	}
	return rewrite(n.Config, n.Config, coordinator)
}

// Route says where the node dials each party, from its next start.
func (n *Node) Route(routes []config.Route) error {
	return n.Edit(func(cfg *config.Party) { cfg.Routes = routes }, func(cfg *config.Coordinator) { cfg.Routes = routes })
}

func rewrite[T any, File interface {
	*T
	config.File
}](from, to string, change func(File)) error {
	cfg := File(new(T))
	if err := config.Load(from, cfg); err != nil {
		return err
	}
	if change != nil {
		change(cfg)
	}
	return config.Save(to, cfg)
}

// Fork prepares a second node with another's identity and settings, on an empty
// disk. Its files lie beside the original's, under the given name.
func (h *Hosts) Fork(n *dev.Node, name, address, admin string) (*Node, error) {
	base := filepath.Join(filepath.Dir(n.Config), name)
	twin := &dev.Node{
		Name: name, Peer: n.Peer, Address: address, Admin: admin,
		Config: base + ".toml", Log: filepath.Join(filepath.Dir(n.Log), name+".log"),
	}
	var err error
	if n.Peer.IsParty() {
		twin.DataDir = base
		err = rewrite(n.Config, twin.Config, func(cfg *config.Party) { cfg.Listen, cfg.Admin, cfg.DataDir = address, admin, base })
	} else {
		err = rewrite(n.Config, twin.Config, func(cfg *config.Coordinator) { cfg.Listen, cfg.Admin = address, admin })
	}
	if err != nil {
		return nil, err
	}
	return h.Of(twin)
}
