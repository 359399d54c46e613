// Package callers holds the commands of those who use keys: sign, lookup, cancel, approve, verify and keys.
package callers

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/cli/command"
)

func init() {
	command.Register("", newRequestIDCmd)
	command.Register("", newSignCmd)
	command.Register("", newLookupCmd)
}

func newRequestIDCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "request-id [NAME]",
		Short: "Make a request ID to store with a job",
		Long: `Make a request ID from the current stamp and a name, which is random if not given.

Make it once, store it with the job, and pass it to every try of 'oncesig sign'.
A second run may print another ID for the same name.`,
		Args: cobra.MaximumNArgs(1),
	}
	conn := command.AddConnectFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 1 && strings.TrimSpace(args[0]) == "" {
			return errors.New("the name is empty; leave it out for a random one")
		}
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		id, err := c.NewRequestID(cmd.Context(), pasted(strings.Join(args, "")))
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), id)
		return err
	}
	return cmd
}

// pasted takes a request ID or its name without the line end that a file leaves.
func pasted(text string) string { return strings.TrimRight(text, "\r\n") }

// flagsOnly refuses arguments, which could be a message or a file's name.
func flagsOnly(_ *cobra.Command, args []string) error {
	if len(args) > 0 {
		return fmt.Errorf("%.40q belongs to no flag; give the message with --message TEXT or --in FILE", args[0])
	}
	return nil
}

// resolveKey is command.FindKey, but takes an ID as it is if the cluster cannot say: signing may still work.
func resolveKey(ctx context.Context, c *client.Client, group, arg string) (client.KeyID, error) {
	key, err := command.FindKey(ctx, c, group, arg)
	if errors.Is(err, client.ErrWrongCurve) {
		return key.ID, fmt.Errorf("%w; give --curve or --manifest", err)
	}
	if id, notID := client.ParseKeyID(arg); err != nil && notID == nil && command.PossibleKey(c.Curve(), id) {
		return id, nil
	}
	return key.ID, err
}

// signaturePrinter writes a signature as base64, JSON or a raw file.
type signaturePrinter struct {
	json      bool
	file      string
	noMessage bool // it is not known
}

func addSignaturePrinter(cmd *cobra.Command) *signaturePrinter {
	p := &signaturePrinter{}
	cmd.Flags().BoolVar(&p.json, "json", false, "print job or request ID, key, message and signature as JSON")
	cmd.Flags().StringVar(&p.file, "out", "", "also write the signature's 64 raw bytes to `FILE`")
	return p
}

func (p *signaturePrinter) print(w io.Writer, about subject, r client.Result) (err error) {
	if p.json {
		message := new(base64.StdEncoding.EncodeToString(r.Message))
		if p.noMessage {
			message = nil
		}
		err = json.NewEncoder(w).Encode(struct {
			subject
			Key       client.KeyID `json:"key"`
			Path      string       `json:"path,omitempty"`
			Message   *string      `json:"message,omitempty"`
			Signature []byte       `json:"signature"`
		}{about, r.Key, r.Path, message, r.Signature})
	} else {
		_, err = fmt.Fprintln(w, base64.StdEncoding.EncodeToString(r.Signature))
	}
	if err == nil && p.file != "" {
		err = os.WriteFile(p.file, r.Signature, 0o644)
	}
	return err
}

// requestFlags name a request: its key, path and message.
type requestFlags struct {
	conn       *command.ConnectFlags
	input      *command.MessageFlags
	path       *command.PathFlag
	key, group string
}

func addRequestFlags(cmd *cobra.Command) *requestFlags {
	f := &requestFlags{conn: command.AddConnectFlags(cmd), input: command.AddMessageFlags(cmd), path: command.AddPathFlag(cmd)}
	cmd.Flags().StringVar(&f.key, "key", "", "the key's ID or label")
	cmd.Flags().StringVar(&f.group, "group", client.DefaultGroup, "where to look for a label")
	return f
}

// use connects, and calls do with the request.
func (f *requestFlags) use(cmd *cobra.Command, id string, do func(*client.Client, client.Request) error) (err error) {
	r := client.Request{ID: client.RequestID(pasted(id)), Path: string(*f.path)}
	c, err := f.conn.Open()
	if err != nil {
		return err
	}
	defer c.Close()
	if r.Message, err = f.input.Read(cmd, c.Curve()); err != nil {
		return err
	}
	if r.Key, err = resolveKey(cmd.Context(), c, f.group, f.key); err != nil {
		return err
	}
	return do(c, r)
}

func resultOf(r client.Request, signature []byte) client.Result {
	return client.Result{Key: r.Key, Path: r.Path, Message: r.Message, Signature: signature}
}

