package freezes

import (
	"cmp"
	"math"
	"os"
	"testing"
	"testing/fstest"

	"keelway.example/oncesig/internal/host/memdisk"
)

func (c *cell) intact(n *node) error {
	files, dir := fstest.MapFS{}, c.t.TempDir()
	for _, f := range n.disk.Files() {
		data, _ := n.disk.Read(f.Name)
		files[f.Name] = &fstest.MapFile{Data: data}
	}
	if err := os.CopyFS(dir, files); err != nil {
		c.t.Fatal(err)
	}
	return Intact(dir, n.cfg.Box)
}

func TestAStoppedPartysDamagedLogIsNotIntactUntilItHasCaughtUp(t *testing.T) {
	for name, harm := range map[string]func(d *memdisk.Disk, first int64){
		"a bit of the first record": func(d *memdisk.Disk, _ int64) { d.Corrupt(logName, 800) },
		"a bit of the last":         func(d *memdisk.Disk, first int64) { d.Corrupt(logName, uint64(8*first+800)) },
		"a bit, and the cursors":    func(d *memdisk.Disk, _ int64) { d.Corrupt(logName, 800); _ = d.Remove(cursorsName) },
		"the last record":           func(d *memdisk.Disk, first int64) { d.Truncate(logName, first) },
		"the file":                  func(d *memdisk.Disk, _ int64) { _ = d.Remove(logName) },
		"the end of a write":        func(d *memdisk.Disk, _ int64) { _ = d.Append(logName, []byte("torn"), true) },
	} {
		c := newCell(t)
		c.make(c.freezing(1))
		n := c.nodes[0]
		first := n.log.size
		c.make(c.freezing(2))
		if c.gossip(); c.intact(n) != nil {
			t.Fatal(c.intact(n))
		}
		harm(n.disk, first)
		n = c.restart(0, n.disk)
		if c.run(); c.intact(n) == nil {
			t.Errorf("the loss of %s goes unseen", name)
		}
		if c.gossip(); c.intact(n) != nil {
			t.Errorf("the loss of %s is never mended", name)
		}
	}
}

func TestALogIsIntactOnEitherSideOfACompaction(t *testing.T) {
	c := newCell(t)
	c.make(c.freezing(1))
	for range 3 {
		c.make(c.freezing(2))
		c.make(c.thawing(2))
	}
	c.gossip()
	n := c.nodes[0]
	before, _ := n.disk.Read(logName)
	n.saveAfter = math.MaxInt64
	n.compact()
	c.run()
	after, _ := n.disk.Read(logName)
	if len(after) >= len(before) {
		t.Fatal("the log was not compacted")
	}
	for _, data := range [][]byte{before, after} {
		if err := cmp.Or(n.disk.Replace(logName, data), c.intact(n)); err != nil {
			t.Error(err)
		}
		if n.disk.Truncate(logName, 0); c.intact(n) == nil {
			t.Error("an emptied log passes")
		}
	}
}
