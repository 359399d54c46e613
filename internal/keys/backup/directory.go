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
// There is no lock, since each file appears in one step, and two exports write the same transcripts.
type directory struct {
	path  string
	mode  fs.FileMode
	owner int // or -1, unless root is writing
	group int
}

// openDirectory makes a directory that does not exist, for its user alone.
func openDirectory(path string) (directory, error) {
	if err := os.MkdirAll(filepath.Join(path, transcriptDir), 0o700); err != nil {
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
	return d, nil
}

// permit ignores failures: the file may be another operator's, or on a share that has no permissions.
func (d directory) permit(name string, mode fs.FileMode) {
	path := filepath.Join(d.path, name)
	// Another operator could have put a link there, to a file of this one's.
	if f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); err == nil {
		_, _, _ = f.Chown(d.owner, d.group), f.Chmod(mode), f.Close()
	}
}

// share lets whoever may read the directory read a file. Nobody need write one, since a file is only ever replaced.
func (d directory) share(name string) { d.permit(name, d.mode&0o044|0o600) }

func (d directory) write(name string, data []byte) error {
	path := filepath.Join(d.path, name)
	if err := disk.WriteFile(path, data); err != nil && !cannotSync(filepath.Dir(path), err) {
		return err
	}
	d.share(name)
	return nil
}

// cannotSync reports whether err only says that a file system has no way to sync that directory, as fsync(2) allows.
func cannotSync(dir string, err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Path == dir && (errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported))
}
