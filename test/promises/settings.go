package main

import (
	"encoding/json"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// fillTime bounds the wait for the pools before a run.
const fillTime = 10 * time.Minute

// route and settings are the documented configuration of a node that the checker moves or copies.
type route struct {
	Party   node   `toml:"party"`
	Address string `toml:"address"`
}

type settings struct {
	Manifest     string            `toml:"manifest"`
	Secret       string            `toml:"secret"`
	Admin        string            `toml:"admin,omitempty"`
	Listen       string            `toml:"listen,omitempty"`
	Policy       string            `toml:"policy,omitempty"`
	DataDir      string            `toml:"data_dir,omitempty"`
	Cell         int               `toml:"cell,omitempty"`
	StampLife    string            `toml:"stamp_life,omitempty"`
	Pool         int               `toml:"pool,omitempty"`
	JournalQuota string            `toml:"journal_quota,omitempty"`
	ResultsQuota string            `toml:"results_quota,omitempty"`
	Client       string            `toml:"client,omitempty"`
	TokenFile    string            `toml:"token_file,omitempty"`
	Namespace    string            `toml:"namespace,omitempty"`
	Jobs         map[string]string `toml:"jobs,omitempty"`
	Routes       []route           `toml:"route"`
}

func (p *process) settings() (s settings) {
	check(toml.Unmarshal(must(os.ReadFile(p.config())), &s))
	return s
}

func (s *settings) save(path string) { check(os.WriteFile(path, must(toml.Marshal(s)), 0o600)) }

// edit changes a node's configuration, for its next start.
func (p *process) edit(change func(*settings)) {
	s := p.settings()
	change(&s)
	s.save(p.config())
}

func (s *settings) route(party node, address string) {
	s.Routes = append(slices.DeleteFunc(s.Routes, func(r route) bool { return r.Party == party }), route{party, address})
}

// reconfigure restarts the cluster before a run, with stamps that close during it, with its links through the checker
// if they are to fail, and with quotas that keep all of a heavy run's results and journal. It returns once the pools are full.
func (c *cluster) reconfigure() {
	for _, n := range allNodes() {
		p := c.process(n)
		s := p.settings()
		for _, to := range allParties() {
			if c.network != nil && to != n {
				s.route(to, c.network.address(n, to))
			}
		}
		s.save(p.config())
	}
	for _, p := range c.Parties {
		p.edit(func(s *settings) {
			s.JournalQuota, s.ResultsQuota, s.StampLife = "64 GiB", "256 GiB", c.stampLife.String()
		})
	}
	all := slices.Concat(c.Parties, c.Coordinators)
	each(all, func(p *process) { c.end(p, syscall.SIGKILL) })
	for _, p := range all {
		p.spawn(p.Argv)
	}
	deadline := time.Now().Add(fillTime)
	for _, p := range c.Parties {
		for !p.filled() {
			if time.Now().After(deadline) || p.gone() {
				check(errors.New("a party never filled its pool; see " + p.Log))
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func (p *process) filled() bool {
	var s struct {
		Ready  bool
		Pool   int
		Target int `json:"pool_target"`
	}
	return json.Unmarshal(p.page("/status"), &s) == nil && s.Ready && s.Pool >= s.Target/10*9
}
