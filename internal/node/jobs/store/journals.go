package store

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/ncruces/go-sqlite3/vfs"

	"keelway.example/oncesig/internal/host/disk"
)

const journalsVFS = "oncesig"

func init() {
	vfs.Register(journalsVFS, &journals{VFSFilename: vfs.Find("os").(vfs.VFSFilename)}) //nolint:forcetypeassert // it is the library's own
}

// journals saves one of a transaction's five syncs. The library syncs the directory of any journal that it may have made.
type journals struct {
	vfs.VFSFilename
	mu sync.Mutex
	// listed is the last journal whose directory was synced. It is kept open, so that no later file gets its inode.
	listed *os.File
}

// OpenFilename implements vfs.VFSFilename.
func (j *journals) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_JOURNAL != 0 && j.list(name.String()) {
		flags &^= vfs.OPEN_CREATE
	}
	return j.VFSFilename.OpenFilename(name, flags)
}

// list reports whether the journal exists, and will after a power cut. The lock on its file keeps it there.
func (j *journals) list(path string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	found, err := os.Open(path)
	if err != nil {
		return false
	}
	now, _ := found.Stat()
	before, _ := j.listed.Stat()
	if known := os.SameFile(before, now) && j.listed.Name() == path; !known && disk.SyncDir(filepath.Dir(path)) != nil {
		found.Close()
		return false
	}
	j.listed.Close()
	j.listed = found
	return true
}
