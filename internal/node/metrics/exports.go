package metrics

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/party/journal"
)

// exportTimes reports when a party's exports last succeeded, by the files that they leave in its data directory.
// A scrape gives what the one before it found, so that a disk that hangs cannot hide the alarms about it.
func exportTimes(dataDir string) func(scrape) {
	var looking sync.Mutex
	var audit, keys atomic.Pointer[float64]
	look := func() {
		if !looking.TryLock() {
			return
		}
		defer looking.Unlock()
		audit.Store(changedAt(filepath.Join(dataDir, journal.MarkName)))
		keys.Store(changedAt(filepath.Join(dataDir, backup.MarkName)))
	}
	go look()
	return func(s scrape) {
		go look()
		if at := audit.Load(); at != nil {
			s.gauge("audit_export_timestamp_seconds", "When the last regular audit export ended, or 0 if none has.", *at)
		}
		if at := keys.Load(); at != nil {
			s.gauge("backup_timestamp_seconds", "When an export last showed a backup to have every key and freeze, or 0 if none has.", *at)
		}
	}
}

func changedAt(path string) *float64 {
	info, err := os.Stat(path)
	if err != nil {
		return new(float64)
	}
	return new(float64(info.ModTime().Unix()))
}
