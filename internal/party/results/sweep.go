package results

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"keelway.example/oncesig/internal/host"
)

// sweep is one job of the sweeper.
type sweep struct {
	removals []string
	note     string
	syncs    []partSync
	rewrites []partSync
	cooled   []cold
	after    []func(error)

	undeleted []string // set by the job
}

// partSync is the details of a part, which are to be made durable.
type partSync struct {
	part  *part
	names []string
	err   error
	gone  string
}

func syncOf(p *part) partSync {
	ps := partSync{part: p}
	for k := range logKind {
		if p.size[k] > 0 {
			ps.names = append(ps.names, p.path(k))
		}
	}
	return ps
}

func (s *Store) startSweep() {
	if s.sweeping {
		return
	}
	w := &sweep{removals: s.strays, after: s.afterSweep, cooled: s.takeCold()}
	s.doomed = slices.DeleteFunc(s.doomed, func(f partFile) bool {
		if f.jobs == 0 {
			w.removals = append(w.removals, f.path(f.kind))
		}
		return f.jobs == 0
	})
	if s.noteDue && s.noted != nil {
		w.note = s.noted.path()
	}
	if s.syncDue || len(w.after) > 0 {
		for _, p := range s.dirty {
			w.syncs, p.dirty = append(w.syncs, syncOf(p)), false
		}
		for _, p := range s.unsynced {
			if p.finished() {
				w.rewrites = append(w.rewrites, syncOf(p))
			}
		}
		s.dirty, s.afterSweep, s.syncDue = nil, nil, false
	}
	if s.strays, s.noteDue = nil, false; len(w.removals)+len(w.note)+len(w.syncs)+len(w.rewrites)+len(w.after)+len(w.cooled) == 0 {
		return
	}
	s.sweeping = true
	s.host.Work(host.IO, func() { w.run(s.disk) }, func() { s.endSweep(w) })
}

func (w *sweep) run(d host.Disk) {
	for _, name := range w.removals {
		if err := d.Remove(name); err != nil {
			w.undeleted = append(w.undeleted, name)
		}
	}
	if w.note != "" {
		_ = d.Append(w.note, nil, true) // without it, results last longer
	}
	for i := range w.syncs {
		ps := &w.syncs[i]
		for _, name := range ps.names {
			if err := d.Append(name, nil, true); err != nil {
				ps.err, w.cooled = err, nil // the kernel's pages may be the only copy
				if errors.Is(err, fs.ErrNotExist) {
					ps.gone = name
				}
			}
		}
	}
	var err error
	for i := range w.rewrites {
		for _, name := range w.rewrites[i].names {
			if err == nil {
				err = rewrite(d, name)
			}
		}
		w.rewrites[i].err = err
	}
	for _, c := range w.cooled {
		d.Uncache(c.name, c.before)
	}
}

// rewrite makes a file durable whose sync has failed. Another sync would succeed
// and write nothing, since Linux counts the pages that it could not write as clean.
func rewrite(d host.Disk, name string) error {
	data, err := d.Read(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.Replace(name, data)
}

func (s *Store) endSweep(w *sweep) {
	s.sweeping = false
	if s.undeleted = append(s.undeleted, w.undeleted...); len(s.undeleted) > 0 {
		s.wake()
	}
	for _, ps := range w.rewrites {
		if s.syncErr = cmp.Or(ps.err, s.syncErr); ps.err == nil {
			s.unsynced = slices.DeleteFunc(s.unsynced, func(p *part) bool { return p == ps.part })
		}
	}
	for _, ps := range w.syncs {
		if ps.err == nil {
			continue
		}
		if s.syncErr == nil {
			s.host.Log().Error("results cannot be synced; signing nothing until they can", "error", ps.err)
		}
		if s.syncErr, s.gone, ps.part.failed = ps.err, cmp.Or(ps.gone, s.gone), true; !slices.Contains(s.unsynced, ps.part) {
			s.unsynced = append(s.unsynced, ps.part)
		}
		s.wake()
	}
	if len(s.unsynced) == 0 {
		s.syncErr = nil
	}
	err := s.syncErr
	s.startSweep()
	for _, done := range w.after {
		done(err)
	}
}
