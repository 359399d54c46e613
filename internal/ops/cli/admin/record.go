package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"keelway.example/oncesig/internal/trust/manifest"
)

// ownRecord is what an operator knows of the manifest without the cluster or a shared folder:
// its own copy, and the last revision that it signed. Both lie beside its admin key. Any two
// sets of t operators overlap, so those who keep to their records cannot complete rival revisions.
type ownRecord struct{ held, signed string }

func recordBeside(adminKey string) ownRecord {
	return ownRecord{held: filepath.Join(filepath.Dir(adminKey), "manifest.toml"), signed: adminKey + ".signed"}
}

// vet refuses a draft that does not follow from each of the files that exists.
func (r ownRecord) vet(draft *manifest.Manifest) error {
	if err := cmp.Or(follows(draft, r.held, manifest.Load), follows(draft, r.signed, manifest.LoadDraft)); err != nil {
		return fmt.Errorf("your own files do not vouch for the draft: %w\nGive the cluster's URL, so that the parties can. "+
			"If that file is of a draft that was given up, move it away", err)
	}
	return nil
}

// cells is where the operator's own copy of an epoch's manifest has its parties.
func (r ownRecord) cells(epoch *manifest.Manifest) []manifest.Cell {
	if held, err := manifest.Load(r.held); err == nil && held.Cluster() == epoch.Cluster() {
		return held.Cells
	}
	return nil
}

func follows(draft *manifest.Manifest, path string, load func(string) (*manifest.Manifest, error)) error {
	earlier, err := load(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || earlier.Edition() == draft.Edition() {
		return err
	}
	if err := draft.Revises(earlier); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// note records a revision before its signature leaves the command.
func (r ownRecord) note(draft *manifest.Manifest) error {
	if last, err := manifest.LoadDraft(r.signed); err == nil && last.Cluster() == draft.Cluster() && last.Revision > draft.Revision {
		return nil
	}
	if err := draft.Save(r.signed); err != nil {
		return fmt.Errorf("the revision cannot be recorded beside the admin key: %w", err)
	}
	return nil
}
