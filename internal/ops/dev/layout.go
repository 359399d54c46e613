// Package dev sets up and runs a whole cluster on one machine. It plays every
// operator at once, so it is for development and tests only.
package dev

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// Plan describes a cluster. A zero shape means what the directory already
// holds, or else 4-of-7 with one cell and two coordinators.
type Plan struct {
	Threshold, Parties  int
	Cells, Coordinators int
	Binding             frost.Binding
	// Jobs gives the coordinators an embedded job store. Postgres, the address of a running server, gives them one there.
	Jobs     bool
	Postgres string
	// Rand makes the secrets; nil means crypto/rand.
	Rand io.Reader
	// Address gives a fresh host:port on each call. Coordinators' APIs get the
	// first, then parties, then the admin listeners.
	Address func() string
	// Party and Coordinator, if set, may change each node's configuration before
	// it is written. Routes say where that node dials each party.
	Party       func(*Node, *config.Party)
	Coordinator func(*Node, *config.Coordinator)
}

// Node is one process of a layout.
type Node struct {
	Name    string     // p1, c1, or cell2-p1 outside cell 0
	Peer    ident.Peer // without an incarnation
	Config  string     // path of its TOML file
	Address string     // where it listens: for peers, or for the public API
	Admin   string
	DataDir string // parties only
	Log     string // a path for its output
}

// Argv is the command that starts the node.
func (n *Node) Argv(binary string) []string {
	if n.Peer.IsParty() {
		return []string{binary, "party", "--config", n.Config}
	}
	return []string{binary, "coordinator", "--config", n.Config}
}

// URL is the address of a coordinator's public API.
func (n *Node) URL() string { return "http://" + n.Address }

// Layout is a cluster's files in one directory.
type Layout struct {
	Dir string
	// Cluster has the manifest and every secret. After changing its manifest or
	// a policy, save that to ManifestPath or PolicyPath.
	Cluster      *fixture.Cluster
	Token        string  // opens every coordinator
	Parties      []*Node // by cell, then by number
	Coordinators []*Node
	Jobs         *config.Jobs // nil unless the plan has a job store

	plan Plan
}

// Write lays a cluster out in dir. If one is there, it keeps its secrets, policies
// and data, and gets the plan's addresses, cells, coordinators and configuration.
func Write(dir string, plan Plan) (*Layout, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	l := &Layout{Dir: dir, plan: plan}
	if err := l.openSecrets(); err != nil {
		return nil, err
	}
	if err := l.openJobs(); err != nil {
		return nil, err
	}
	for i := range cmp.Or(plan.Coordinators, len(l.Cluster.Manifest.Coordinators)) {
		l.Coordinators = append(l.Coordinators, l.newNode(fmt.Sprint("c", i+1), ident.Peer{Coordinator: uint16(i + 1)}))
	}
	for cell := range cmp.Or(plan.Cells, len(l.Cluster.Manifest.Cells)) {
		l.Parties = append(l.Parties, l.newCell(l.Cluster.Manifest.FirstCell+ident.Cell(cell))...)
	}
	return l, l.publish(l.Nodes())
}

// Nodes lists the parties and then the coordinators.
func (l *Layout) Nodes() []*Node { return slices.Concat(l.Parties, l.Coordinators) }

// AddCell writes a new cell's configuration and the manifest that lists it.
func (l *Layout) AddCell(cell ident.Cell) ([]*Node, error) {
	nodes := l.newCell(cell)
	l.Parties = append(l.Parties, nodes...)
	return nodes, l.publish(nodes)
}

// RemoveCell writes the manifest without a cell.
func (l *Layout) RemoveCell(cell ident.Cell) error {
	l.Parties = slices.DeleteFunc(slices.Clone(l.Parties), func(n *Node) bool { return n.Peer.Cell == cell })
	return l.publish(nil)
}

func (l *Layout) newNode(name string, peer ident.Peer) *Node {
	return &Node{
		Name: name, Peer: peer, Address: l.plan.Address(),
		Config: filepath.Join(l.Dir, name+".toml"), Log: filepath.Join(l.Dir, "logs", name+".log"),
	}
}

func (l *Layout) newCell(cell ident.Cell) (nodes []*Node) {
	for p := range l.Cluster.Manifest.Cluster().Everyone().All() {
		name := fmt.Sprint("p", p)
		if cell != 0 {
			name = fmt.Sprintf("cell%d-p%d", cell, p)
		}
		n := l.newNode(name, ident.Peer{Cell: cell, Party: p})
		n.DataDir = filepath.Join(l.Dir, name)
		nodes = append(nodes, n)
	}
	return nodes
}

// publish writes the new nodes' configuration, and a manifest that lists all nodes.
func (l *Layout) publish(fresh []*Node) error {
	for _, n := range fresh {
		n.Admin = l.plan.Address()
		if err := config.Save(n.Config, l.configure(n)); err != nil {
			return err
		}
	}
	var cells []manifest.Cell
	for _, n := range l.Parties {
		if n.Peer.Party == 1 {
			cells = append(cells, manifest.Cell{Number: n.Peer.Cell})
		}
		last := &cells[len(cells)-1]
		last.Addresses = append(last.Addresses, n.Address)
	}
	cards, err := l.coordinatorCards()
	if err != nil {
		return err
	}
	if m := l.Cluster.Manifest; reflect.DeepEqual(cells, m.Cells) && len(cards) == len(m.Coordinators) {
		return nil
	}
	if err := l.Cluster.Revise(func(c *manifest.Contents) { c.Cells, c.Coordinators = cells, cards }); err != nil {
		return err
	}
	return l.Cluster.Manifest.Save(l.ManifestPath())
}

func (l *Layout) configure(n *Node) config.File {
	common := config.Node{Manifest: l.ManifestPath(), Secret: l.SecretPath(n.Peer), Admin: n.Admin}
	if n.Peer.IsParty() {
		cfg := &config.Party{Node: common, Cell: n.Peer.Cell, Policy: l.PolicyPath(n.Peer.Party), DataDir: n.DataDir}
		cfg.JournalQuota, cfg.ResultsQuota = 1<<30, 4<<30 // a trial must not take over the disk
		if l.plan.Party != nil {
			l.plan.Party(n, cfg)
		}
		return cfg
	}
	cfg := &config.Coordinator{Node: common, Listen: n.Address, Client: l.ClientPath(), TokenFile: l.TokenPath()}
	if l.Jobs != nil {
		cfg.Jobs = new(*l.Jobs)
		cfg.Namespace = Namespace
	}
	if l.plan.Coordinator != nil {
		l.plan.Coordinator(n, cfg)
	}
	return cfg
}
