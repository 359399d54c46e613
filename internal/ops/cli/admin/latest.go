package admin

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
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

// parties asks an epoch's parties at their own addresses.
func (s *signer) parties(epoch *manifest.Manifest) oncall.Parties {
	// A draft may move or remove the cells that are running.
	return oncall.Parties{Epoch: epoch, Admin: s.admin, Cells: slices.Concat(epoch.Cells, s.own.cells(epoch))}
}

// addVisitorLink is [addOperatorLink] for a command that has --manifest and no admin key.
func addVisitorLink(cmd *cobra.Command) *operatorLink {
	l := addOperatorLink(cmd)
	l.visitor = true
	return l
}

// state asks the parties of an epoch what they have seen of its manifest. No coordinator serves a
// successor before the handover, and the error is then [client.ErrInvalid], unless a signer can ask.
func (l *operatorLink) state(epoch *manifest.Manifest) (state *oncall.State, err error) {
	ctx, question := l.cmd.Context(), oncall.Question{Epoch: epoch}
	direct := l.signer != nil && !l.where.Located()
	if !direct {
		var c *client.Client
		if c, err = l.open(); err == nil {
			state, err = oncall.Latest(ctx, c, question)
		}
		direct = l.signer != nil && errors.Is(err, client.ErrInvalid)
	}
	if direct {
		state, err = oncall.Latest(ctx, l.signer.parties(epoch), question)
	}
	if err != nil {
		return nil, fmt.Errorf("the parties could not be asked for their latest manifest: %w\n"+
			"Give --url with a coordinator that is up. If the cluster is out of reach, add --offline", err)
	}
	return state, nil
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
	theirs, err := l.state(m)
	if err != nil {
		return history, err
	}
	for _, revision := range theirs.History.Revisions() {
		history, _ = history.With(revision)
	}
	if history.Latest() != m {
		fmt.Fprintf(l.cmd.ErrOrStderr(), "note: the file is out of date, so this builds on the parties' revision %d\n", history.Latest().Revision)
	}
	return history, nil
}

// vetHandOver refuses a successor that has a rival, was built on an old manifest, or would leave keys behind.
func (l *operatorLink) vetHandOver(draft *manifest.Manifest) error {
	if err := l.signer.own.vetSuccessor(draft); err != nil {
		return err
	}
	skipped := draft.Unfinished && l.signer.admin.Check(draft.Predecessor) == nil
	var source *oncall.State
	// An operator of the skipped epoch alone is a stranger to the source's parties.
	if !l.offline && (!skipped || l.where.Located()) {
		var err error
		if source, err = l.state(draft.Source()); err != nil {
			return err
		}
		if err := draft.Upholds(source.History.InForce()); err != nil {
			return err
		}
	}
	switch {
	case skipped:
		if err := l.proveUnfinished(draft.Predecessor, source); err != nil {
			return err
		}
		return l.keepUnfinished(draft.Predecessor)
	case draft.Unfinished && !l.offline && l.where.Located():
		return l.refuseEnded(draft.Predecessor)
	}
	return nil
}

// vetRevision refuses a draft that was built on an old manifest, has a rival, or may retire the last epoch that has every key.
func (l *operatorLink) vetRevision(draft *manifest.Manifest) error {
	for _, earlier := range draft.Signing()[1:] {
		if !slices.ContainsFunc(draft.Coordinators, earlier.Lists) {
			fmt.Fprintf(l.cmd.ErrOrStderr(), "note: this leaves no coordinator that epoch %d lists, so its parties serve the removed ones until you "+
				"install this revision on them too (docs/operate/moving-keys.md#changing-cells-or-coordinators-meanwhile)\n", earlier.Epoch())
		}
	}
	if l.offline || !l.where.Located() {
		if err := l.signer.own.vet(draft, nil); err != nil || l.offline {
			return err
		}
	}
	state, err := l.state(draft)
	if err != nil || state.History.Latest().Edition() == draft.Edition() {
		return err
	}
	now := state.History.InForce()
	if err := draft.Revises(now); err != nil {
		return fmt.Errorf("%w, which the parties have; have the draft made again", err)
	}
	addsCell := slices.ContainsFunc(draft.Cells, func(c manifest.Cell) bool { return now.Cell(c.Number) == nil })
	if state.Any(succeeded) && (addsCell || len(now.Dropped(draft.Coordinators)) > 0) {
		return errors.New("this epoch's handover has begun, and its successor would know nothing of this change; " +
			"end the handover, and revise the successor's manifest instead: a coordinator that is removed there is shut out of both epochs\n" +
			"If the handover cannot end, sign with --offline, and then revise the successor with --predecessor")
	}
	if err := l.signer.own.vet(draft, now); err != nil {
		return err
	}
	return l.vetKeyCells(draft, now, state)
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
		source, err := l.state(m.Source())
		if err == nil {
			err = l.refuseEnded(m)
		}
		if err != nil {
			return nil, now, err
		}
		inForce := source.History.InForce()
		now.Coordinators = slices.DeleteFunc(slices.Clone(m.Coordinators), inForce.RemovedSince(m.Source()))
		now.Removed = slices.Concat(m.Removed, inForce.Removed)
	}
	return m, now, nil
}
