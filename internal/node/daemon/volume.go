package daemon

import (
	"fmt"
	"os"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/node/config"
)

// mountsAwaited is set by a supervisor that starts a party only once its volumes are mounted.
const mountsAwaited = "ONCESIG_MOUNTS_AWAITED"

// noteVolume fails if a later start could take the bare mount point for a new disk.
func noteVolume(dir *disk.Dir, cfg *config.Party) error {
	err := dir.NoteVolume(cfg.VolumeNote())
	if err == nil && dir.Parts(cfg.VolumeNote(), cfg.Secret) { // without its secret, it cannot start anyway
		err = fmt.Errorf("%s lies on that volume", cfg.VolumeNote())
	}
	if err == nil || os.Getenv(mountsAwaited) == "1" {
		return nil
	}
	return fmt.Errorf("the party cannot remember the volume of data_dir, so a start before it is mounted would lose data: %w; "+
		"set volume_note to a file that it can write on another disk, or set %s=1 if whatever starts it waits for that mount", err, mountsAwaited)
}
