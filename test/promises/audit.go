package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// trail is the audit exports of one party. A heavy run has no time for them while it lasts, so it sets disks aside.
type trail struct {
	aside   []shelved
	base    string // the export of the latest branch point
	exports []string
}

type shelved struct {
	disk string
	base bool // later disks descend from it, so their exports need only what follows
}

func (c *cluster) shelf() string { return filepath.Join(must(os.MkdirTemp(c.dir, "aside")), "disk") }

// branchPoint marks a snapshot that is about to have two futures.
func (c *cluster) branchPoint(n node, snapshot string) {
	if c.heavy() {
		disk := c.shelf()
		check(exec.Command("cp", "-al", snapshot, disk).Run())
		c.setAside(n, shelved{disk, true})
	}
}

// retire takes a disk out of use. Its audit trail is saved, as an operator who exports often would have it.
func (c *cluster) retire(n node, disk string) {
	if !c.heavy() {
		c.export(n, shelved{disk: disk})
		check(os.RemoveAll(disk))
		return
	}
	aside := c.shelf()
	check(os.Rename(disk, aside))
	c.setAside(n, shelved{disk: aside})
}

func (c *cluster) setAside(n node, s shelved) {
	c.trails[n].aside = append(c.trails[n].aside, s)
	c.pruning.Go(func() { prune(s.disk) })
}

// prune frees the bulk of a disk, which no export reads.
func prune(disk string) {
	for _, dir := range []string{"results", "reserve"} {
		_ = os.RemoveAll(filepath.Join(disk, dir)) // what is left only takes room
	}
}

func (c *cluster) export(n node, s shelved) {
	t := &c.trails[n]
	path := filepath.Join(c.dir, fmt.Sprintf("%v-%d.jsonl", n, len(t.exports)))
	args := []string{"audit", "export", "--config", c.process(n).config(), "--data-dir", s.disk, "--out", path}
	if t.base != "" {
		args = append(args, "--after", t.base)
	}
	if out, err := exec.Command(c.binary, args...).CombinedOutput(); err != nil {
		c.rec.edit(func(r *record) { r.Findings = append(r.Findings, auditNote{"export-failed", n, string(out)}) })
		return
	}
	if t.exports = append(t.exports, path); s.base {
		t.base = path
	}
}

// audit exports what is left, and records the exports' shares, what they leak and the auditor's findings.
func (c *cluster) audit(secrets *needles) {
	each(allParties(), func(n node) {
		last := shelved{disk: c.process(n).DataDir}
		if c.heavy() {
			prune(last.disk)
		}
		for _, s := range append(c.trails[n].aside, last) {
			c.export(n, s)
		}
	})
	var exports []string
	for _, t := range c.trails {
		exports = append(exports, t.exports...)
	}
	for _, other := range c.cells[1:] {
		exports = append(exports, c.exportCell(other)...)
	}
	each([]func(){
		func() { c.verify(exports) },
		func() {
			spread(exports, func(path string) {
				shares, leak := readShares(path), secrets.searchFile(path)
				c.rec.edit(func(r *record) { r.Shares, r.Searches = append(r.Shares, shares...), append(r.Searches, leak) })
			})
		},
	}, func(step func()) { step() })
	c.rec.edit(func(r *record) {
		seen := make(map[share]bool, len(r.Shares))
		r.Shares = slices.DeleteFunc(r.Shares, func(s share) (repeated bool) {
			repeated, seen[s] = seen[s], true
			return repeated
		})
	})
}

func (c *cluster) verify(exports []string) {
	verify := exec.Command(c.binary, append([]string{"audit", "verify", "--json", "--manifest", c.Manifest}, exports...)...)
	out, failure := verify.Output() // a finding makes it fail
	var verdict struct{ Findings []auditNote }
	if err := json.Unmarshal(out, &verdict); err != nil {
		verdict.Findings = []auditNote{{Kind: "no-report", Detail: fmt.Sprint(failure, ": ", err)}}
	}
	c.rec.edit(func(r *record) { r.Findings = append(r.Findings, verdict.Findings...) })
}

func readShares(path string) (shares []share) {
	f := must(os.Open(path))
	defer f.Close()
	var party node
	for lines := json.NewDecoder(bufio.NewReader(f)); lines.More(); {
		var line struct {
			Export  *struct{ Party node }
			Request *struct {
				Share, Nonce, Key, Path, Signers string
				Message                          string `json:"message_hash"`
				ID                               string `json:"request_id"`
			}
		}
		check(lines.Decode(&line))
		if line.Export != nil {
			party = line.Export.Party
		} else if q := line.Request; q != nil && q.Share != "withheld" {
			var signers set
			for _, p := range allParties() {
				if strings.ContainsRune(q.Signers, '0'+rune(p)) {
					signers |= setOf(p)
				}
			}
			if q.Key == "" || q.Message == "" || q.Nonce == "" || signers.size() != threshold {
				check(errors.New(path + " shows a share without its key, message, nonce or signers"))
			}
			shares = append(shares, share{party, digestOf(q.ID), digestOf(q.Key + q.Message + q.Path), digestOf(q.Nonce), q.Share == "released", signers})
		}
	}
	return shares
}
