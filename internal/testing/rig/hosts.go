package rig

import (
	"errors"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

// Hosts is a cluster's files, and the hosts under all its nodes and their forks. Workloads,
// scripted attacks and tests all start their clusters from one. It is safe for concurrent use.
type Hosts struct {
	Layout *dev.Layout

	crashed func(error)
	mu      sync.Mutex
	nodes   []*Node
}

// LayOut writes a cluster's files in dir, and starts nothing. It takes each address that the
// plan needs from address. crashed is told of every process that ends although nobody asked it to.
func LayOut(dir string, plan dev.Plan, address func() (string, error), crashed func(error)) (*Hosts, error) {
	var lack error
	plan.Address = func() string {
		next, err := address()
		if err != nil && lack == nil {
			lack = err
		}
		return next
	}
	layout, err := dev.Write(dir, plan)
	return &Hosts{Layout: layout, crashed: crashed}, errors.Join(lack, err)
}

// Of is the host under a node. The first call takes charge of the node's disk as that stands.
func (h *Hosts) Of(n *dev.Node) (*Node, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.nodes, func(known *Node) bool { return known.Node == n }); i >= 0 {
		return h.nodes[i], nil
	}
	node, err := NewNode(n, h.crashed)
	if err == nil {
		h.nodes = append(h.nodes, node)
	}
	return node, err
}

// All lists the nodes that have a host, forks too.
func (h *Hosts) All() []*Node {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.nodes)
}

// Close kills every process, and waits for that.
func (h *Hosts) Close() { Kill(h.All()...) }

// NodeSecrets reads the manifest of the cluster in dir, and the secrets with which its nodes open links.
func NodeSecrets(dir string) (*fixture.Cluster, error) {
	layout := &dev.Layout{Dir: dir}
	m, err := manifest.Load(layout.ManifestPath())
	if err != nil {
		return nil, err
	}
	c := &fixture.Cluster{Manifest: m}
	var errs []error
	for _, card := range m.Parties {
		s, err := secret.LoadParty(layout.SecretPath(ident.Peer{Party: ident.Party(card.Number)}))
		c.Parties, errs = append(c.Parties, s), append(errs, err)
	}
	for _, card := range m.Coordinators {
		s, err := secret.LoadCoordinator(layout.SecretPath(ident.Peer{Coordinator: card.Number}))
		c.Coordinators, errs = append(c.Coordinators, s), append(errs, err)
	}
	return c, errors.Join(errs...)
}
