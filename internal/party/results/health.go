package results

import (
	"cmp"
	"fmt"

	"keelway.example/oncesig/internal/host"
)

// probeName is a file that is made and deleted, to see whether the directory takes any.
const probeName = Dir + "/probe"

// health is what is wrong with the store's disk.
type health struct {
	unlisted error // the files of earlier runs are unknown
	failing  error // of the last write, or probe
	probing  bool

	unsynced []*part // their sync failed, and they have yet to be rewritten
	syncErr  error

	trouble error
	gone    string // a file that was deleted or replaced while it was being written
}

// Err is not nil while the store cannot keep new records. It clears by itself.
func (s *Store) Err() error { return cmp.Or(s.unlisted, s.failing, s.syncErr) }

// Trouble returns the last failure since it was last called, of those that leave the store able to keep new records.
func (s *Store) Trouble() (err error) {
	err, s.trouble = s.trouble, nil
	return err
}

func (s *Store) troubled(action string, err error) {
	if err != nil {
		s.trouble = fmt.Errorf("it cannot %s stored results: %w", action, err)
	}
}

// Damaged names a file that something else took away while the store was writing it.
func (s *Store) Damaged() string { return s.gone }

// probe finds out whether the disk takes writes, when there are no records to show it.
func (s *Store) probe() {
	if s.probing {
		return
	}
	s.probing = true
	var err error
	s.host.Work(host.IO, func() {
		if err = s.disk.Replace(probeName, []byte{1}); err == nil {
			err = s.disk.Remove(probeName)
		}
	}, func() {
		if s.probing = false; !s.writing && len(s.queue) == 0 {
			s.setFailing(err)
			if err != nil {
				s.pause(failurePause)
			}
		}
	})
}

func (s *Store) setFailing(err error) {
	if err != nil && s.failing == nil {
		s.host.Log().Error("results cannot be written; signing nothing until they can", "error", err)
	} else if err == nil && s.failing != nil {
		s.host.Log().Info("results can be written again")
	}
	s.failing = err
}
