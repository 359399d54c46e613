package textfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ErrExposed means that others than its owner may use a secret file.
var ErrExposed = errors.New("a secret must be private to its owner")

// publicMode holds under any umask, since a node's user must read what its operator has written. [os.CreateTemp] gives the rest 0600.
const publicMode = 0o644

// unfinished follows the name of a secret that has one while it is written. A killed
// writer leaves that copy behind, so it must not be hidden from whoever shreds the rest.
const unfinished = ".unfinished-"

// Load reads the file at path and parses it. Errors name the path.
func Load[T any](f Format, path string, parse func(text []byte) (T, error)) (T, error) {
	var value T
	text, err := f.read(path)
	if err != nil {
		return value, fmt.Errorf("read the %s: %w", f.Name, err)
	}
	if f.Secret {
		defer clear(text)
	}
	if value, err = parse(text); err == nil && f.Secret {
		// Checked second: a card given in place of a secret should be told so.
		err = checkPrivate(path)
	}
	if err != nil {
		return *new(T), fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// read stops one byte past the limit, which is enough for Decode to refuse.
func (f Format) read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, int64(f.MaxBytes)+1))
}

func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	// An orchestrator mounts a secret read-only and owned by root, for the process to read through its group.
	if mode := info.Mode().Perm(); mode&0o077 != 0 && mode != 0o440 {
		return fmt.Errorf("%w, and this has mode %04o; run chmod 600 on it", ErrExposed, mode)
	}
	return nil
}

// Create durably writes a new file, whole or not at all. If path exists it
// returns [fs.ErrExist].
func (f Format) Create(path string, text []byte) error {
	err := f.write(path, text, link)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w, and a %s is never overwritten; choose another path", path, fs.ErrExist, f.Name)
	}
	return err
}

// Replace durably writes a file. A reader sees the old text or the new.
func (f Format) Replace(path string, text []byte) error {
	// Renaming over a symbolic link would leave the file it names unchanged.
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return f.write(path, text, os.Rename)
}

// CreateWith is [Format.Create] for a private file of any kind and size, which fill writes.
func CreateWith(path string, fill func(io.Writer) error) error {
	return create(path, Format{}, fill)
}

// CreateSecretWith is [CreateWith] for a secret. The file has no name until it is whole, where the file system allows that.
func CreateSecretWith(path string, fill func(io.Writer) error) error {
	return create(path, Format{Secret: true}, fill)
}

func create(path string, f Format, fill func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w, and is never overwritten; choose another path", path, fs.ErrExist)
	}
	if f.Secret {
		if err := createUnnamed(path, fill); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
	}
	return write(path, f, fill, link)
}

// link gives a file a second name that must be new. Where the file system has no
// hard links, as on a FAT stick or some network shares, it checks and then renames.
func link(from, to string) error {
	err := os.Link(from, to)
	if err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	if _, err := os.Lstat(to); err == nil {
		return fs.ErrExist
	}
	return os.Rename(from, to)
}

func (f Format) write(path string, text []byte, publish func(from, to string) error) error {
	return write(path, f, func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	}, publish)
}

func write(path string, f Format, fill func(io.Writer) error, publish func(from, to string) error) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer dir.Close()
	pattern := "." + filepath.Base(path) + ".*"
	if f.Secret {
		pattern = filepath.Base(path) + unfinished + "*"
	}
	temp, err := os.CreateTemp(dir.Name(), pattern)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(temp.Name())
	err = fill(temp)
	if err == nil && f.Public {
		err = temp.Chmod(publicMode)
	}
	if err = errors.Join(err, temp.Sync(), temp.Close()); err == nil {
		err = publish(temp.Name(), path)
	}
	if err == nil && f.Secret {
		err = removeUnfinished(dir, path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return dir.Sync()
}

// Finish does what a writer of a secret may have left undone, if it failed or was killed once the file had its name.
func Finish(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return errors.Join(file.Sync(), removeUnfinished(dir, path), dir.Sync())
}

// removeUnfinished deletes what killed writers left of a file.
func removeUnfinished(dir *os.File, path string) error {
	names, err := dir.Readdirnames(0)
	for _, name := range names {
		if strings.HasPrefix(name, filepath.Base(path)+unfinished) {
			if failed := os.Remove(filepath.Join(dir.Name(), name)); !errors.Is(failed, fs.ErrNotExist) {
				err = errors.Join(err, failed)
			}
		}
	}
	return err
}
