package nodes

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/jobs/store"
	"keelway.example/oncesig/internal/ops/cli/command"
)

func init() {
	command.Register("", func() *cobra.Command {
		return command.Group("jobs", "List jobs, and make, migrate, prune and recover the store in which gateways keep them")
	})
	command.Register("jobs", newJobsInitCmd)
	command.Register("jobs", newJobsMigrateCmd)
	command.Register("jobs", newJobsPruneCmd)
	command.Register("jobs", newJobsAcceptLossCmd)
}

var errNoJobs = errors.New("the configuration has no [jobs] table")

func newJobsAcceptLossCmd() *cobra.Command {
	var cfg config.Coordinator
	return command.WithConfig(&cfg, &cobra.Command{
		Use:   "accept-loss --config FILE",
		Short: "Go on with a job store that may have lost jobs",
		Long: `Go on with a job store that was restored, promoted or damaged, and may have lost jobs.
A file is rebuilt from the jobs that can still be read, so keep a copy of it first.

A job that was lost is signed again if anyone sends it again. So first stop whatever
could send one, and every other copy of the store. Gateways may run meanwhile.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.Jobs == nil {
				return errNoJobs
			}
			return store.AcceptLoss(cmd.Context(), *cfg.Jobs)
		},
	})
}

func newJobsInitCmd() *cobra.Command {
	var cfg config.Jobs
	cmd := &cobra.Command{
		Use:   "init (--postgres ADDRESS | --file FILE)",
		Short: "Make a job store, and print its identity",
		Long: `Make a job store, and print its identity. Give that to each gateway as jobs.id,
and to nobody else. In PostgreSQL, this takes a user that may create tables.

If the store exists, this changes nothing, and prints the identity that it has.
A new store always has a new identity, so gateways never take it for one that was lost.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&cfg.Postgres, "postgres", "", "the database's `ADDRESS`: a URL, or a list of keyword=value")
	cmd.Flags().StringVar(&cfg.File, "file", "", "the `FILE` of an embedded store, for gateways on one machine")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if (cfg.Postgres == "") == (cfg.File == "") {
			return errors.New("give one of --postgres ADDRESS and --file FILE")
		}
		id, err := store.Create(cmd.Context(), cfg)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), id)
		return err
	}
	return cmd
}

func newJobsMigrateCmd() *cobra.Command {
	var address string
	cmd := &cobra.Command{
		Use:   "migrate --postgres ADDRESS",
		Short: "Bring a job store in PostgreSQL up to date",
		Long: `Bring a job store in PostgreSQL up to date. Run it as the table's owner.

Jobs get retry meanwhile, and gateways of an earlier release cannot use the store afterwards.
It is one transaction, so it is safe to kill and to repeat. A file is migrated by its first job.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return store.Migrate(cmd.Context(), address) },
	}
	cmd.Flags().StringVar(&address, "postgres", "", "the database's `ADDRESS`: a URL, or a list of keyword=value")
	cobra.CheckErr(cmd.MarkFlagRequired("postgres"))
	return cmd
}

func newJobsPruneCmd() *cobra.Command {
	var cfg config.Coordinator
	var namespace, olderThan string
	var forget bool
	cmd := &cobra.Command{
		Use:   "prune --config FILE --namespace NAME --older-than AGE",
		Short: "Reduce a namespace's old jobs to their names",
		Long: `Keep only the names of a namespace's jobs that have not changed for some time, and print
their number. Such a job then gets outcome_unknown. Those of Vault's API are forgotten.
Gateways may run meanwhile. In PostgreSQL, this takes the DELETE privilege.

--forget drops the names too, and a job that is sent again is then signed again.
So choose an age beyond which none of your queues or backups can send one.`,
	}
	cmd.Flags().StringVar(&namespace, "namespace", "", "the `NAME` of the namespace")
	cmd.Flags().StringVar(&olderThan, "older-than", "", "the `AGE`, such as 90d")
	cmd.Flags().BoolVar(&forget, "forget", false, "also drop the names, and those that earlier prunes have left")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("namespace"), cmd.MarkFlagRequired("older-than")))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var age config.Duration
		switch err := age.UnmarshalText([]byte(olderThan)); {
		case err != nil:
			return fmt.Errorf("--older-than: %w", err)
		case age.Duration <= 0:
			return errors.New("--older-than must be above zero")
		case strings.TrimLeft(olderThan, "0123456789.") == "m":
			return errors.New("--older-than: m could be taken for months, and means minutes; give days, as in 180d, or seconds, as in 360s")
		case cfg.Jobs == nil:
			return errNoJobs
		}
		pruned, err := store.Prune(cmd.Context(), *cfg.Jobs, namespace, age.Duration, forget)
		if err != nil {
			return fmt.Errorf("after forgetting %d jobs: %w", pruned, err)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "forgot %d jobs\n", pruned)
		return err
	}
	return command.WithConfig(&cfg, cmd)
}
