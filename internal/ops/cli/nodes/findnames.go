package nodes

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/manifest"
)

// nameFlags are the parts of a search that a claim has under other names.
type nameFlags struct {
	address, label, group, job string
	conn                       *command.ConnectFlags
	space                      func() string
}

func addNameFlags(cmd *cobra.Command) *nameFlags {
	f, flags := &nameFlags{conn: command.AddTokenFlags(cmd), space: addJobSpaceFlag(cmd)}, cmd.Flags()
	flags.StringVar(&f.address, "address", "", "the signing key's `ADDRESS` on Solana, Stellar, NEAR, Aptos, Sui or Bitcoin")
	flags.StringVar(&f.label, "label", "", "a key's `LABEL`, which takes in its children")
	flags.StringVar(&f.group, "group", "", "the label's `GROUP`")
	flags.StringVar(&f.job, "job", "", "the `NAME` of a job that was signed")
	cmd.MarkFlagsMutuallyExclusive("label", "key")
	cmd.MarkFlagsMutuallyExclusive("job", "request-id", "events")
	return f
}

// resolve narrows a query. It says what a gateway has answered, since the exports do not vouch for that.
func (f *nameFlags) resolve(cmd *cobra.Command, m *manifest.Manifest, q *rows.Query) (err error) {
	if f.address != "" {
		if q.Address, err = rows.ParseAddress(m.Binding, f.address); err != nil {
			return fmt.Errorf("--address: %w", err)
		}
	}
	if f.group != "" && f.label == "" {
		return errors.New("--group goes with --label")
	}
	if f.label == "" && f.job == "" {
		return nil
	}
	c, err := f.conn.OpenOn(m)
	if err != nil {
		return fmt.Errorf("--label and --job ask a gateway: %w", err)
	}
	defer c.Close()
	if f.label != "" {
		key, err := c.FindKey(cmd.Context(), f.group, f.label)
		if err != nil {
			return fmt.Errorf("--label: %w", err)
		}
		q.Key = new(ident.Key(key.ID))
		fmt.Fprintf(cmd.ErrOrStderr(), "the gateway says that the label is of key %v\n", key.ID)
	}
	if f.job != "" {
		signed, err := c.GatewayJobs(f.space()).LookupUnverified(cmd.Context(), f.job)
		if err != nil {
			return fmt.Errorf("--job: %w; the parties may have signed for it all the same, so search by its message", err)
		}
		id, err := ident.ParseRequestID(string(signed.RequestID))
		if err != nil {
			return fmt.Errorf("--job: the gateway's request ID: %w", err)
		}
		q.RequestID = &id
		fmt.Fprintf(cmd.ErrOrStderr(), "the gateway says that the job was signed under %v\n", id)
	}
	return nil
}
