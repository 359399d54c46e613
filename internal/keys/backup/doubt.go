package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// doubtName is a file of its own, so that an operator who has no better source can accept the backup by deleting it.
const doubtName = "doubted"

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
	if e.Doubt == nil {
		return nil
	}
	return e.to.write(doubtName, nil)
}

// Doubted fails if the backup in dir was last exported from a damaged data directory.
func Doubted(dir string) error {
	name := filepath.Join(dir, doubtName)
	if _, err := os.Lstat(name); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("the backup was exported from a damaged data directory, and may lack freezes or word that keys are confirmed; export again "+
		"from a sound party, or if there is none, delete %s, restore with --keys, and repeat the freezes", name)
}

// EndDoubt is for a backup to which an export has passed every check.
func EndDoubt(dir string) error {
	if err := os.Remove(filepath.Join(dir, doubtName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
