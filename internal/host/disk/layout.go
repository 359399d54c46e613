package disk

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// maxDepth is how far below its root a party makes directories.
const maxDepth = 2

// Directories lists a data directory and those in it. It follows links, by which an
// operator may have moved any of them to another volume.
func Directories(root string) []string {
	dirs, _ := survey(root, maxDepth)
	return dirs
}

// checkLinks refuses a link that leads nowhere, as to a volume that is not mounted.
func checkLinks(root string) error {
	_, err := survey(root, maxDepth)
	return err
}

func survey(dir string, depth int) (dirs []string, broken error) {
	info, err := os.Stat(dir)
	if target, notLink := os.Readlink(dir); err != nil && notLink == nil {
		return nil, fmt.Errorf("%s is a link to %s, which cannot be reached; is its volume mounted?", dir, target)
	}
	if err != nil || !info.IsDir() {
		return nil, nil
	}
	dirs = []string{dir}
	if depth == 0 {
		return dirs, nil
	}
	entries, _ := os.ReadDir(dir) // what cannot be read fails when it is used
	for _, e := range entries {
		if e.Type()&(fs.ModeDir|fs.ModeSymlink) == 0 || e.Name() == "lost+found" {
			continue
		}
		below, err := survey(filepath.Join(dir, e.Name()), depth-1)
		if dirs = append(dirs, below...); broken == nil {
			broken = err
		}
	}
	return dirs, broken
}
