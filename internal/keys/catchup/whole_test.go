package catchup

import (
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

// onEmptyDisk is party 1 of a 4-of-7 cluster to which the second revision has added cell 1.
func onEmptyDisk(t *testing.T, cell ident.Cell, founder bool) *Copier {
	cluster := fixture.Seeded(1)
	added := manifest.Cell{Number: 1}
	for p := range cluster.Parties {
		added.Addresses = append(added.Addresses, fmt.Sprint("cell1.invalid:", p+1))
	}
	if err := cluster.SetCells(cluster.Manifest.Cells[0], added); err != nil {
		t.Fatal(err)
	}
	d := memdisk.New(nil)
	if founder {
		if err := store.FirstStart.Put(d); err != nil {
			t.Fatal(err)
		}
	}
	h := hosttest.New(1)
	own := cluster.Parties[0]
	files := store.NewFiles(d, store.NewMember(cluster.Manifest, own), own, cell)
	never := func() bool { return false }
	return New(h, Config{
		Self: ident.Peer{Cell: cell, Party: 1}, Manifest: cluster.Manifest,
		Store: store.Open(h, files, store.LimitsFor(0), store.Events{}, nil),
		Busy:  never, Full: never, Awaiting: never, Succeeded: never, Lacking: func() error { return nil },
	})
}

func (c *Copier) hear(from ident.Peer, state wire.KeyState) {
	state.Revision = c.manifest.Revision
	c.LinkUp(from)
	c.Receive(from, &wire.Catalog{State: &state})
}

func TestHowManyPeersMakeAPartyWhole(t *testing.T) {
	const noNumber = 7
	whole := wire.KeyState{WholeAt: 2, Whole: true}
	for name, x := range map[string]struct {
		cell      ident.Cell
		founder   bool
		wholeTwin bool
		peers     wire.KeyState
		needs     int
	}{
		"empty peers":                          {needs: noNumber},
		"a new epoch":                          {founder: true, peers: wire.KeyState{Founder: true}, needs: 6},
		"only the peers are marked as new":     {peers: wire.KeyState{Founder: true}, needs: noNumber},
		"whole peers":                          {peers: whole, needs: 1},
		"whole peers that have a lock":         {peers: wire.KeyState{WholeAt: 2, Locked: true}, needs: 4},
		"whole peers that will list more":      {peers: wire.KeyState{WholeAt: 2, Rebuilding: true}, needs: noNumber},
		"a whole twin and empty peers":         {wholeTwin: true, needs: noNumber},
		"all have copied their twins":          {wholeTwin: true, peers: wire.KeyState{Refilled: true}, needs: 3},
		"only the peers have copied theirs":    {peers: wire.KeyState{Refilled: true}, needs: noNumber},
		"the second cell and a whole twin":     {cell: 1, wholeTwin: true, needs: 0},
		"the second cell and whole peers":      {cell: 1, peers: whole, needs: 4},
		"the second cell and stale wholeness":  {cell: 1, peers: wire.KeyState{WholeAt: 1}, needs: noNumber},
		"the second cell is all marked as new": {cell: 1, founder: true, peers: wire.KeyState{Founder: true}, needs: noNumber},
	} {
		t.Run(name, func(t *testing.T) {
			c := onEmptyDisk(t, x.cell, x.founder)
			if x.wholeTwin {
				c.hear(ident.Peer{Cell: 1 - x.cell, Party: 1}, whole)
			}
			for heard := range c.cluster.Parties {
				if heard > 0 {
					c.hear(ident.Peer{Cell: x.cell, Party: ident.Party(1 + heard)}, x.peers)
				}
				if c.Whole() != (heard >= x.needs) || c.Whole() != (c.Unfilled() == nil) {
					t.Fatalf("with %d peers, whole is %t: %v", heard, c.Whole(), c.Unfilled())
				}
				if !c.Whole() && (c.Certain() || c.MayMake() == nil) {
					t.Fatalf("with %d peers it is not whole, and would call a key unknown or make one", heard)
				}
			}
		})
	}
}
