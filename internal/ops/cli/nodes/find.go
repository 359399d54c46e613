package nodes

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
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
		Example: `  oncesig audit find --manifest manifest.toml --in payment.bin exports
  oncesig audit find --manifest manifest.toml --key $ADDRESS --since 24h --format csv exports
  oncesig audit find --manifest manifest.toml --key $KEY --events exports`,
		Args: cobra.MinimumNArgs(1),
	}
	manifestPath := cmd.Flags().String("manifest", "", "the cluster's manifest `file`")
	format := cmd.Flags().String("format", "table", "table, json or csv")
	cobra.CheckErr(cmd.MarkFlagRequired("manifest"))
	readQuery := addQueryFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		write := rows.Formats[strings.ToLower(*format)]
		if write == nil {
			return errors.New("--format is table, json or csv")
		}
		query, err := readQuery()
		if err != nil {
			return err
		}
		m, err := manifest.Load(*manifestPath)
		if err != nil {
			return err
		}
		found, missing, err := audit.Find(cmd.Context(), m, paths, query)
		if errors.Is(err, rows.ErrTooMany) {
			return fmt.Errorf("more than %d rows match; narrow the search, or raise --limit", query.Limit)
		}
		if err != nil {
			return err
		}
		table := found.Table()
		if table.Len == 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), "nothing in these exports matches")
		}
		return cmp.Or(write(table, cmd.OutOrStdout()), reportMissing(cmd.ErrOrStderr(), missing))
	}
	return cmd
}

func addQueryFlags(cmd *cobra.Command) func() (rows.Query, error) {
	var q rows.Query
	flags := cmd.Flags()
	flags.BoolVar(&q.Events, "events", false, "list what happened to keys and policies, in place of signatures")
	flags.IntVar(&q.Limit, "limit", 1_000_000, "fail if more `rows` match, since each takes memory; 0 for no limit")
	flags.Func("key", "a key's `ID`, which takes in its children, or a derived key's address", func(text string) error {
		key, err := ident.ParseKey(text)
		if err != nil {
			return fmt.Errorf("%w; `oncesig keys show LABEL` prints it", err)
		}
		q.Key = &key
		return nil
	})
	flags.Func("client", "the client's `ID`, as 'oncesig policy show' prints it", func(text string) error {
		q.Client = new(ident.Client)
		return textfile.Hex(text).Into(q.Client[:], "a client's ID")
	})
	flags.Func("message-hash", "the message's SHA-256, in `HEX`", func(text string) error {
		q.MessageHash = new(ident.Digest)
		return textfile.Hex(text).Into(q.MessageHash[:], "a hash")
	})
	flags.Func("request-id", "a request `ID`", func(text string) error {
		id, err := ident.ParseRequestID(strings.TrimRight(text, "\r\n"))
		q.RequestID = &id
		return err
	})
	flags.Func("since", "from this `TIME` on: 2027-01-31, 2027-01-31T14:05:00Z, or 90m for so long ago; UTC unless it has a zone", timeInto(&q.Since))
	flags.Func("until", "before this `TIME`", timeInto(&q.Until))
	path := command.AddPathFlag(cmd)
	cmd.Flag("path").Usage = "only the child at `PATH`"
	message := command.AddMessageFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("message", "in", "message-hash", "events")
	cmd.MarkFlagsMutuallyExclusive("request-id", "events")
	return func() (rows.Query, error) {
		q.Path = pb.Label(path.String())
		if !q.Until.IsZero() && !q.Since.Before(q.Until) {
			return q, errors.New("--until must be later than --since; a date stands for the start of that day")
		}
		if !flags.Changed("message") && !flags.Changed("in") {
			return q, nil
		}
		text, err := message.Read(cmd)
		q.MessageHash = new(ident.Digest(sha256.Sum256(text)))
		return q, err
	}
}

func timeInto(t *time.Time) func(string) error {
	return func(text string) error {
		text = strings.TrimSpace(text)
		if ago, err := time.ParseDuration(text); err == nil {
			*t = time.Now().Add(-ago.Abs())
			return nil
		}
		for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
			if at, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
				*t = at
				return nil
			}
		}
		return errors.New("give a time as 2027-01-31 or 2027-01-31T14:05:00Z, or how long ago, as 90m or 48h")
	}
}
