package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"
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
				return c.copyDisk(c.process(n).DataDir, copies[n]) == nil
			}) {
				check(fmt.Errorf("cannot copy the disk of %v", n))
			}
		}
	})
	for _, n := range nodes {
		c.branchPoint(n, copies[n])
	}
	return copies
}

// copyDisk copies a directory. In a heavy run it links the large files that the party has finished writing.
func (c *cluster) copyDisk(from, to string) error {
	if !c.heavy() {
		return exec.Command("cp", "-a", from, to).Run()
	}
	began := time.Now()
	return filepath.Walk(from, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		target := to + path[len(from):]
		switch {
		case info.IsDir():
			return os.Mkdir(target, 0o700)
		case info.Size() > 1<<20 && began.Sub(info.ModTime()) > time.Second && !newest(path, info):
			return os.Link(path, target)
		}
		return copyFile(path, target)
	})
}

// newest reports whether no file of the same directory and extension was written later.
func newest(path string, info fs.FileInfo) bool {
	entries, _ := os.ReadDir(filepath.Dir(path)) // if it cannot be read, the file is copied
	return !slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		other, err := e.Info()
		return err == nil && filepath.Ext(e.Name()) == filepath.Ext(path) && other.ModTime().After(info.ModTime())
	})
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = out.ReadFrom(in)
	return errors.Join(err, out.Close())
}

// replaceDisk gives a stopped party an old disk, or none if old is empty.
func (c *cluster) replaceDisk(n node, old string) {
	dir := c.process(n).DataDir
	c.retire(n, dir)
	if old != "" {
		check(os.Rename(old, dir))
	}
}

func (c *cluster) cloneAddress(n node) string {
	return fmt.Sprint("127.0.0.1:", c.port+clonePorts+int(n))
}

// towardClones returns a command for n that dials the clones in place of their originals.
// Given a disk, it is the command of n's own clone.
func (c *cluster) towardClones(n node, cloned []node, disk string) []string {
	cfg := c.process(n).settings()
	cfg.Admin = ""
	for _, p := range cloned {
		if p != n {
			cfg.route(p, c.cloneAddress(p))
		}
	}
	if disk != "" {
		cfg.DataDir, cfg.Listen = disk, c.cloneAddress(n)
	}
	path := filepath.Join(c.dir, n.String()+"-fork.toml")
	cfg.save(path)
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
		c.retire(n, disks[n])
	}
}
