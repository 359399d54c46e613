package admin

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// A manifest from a shared folder may be an old one, so the commands that build on one
// ask the parties (rule 27). With no URL, a signer asks them at their own addresses, and the
// others refuse. Only a revision's draft may rest on a file, since it has no force until it is signed.

// signer is an operator who is about to sign.
type signer struct {
	admin *secret.Admin
	own   ownRecord
}

// asker returns whom to ask about an epoch.
func (l *operatorLink) asker(epoch *manifest.Manifest) (oncall.Asker, error) {
	if l.signer == nil || l.where.Located() {
		return l.open()
	}
	// A draft may move or remove the cells that are running.
	return oncall.Parties{Epoch: epoch, Admin: l.signer.admin, Cells: slices.Concat(epoch.Cells, l.signer.own.cells(epoch))}, nil
}

// addVisitorLink is [addOperatorLink] for a command that has --manifest and no admin key.
func addVisitorLink(cmd *cobra.Command) *operatorLink {
	l := addOperatorLink(cmd)
	l.visitor = true
	return l
}

// history asks the parties of an epoch what they have seen of its manifest.
func (l *operatorLink) history(epoch *manifest.Manifest) (manifest.History, error) {
	c, err := l.asker(epoch)
	var state *oncall.State
	if err == nil {
		state, err = oncall.Latest(l.cmd.Context(), c, oncall.Question{Epoch: epoch})
	}
	if err != nil {
		return manifest.History{}, fmt.Errorf("the parties could not be asked for their latest manifest: %w\n"+
			"Give --url with a coordinator that is up. If the cluster is out of reach, add --offline", err)
	}
	return state.History, nil
}

// loadLatest is the history of a file's epoch, from the file and, if they can be asked, from the parties.
func loadLatest(l *operatorLink, path string) (manifest.History, error) {
	m, err := manifest.Load(path)
	if err != nil {
		return manifest.History{}, err
	}
	history := manifest.NewHistory(m) // first, since this copy may have more signatures than the parties'
	if l.offline {
		return history, nil
	}
	theirs, err := l.history(m)
	if err != nil {
		return history, err
	}
	for _, revision := range theirs.Revisions() {
		history, _ = history.With(revision)
	}
	if history.Latest() != m {
		fmt.Fprintf(l.cmd.ErrOrStderr(), "note: the file is out of date, so this builds on the parties' revision %d\n", history.Latest().Revision)
	}
	return history, nil
}

// vetHandOver refuses a successor that was built on an old manifest, or would leave keys behind.
func (l *operatorLink) vetHandOver(draft *manifest.Manifest) error {
	if l.offline {
		return nil
	}
	history, err := l.history(draft.Source())
	if err == nil && draft.Unfinished {
		err = l.checkUnfinished(draft.Predecessor)
	}
	if err != nil {
		return err
	}
	return checkBuiltOn(draft, history)
}

// checkUnfinished refuses to pass over an epoch that is whole, and so may have made keys (rule 24).
func (l *operatorLink) checkUnfinished(m *manifest.Manifest) error {
	switch _, err := l.ending(m); {
	case err == nil:
		return fmt.Errorf("the handover to epoch %d has ended, so a successor that passes over it would lack the keys that it has made; draft without --unfinished", m.Epoch())
	case !errors.Is(err, errUnended):
		return err
	}
	return nil
}

// vetRevision refuses a draft that was built on an old manifest, or may retire the last epoch that has every key.
func (l *operatorLink) vetRevision(draft *manifest.Manifest) error {
	if l.offline || !l.where.Located() {
		if err := l.signer.own.vet(draft); err != nil || l.offline {
			return err
		}
	}
	history, err := l.history(draft)
	if err != nil || history.Latest().Edition() == draft.Edition() {
		return err
	}
	if err := draft.Revises(history.InForce()); err != nil {
		return fmt.Errorf("%w, which the parties have; have the draft made again", err)
	}
	return nil
}

// dropped returns a test for the coordinators that an epoch has removed, by its
// history, since the revision that a successor holds of it.
func dropped(held *manifest.Manifest, history manifest.History) func(manifest.Card) bool {
	history, _ = history.With(held)
	now := history.InForce()
	return func(card manifest.Card) bool {
		same := func(other manifest.Card) bool { return other.Fingerprint() == card.Fingerprint() }
		return now.Removes(card.Fingerprint()) || slices.ContainsFunc(held.Coordinators, same) && !slices.ContainsFunc(now.Coordinators, same)
	}
}

// checkBuiltOn refuses a successor that would bring back a coordinator which its source has removed.
func checkBuiltOn(successor *manifest.Manifest, source manifest.History) error {
	if i := slices.IndexFunc(successor.Coordinators, dropped(successor.Source(), source)); i >= 0 {
		return fmt.Errorf("the successor lists %v, which the old parties have removed; draft it again, or once it is signed, revise it", &successor.Coordinators[i])
	}
	return nil
}

// loadPredecessor returns what a successor's draft builds on: the latest signed revision, and what is in force.
func loadPredecessor(l *operatorLink, path string, unfinished bool) (signed *manifest.Manifest, now manifest.Contents, _ error) {
	if !unfinished {
		history, err := loadLatest(l, path)
		if err != nil {
			return nil, now, err
		}
		return history.Latest(), history.InForce().Contents, nil
	}
	m, err := manifest.Load(path)
	if err != nil {
		return nil, now, err
	}
	// No coordinator serves an epoch that never had the keys, so ask the one that has them.
	if now = m.Contents; m.Source() != nil && !l.offline {
		history, err := l.history(m.Source())
		if err == nil {
			err = l.checkUnfinished(m)
		}
		if err != nil {
			return nil, now, err
		}
		now.Coordinators = slices.DeleteFunc(slices.Clone(m.Coordinators), dropped(m.Source(), history))
		now.Removed = slices.Concat(m.Removed, history.InForce().Removed)
	}
	return m, now, nil
}

var errUnended = errors.New("no party shows that the handover to this epoch has ended, so the epoch before may be the last that has every key; " +
	"finish `oncesig succession run`, and install this manifest on the coordinator")

// ending gets from the parties the certificate that the handover to m's epoch has ended.
func (l *operatorLink) ending(m *manifest.Manifest) (string, error) {
	if m.Predecessor == nil {
		return "", errors.New("the first epoch has no predecessor to retire")
	}
	c, err := l.open()
	if err != nil {
		return "", fmt.Errorf("a retirement carries the certificate of the handover's end, which the new parties have: %w", err)
	}
	cluster, err := oncall.Fetch(l.cmd.Context(), c)
	if err != nil {
		return "", err
	}
	for _, cell := range cluster.Cells {
		for _, p := range cell.Parties {
			if m.CheckEnding(string(p.HandoverEnd)) == nil {
				return string(p.HandoverEnd), nil
			}
		}
	}
	return "", errUnended
}
