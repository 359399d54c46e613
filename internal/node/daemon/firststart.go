package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// moveFirstStart moves the mark that pinning left beside the secret into the data directory, if
// the party is of its epoch's first cell. A kill midway leaves both, and the next start repeats the move.
// The party does not start until the first has gone, so that it cannot serve twice.
func moveFirstStart(cfg *config.Party, m *manifest.Manifest, d host.Disk) error {
	mark := secret.FirstStartPath(cfg.Secret)
	if info, _ := os.Lstat(mark); info == nil || !m.Original(cfg.Cell) {
		return nil
	}
	if err := store.FirstStart.Put(d); err != nil {
		return err
	}
	if err := os.Remove(mark); err != nil {
		return fmt.Errorf("%w; if this is the cluster's first start, move that file to %s, and otherwise delete it",
			errors.Join(err, d.Remove(string(store.FirstStart))), filepath.Join(cfg.DataDir, string(store.FirstStart)))
	}
	return nil
}
