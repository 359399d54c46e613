package fleet

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/harness/links"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/stage"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/rig"
)

// Plan says which host runs what. A host may be named any number of times.
type Plan struct {
	Parties      []string // seven for each cell, in order
	Coordinators []string // none means one beside each party
	NoCapture    bool     // coordinators reach the parties with no tap in the path
	Pools        *workload.Cluster
	Binding      frost.Binding
	Port         int    // the first of those used; no two hosts use the same
	Data         string // where parties keep their data directories; empty means beside their configuration
	// Jobs is the gateways' store, which must have been made. If it is zero, they have none.
	Jobs config.Jobs
}

var hostName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]*$`)

func (p *Plan) check() error {
	if len(p.Coordinators) == 0 {
		p.Coordinators = p.Parties
	}
	if len(p.Parties) == 0 || len(p.Parties)%workload.Parties != 0 {
		return fmt.Errorf("name %d party hosts for each cell, not %d in all", workload.Parties, len(p.Parties))
	}
	if p.Data != "" && !filepath.IsAbs(p.Data) {
		return fmt.Errorf("the data directory %q must be an absolute path", p.Data)
	}
	for _, names := range [][]string{p.Parties, p.Coordinators} {
		for i := range names {
			if names[i] = strings.TrimSpace(names[i]); !hostName.MatchString(names[i]) || names[i] == "cluster" {
				return fmt.Errorf("%q cannot be a host: give a name or an IPv4 address, without a port", names[i])
			}
		}
	}
	return nil
}

// preparer hands out ports while it writes a fleet.
type preparer struct {
	*Fleet
	Plan
}

func (p *preparer) address(host string) string {
	p.Port++
	return net.JoinHostPort(host, strconv.Itoa(p.Port-1))
}

// listenOn opens an address to other machines, unless it is on loopback.
func listenOn(address string) string {
	if config.Loopback(address) {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort("0.0.0.0", port)
}

// Prepare writes a new directory with every secret, and a folder of node
// configurations for each host. It returns the last port that it used.
func Prepare(dir string, plan Plan) (lastPort int, err error) {
	if err := plan.check(); err != nil {
		return 0, err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(filepath.Clean(dir)), 0o700), os.Mkdir(dir, 0o700)); err != nil {
		return 0, err
	}
	p := &preparer{&Fleet{Version: formatVersion, dir: dir}, plan}
	public := slices.Concat(plan.Coordinators, plan.Parties) // in the order that dev asks for addresses
	layout, err := dev.Write(dir, dev.Plan{
		Cells: len(plan.Parties) / workload.Parties, Coordinators: len(plan.Coordinators), Binding: plan.Binding,
		Address: func() string {
			if len(public) == 0 {
				return p.address("127.0.0.1")
			}
			host := public[0]
			public = public[1:]
			return p.address(host)
		},
	})
	if err == nil {
		err = load.Enrol(layout, workload.MaxClients)
	}
	if err != nil {
		return 0, err
	}
	for _, n := range layout.Nodes() {
		if err := errors.Join(p.place(layout, n), os.Remove(n.Config)); err != nil {
			return 0, err
		}
	}
	if p.Port > 1<<16 || plan.Port < 1 {
		return 0, fmt.Errorf("ports %d to %d do not all exist", plan.Port, p.Port-1)
	}
	hosts := slices.Compact(slices.Sorted(slices.Values(slices.Concat(plan.Coordinators, plan.Parties))))
	text, err := json.MarshalIndent(p.Fleet, "", " ")
	return p.Port - 1, errors.Join(err, rig.Certify(filepath.Join(dir, certFile), filepath.Join(dir, keyFile), hosts...), os.Remove(filepath.Join(dir, "logs")), os.WriteFile(filepath.Join(dir, fleetFile), text, 0o600))
}

// place writes a node's configuration into its host's folder, with paths that
// hold wherever the directory is copied.
func (p *preparer) place(layout *dev.Layout, n *dev.Node) error {
	name, _, _ := net.SplitHostPort(n.Address)
	h, err := p.host(name)
	if err != nil {
		h = &Host{Name: name, Tap: p.address(name)}
		p.Hosts = append(p.Hosts, h)
		if err := os.Mkdir(filepath.Join(p.dir, name), 0o700); err != nil {
			return err
		}
	}
	node := Node{n.Name, n.Peer.Cell, uint8(n.Peer.Party), n.Peer.Coordinator, n.Address, n.Admin}
	h.Nodes = append(h.Nodes, node)
	up := &dev.Layout{Dir: ".."}
	common := config.Node{Manifest: up.ManifestPath(), Secret: up.SecretPath(n.Peer), Admin: n.Admin}
	if n.Peer.IsParty() {
		cfg := &config.Party{
			Node: common, Cell: n.Peer.Cell, Policy: up.PolicyPath(n.Peer.Party), Listen: listenOn(n.Address), DataDir: filepath.Join(p.Data, n.Name),
		}
		stage.Stock(cfg, p.Pools)
		return config.Save(p.configPath(h, &node), cfg)
	}
	if !h.captures() && !p.NoCapture {
		for _, t := range links.Targets(layout.Cluster.Manifest, n.Peer) {
			h.Routes = append(h.Routes, config.Route{Cell: t.Cell, Party: t.Party, Address: p.address("127.0.0.1")})
		}
	}
	common.Routes = h.Routes
	var home *ident.Cell
	if parties := h.parties(); len(parties) == 1 {
		home = &parties[0].Cell
	}
	cfg := &config.Coordinator{
		Node: common, Cell: home, Listen: listenOn(n.Address), TLSCert: filepath.Join("..", certFile), TLSKey: filepath.Join("..", keyFile),
		Client: up.ClientPath(), TokenFile: up.TokenPath(),
	}
	if p.Jobs != (config.Jobs{}) {
		cfg.Jobs, cfg.Namespace = &p.Jobs, dev.Namespace
	}
	return config.Save(p.configPath(h, &node), cfg)
}
