package results

import (
	"cmp"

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

	gone string // the last file that a write or a read found to be damaged
}

// Err is not nil while the store cannot keep new records. It clears by itself.
func (s *Store) Err() error { return cmp.Or(s.unlisted, s.failing, s.syncErr) }

// Damaged names a file that has lost what was synced to it, as no crash could have.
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
		if s.probing = false; s.idle() {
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
