package store

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"keelway.example/oncesig/internal/host"
)

// Mark is an empty file in the data directory that carries an operator's word (rule 32).
type Mark string

// The marks. The party removes the first two once they have served.
const (
	// FirstStart says that the party's epoch is new, and has made no key.
	FirstStart Mark = "first-start"
	// Restored says that a whole backup was restored here.
	Restored Mark = "keys/restored"
	// RestoreUnfinished says that the last restore failed or was cut short. The party has seen signs of keys that it lacks,
	// and peers that call themselves whole may lack them too. Only a restore that succeeds, or the operator, removes it.
	RestoreUnfinished Mark = "keys/restore-unfinished"
	// RestoreUnchecked says that nothing has shown the restored backup to be the latest, so newer labels may seem free.
	RestoreUnchecked Mark = "keys/restore-unchecked"
	// CopiedUnchecked is the party's own note that it has only the word of such a party, perhaps through others, for having every key.
	CopiedUnchecked Mark = RestoreUnchecked + "-copy"
	// Rebuilt is the party's own note that it has copied unconfirmed runs which a disk that it lost may have confirmed.
	Rebuilt Mark = "keys/rebuilt"
	// Refilling is its own note that its runs with no revision are copies, and not all that an older release had.
	Refilling Mark = "keys/refilling"
	// PassedOver says that the operator has signed for a further successor, in place of the party's unfinished epoch.
	PassedOver Mark = "keys/passed-over"
)

// SuccessorFile is where a restore leaves the manifest of a successor that its backup names.
const SuccessorFile = "keys/succession/successor"

// Put makes the mark on the disk of a party that has not started. It blocks.
func (m Mark) Put(d host.Disk) error { return d.Replace(string(m), nil) }

func (st *Store) loadMarks() {
	for _, m := range []Mark{FirstStart, Restored, RestoreUnfinished, RestoreUnchecked, CopiedUnchecked, Rebuilt, Refilling, PassedOver} {
		_, err := st.Files.disk.Read(string(m))
		st.marks[m] = err == nil
	}
	if text, err := st.Files.disk.Read(SuccessorFile); err == nil {
		st.Keep(SuccessorFile, text)
	}
}

// Marked reports whether the party has a mark.
func (st *Store) Marked(m Mark) bool { return st.marks[m] }

// Mark makes a mark, which counts at once, and calls done when it is on disk.
func (st *Store) Mark(m Mark, done func(error)) {
	st.marks[m] = true
	var err error
	st.UseDisk(func() { err = m.Put(st.Files.disk) }, func() { done(err) })
}

// Unmark removes a mark, if the party has it.
func (st *Store) Unmark(m Mark) {
	if !st.marks[m] {
		return
	}
	st.marks[m] = false
	var err error
	st.UseDisk(func() { err = st.Files.disk.Erase(string(m)) }, func() {
		if err != nil {
			st.host.Log().Warn("cannot remove a mark that has served; the next start will try again", "file", string(m), "err", err)
		}
	})
}

// Keep has the store write a small file again whenever the disk has lost it.
func (st *Store) Keep(name string, data []byte) { st.kept[name] = data }

// keptFiles is those, and the marks that hold the party back.
func (st *Store) keptFiles() map[string][]byte {
	files := maps.Clone(st.kept)
	for _, m := range []Mark{RestoreUnfinished, RestoreUnchecked, CopiedUnchecked, Rebuilt, Refilling, PassedOver} {
		if st.marks[m] {
			files[string(m)] = nil
		}
	}
	return files
}

// writeLost blocks.
func writeLost(d host.Disk, files map[string][]byte) (lost []string, failed error) {
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if data, err := d.Read(name); errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.HasPrefix(data, files[name]) {
			lost = append(lost, name)
			failed = errors.Join(failed, d.Replace(name, files[name]))
		}
	}
	return lost, failed
}

func (st *Store) wroteLost(lost []string, err error) {
	if st.keptLost = err != nil; len(lost) > 0 {
		st.host.Log().Warn("files were lost, and are written again", "files", lost, "err", err)
	}
	for _, name := range lost {
		if m := Mark(name); !st.marks[m] && (m == Rebuilt || m == Refilling) { // it has served meanwhile
			st.marks[m] = true
			st.Unmark(m)
		}
	}
}