func newSignCmd() *cobra.Command {
	var given, approval string
	cmd := &cobra.Command{
		Use:   "sign --key KEY (--message TEXT | --in FILE)",
		Short: "Sign a message, and print the signature in base64",
		Example: `  oncesig sign --key treasury --job payout-1042 --in payout.bin --out payout.sig

  id=$(oncesig request-id payout-1042)   # where no gateway has a job store
  oncesig sign --key treasury --request-id "$id" --in payout.bin --out payout.sig`,
		Args: flagsOnly,
	}
	request, printer := addRequestFlags(cmd), addSignaturePrinter(cmd)
	cmd.Flags().StringVar(&given, "request-id", "", "an `ID` from 'oncesig request-id'; without it a new one is made and shown")
	cmd.Flags().StringVar(&approval, "approval", "", "what the approver gave for this job or request ID, in `BASE64`")
	job := addJobFlags(cmd)
	_ = cmd.MarkFlagRequired("key")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		tags, err := base64.StdEncoding.DecodeString(strings.TrimSpace(approval))
		switch {
		case err != nil:
			return errors.New("--approval must be the approver's tags in base64")
		case job.given() && given != "":
			return errors.New("give --job or --request-id, not both")
		case len(tags) > 0 && given == "" && !job.given():
			return errors.New("an approval is for one job or request ID; give that with --job or --request-id")
		}
		return request.use(cmd, given, func(c *client.Client, r client.Request) (err error) {
			var signature []byte
			r.Approval = tags
			if job.given() {
				signature, err = job.at(c).Sign(cmd.Context(), job.of(r))
				if err != nil {
					return afterJob(err)
				}
				return printer.print(cmd.OutOrStdout(), job.subject(), resultOf(r, signature))
			}
			if r.ID == "" {
				// Each ID is shown before it is sent, so that a lost reply can be asked for again.
				r.ID, signature, err = c.SignFresh(cmd.Context(), r, func(id client.RequestID) {
					fmt.Fprintln(cmd.ErrOrStderr(), "request ID:", id)
				})
			} else {
				signature, err = c.SignRequest(cmd.Context(), r)
			}
			if err != nil {
				return withNextStep(err)
			}
			return printer.print(cmd.OutOrStdout(), subject{ID: r.ID}, resultOf(r, signature))
		})
	}
	return cmd
}

// withNextStep adds what to do about a refusal to sign.
func withNextStep(err error) error {
	switch {
	case errors.Is(err, client.ErrInDoubt):
		return inDoubt(err, "It may have been signed. Try again with the same --request-id for as long as you care to wait. Then run\n"+
			"`oncesig cancel`, and unless that gives the signature, sign the same message under a new ID")
	case errors.Is(err, client.ErrRetry):
		return fmt.Errorf("%w\nIt may have been signed. Try again with the same --request-id", err)
	case errors.Is(err, client.ErrConflict):
		return fmt.Errorf("%w\n`oncesig lookup` shows what this ID signed. Another message needs a new ID", err)
	case errors.Is(err, client.ErrOutcomeUnknown):
		return fmt.Errorf("%w\nSign the same message under a new ID from `oncesig request-id`", err)
	case errors.Is(err, client.ErrCancelled):
		return fmt.Errorf("%w\n`oncesig cancel` says whether it was signed first", err)
	}
	return err
}

// afterLookup adds what to do about a lookup's refusal.
func afterLookup(err error) error {
	switch {
	case errors.Is(err, client.ErrInDoubt):
		return inDoubt(err, "It may have been signed. Ask again later")
	case errors.Is(err, client.ErrMessageNeeded), errors.Is(err, client.ErrMessageDropped):
		return fmt.Errorf("%w\nAsk again with --key, and --message or --in", err)
	}
	return err
}

func newLookupCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lookup (--job NAME | REQUEST_ID) [--key KEY (--message TEXT | --in FILE)]",
		Short: "Print the signature stored for a job or request ID, without signing",
		Long: `Print the signature stored for a job or request ID, without signing.

By ID alone, a threshold of parties must hold it. With the key and the message, one is enough.
By job alone, the signature is not verified, since a gateway keeps no message.

Status 6 means that the job has been begun, and gets no signature until somebody signs it.`,
	}
	request, printer := addRequestFlags(cmd), addSignaturePrinter(cmd)
	job := addJobFlags(cmd)
	cmd.Args = job.orRequestID
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		withMessage := cmd.Flags().Changed("key") || cmd.Flags().Changed("path") || request.input.Given(cmd)
		if job.given() {
			result, err := job.lookUp(cmd, request, withMessage)
			if err != nil {
				return afterJob(err)
			}
			printer.noMessage = !withMessage
			return printer.print(cmd.OutOrStdout(), job.subject(), result)
		}
		if withMessage {
			return request.use(cmd, args[0], func(c *client.Client, r client.Request) error {
				signature, err := c.LookupMessage(cmd.Context(), r)
				if err != nil {
					return afterLookup(err)
				}
				return printer.print(cmd.OutOrStdout(), subject{ID: r.ID}, resultOf(r, signature))
			})
		}
		c, err := request.conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		id := client.RequestID(pasted(args[0]))
		result, err := c.Lookup(cmd.Context(), id)
		if err != nil {
			return afterLookup(err)
		}
		return printer.print(cmd.OutOrStdout(), subject{ID: id}, result)
	}
	return cmd
}
