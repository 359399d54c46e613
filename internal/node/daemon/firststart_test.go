package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/memdisk"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/secret"
)

// cutShort is a disk as a process sees it that ends before its write does.
type cutShort struct{ host.Disk }

func (cutShort) Replace(string, []byte) error { return errors.New("killed") }

func firstStart(t *testing.T) (cfg *config.Party, disk *memdisk.Disk, marked func() bool) {
	cfg, disk = new(config.Party), memdisk.New(time.Now)
	cfg.Secret = filepath.Join(t.TempDir(), "secret")
	return cfg, disk, func() bool {
		_, err := disk.Read(string(store.FirstStart))
		return err == nil
	}
}

func TestAFirstStartThatIsCutShortKeepsItsMark(t *testing.T) {
	cfg, disk, marked := firstStart(t)
	m := fixture.Seeded(1).Manifest
	must(t, secret.MarkFirstStart(cfg.Secret))
	if moveFirstStart(cfg, m, cutShort{disk}) == nil {
		t.Fatal("the party started without its mark")
	}
	must(t, moveFirstStart(cfg, m, disk))
	if _, err := os.Lstat(secret.FirstStartPath(cfg.Secret)); err == nil || !marked() {
		t.Errorf("beside the secret: %v; in the data directory: %v", err, marked())
	}
}

func TestAMarkThatCannotBeRemovedIsNotCopied(t *testing.T) {
	cfg, disk, marked := firstStart(t)
	must(t, os.MkdirAll(filepath.Join(secret.FirstStartPath(cfg.Secret), "not empty"), 0o700)) // which stops root too
	if err := moveFirstStart(cfg, fixture.Seeded(1).Manifest, disk); err == nil || marked() {
		t.Errorf("got %v; in the data directory: %v", err, marked())
	}
}
