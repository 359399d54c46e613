package store

import "keelway.example/oncesig/internal/host"

// Mark is an empty file in the data directory that carries an operator's word (rule 32).
// The party removes it once it has served.
type Mark string

// The marks.
const (
	// FirstStart says that the party's epoch is new, and has made no key.
	FirstStart Mark = "first-start"
	// Restored says that a whole backup was restored here.
	Restored Mark = "keys/restored"
)

// SuccessorFile is where a restore leaves the manifest of a successor that its backup names.
const SuccessorFile = "keys/succession/successor"

// Put makes the mark on the disk of a party that has not started. It blocks.
func (m Mark) Put(d host.Disk) error { return d.Replace(string(m), nil) }

func (st *Store) loadMarks() {
	for _, m := range []Mark{FirstStart, Restored} {
		_, err := st.Files.disk.Read(string(m))
		st.marks[m] = err == nil
	}
}

// Marked reports whether the party has a mark.
func (st *Store) Marked(m Mark) bool { return st.marks[m] }

// Unmark removes a mark, if the party has it.
func (st *Store) Unmark(m Mark) {
	if !st.marks[m] {
		return
	}
	st.marks[m] = false
	var err error
	st.UseDisk(func() { err = st.Files.disk.Remove(string(m)) }, func() {
		if err != nil {
			st.host.Log().Warn("cannot remove a mark that has served; the next start will try again", "file", string(m), "err", err)
		}
	})
}
