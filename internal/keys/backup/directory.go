package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"keelway.example/oncesig/internal/host/disk"
)

// directory is a backup that is being written. All that goes into it takes the directory's own
// group and permissions, so that operators who share it can read and mend each other's files.
// There is no lock, since each file appears in one step, and two exports write the same transcripts under any one name.
type directory struct {
	path  string
	mode  fs.FileMode
	owner int // or -1, unless root is writing
	group int
}

// openDirectory makes a directory that does not exist, for its user alone.
func openDirectory(path string) (directory, error) {
	for _, name := range []string{transcriptDir, contentsDir} {
		if err := os.MkdirAll(filepath.Join(path, name), 0o700); err != nil {
			return directory{}, err
		}
	}
	if err := syncUpwards(filepath.Join(path, transcriptDir)); err != nil {
		return directory{}, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return directory{}, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	d := directory{path: path, mode: info.Mode() & (fs.ModePerm | fs.ModeSetgid), owner: -1, group: int(stat.Gid)}
	if os.Geteuid() == 0 { // or the directory's owner could not read what root adds
		d.owner = int(stat.Uid)
	}
	d.permit(transcriptDir, d.mode)
	d.permit(contentsDir, d.mode)
	return d, nil
}

// syncDir is a variable so that a test can see what is synced.
var syncDir = disk.SyncDir

// syncUpwards syncs a directory and all those above it, or a power cut could take the whole backup with
// the entry of one. That holds for those that were there already, whose maker may have died before it synced.
func syncUpwards(dir string) error {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if err != nil {
		return err
	}
	for {
		// One that this user may only pass through, or that is read-only, has no entry of this user's making.
		err := syncDir(dir)
		if err != nil && !cannotSync(dir, err) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
			return err
		}
		if dir == filepath.Dir(dir) {
			return nil
		}
		dir = filepath.Dir(dir)
	}
}

// permit ignores failures: the file may be another operator's, or on a share that has no permissions.
func (d directory) permit(name string, mode fs.FileMode) {
	// Another operator could have put a link there, to a file of this one's.
	f, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer f.Close()
	d.permitOpen(f, mode)
}

func (d directory) permitOpen(f *os.File, mode fs.FileMode) {
	_ = f.Chown(d.owner, d.group)
	_ = f.Chmod(mode)
}

// fileMode lets whoever may read the directory read a file. Nobody need write one, since a file is only ever replaced.
func (d directory) fileMode() fs.FileMode { return d.mode&0o044 | 0o600 }

func (d directory) share(name string) { d.permit(name, d.fileMode()) }

// shared reports whether this user can open a file, and it has the mode that share would give it.
func (d directory) shared(name string) bool {
	f, err := os.OpenFile(filepath.Join(d.path, name), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	info, err := f.Stat()
	return err == nil && info.Mode()&0o044 == d.mode&0o044
}

// write replaces a file durably. It gets its owner and mode before its name, so
// that no crash, and no other export, ever finds one that the others cannot read.
func (d directory) write(name string, data []byte) error {
	path := filepath.Join(d.path, name)
	err := disk.WriteFileAs(path, data, func(f *os.File) { d.permitOpen(f, d.fileMode()) })
	if cannotSync(filepath.Dir(path), err) {
		return nil
	}
	return err
}

// cannotSync reports whether err only says that a file system has no way to sync that directory, as fsync(2) allows.
func cannotSync(dir string, err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Path == dir && (errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported))
}
