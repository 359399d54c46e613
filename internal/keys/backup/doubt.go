package backup

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A doubt is a file of its own, so that an operator who has no better source can accept the backup by deleting it.
// Another file with the same random suffix ends it, since a mirror may never delete one.
const doubtPrefix, clearedPrefix = "doubted-", "cleared-"

var errStandings = errors.New("the party's keys/confirmed is damaged, so keys that clients know may pass for unconfirmed; " +
	"run the party with its peers and export without --offline, or else export from another party too")

func (e *export) noteDoubt(own Holding) error {
	checkFreezes := e.in.operator.CheckFreezes
	if checkFreezes == nil {
		return nil
	}
	e.Doubt = checkFreezes()
	if own.Confirmed < uint64(own.Len()) && own.reader.StandingsDamaged() {
		e.Doubt = errors.Join(e.Doubt, errStandings)
	}
	if e.Doubt == nil || len(doubts(e.in.backup)) > 0 {
		return nil
	}
	return e.to.write(doubtPrefix+rand.Text(), nil)
}

func clearanceOf(doubt string) string { return clearedPrefix + strings.TrimPrefix(doubt, doubtPrefix) }

// doubts names those that no export has ended.
func doubts(backup fs.FS) []string {
	names, _ := fs.Glob(backup, doubtPrefix+strings.Repeat("?", len(rand.Text()))) // the pattern is sound
	return slices.DeleteFunc(names, func(name string) bool {
		_, err := fs.Stat(backup, clearanceOf(name))
		return err == nil
	})
}

// Doubted fails if the backup in dir was last exported from a damaged data directory.
func Doubted(dir string) error {
	if len(doubts(os.DirFS(dir))) == 0 {
		return nil
	}
	return fmt.Errorf("the backup was exported from a damaged data directory, and may lack freezes or word that keys are confirmed; export again "+
		"from a sound party, or if there is none, delete %s*, restore with --keys, and repeat the freezes", filepath.Join(dir, doubtPrefix))
}

// EndDoubt is for a backup to which an export has passed every check.
func EndDoubt(dir string) error {
	for _, name := range doubts(os.DirFS(dir)) {
		to, err := openDirectory(dir)
		if err != nil {
			return err
		}
		if err := to.write(clearanceOf(name), nil); err != nil {
			return err
		}
	}
	return nil
}
