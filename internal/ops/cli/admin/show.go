package admin

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

func newPolicyShowCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Check a policy's signature and print it", Args: cobra.NoArgs}
	manifestPath := manifestFileFlag(cmd)
	path := policyFileFlag(cmd)
	labelled := cmd.Flags().Bool("labels", false, "ask the cluster for the label and group of each disabled key")
	link := &operatorLink{cmd: cmd, where: command.AddURLFlags(cmd)}
	adminKeyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		defer link.close()
		m, err := manifest.Load(*manifestPath)
		if err != nil {
			return err
		}
		s, err := policy.LoadAny(m, *path)
		if err != nil {
			return err
		}
		var labels map[ident.Key]string
		if *labelled {
			labels, err = describeKeys(link, s.Rules().Disabled)
		}
		printPolicy(cmd.OutOrStdout(), s, labels)
		return err
	}
	return cmd
}

// describeKeys asks the cluster what each key is called, since a policy holds only IDs.
func describeKeys(link *operatorLink, keys []ident.Key) (map[ident.Key]string, error) {
	c, err := link.open()
	if err != nil {
		return nil, err
	}
	labels := map[ident.Key]string{}
	for _, id := range keys {
		key, err := c.GetKey(link.cmd.Context(), client.KeyID(id))
		switch {
		case errors.Is(err, client.ErrUnknownKey):
			labels[id] = " is no stored key, so a derived one or a slip"
		case err != nil:
			return labels, fmt.Errorf("the label of %v: %w", id, err)
		default:
			labels[id] = fmt.Sprintf(" %q group=%q", key.Label, key.Group)
		}
	}
	return labels, nil
}

// printPolicy follows each disabled key with its entry in labels, which may be nil.
func printPolicy(w io.Writer, s *policy.Signed, labels map[ident.Key]string) {
	rules := s.Rules()
	fmt.Fprintf(w, "party %d, version %d\n", s.Party(), s.Version())
	if len(rules.Clients) == 0 {
		fmt.Fprintln(w, "no clients: this party signs nothing")
	}
	for _, c := range rules.Clients {
		kind := "client"
		if c.Revoked() {
			kind = "revoked"
		}
		fmt.Fprintf(w, "%-12s %v %q use=%q create=%q\n", kind, c.Key.ID(), c.ListedAs(), c.Use, c.Create)
		printTenancy(w, c.Tenancy)
		for _, a := range c.Approvers {
			fmt.Fprintf(w, "  approver   %v for group %q\n", a.Key.ID(), a.Group)
		}
	}
	for _, key := range rules.Disabled {
		fmt.Fprintf(w, "disabled     %v%s\n", key, labels[key])
	}
	for _, run := range rules.Quarantined {
		fmt.Fprintf(w, "quarantined  %v\n", run)
	}
	for _, x := range rules.Imports {
		fmt.Fprintf(w, "import       %x into group %q\n", x.ID[:], x.Group)
	}
}
