package callers

import (
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() { command.Register("", newApproveCmd) }

func newApproveCmd() *cobra.Command {
	var own, manifest, card, key string
	cmd := &cobra.Command{
		Use:   "approve REQUEST_ID --card FILE --key KEY_ID (--message TEXT | --in FILE)",
		Short: "Approve another client's request, and print the approval in base64",
		Long: `Approve another client's request, and print the approval for 'oncesig sign --approval'.

It asks nobody, and judges nothing: read the message first. An approval cannot be withdrawn.`,
		Example: `  oncesig approve "$id" --client risk.secret --manifest manifest.toml --card payments.card --key "$key" --in payout.bin`,
		Args:    oneArg("a request ID"),
	}
	input, path := command.AddMessageFlags(cmd), command.AddPathFlag(cmd)
	required := func(value *string, name, usage string) {
		cmd.Flags().StringVar(value, name, "", usage)
		_ = cmd.MarkFlagRequired(name)
	}
	required(&own, "client", "`FILE` with the approver's own client secret")
	required(&manifest, "manifest", "the cluster's manifest `FILE`")
	required(&card, "card", "the card `FILE` of the client that will send the request")
	required(&key, "key", "the key's `ID`; an approver cannot look a label up")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keyID, keyErr := client.ParseKeyID(key)
		message, messageErr := input.Read(cmd)
		identity, identityErr := client.LoadIdentity(manifest, own)
		requester, cardErr := secret.LoadClientCard(card)
		if err := errors.Join(keyErr, messageErr, identityErr, cardErr); err != nil {
			return err
		}
		approver, err := client.NewApprover(identity, requester.ID().String())
		if err != nil {
			return err
		}
		approval, err := approver.Approve(client.Request{ID: client.RequestID(pasted(args[0])), Key: keyID, Path: string(*path), Message: message})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), base64.StdEncoding.EncodeToString(approval))
		return err
	}
	return cmd
}
