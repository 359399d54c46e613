package callers

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/cli/command"
)

func init() { command.Register("", newCancelCmd) }

// The statuses of a cancel that leaves a signature possible. Only never_signed succeeds, so
// that a script which goes on to build another payment does so only when that is safe.
const statusSigned, statusOutcomeUnknown = 3, 4

// statusInDoubt is for any command about a request ID that was in doubt when the timeout came.
const statusInDoubt = 5

// inDoubt gives such a failure its status, and adds what to do.
func inDoubt(err error, nextStep string) error {
	return command.ExitStatus{Err: fmt.Errorf("%w\n%s", err, nextStep), Status: statusInDoubt}
}

func newCancelCmd() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "cancel (--job NAME | REQUEST_ID) --key KEY (--message TEXT | --in FILE)",
		Short: "Stop a job or request ID from being signed, and print what became of it",
		Long: `Stop a job or request ID from ever giving a new signature, and print the outcome.

  never_signed      status 0: no signature exists, and none will
  signed            status 3: it came too late, and the signature follows in base64
  outcome_unknown   status 4: a signature may exist
  withdrawn         status 4: a job was given no signature and will be given none, though one may exist

Status 5 means that the ID is in doubt. The parties in reach have cancelled it, but
cannot say whether it has a signature. Run it again later, or treat the request as signed.

After any other failure the ID may or may not be cancelled, so run it again.`,
	}
	request := addRequestFlags(cmd)
	job := addJobFlags(cmd)
	cmd.Args = job.orRequestID
	cmd.Flags().BoolVar(&asJSON, "json", false, "print job or request ID, outcome and signature as JSON")
	_ = cmd.MarkFlagRequired("key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return request.use(cmd, strings.Join(args, ""), func(c *client.Client, r client.Request) (err error) {
			about := subject{ID: r.ID}
			var end client.Cancellation
			if job.given() {
				about = job.subject()
				end, err = job.at(c).Cancel(cmd.Context(), job.of(r))
			} else {
				end, err = c.Cancel(cmd.Context(), r)
			}
			switch out := cmd.OutOrStdout(); {
			case errors.Is(err, client.ErrInDoubt):
				return inDoubt(err, "It may have been signed. Cancel again later, or treat it as signed")
			case err != nil:
			case asJSON:
				err = json.NewEncoder(out).Encode(struct {
					subject
					Outcome   client.Outcome `json:"outcome"`
					Signature []byte         `json:"signature,omitempty"`
				}{about, end.Outcome, end.Signature})
			case end.Outcome == client.Signed:
				_, err = fmt.Fprintln(out, end.Outcome, base64.StdEncoding.EncodeToString(end.Signature))
			default:
				_, err = fmt.Fprintln(out, end.Outcome)
			}
			switch {
			case err != nil || end.Outcome == client.NeverSigned:
				return err
			case end.Outcome == client.Signed:
				return command.ExitStatus{Err: errors.New("it was already signed"), Status: statusSigned}
			}
			return command.ExitStatus{Err: errors.New("a signature may exist, though no new one will be made"), Status: statusOutcomeUnknown}
		})
	}
	return cmd
}
