package store

import (
	"fmt"
	"testing"

	"github.com/ncruces/go-sqlite3/vfs"

	"keelway.example/oncesig/internal/testing/known"
)

// counting counts the syncs of SQLite's files, and the journals that the library takes for new, whose directories it syncs.
type counting struct {
	vfs.VFSFilename
	syncs, made int
}

func (c *counting) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_JOURNAL != 0 && flags&vfs.OPEN_CREATE != 0 {
		c.made++
	}
	file, flags, err := c.VFSFilename.OpenFilename(name, flags)
	return counted{file, c}, flags, err
}

type counted struct {
	vfs.File
	by *counting
}

func (c counted) Sync(flags vfs.SyncFlag) error {
	c.by.syncs++
	return c.File.Sync(flags)
}

// A job may wait for four commits, which at 20 ms a sync can each have three.
func TestACommitTakesFewSyncs(t *testing.T) {
	r, usual := newRig(t), vfs.Find(journalsVFS).(*journals)
	c := &counting{VFSFilename: usual.VFSFilename}
	vfs.Register(journalsVFS, &journals{VFSFilename: c})
	defer vfs.Register(journalsVFS, usual)
	const commits = 10
	for n := range commits {
		r.add(n, n+1)
	}
	if c.made != 1 {
		t.Errorf("the journal counted as new %d times", c.made)
	}
	var fault error
	if c.syncs > 3*commits {
		fault = fmt.Errorf("%d commits took %d syncs", commits, c.syncs)
	}
	known.Bug(t, "file-store-late-on-slower-disk", fault)
}
