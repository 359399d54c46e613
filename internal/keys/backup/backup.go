// Package backup copies a party's key transcripts to a directory that may be
// stored anywhere, and from which every party can get its own shares back
// (rule 20). A backup holds no nonce, so restoring one cannot cause reuse.
//
// The directory has these, and an export leaves other files alone:
//
//   - transcripts/: A file for each of the first 31 runs of key generation. Later ones go into packs,
//     each with about 2 MiB at most, and no more than a sixteenth of the runs.
//   - contents/: For each pack, a copy of its table of contents
//   - freezes- and a hash: Records of freezes and thaws
//   - doubted- and 26 capitals and digits: An empty file, left by an export from a damaged data directory
//   - cleared- and the same: An empty file, by which a later export has ended that doubt
//   - index: The list of files and of confirmed runs, signed by the party that exported last
//   - index- and 26 capitals and digits: A copy of that, which the next export replaces
//
// Each other file begins with "oncesig backup" and its version, which a pack has after its transcripts. That
// is 1, or 1 to 4 for the index.
package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/spill"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

const transcriptDir = "transcripts"

// MarkName is an empty file in a party's data directory, whose time is that of the last export that was shown to be whole.
const MarkName = "backed-up"

// Reasons why nothing was done.
var (
	ErrNoBackup = errors.New("there is no backup here")
	ErrNoKeys   = errors.New("the party's data directory holds no keys")
)

// Operator is one party, working on a backup.
type Operator struct {
	Manifest *manifest.Manifest
	Secret   *secret.Party
	Cell     ident.Cell
	// Successor is a later epoch that the party has been shown, or nil. A backup keeps
	// it, since a restored party that had forgotten it would make keys again.
	Successor *manifest.Manifest
	// StoredFreezes, if not nil, visits the party's records of freezes. Restore needs AddFreezes if the backup has others.
	StoredFreezes func(visit func(record []byte) error) error
	AddFreezes    func(d host.Disk, records [][]byte) error
	// CheckFreezes is set for an Export for which no running party vouches. It fails if the party may have lost some.
	CheckFreezes func() error
	// AwaitTwin, if not nil, keeps a party that has never run from signing until another cell knows of its own.
	AwaitTwin func(d host.Disk) error

	// Progress, if not nil, is told how far each stage has come. It must be quick, and safe for concurrent use.
	Progress func(doing string, done, total int)
	// Checkpoint, if not empty, is a file by which an interrupted Verify resumes.
	Checkpoint string
	// Thorough makes Export check every signature and share again.
	Thorough bool
}

func (o Operator) progress(doing string, done, total int) {
	if o.Progress != nil {
		o.Progress(doing, done, total)
	}
}

// Load reads a party's manifest and secret, and checks them against each other.
func Load(manifestPath, secretPath string, cell ident.Cell) (Operator, error) {
	return LoadWith(secret.LoadParty, manifestPath, secretPath, cell)
}

// LoadWith is Load with another way to read the secret.
func LoadWith(read func(path string) (*secret.Party, error), manifestPath, secretPath string, cell ident.Cell) (o Operator, err error) {
	if o.Manifest, err = manifest.Load(manifestPath); err != nil {
		return o, err
	}
	if o.Secret, err = read(secretPath); err != nil {
		return o, err
	}
	o.Cell = cell
	o.Manifest, err = o.Secret.EpochIn(o.Manifest)
	return o, err
}

// Report says what a backup holds and what was done with it.
type Report struct {
	Keys        int // in sound transcripts
	Transcripts int // that are sound
	Written     int // transcripts that were added or mended
	// InDoubt counts the labels that have several keys, of which none is known to be confirmed.
	InDoubt int
	// Exporter made the last export, at Exported. Both are zero without a sound index.
	Exporter ident.Party
	Exported time.Time
	// Problems lists the files that are missing or unsound. The rest were still used.
	Problems []error
	// Doubt is the damage that an Export with CheckFreezes found in the party's data directory.
	Doubt error
	// Unended says that the backup is a successor's, and that nothing has the certificate of its handover's end.
	// A party that is restored from it makes no key, and may not sign, until it gets that.
	Unended bool
	// Uninherited counts the keys that were handed over to a successor, and that its backup lacks.
	// It is zero once the last epoch is retired, since nothing can then bring them back.
	Uninherited int

	in     inspector
	files  []*file
	copies spill.Sorter // for each run in each file: its ID, its place and its number of keys
	census *census
	frozen *freezes
	contest
	ending    *ending
	inherited int // keys
	successor []byte
}

// Err says why a cluster that had lost every disk would not come back whole from this backup, or is nil.
func (r *Report) Err() error {
	switch {
	case len(r.Problems) > 0:
		return fmt.Errorf("the backup is not whole (bad or missing files: %d); `backup export` at a party that has every key mends it", len(r.Problems))
	case r.Unended:
		return errors.New("the backup lacks the end of the handover to its epoch, so a party that is restored from it makes no key, and may not sign; " +
			"export again once `oncesig succession run` has ended (docs/operate/backup.md#a-successors-backup)")
	case r.InDoubt > 0:
		return fmt.Errorf("%d labels have two keys each, and the backup does not say which was confirmed; export again from a party that has kept its disk, "+
			"or if every disk was lost, restore with --keys", r.InDoubt)
	}
	return nil
}

// Short is an error if the backup lacks keys that the last epoch handed over, and may still have.
func (r *Report) Short() error {
	if r.Uninherited == 0 {
		return nil
	}
	return fmt.Errorf("the backup lacks %d of the keys that the last epoch handed over; until `oncesig succession run` has brought them again, "+
		"parties that are restored from it sign, but make and list no key (docs/operate/backup.md#a-successors-backup)", r.Uninherited)
}

// Succeeded reports whether the backup says that its epoch has a successor.
func (r *Report) Succeeded() bool { return len(r.successor) > 0 }

// sizeOf refuses what is too large to be a backup's, and what is not a file, since reading that might never end.
func sizeOf(backup fs.FS, name string, most int64) (int64, error) {
	info, err := fs.Stat(backup, name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return 0, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	case err != nil:
		return 0, err
	case info.Size() > most || !info.Mode().IsRegular():
		return 0, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	return info.Size(), nil
}

func (o Operator) readFile(backup fs.FS, name string) (_ []byte, version int, _ error) {
	most := int64(maxPack)
	if strings.HasPrefix(name, indexName) {
		most = maxEnvelope
	}
	if _, err := sizeOf(backup, name, most); err != nil {
		return nil, 0, err
	}
	file, err := fs.ReadFile(backup, name)
	if err != nil {
		return nil, 0, err
	}
	plain, version, err := disclose(o.Secret, name, file)
	if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", name, err)
	}
	return plain, version, nil
}

func (o Operator) writeFile(to directory, name string, plain []byte) error {
	file, err := enclose(o.Manifest, name, versionOf(name), plain)
	if err != nil {
		return err
	}
	return to.write(name, file)
}
