package admin

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// policyRecord is the path of a copy of the last change to a policy that an admin key has signed. A change to an older
// working copy would undo every revocation and guard since, as soon as its version passed the parties' (rule 27).
type policyRecord string

func policyRecordOf(cmd *cobra.Command) policyRecord {
	return policyRecord(cmd.Flag("admin-key").Value.String() + ".policy")
}

// vet refuses a working copy that is older than the record, or a rival of it.
func (r policyRecord) vet(m *manifest.Manifest, current *policy.Signed, path string) error {
	last, err := policy.Load(m, current.Party(), string(r))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, policy.ErrForeign): // a succession has put a new key in the old one's place
		return nil
	case err != nil:
		return fmt.Errorf("%w\nThat is the last policy that this key signed. Move it away if you are sure that %s is the latest", err, path)
	case last.Version() < current.Version() || last.Edition() == current.Edition():
		return nil
	}
	return fmt.Errorf("%s has version %d, and is not the last policy that this key signed, so a change to it could undo revocations and approvers\n"+
		"Copy %s, which has version %d, over it. Delete that file only to give up what it changed", path, current.Version(), r, last.Version())
}

// keep does not fail, since a key on a read-only medium must still be able to revoke.
func (r policyRecord) keep(cmd *cobra.Command, signed *policy.Signed) {
	if err := signed.Save(string(r)); err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "note: no copy is kept beside the admin key, so an older working copy may go unnoticed: %v\n", err)
	}
}
