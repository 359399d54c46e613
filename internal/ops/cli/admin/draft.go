package admin

import (
	"errors"
	"fmt"
	"os"
	"time"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/trust/manifest"
)

// draftWait is how long others may keep a draft locked. Each holds it for one write.
const draftWait = 30 * time.Second

// saveSignatures writes a draft back to its file, with the signatures that others have added there since it was read.
func saveSignatures(m *manifest.Manifest, path string) error {
	unlock, err := lockDraft(path)
	if err != nil {
		return err
	}
	defer unlock()
	now, err := manifest.LoadDraft(path)
	if err != nil {
		return err
	}
	if m.Merge(now) != nil {
		return fmt.Errorf("%s has been replaced by another draft, so nothing is written", path)
	}
	return m.Save(path)
}

// lockDraft locks the file that is at path now. A writer replaces the file, so a lock that was waited for may be on an old one.
func lockDraft(path string) (unlock func(), _ error) {
	for deadline := time.Now().Add(draftWait); time.Now().Before(deadline); {
		lock, err := disk.Lock(path)
		if errors.Is(err, disk.ErrLocked) {
			continue
		}
		if err != nil {
			return func() {}, nil //nolint:nilerr // a share may have no locks, and any other fault shows when the file is read
		}
		locked, _ := lock.Stat()
		if current, err := os.Stat(path); err != nil || os.SameFile(locked, current) {
			return func() { lock.Close() }, nil
		}
		lock.Close()
	}
	return nil, fmt.Errorf("another command is writing %s; try again when it ends", path)
}
