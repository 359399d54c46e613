package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// takeAdminKey loads an admin key, and keeps other commands from it until lock is closed. Two at
// once would each miss what the other signs: a rival revision, or a policy of the same version.
func takeAdminKey(path string) (_ *secret.Admin, lock io.Closer, _ error) {
	admin, err := secret.LoadAdmin(path)
	if err != nil {
		return nil, nil, err
	}
	lock, err = disk.Lock(path)
	if errors.Is(err, disk.ErrLocked) {
		err = fmt.Errorf("another command is using %s; try again when it ends", path)
	}
	return admin, lock, err
}

// ownRecord is what an operator knows without the cluster or a shared folder: its own copy of the
// manifest, the last revision that it signed, and the last successor. They lie beside its admin key.
// Any two sets of t operators overlap, so those who keep to their records cannot complete rivals.
// The parties are no substitute, since they know nothing of a file that is signed and not installed.
type ownRecord struct{ held, signed, successor string }

func recordBeside(adminKey string) ownRecord {
	return ownRecord{held: filepath.Join(filepath.Dir(adminKey), manifestName), signed: adminKey + ".signed", successor: adminKey + ".successor"}
}

const moveAway = "Move that file away only if its draft lacks signatures, and every operator has agreed to give it up"

// vet refuses a draft that does not follow from each of the files that exists. It passes over
// those that the parties' latest revision has superseded, unless that is nil.
func (r ownRecord) vet(draft, latest *manifest.Manifest) error {
	follows := func(earlier *manifest.Manifest) error {
		superseded := latest != nil && (earlier.Cluster() != latest.Cluster() || earlier.Revision <= latest.Revision)
		if superseded || earlier.Edition() == draft.Edition() {
			return nil
		}
		return draft.Revises(earlier)
	}
	held := consult(r.held, manifest.Load, follows)
	if latest != nil && errors.Is(held, manifest.ErrUnsigned) { // it may be this very draft, and the parties' word stands in for it
		held = nil
	}
	switch err := cmp.Or(held, consult(r.signed, manifest.LoadDraft, follows)); {
	case err == nil:
		return nil
	case latest == nil:
		return fmt.Errorf("your own files do not vouch for the draft: %w\nGive the cluster's URL, so that the parties can. %s", err, moveAway)
	default:
		return fmt.Errorf("the draft is a rival of a revision that the parties do not have yet: %w\n"+
			"Install that one first, and have this draft made again. %s", err, moveAway)
	}
}

// vetSuccessor refuses a second successor, unless it follows the first.
func (r ownRecord) vetSuccessor(draft *manifest.Manifest) error {
	return consult(r.successor, manifest.LoadDraft, func(earlier *manifest.Manifest) error {
		if draft.Descends(earlier) || earlier.Descends(draft) {
			return nil
		}
		return fmt.Errorf("you have signed for successor %.8x, and a rival of it would stop clients and could give a label two keys\n"+
			"If its handover cannot end, draft with --unfinished. %s", earlier.Cluster().ID, moveAway)
	})
}

// succeeded reports whether the operator has signed for a successor of an epoch. The record outlasts that epoch's admin key.
func (r ownRecord) succeeded(epoch *manifest.Manifest) bool {
	next, err := manifest.LoadDraft(r.successor)
	return err == nil && next.Predecessor != nil && next.Predecessor.Descends(epoch)
}

// cells is where the operator's own copy of an epoch's manifest has its parties.
func (r ownRecord) cells(epoch *manifest.Manifest) []manifest.Cell {
	if held, err := manifest.Load(r.held); err == nil && held.Cluster() == epoch.Cluster() {
		return held.Cells
	}
	return nil
}

// consult applies a test to a file, if that exists.
func consult(path string, load func(string) (*manifest.Manifest, error), test func(*manifest.Manifest) error) error {
	earlier, err := load(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if err := test(earlier); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// note records a draft before its signature leaves the command, unless the file has a later one.
func note(path string, draft *manifest.Manifest) error {
	if last, err := manifest.LoadDraft(path); err == nil && last.Descends(draft) && (last.Cluster() != draft.Cluster() || last.Revision > draft.Revision) {
		return nil
	}
	if err := draft.Save(path); err != nil {
		return fmt.Errorf("nothing is signed, since it cannot be recorded beside the admin key: %w\n"+
			"If the key is on a read-only medium, make a symbolic link to it in a folder that you keep, and always give that link", err)
	}
	return nil
}
