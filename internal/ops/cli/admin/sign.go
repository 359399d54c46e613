package admin

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

func newManifestSignCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "sign", Short: "Add an operator's signature, if its own card is there unchanged", Args: cobra.NoArgs}
	path, adminPath, handOver, link := manifestFileFlag(cmd), adminKeyFlag(cmd), addHandOverFlags(cmd), addOperatorLink(cmd)
	digest := cmd.Flags().String("digest", "", "refuse a draft unless it has this `digest`, as 'manifest show' prints it")
	out := cmd.Flags().String("out", "", "write the signed copy to this new `file`, and leave --manifest as it is")
	newKey := cmd.Flags().String("new-admin-key", "", "with --hand-over-to: also sign as an operator of the successor, with the key in this `file`")
	retire := cmd.Flags().Bool("retire", false, "with --out: draft the revision that retires the epochs before this one, and sign that")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		defer link.close()
		var m *manifest.Manifest
		switch {
		case !*retire:
			m, err = manifest.LoadDraft(*path)
		case *out == "":
			err = errors.New("--retire needs --out")
		default:
			m, err = link.draftRetirement(*path)
		}
		if err != nil {
			return err
		}
		if has := shortDigest(m); *digest != "" && !strings.EqualFold(strings.TrimSpace(*digest), has) {
			return fmt.Errorf("this is not the draft that you confirmed: its digest is %s", has)
		}
		if *newKey != "" {
			if err := signAsHeir(m, *newKey, handOver); err != nil {
				return err
			}
		}
		if err := link.sign(m, *adminPath, handOver); err != nil {
			return err
		}
		if *out != "" {
			return showManifestOnce(cmd, m, publish(m, *out))
		}
		return showManifestOnce(cmd, m, saveSignatures(m, *path))
	}
	return cmd
}

// signAsHeir signs only a first revision, since a later one must be vetted and recorded beside the key.
func signAsHeir(m *manifest.Manifest, adminPath string, handOver *handOverFlags) error {
	if handOver.to == "" || m.Revision != 1 {
		return errors.New("--new-admin-key goes with --hand-over-to, and a successor's first revision")
	}
	admin, err := secret.LoadAdmin(adminPath)
	if err != nil {
		return err
	}
	if err := admin.Check(m); err != nil {
		return fmt.Errorf("%s: %w", adminPath, err)
	}
	return admin.Sign(m)
}

// sign adds an operator's signature to m, vets m, and records it. After an error, m must not be saved.
func (l *operatorLink) sign(m *manifest.Manifest, adminPath string, handOver *handOverFlags) error {
	admin, lock, err := takeAdminKey(adminPath)
	if err != nil {
		return err
	}
	defer lock.Close()
	if admin.Gives(m) || handOver.to != "" {
		err = handOver.sign(m, admin)
	} else {
		err = admin.Sign(m)
	}
	if err != nil {
		return err
	}
	l.signer = &signer{admin, recordBeside(adminPath)}
	switch {
	case m.Retired && m.Revision == 1:
		return errors.New("a successor's first revision cannot retire the epoch that has the keys; have the draft made again")
	case admin.Gives(m):
		if err := l.vetHandOver(m); err != nil {
			return err
		}
		return note(l.signer.own.successor, m)
	case m.Revision == 1:
		return nil
	}
	if err := l.vetRevision(m); err != nil {
		return err
	}
	return note(l.signer.own.signed, m)
}

// draftRetirement builds on the parties' own manifest, so that nobody can slip another change in.
func (l *operatorLink) draftRetirement(path string) (*manifest.Manifest, error) {
	history, err := loadLatest(l, path)
	if err != nil {
		return nil, err
	}
	m := history.InForce()
	if m.Ending != "" {
		return nil, fmt.Errorf("revision %d has retired them already, so go on to `oncesig succession finish`", m.Revision)
	}
	ending, err := l.ending(m)
	if err != nil {
		return nil, err
	}
	return m.Revise(func(c *manifest.Contents) { c.Retired, c.Ending = true, ending })
}
