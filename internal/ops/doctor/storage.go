package doctor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/party"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/reserve"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/party/space"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/secret"
)

const (
	// slowSync is a fair part of a request's 250 ms.
	slowSync = 50 * time.Millisecond
	// signatureBytes is what a result takes once its message is dropped.
	signatureBytes = 108
)

func (e *exam) disk(cfg *config.Party) {
	if err := cmp.Or(disk.CheckVolume(cfg.DataDir, cfg.VolumeNote()), disk.CheckMounts(cfg.DataDir, "."), daemon.CheckReserveFits(cfg)); err != nil {
		e.fail("disk", err)
		return
	}
	// Each directory may be a volume of its own. The party makes the first, so try the nearest that exists.
	dirs := disk.Directories(cfg.DataDir)
	if len(dirs) == 0 {
		dir := cfg.DataDir
		for _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist); _, err = os.Stat(dir) {
			dir = filepath.Dir(dir)
		}
		if _, err := timeSync(dir); err != nil {
			e.fail("disk", fmt.Errorf("cannot write in %s: %w", cfg.DataDir, err))
			return
		}
	}
	var slowest time.Duration
	used := map[string]int64{}
	for _, dir := range dirs {
		took, err := timeSync(dir)
		if err != nil {
			e.fail("disk", fmt.Errorf("cannot write in %s: %w", dir, err))
			return
		}
		if used[dir], err = bytesIn(dir); err != nil {
			e.fail("disk", err)
			return
		}
		slowest = max(slowest, took)
	}
	e.room(cfg, used, slowest)
}

// contents refuses a data directory that the party would.
func (e *exam) contents(cfg *config.Party, self *secret.Party) {
	if party.Foreign(os.DirFS(cfg.DataDir), seal.NewBox(self.Sealing(), self.Number, cfg.Cell)) {
		e.add(Fail, "data", fmt.Sprintf("%s was not written by party %d in cell %d with this secret, or is badly damaged", cfg.DataDir, self.Number, cfg.Cell),
			"check data_dir, cell and secret: the party does not start there")
	}
}

// room reports what the disk would let the party keep.
func (e *exam) room(cfg *config.Party, used map[string]int64, took time.Duration) {
	journalDir, resultsDir := filepath.Join(cfg.DataDir, journal.Dir), filepath.Join(cfg.DataDir, results.Dir)
	forJournal, journalErr := disk.VolumeOf(journalDir)
	forResults, resultsErr := disk.VolumeOf(resultsDir)
	reserveDir := filepath.Join(cfg.DataDir, reserve.Dir)
	forReserve, reserveErr := disk.VolumeOf(reserveDir)
	if err := cmp.Or(journalErr, resultsErr, reserveErr); err != nil {
		e.fail("disk", err)
		return
	}
	t, shared := daemon.Tuning(cfg), forJournal.ID == forResults.ID
	budget, quotas := space.Budget(forResults, used[resultsDir]), int64(cfg.ResultsQuota)
	if shared {
		budget, quotas = space.Budget(forResults, used[resultsDir]+used[journalDir]), int64(min(cfg.ResultsQuota, space.NoQuota-1)+cfg.JournalQuota)
	}
	detail := fmt.Sprintf("%s has %s free, a synced write takes %v", cfg.DataDir, size(min(forJournal.Free, forResults.Free)), took.Round(10*time.Microsecond))
	switch {
	case space.NearlyFull(forJournal) || space.NearlyFull(forResults):
		e.add(Fail, "disk", detail, "the party signs nothing with so little: free some space, or some inodes")
	case daemon.ReserveBytes(cfg)-used[reserveDir] > max(space.Spare(forReserve, used[resultsDir]+used[journalDir]), 0):
		e.add(Warn, "disk", fmt.Sprintf("%s, and the pool takes %s", detail, size(daemon.ReserveBytes(cfg))),
			"the party will keep fewer nonces in reserve: free some space, or lower pool")
	case budget < quotas:
		e.add(Warn, "disk", fmt.Sprintf("%s, and the quotas come to %s", detail, size(quotas)),
			"the party will refuse work sooner: use a larger disk, or lower journal_quota and results_quota")
	case took > slowSync:
		e.add(Warn, "disk", detail, "use a faster or less busy disk: signing waits for the two fastest of each lane")
	default:
		e.add(OK, "disk", detail, "")
	}
	signatures := min(budget, t.ResultsQuota) / signatureBytes
	e.add(OK, "room", fmt.Sprintf("results hold about %s signatures, which is %v of up to %s a second",
		humanize.Comma(signatures), t.Retention, humanize.Commaf(float64(int64(float64(signatures)/max(t.Retention.Seconds(), 1))))), "")
}

// retention reports what a running party does keep.
func (e *exam) retention(s status.Storage) {
	length := func(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }
	detail := fmt.Sprintf("at this rate the room holds signatures for %v and messages for %v, of the %v configured",
		length(s.RetentionSeconds), length(s.MessageRetentionSeconds), length(s.RetentionTargetSeconds))
	if s.MessageRetentionSeconds < s.RetentionTargetSeconds {
		e.add(Warn, "retention", detail, "use a larger disk, or raise results_quota")
	} else {
		e.add(OK, "retention", detail, "")
	}
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

func timeSync(dir string) (time.Duration, error) {
	file, err := os.CreateTemp(dir, ".doctor-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	start := time.Now()
	_, err = file.Write(make([]byte, 4096))
	err = cmp.Or(err, file.Sync(), file.Close())
	return time.Since(start), err
}

// bytesIn fails only for what this user may not read and write, such as the files
// of a run as root. A live party deletes as it goes, so other errors mean nothing.
func bytesIn(dir string) (total int64, denied error) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if entry.Name() == "lost+found" {
			continue
		}
		if errors.Is(unix.Access(path, unix.R_OK|unix.W_OK), fs.ErrPermission) {
			return 0, fmt.Errorf("%s: %w", path, fs.ErrPermission)
		}
		if info, err := entry.Info(); err == nil && !entry.IsDir() {
			total += info.Size()
		}
	}
	return total, nil
}
