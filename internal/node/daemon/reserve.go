package daemon

import (
	"fmt"
	"path/filepath"

	"github.com/dustin/go-humanize"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/party/reserve"
)

// reserveBytes is the disk that each pair of the pool takes: three in four are there, at 128 bytes.
const reserveBytes = 96

// ReserveBytes is the disk that a full pool takes.
func ReserveBytes(cfg *config.Party) int64 { return int64(Tuning(cfg).Pool) * reserveBytes }

// CheckReserveFits refuses a pool that would take most of its volume, whatever is on that now.
func CheckReserveFits(cfg *config.Party) error {
	v, err := disk.VolumeOf(filepath.Join(cfg.DataDir, reserve.Dir))
	if need := ReserveBytes(cfg); err == nil && need > v.Size/4*3 {
		return fmt.Errorf("pool needs %s of disk, and the volume of data_dir has %s in all: lower it, or use a larger one",
			humanize.IBytes(uint64(need)), humanize.IBytes(uint64(v.Size)))
	}
	return err
}
