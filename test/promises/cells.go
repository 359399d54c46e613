package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// cell is seven party processes.
type cell struct {
	number    int
	addresses []string
	parties   []*process
}

// findCells sorts the dev cluster's parties into the cells that its manifest lists.
func (c *cluster) findCells() {
	var manifest struct {
		Cell []struct{ Addresses []string }
	}
	check(toml.Unmarshal(must(os.ReadFile(c.Manifest)), &manifest))
	for i, listed := range manifest.Cell {
		c.cells = append(c.cells, &cell{i, listed.Addresses, c.Parties[i*parties : (i+1)*parties]})
	}
}

// cellDeck stalls, removes, adds and brings back whole cells. There are three between its cards.
func (h *host) cellDeck() (deck []card) {
	for rank, name := range []string{"first", "second", "third"} {
		deck = append(deck,
			card{"stall-" + name, func([]node) {
				from := h.rec.now()
				h.stalled(h.ranked(rank), func() { time.Sleep(hold) })
				h.note(fault{Kind: reshaped, Time: span{from, h.rec.now()}, Drained: true, Stalled: true})
			}},
			card{"return-" + name, func([]node) { h.leaveAndReturn(h.ranked(rank)) }})
	}
	return append(deck, card{"unconfirmed", h.strandKeys}, card{"return-empty", h.returnEmpty}, card{"replace-cells", h.replaceCells})
}

// ranked gives the cells in the order of their numbers. The first makes the keys, and the second confirms them.
func (h *host) ranked(rank int) *cell {
	return slices.SortedFunc(slices.Values(h.cells), func(a, b *cell) int { return cmp.Compare(a.number, b.number) })[rank]
}

// reshaping runs during, in which no service is owed. If it is gentle, no signature may be lost.
func (h *host) reshaping(gentle bool, during func()) {
	from := h.rec.now()
	during()
	h.note(fault{Kind: reshaped, Time: span{from, h.rec.now()}, Drained: gentle})
}

func (h *host) stalled(c *cell, during func()) {
	send(c.parties, syscall.SIGSTOP)
	defer send(c.parties, syscall.SIGCONT)
	during()
}

func (h *host) shut(c *cell, how syscall.Signal) { each(c.parties, func(p *process) { h.end(p, how) }) }

// boot starts parties on a manifest.
func boot(processes []*process, manifest string) {
	for _, p := range processes {
		p.edit(func(s *settings) { s.Manifest = manifest })
		p.spawn(p.Argv)
	}
}

// revise has four operators sign a revision, and installs it. It returns a copy of the one before.
func (h *host) revise(remove, add []*cell) (before string) {
	dir := must(os.MkdirTemp(h.dir, "revision"))
	before, draft := filepath.Join(dir, "before.toml"), filepath.Join(dir, "draft.toml")
	check(copyFile(h.Manifest, before))
	args := []string{"manifest", "revise", "--offline", "--manifest", h.Manifest, "--out", draft}
	for _, c := range remove {
		args = append(args, "--remove-cell", strconv.Itoa(c.number))
	}
	for _, c := range add {
		args = append(args, "--cell", fmt.Sprint(c.number, "=", strings.Join(c.addresses, ",")))
	}
	h.operate(args...)
	for _, n := range allParties()[:threshold] {
		h.operate("manifest", "sign", "--offline", "--manifest", draft, "--admin-key", h.adminKey(n))
	}
	check(os.Rename(draft, h.Manifest))
	time.Sleep(2 * time.Second) // a node takes it up within one
	return before
}

func (h *host) list(cells ...*cell) {
	h.revise(nil, cells)
	for _, c := range cells {
		boot(c.parties, h.Manifest)
	}
}

// stray boots one machine of a removed cell, on the manifest that still lists it, and then all of them.
func (h *host) stray(c *cell, manifest string) {
	boot(c.parties[:1], manifest)
	time.Sleep(recovery)
	boot(c.parties[1:], manifest)
	time.Sleep(recovery)
	h.shut(c, syscall.SIGTERM)
}

func (h *host) leaveAndReturn(c *cell) {
	h.reshaping(true, func() {
		before := h.revise([]*cell{c}, nil)
		h.shut(c, syscall.SIGTERM)
		time.Sleep(recovery)
		h.stray(c, before)
		h.list(c)
	})
}

