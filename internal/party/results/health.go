package results

import (
	"cmp"
	"path"

	"keelway.example/oncesig/internal/host"
)

// probeName is a file that is made and deleted, to see whether the directory takes any.
const probeName = Dir + "/probe"

// health is what is wrong with the store's disk.
type health struct {
	unlisted error // the files of earlier runs are unknown
	failing  error // of the last write of details, or probe
	logErr   error // of the log, or of a file that it writes
	probing  bool

	unsynced []*part // their sync failed, and they have yet to be rewritten
	syncErr  error

	gone string // the last file that a write or a read found to be damaged
}

// Err is not nil while the store cannot keep new records. It clears by itself.
func (s *Store) Err() error { return cmp.Or(s.unlisted, s.failing, s.logErr, s.syncErr) }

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
				s.pause()
			}
		}
	})
}

func (s *Store) setFailing(err error) { s.report(&s.failing, err) }

// report changes one of the reasons why results cannot be written.
func (s *Store) report(reason *error, err error) {
	before := cmp.Or(s.failing, s.logErr)
	*reason = err
	after := cmp.Or(s.failing, s.logErr)
	if before == nil && after != nil {
		s.host.Log().Error("results cannot be written; signing nothing until they can", "error", err)
	} else if before != nil && after == nil {
		s.host.Log().Info("results can be written again")
	}
}

// review takes in a change in the log's health. The log keeps what it was given, and tries again.
func (s *Store) review() {
	s.report(&s.logErr, s.log.Err())
	if s.logErr != nil {
		s.release(s.serials, s.logErr)
		for _, b := range s.queue {
			if b.table.closed {
				b.table.forgetNames()
			}
		}
	}
	s.askForCommit()
}

// overwritten takes note of a file of signatures that the log did not find as it had left it.
func (s *Store) overwritten(name string) {
	id, _, _ := parsePartID(path.Base(name))
	for _, p := range s.allParts() {
		if p.partID == id {
			s.gone = name
			s.damaged(p)
		}
	}
}
