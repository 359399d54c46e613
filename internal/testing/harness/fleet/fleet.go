// Package fleet drives and checks a cluster on many machines that the harness
// did not start, and whose faults come from outside.
//
// [Prepare] writes a directory that every machine gets a copy of. A [Tap] on each
// machine measures its nodes, and may carry its coordinators' links, which is where
// every share passes. [Fleet.Ready] makes the keys, [Fleet.Drive] sends one part
// of the load, and [Fleet.Merge] judges everything together. Taps serve and
// accept records; nothing that they are sent makes them run anything.
package fleet

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/harness/load"
	"keelway.example/oncesig/internal/testing/harness/stage"
	"keelway.example/oncesig/internal/testing/rig"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

const (
	formatVersion = 2
	fleetFile     = "fleet.json"
	certFile      = "cluster/tls.crt"
	keyFile       = "cluster/tls.key"
)

// Node is one process.
type Node struct {
	Name    string     `json:"name"`
	Cell    ident.Cell `json:"cell"`
	Party   uint8      `json:"party,omitempty"`
	Number  uint16     `json:"coordinator,omitempty"`
	Address string     `json:"address"`
	Admin   string     `json:"admin"`
}

func (n *Node) peer() ident.Peer {
	return ident.Peer{Cell: n.Cell, Party: ident.Party(n.Party), Coordinator: n.Number}
}

// Host is one machine.
type Host struct {
	Name   string         `json:"name"`
	Tap    string         `json:"tap"`
	Nodes  []Node         `json:"nodes"`
	Routes []config.Route `json:"routes,omitempty"` // where its tap listens for its coordinators
}

func (h *Host) captures() bool { return len(h.Routes) > 0 }

func (h *Host) parties() []Node {
	return slices.DeleteFunc(slices.Clone(h.Nodes), func(n Node) bool { return n.Party == 0 })
}

// Fleet is a prepared directory.
type Fleet struct {
	Version int     `json:"version"`
	Hosts   []*Host `json:"hosts"`

	dir     string
	cluster *fixture.Cluster
	tls     *tls.Config // for either end of a tap's connection, and for the API
}

func (f *Fleet) layout() *dev.Layout { return &dev.Layout{Dir: f.dir} }

func (f *Fleet) configPath(h *Host, n *Node) string {
	return filepath.Join(f.dir, h.Name, n.Name+".toml")
}

// Open reads a directory that Prepare wrote.
func Open(dir string) (*Fleet, error) {
	f := &Fleet{dir: dir}
	text, err := os.ReadFile(filepath.Join(dir, fleetFile))
	if err != nil {
		return nil, fmt.Errorf("%w; `oncesig-harness prepare` writes it", err)
	}
	if err := json.Unmarshal(text, f); err != nil || f.Version != formatVersion || slices.Contains(f.Hosts, nil) || len(f.Hosts) == 0 {
		return nil, errors.Join(fmt.Errorf("%s is not a fleet of version %d", fleetFile, formatVersion), err)
	}
	if f.cluster, err = rig.NodeSecrets(f.layout().Dir); err != nil {
		return nil, err
	}
	f.tls, err = rig.Trust(filepath.Join(dir, certFile), filepath.Join(dir, keyFile))
	return f, err
}

func (f *Fleet) host(name string) (*Host, error) {
	var names []string
	for _, h := range f.Hosts {
		if names = append(names, h.Name); h.Name == name {
			return h, nil
		}
	}
	return nil, fmt.Errorf("%q is not among the fleet's hosts %q", name, names)
}

func (f *Fleet) capturing() []*Host {
	return slices.DeleteFunc(slices.Clone(f.Hosts), func(h *Host) bool { return !h.captures() })
}

// coordinators lists them all. Those off the near hosts, if any are named, get only retries.
func (f *Fleet) coordinators(near []string) (list []load.Coordinator) {
	for _, h := range f.Hosts {
		for _, n := range h.Nodes {
			if n.Number != 0 {
				list = append(list, load.Coordinator{
					Name: stage.NameOf(n.peer()), Number: n.Number, URL: "https://" + n.Address,
					Far: len(near) > 0 && !slices.Contains(near, h.Name),
				})
			}
		}
	}
	return list
}
