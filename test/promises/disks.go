package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/pelletier/go-toml/v2"
)

// Clones listen this far above the cluster's first port.
const clonePorts = 40

// snapshot copies the parties' disks as they are at one moment, and returns the copies.
func (c *cluster) snapshot(nodes []node) map[node]string {
	copies := map[node]string{}
	c.frozen(nodes, func() {
		for _, n := range nodes {
			copies[n] = filepath.Join(must(os.MkdirTemp(c.dir, "copy")), n.String())
			// A file may vanish under the copy until the last thread has stopped.
			if !await(func() bool {
				check(os.RemoveAll(copies[n]))
				return exec.Command("cp", "-a", c.process(n).DataDir, copies[n]).Run() == nil
			}) {
				check(fmt.Errorf("cannot copy the disk of %v", n))
			}
		}
	})
	return copies
}

// replaceDisk gives a stopped party an old disk, or none if old is empty.
func (c *cluster) replaceDisk(n node, old string) {
	dir := c.process(n).DataDir
	c.export(n, dir)
	check(os.RemoveAll(dir))
	if old != "" {
		check(os.Rename(old, dir))
	}
}

// route and nodeConfig are the documented settings of a node that the checker moves or copies.
type route struct {
	Party   int    `toml:"party"`
	Address string `toml:"address"`
}

type nodeConfig struct {
	Manifest  string  `toml:"manifest"`
	Secret    string  `toml:"secret"`
	Listen    string  `toml:"listen,omitempty"`
	Policy    string  `toml:"policy,omitempty"`
	DataDir   string  `toml:"data_dir,omitempty"`
	Pool      int     `toml:"pool,omitempty"`
	Client    string  `toml:"client,omitempty"`
	TokenFile string  `toml:"token_file,omitempty"`
	Routes    []route `toml:"route"`
}

func (c *cluster) cloneAddress(n node) string {
	return fmt.Sprint("127.0.0.1:", c.port+clonePorts+int(n))
}

// towardClones returns a command for n that dials the clones in place of their originals.
// Given a disk, it is the command of n's own clone.
func (c *cluster) towardClones(n node, cloned []node, disk string) []string {
	var cfg nodeConfig
	check(toml.Unmarshal(must(os.ReadFile(c.process(n).config())), &cfg))
	for _, p := range cloned {
		if p != n {
			cfg.Routes = append(cfg.Routes, route{int(p), c.cloneAddress(p)})
		}
	}
	if disk != "" {
		cfg.DataDir, cfg.Listen = disk, c.cloneAddress(n)
	}
	path := filepath.Join(c.dir, n.String()+"-fork.toml")
	check(os.WriteFile(path, must(toml.Marshal(cfg)), 0o600))
	return c.process(n).withConfig(path)
}

// cloned runs during while each party has a live clone, and the last coordinator serves the clones.
func (c *cluster) cloned(nodes []node, during func()) {
	disks, astray := c.snapshot(nodes), coordinator(coordinators-1)
	from := c.rec.now()
	c.kill(astray)
	for _, n := range nodes {
		clone := &process{Log: filepath.Join(c.dir, n.String()+"-fork.log")}
		clone.spawn(c.towardClones(n, nodes, disks[n]))
		c.clones = append(c.clones, clone)
	}
	c.startAs(astray, c.towardClones(astray, nodes, ""))
	during()
	c.kill(astray)
	each(c.clones, func(clone *process) { c.end(clone, syscall.SIGKILL) })
	c.clones = nil
	c.start(astray)
	for _, n := range append(slices.Clone(nodes), astray) {
		c.note(fault{Kind: forked, Node: n, Time: span{from, c.rec.now()}, AlarmDue: n.isParty() && len(nodes) < parties})
	}
	for _, n := range nodes {
		c.export(n, disks[n])
		check(os.RemoveAll(disks[n]))
	}
}

// export saves a disk's audit trail, as an operator who exports often would have.
func (c *cluster) export(n node, disk string) {
	path := filepath.Join(c.dir, fmt.Sprintf("%v-%d.jsonl", n, len(c.exports)))
	out, err := exec.Command(c.binary, "audit", "export", "--config", c.process(n).config(), "--data-dir", disk, "--out", path).CombinedOutput()
	if err != nil {
		c.rec.edit(func(r *record) { r.Findings = append(r.Findings, auditNote{"export-failed", n, string(out)}) })
		return
	}
	c.exports = append(c.exports, path)
}

// audit exports what is left, and records both the exports' shares and the auditor's findings.
func (c *cluster) audit() {
	for _, n := range allParties() {
		c.export(n, c.process(n).DataDir)
	}
	verify := exec.Command(c.binary, append([]string{"audit", "verify", "--json", "--manifest", c.Manifest}, c.exports...)...)
	out, failure := verify.Output() // a finding makes it fail
	var verdict struct{ Findings []auditNote }
	if err := json.Unmarshal(out, &verdict); err != nil {
		check(fmt.Errorf("audit verify gave no report (%w): %w", failure, err))
	}
	seen := map[share]bool{}
	c.rec.edit(func(r *record) {
		r.Findings = append(r.Findings, verdict.Findings...)
		for _, path := range c.exports {
			for _, s := range readShares(path) {
				if !seen[s] {
					seen[s], r.Shares = true, append(r.Shares, s)
				}
			}
		}
	})
}

func readShares(path string) (shares []share) {
	f := must(os.Open(path))
	defer f.Close()
	var party node
	for lines := json.NewDecoder(bufio.NewReader(f)); lines.More(); {
		var line struct {
			Export  *struct{ Party node }
			Request *struct {
				Share, Nonce string
				ID           string `json:"request_id"`
			}
		}
		check(lines.Decode(&line))
		if line.Export != nil {
			party = line.Export.Party
		} else if q := line.Request; q != nil && q.Share != "withheld" {
			shares = append(shares, share{party, q.ID, q.Nonce, q.Share == "released"})
		}
	}
	return shares
}
