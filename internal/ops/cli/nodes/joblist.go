package nodes

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/ops/cli/command"
)

func init() { command.Register("jobs", newJobsListCmd) }

func newJobsListCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Print a row for each job that has ended, oldest first",
		Long: `Print a row for each job that has ended, oldest first, as the gateways' store has them.

--key takes the jobs of that key itself, or with --path those of that one child. A job
that was signed through Vault's API has no name. One whose key this client may not
use has the outcome denied. The command prints nothing unless it has the whole list.`,
		Example: `  oncesig jobs list --key customers --path 42 --since 2027-01-01 --format csv`,
		Args:    cobra.NoArgs,
	}
	conn, path, span := command.AddConnectFlags(cmd), command.AddPathFlag(cmd), addSpanFlags(cmd)
	cmd.Flag("path").Usage = "only the child at `PATH`"
	key := cmd.Flags().String("key", "", "only the `KEY` with this ID or label, and its children")
	group := cmd.Flags().String("group", "", "the label's `GROUP`")
	space := addJobSpaceFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var filter client.JobFilter
		write, err := span.read(&filter.Since, &filter.Until)
		if err != nil {
			return err
		}
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		if *key != "" {
			found, err := command.FindKey(cmd.Context(), c, *group, *key)
			if err != nil {
				return err
			}
			filter.Key = &found.ID
		} else if *group != "" {
			return errors.New("--group goes with --key")
		}
		if child := path.String(); child != "" {
			filter.Path = &child
		}
		var jobs []client.ListedJob
		for job, err := range c.GatewayJobs(space()).List(cmd.Context(), filter) {
			if err != nil {
				return err
			}
			if jobs = append(jobs, job); span.limit > 0 && len(jobs) > span.limit {
				return span.tooMany()
			}
		}
		if len(jobs) == 0 {
			fmt.Fprintln(cmd.ErrOrStderr(), "no job matches; those of a key's children are listed only with --path, or with no --key")
		}
		return write(jobTable(jobs), cmd.OutOrStdout())
	}
	return cmd
}

func addJobSpaceFlag(cmd *cobra.Command) func() string {
	space := cmd.Flags().String("job-space", "", "use only gateways with this job `SPACE`, without which all must answer, and agree ($ONCESIG_JOB_SPACE)")
	return func() string { return cmp.Or(*space, os.Getenv("ONCESIG_JOB_SPACE")) }
}

func jobTable(jobs []client.ListedJob) rows.Table {
	return rows.Table{
		Columns: []string{"time", "outcome", "job", "key", "path", "request_id", "signature"},
		Len:     len(jobs),
		Row: func(i int) []any {
			j, key := &jobs[i], ""
			if j.Key != (client.KeyID{}) {
				key = j.Key.String()
			}
			return []any{j.Ended.UTC().Format(rows.TimeLayout), string(j.Outcome), j.ID, key, j.Path, string(j.RequestID), append([]byte{}, j.Signature...)}
		},
	}
}
