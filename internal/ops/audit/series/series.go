// Package series keeps a party's exports in files, each of which follows the one before.
package series

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/files"
	"keelway.example/oncesig/internal/trust/manifest"
)

const seriesTime = "20060102T150405.000Z"

// Next is where a directory's next export starts, and where it goes.
type Next struct {
	After *audit.Cursor
	Path  string
	// Unusable says what is wrong with each later export than the one that it follows.
	Unusable []error
}

// NextIn finds the party's last export in dir that can be read, if any, and names the next.
// Names hold the time, so none comes round again when files are moved away, but
// they rise whatever the clock does.
func NextIn(dir string, src audit.Source, m *manifest.Manifest, now time.Time, compress bool) (next Next, err error) {
	if err := makeDir(src, dir); err != nil {
		return next, err
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return next, err
	}
	prefix := fmt.Sprintf("cell%d-party%d-", src.Cell, src.Secret.Number)
	for _, entry := range slices.Backward(entries) {
		rest, ours := strings.CutPrefix(entry.Name(), prefix)
		if !ours || !files.NamedAsExport(rest) {
			continue
		}
		if at, err := time.Parse(seriesTime, rest[:min(len(rest), len(seriesTime))]); err == nil && now.Sub(at) < time.Millisecond {
			now = at.Add(time.Millisecond)
		}
		if next.After != nil {
			continue
		}
		if next.After, err = LoadCursor(filepath.Join(dir, entry.Name()), m); errors.Is(err, audit.ErrOtherCluster) {
			return next, err
		} else if err != nil {
			next.Unusable = append(next.Unusable, err)
		}
	}
	suffix := files.LinesSuffix
	if compress {
		suffix = files.PackedSuffix
	}
	next.Path = filepath.Join(dir, prefix+now.UTC().Format(seriesTime)+suffix)
	return next, nil
}

// makeDir makes a directory and those above it, for the party's user.
func makeDir(src audit.Source, dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(src, filepath.Dir(filepath.Clean(dir))); err != nil {
		return err
	}
	err := os.MkdirAll(dir, 0o700)
	if err == nil && !src.Copy {
		src.Give(dir)
	}
	return err
}

// LoadCursor is audit.ReadCursor of a file.
func LoadCursor(path string, m *manifest.Manifest) (*audit.Cursor, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	after, err := audit.ReadCursor(file, m)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return after, nil
}

// ExportFile never replaces a file: an earlier export may be the only evidence of a rollback. It leaves
// none half written, which would be a finding. The file belongs to its directory's owner, who exports next.
func ExportFile(ctx context.Context, path string, src audit.Source, o audit.Options) (sum audit.Exported, err error) {
	err = textfile.CreateWith(path, func(w io.Writer) (err error) {
		if file, ok := w.(*os.File); ok {
			_ = file.Chown(audit.OwnerOf(filepath.Dir(path)), -1) // only root may, and only root needs to
		}
		sum, err = audit.Export(ctx, w, src, o)
		return err
	})
	return sum, err
}
