package nodes

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/manifest"
)

func init() { command.Register("audit", newAuditFindCmd) }

func newAuditFindCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "find --manifest FILE (EXPORT | DIR)...",
		Short: "Print a row for each signature, or other event, that matches all the flags",
		Long: `Print a row for each signature, or other event, that matches all the flags.

--label and --job ask a gateway what they stand for, and say what it answered. A token
that may only read will do. All else needs only the exports.

In CSV, text that a spreadsheet would take for a formula gets a leading '.

With --events there is a row for each key, and "parties" says who recorded it:

  - create, import: every party of the cell that makes keys, as it stores them
  - export: each dealer, before it deals
  - freeze, thaw: each party that certifies an owner's call, which may then still fail
  - handover: each old party, before it deals to a successor
  - rollback: each party that finds a peer's journal shorter than it was
  - policy: every party, when it learns of a version. That operator's own party adds
    each entry that the version has or drops.

A party with a new or old disk records the policies again. To see the events of the
keys above a child too, give --key PARENT --path PATH.

A row has the time, client, coordinator, signers, key, path, derived address, message
hash and request ID.

Its state is possible if an export is missing, a party crashed, the attempt was given
up, or only some signers admit to a share. "released" lists those that do. A request
that every signer refused has no row.

The command checks every file before it prints. It says what the exports leave out, and
exits with 1 if that could be a signature:

  - gap: A party's chain of exports has a hole that ends after --since.
  - no-export: Two parties of a cell supplied nothing. Every epoch's cells count, and
    any removed cell of which one export is given.
  - uncovered: Two parties of a cell leave out the same time, between --since and
    --until. Their journals were lost after their last exports, or their exports begin
    too late or end too soon. Without those flags, that is over an hour from the others'.
    Or a party has dealt to a successor that the manifest lacks.

It also says what time each cell's exports cover.`,
		Example: `  oncesig audit find --manifest manifest.toml --in payment.bin exports
  oncesig audit find --manifest manifest.toml --address $ADDRESS --since 24h --format csv exports
  oncesig audit find --manifest manifest.toml --job payout-1042 exports
  oncesig audit find --manifest manifest.toml --key $KEY --events exports`,
		Args: cobra.MinimumNArgs(1),
	}
	manifestPath := cmd.Flags().String("manifest", "", "the cluster's manifest `file`")
	without := cmd.Flags().UintSlice("without-cell", nil, "expect no further exports of the cells with these `NUMBERS`, such as an old epoch's")
	cobra.CheckErr(cmd.MarkFlagRequired("manifest"))
	filters, span, names := addQueryFlags(cmd), addSpanFlags(cmd), addNameFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		m, err := manifest.Load(*manifestPath)
		if err != nil {
			return err
		}
		query, filtersErr := filters.read(cmd, client.Curve(m.Binding.Curve()))
		write, err := span.read(&query.Since, &query.Until)
		if query.Limit = span.limit; filtersErr != nil || err != nil {
			return errors.Join(filtersErr, err)
		}
		for _, cell := range *without {
			query.Ended = append(query.Ended, ident.Cell(min(cell, math.MaxUint16)))
		}
		if err := names.resolve(cmd, m, &query); err != nil {
			return err
		}
		found, missing, err := audit.Find(cmd.Context(), m, paths, query)
		if errors.Is(err, rows.ErrTooMany) {
			return span.tooMany()
		}
		if err != nil {
			return err
		}
		table := found.Table()
		if table.Len == 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), "nothing in these exports matches")
		}
		if query.Events && query.Path == "" && (query.Address != nil || query.Key != nil) {
			fmt.Fprintln(cmd.ErrOrStderr(), "this lacks any disabling of a child, and what befell the keys above one; for those, give --key PARENT --path PATH")
		}
		for _, cell := range slices.Sorted(maps.Keys(found.Ends)) {
			span := "after " + found.Ends[cell].Format(time.RFC3339Nano)
			if begins, late := found.Begins[cell]; late {
				span += ", or before " + begins.Format(time.RFC3339Nano)
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "cell %d's exports may lack what happened %s\n", cell, span)
		}
		return cmp.Or(write(table, cmd.OutOrStdout()), reportMissing(cmd.ErrOrStderr(), missing))
	}
	return cmd
}

// queryFlags are a search as it was typed.
type queryFlags struct {
	events                       bool
	key, client, hash, requestID string
	path                         *command.PathFlag
	message                      *command.MessageFlags
}

func addQueryFlags(cmd *cobra.Command) *queryFlags {
	f := &queryFlags{path: command.AddPathFlag(cmd), message: command.AddMessageFlags(cmd)}
	flags := cmd.Flags()
	flags.BoolVar(&f.events, "events", false, "list what happened to keys and policies, in place of signatures")
	flags.StringVar(&f.key, "key", "", "a key's `ID`, which takes in its children, or a derived key's")
	flags.StringVar(&f.client, "client", "", "the client's `ID`, as 'oncesig policy show' prints it")
	flags.StringVar(&f.hash, "message-hash", "", "the message's SHA-256, in `HEX`")
	flags.StringVar(&f.requestID, "request-id", "", "a request `ID`")
	cmd.Flag("path").Usage = "only the child at `PATH`"
	cmd.MarkFlagsMutuallyExclusive("message", "message-hex", "in", "message-hash", "events")
	cmd.MarkFlagsMutuallyExclusive("request-id", "events")
	return f
}

func (f *queryFlags) read(cmd *cobra.Command, on client.Curve) (rows.Query, error) {
	q := rows.Query{Events: f.events, Path: pb.Label(f.path.String())}
	var errs []error
	if f.key != "" {
		q.Key = new(ident.Key)
		errs = append(errs, parseHex(q.Key[:], "key", f.key, "oncesig keys show LABEL"))
	}
	if f.client != "" {
		q.Client = new(ident.Client)
		errs = append(errs, parseHex(q.Client[:], "client", f.client, "oncesig policy show"))
	}
	if f.hash != "" {
		q.MessageHash = new(ident.Digest)
		errs = append(errs, parseHex(q.MessageHash[:], "message-hash", f.hash, "sha256sum"))
	}
	if f.message.Given(cmd) {
		message, err := f.message.Read(cmd, on)
		q.MessageHash = new(ident.Digest(sha256.Sum256(message)))
		errs = append(errs, err)
	}
	if f.requestID != "" {
		id, err := ident.ParseRequestID(strings.TrimRight(f.requestID, "\r\n"))
		q.RequestID = &id
		errs = append(errs, err)
	}
	return q, errors.Join(errs...)
}

func parseHex(into []byte, flag, text, source string) error {
	decoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(decoded) != len(into) {
		return fmt.Errorf("--%s takes the %d hex digits that `%s` prints", flag, 2*len(into), source)
	}
	copy(into, decoded)
	return nil
}
