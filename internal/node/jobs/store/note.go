package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"

	"keelway.example/oncesig/internal/trust/mark"
)

// No party witnessed a store under release 0.7.0. Each gateway counted its commits there, and noted the counts in a file.
// A migration turns the store's counts into marks, and a gateway requires those of its note. They have the time zero,
// so any accepted loss excuses them. Release 0.8.0 dropped the counts, so its stores count as accepted at countsDropped.
const countsDropped = 1

// notedWriter takes the name of a gateway, and then the digit of one of its connections.
func notedWriter(name string) mark.Writer {
	sum := sha256.Sum256([]byte(name))
	return mark.Writer(sum[:])
}

// readNote returns no marks if there is no note of that store.
func readNote(path, id string) (marks []mark.Mark, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var store, name string
	var unused uint64
	lines := bytes.NewReader(text)
	if err == nil {
		_, err = fmt.Fscanf(lines, "oncesig job note 1\nstore %s\ngateway %s\nborn %020d\n", &store, &name, &unused)
	}
	for slot := 0; slot < connections && err == nil && store == id; slot++ {
		m := mark.Mark{Writer: notedWriter(name + strconv.Itoa(slot))}
		if _, err = fmt.Fscanf(lines, "accepted %020d commits %020d\n", &unused, &m.Number); m.Number > 0 {
			marks = append(marks, m)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("jobs.note, %s, cannot be read; if the store has lost nothing since release 0.7.0 used it, delete that: %w", path, err)
	}
	return marks, nil
}
