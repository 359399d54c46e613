package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// A retirement needs evidence that a handover has ended, and passing over an epoch needs evidence
// that it has not (rules 24 and 31). The lack of one is not the other.

var errUnended = errors.New("no party shows that the handover to this epoch has ended, so the epoch before may be the last that has every key; " +
	"finish `oncesig succession run`, and install this manifest on the coordinator")

// ending gets from the parties the certificate that the handover to m's epoch has ended. It fails if a retirement would undo a revocation.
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
	var certificate string
	var undone error
	for _, epoch := range cluster.Epochs() {
		for _, cell := range epoch.Cells {
			for _, p := range cell.Parties {
				if m.CheckEnding(string(p.HandoverEnd)) == nil {
					certificate, undone = string(p.HandoverEnd), cmp.Or(undone, oncall.KeepsRevocations(&p))
				}
			}
		}
	}
	if certificate == "" {
		return "", errUnended
	}
	return certificate, undone
}

func errEnded(m *manifest.Manifest) error {
	return fmt.Errorf("the handover to epoch %d has ended, so a successor that passes over it would lack the keys that it has made; draft without --unfinished", m.Epoch())
}

// refuseEnded catches the mistake early, where the coordinator can. It proves nothing by passing.
func (l *operatorLink) refuseEnded(m *manifest.Manifest) error {
	switch _, err := l.ending(m); {
	case err == nil:
		return errEnded(m)
	case !errors.Is(err, errUnended):
		return err
	}
	return nil
}

func succeeded(h *policy.Holding) bool { return h.Succeeded }

// proveUnfinished is for an operator of the epoch that would be passed over, t of whom must sign. A handover's
// end takes t old parties and all new ones, so either set can show that it has not come. The source may be nil.
func (l *operatorLink) proveUnfinished(m *manifest.Manifest, source *oncall.State) error {
	if source != nil && !source.Any(succeeded) && source.Makers(func(h *policy.Holding) bool { return !h.Succeeded && !h.Blank }) >= m.Source().Threshold {
		return nil
	}
	awaiting := func(h *policy.Holding) bool { return h.Awaiting && !h.Blank }
	state, err := oncall.Latest(l.cmd.Context(), l.signer.parties(m), oncall.Question{Epoch: m})
	switch {
	case err != nil:
	case state.Any(func(h *policy.Holding) bool { return !h.Awaiting }):
		return errEnded(m)
	case state.Makers(awaiting) >= m.Threshold:
		return nil
	default:
		err = fmt.Errorf("only %d answer in its first cell and have kept their disks", state.Makers(awaiting))
	}
	return fmt.Errorf("epoch %d may have made keys, unless %d of its parties say that its handover never ended: %w\n"+
		"Start each of them that is left, on its own data directory, and sign again", m.Epoch(), m.Threshold, err)
}

// keepUnfinished makes that evidence last. A handover's end and a new key each take every
// party of the epoch, so one that has its operator's word is enough to prevent them.
func (l *operatorLink) keepUnfinished(m *manifest.Manifest) error {
	answers, err := l.signer.parties(m).PassOver(l.cmd.Context())
	switch {
	case err != nil:
		return fmt.Errorf("epoch %d must make no key once it is passed over: %w", m.Epoch(), err)
	case slices.ContainsFunc(answers, func(h *policy.Holding) bool { return !h.Awaiting }):
		return errEnded(m)
	case len(answers) < len(m.Cells):
		fmt.Fprintf(l.cmd.ErrOrStderr(), "note: your party of epoch %d does not answer; see that it never runs again\n", m.Epoch())
	}
	return nil
}
