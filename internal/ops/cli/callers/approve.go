package callers

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() { command.Register("", newApproveCmd) }

func newApproveCmd() *cobra.Command {
	var own, manifest, card, key string
	cmd := &cobra.Command{
		Use:   "approve (--job NAME | REQUEST_ID) --card FILE --key KEY_ID (--message TEXT | --in FILE)",
		Short: "Approve another client's job or request, and print the approval in base64",
		Long: `Approve another client's job or request, and print the approval for 'oncesig sign --approval'.

It asks nobody, and judges nothing: read the message first. An approval cannot be withdrawn.`,
		Example: `  oncesig approve --job payout-1042 --client risk.secret --manifest manifest.toml --card payments.card --key "$key" --in payout.bin`,
	}
	job := &jobFlags{}
	cmd.Flags().StringVar(&job.name, "job", "", "the job's `NAME`")
	cmd.Args = job.orRequestID
	input, path := command.AddMessageFlags(cmd), command.AddPathFlag(cmd)
	required := func(value *string, name, usage string) {
		cmd.Flags().StringVar(value, name, "", usage)
		_ = cmd.MarkFlagRequired(name)
	}
	required(&own, "client", "`FILE` with the approver's own client secret")
	required(&manifest, "manifest", "the cluster's manifest `FILE`")
	required(&card, "card", "the card `FILE` of the client that will send it, or the id in that card")
	required(&key, "key", "the key's `ID`; an approver cannot look a label up")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keyID, keyErr := client.ParseKeyID(key)
		identity, identityErr := client.LoadIdentity(manifest, own)
		requester, cardErr := clientID(card)
		if err := errors.Join(keyErr, identityErr, cardErr); err != nil {
			return err
		}
		message, err := input.Read(cmd, identity.Curve())
		if err != nil {
			return err
		}
		approver, err := client.NewApprover(identity, requester)
		if err != nil {
			return err
		}
		r := client.Request{Key: keyID, Path: string(*path), Message: message}
		var approval []byte
		if job.given() {
			approval, err = approver.ApproveJob(job.of(r))
		} else {
			r.ID = client.RequestID(pasted(args[0]))
			approval, err = approver.Approve(r)
		}
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), base64.StdEncoding.EncodeToString(approval))
		return err
	}
	return cmd
}

func clientID(cardOrID string) (string, error) {
	if id, err := hex.DecodeString(cardOrID); err == nil && len(id) == len(ident.Client{}) {
		return cardOrID, nil
	}
	key, err := secret.LoadClientCard(cardOrID)
	return key.ID().String(), err
}