// strandKeys loses the first cell while it holds keys that the second has not copied, and has their labels made again.
func (h *host) strandKeys([]node) {
	first, second := h.ranked(0), h.ranked(1)
	h.reshaping(true, func() {
		h.shut(second, syscall.SIGTERM)
		h.stalled(h.ranked(2), func() {
			time.Sleep(recovery)
			h.reshaping(false, func() { h.shut(first, syscall.SIGKILL) })
		})
		boot(second.parties, h.Manifest)
		before := h.revise([]*cell{first}, nil)
		time.Sleep(2 * hold)
		h.stray(first, before)
		h.list(first)
	})
}

func (h *host) returnEmpty([]node) {
	c := h.ranked(0)
	h.reshaping(true, func() {
		h.revise([]*cell{c}, nil)
		h.discard(c)
		now := h.rec.now()
		h.list(c)
		h.note(fault{Kind: emptied, Cell: c.number, Time: span{now, now}})
	})
}

// replaceCells leaves one cell, adds two new ones while it stalls, and so has the keys made where they never were.
func (h *host) replaceCells([]node) {
	kept, gone, next := h.ranked(1), []*cell{h.ranked(0), h.ranked(2)}, h.ranked(2).number+1
	h.reshaping(true, func() {
		h.revise(gone, nil)
		for i, c := range gone {
			h.discard(c)
			c.number = next + i
			for _, p := range c.parties {
				p.edit(func(s *settings) { s.Cell = c.number })
			}
		}
		for _, n := range allCoordinators() { // or they would wait a quarter of an hour for the cells that are gone
			h.restart(n)
		}
		h.stalled(kept, func() {
			h.list(gone...)
			time.Sleep(hold)
		})
	})
}

// discard stops a cell, keeps what its audit shows, and empties its disks.
func (h *host) discard(c *cell) {
	h.shut(c, syscall.SIGTERM)
	for _, path := range h.exportCell(c) {
		shares := readShares(path)
		h.rec.edit(func(r *record) {
			r.Shares = append(r.Shares, shares...)
			for _, s := range shares {
				r.Discarded = append(r.Discarded, s.ID)
			}
		})
	}
	for _, p := range c.parties {
		check(os.RemoveAll(p.DataDir))
	}
}

func (c *cluster) exportCell(of *cell) (paths []string) {
	dir := must(os.MkdirTemp(c.dir, "exports"))
	for i, p := range of.parties {
		paths = append(paths, filepath.Join(dir, fmt.Sprint(i, ".jsonl")))
		c.operate("audit", "export", "--config", p.config(), "--out", paths[i])
	}
	return paths
}

// visitCells asks every cell for every confirmed label, through the coordinator whose home it is.
// Where there are several, each also signs with every key.
func (l *load) visitCells() {
	cells := l.cluster.rec.Cells
	each(l.cluster.nearby()[:cells], func(via node) {
		j := &job{load: l, family: fmt.Sprint("cell-", via, "-"), random: rand.New(rand.NewPCG(l.cluster.seed, 1<<57+uint64(via)))}
		for keys := range slices.Chunk(l.keys, 64+len(l.keys)/20) {
			var calls []call
			stamp := j.stamp(via)
			for _, k := range keys {
				calls = append(calls, call{Kind: findCall, Via: via, Labels: []string{k.Label}, FollowUp: true})
				if cells > 1 {
					id := fmt.Sprint(stamp, ".", j.family, k.Label)
					calls = append(calls, call{Kind: signCall, Via: via, Form: byLabel, ID: id, Key: k.ID, Label: k.Label, Message: j.message(), FollowUp: true})
				}
			}
			l.pursue(calls, 16+len(calls)/20)
		}
	})
}

// labelsInEveryCell demands that each cell gave each label's key at the end.
func labelsInEveryCell(h *history, v *verdict) {
	found, signs := map[key]set{}, map[key]set{}
	for _, c := range h.Calls {
		if c.FollowUp && c.Kind == findCall && len(c.Keys) == 1 {
			found[c.Keys[0]] |= setOf(c.Via)
		} else if c.FollowUp && c.Form == byLabel && c.signed() {
			signs[key{c.Key, c.Label}] |= setOf(c.Via)
		}
	}
	for label, s := range h.confirmed {
		k := key{s.id, label}
		v.require(found[k].size() == h.Cells && (h.Cells == 1 || signs[k] == found[k]), "%v: %d of %d cells find it, and %d sign", k, found[k].size(), h.Cells, signs[k].size())
	}
}
