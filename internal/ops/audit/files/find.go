package files

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// The endings of the names in a series of exports.
const (
	LinesSuffix  = ".jsonl"
	PackedSuffix = ".audit.gz"
)

// NamedAsExport reports whether a file's name says that it is an export.
func NamedAsExport(name string) bool {
	return strings.HasSuffix(strings.TrimSuffix(name, ".gz"), LinesSuffix) || strings.HasSuffix(name, PackedSuffix)
}

// unfinished is how an export is named until it is whole.
var unfinished = regexp.MustCompile(`^\..+\.\d+$`)

// Found accounts for everything under some paths: each file is an export, or is said not to be.
type Found struct {
	Exports []string
	Skipped []string // each with its reason
	visited map[string]bool
}

// Find replaces each directory with the exports under it, whatever their names, and follows links.
func Find(paths []string) (*Found, error) {
	f := &Found{visited: map[string]bool{}}
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			f.Exports = append(f.Exports, path)
			continue
		}
		clear(f.visited)
		before := len(f.Exports)
		if err := f.walk(path); err != nil {
			return nil, err
		}
		if len(f.Exports) == before {
			return nil, fmt.Errorf("%s holds no export", path)
		}
	}
	return f, nil
}

func (f *Found) walk(dir string) error {
	target, err := filepath.EvalSymlinks(dir)
	if err != nil || f.visited[target] {
		return err
	}
	f.visited[target] = true
	entries, err := os.ReadDir(dir)
	for i := 0; err == nil && i < len(entries); i++ {
		err = f.visit(filepath.Join(dir, entries[i].Name()))
	}
	return err
}

func (f *Found) visit(path string) error {
	name := filepath.Base(path)
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		f.skip(path, "it is a link that leads nowhere, or has just been moved")
	case err != nil:
		return err
	case info.IsDir():
		return f.walk(path)
	case !info.Mode().IsRegular():
		f.skip(path, "it is not a plain file")
	case NamedAsExport(name):
		f.Exports = append(f.Exports, path)
	default:
		return f.sniff(path, unfinished.MatchString(name))
	}
	return nil
}

// sniff goes by a file's content. One that a running or killed exporter has yet to finish accuses nobody.
func (f *Found) sniff(path string, mayBeUnfinished bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var first []byte
	in, err := Open(file)
	if err == nil {
		first, err = in.Line()
	}
	switch {
	case err != nil && !errors.Is(err, ErrBadExport):
		return fmt.Errorf("%s: %w", path, err)
	case mayBeUnfinished:
		f.skip(path, "it is named as an export that is still being written, or was interrupted")
	case !bytes.HasPrefix(first, []byte(`{"export":`)):
		f.skip(path, "it does not start as an export does")
	default:
		f.Exports = append(f.Exports, path)
	}
	return nil
}

func (f *Found) skip(path, why string) { f.Skipped = append(f.Skipped, path+": "+why) }
