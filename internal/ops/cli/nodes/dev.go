package nodes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/manifest"
)

func init() { command.Register("", newDevCmd) }

type devFlags struct {
	dir, binding, postgres                string
	port, keys, pool, coordinators, cells int
	approver                              bool
}

func newDevCmd() *cobra.Command {
	var f devFlags
	cmd := &cobra.Command{
		Use:   "dev --dir DIR --port PORT",
		Short: "Run a whole 4-of-7 cluster on this machine",
		Long: `Run seven parties and their coordinators on loopback until signalled.

An existing DIR is reopened with its keys. A node that dies stays down. Once a
signature would succeed, DIR/dev.json has the token and each node's command.
One machine holds every secret, so this is not for real keys.

dev.json goes when this stops. It has the token, the paths of the manifest and the
client secret, the client_id, and lists of the coordinators and parties. Each node has a name, pid,
admin, log and argv. A coordinator also has a url, and a party a data_dir. Run a dead
node's argv to start it again; that process is then yours to stop.

Secrets and policies are in DIR/cluster, and the nodes' configurations are rewritten at
every start. Jobs are in DIR/jobs.db, in the namespace dev. Each party's journal may
take 1 GiB, and its results 4 GiB.`,
		Args:        cobra.NoArgs,
		Annotations: map[string]string{command.Overridable: ""},
		RunE:        func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", "", "`DIR` for secrets, disks and logs")
	flags.IntVar(&f.port, "port", 7400, "the first coordinator's `PORT`; each node takes two from there up")
	flags.IntVar(&f.keys, "keys", 10, "have the keys key-1 to key-`N`")
	flags.IntVar(&f.pool, "pool", config.DefaultPool, "nonces that each party keeps")
	flags.IntVar(&f.coordinators, "coordinators", 0, "number of coordinators (default as before, or 2)")
	flags.IntVar(&f.cells, "cells", 0, "number of cells (default as before, or 1)")
	flags.StringVar(&f.binding, "binding", "", fmt.Sprintf("%v, %v or, for Bitcoin, %v, in a new DIR (default %v)", frost.FROST3, frost.RFC9591, frost.BIP445, manifest.DefaultBinding))
	flags.StringVar(&f.postgres, "postgres", "", "keep jobs in the database at `ADDRESS`, in place of a file in DIR")
	flags.BoolVar(&f.approver, "approver", false, "from now on, sign only with the approval of DIR/cluster/approver.secret")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}

func (f *devFlags) check(cmd *cobra.Command) error {
	const most = 128 // of either on one machine
	switch given := cmd.Flags().Changed; {
	case f.dir == "":
		return errors.New("--dir is empty")
	case f.keys < 0 || f.keys > command.MaxNewKeys:
		return fmt.Errorf("--keys is 0 to %d", command.MaxNewKeys)
	case f.pool < 1:
		return errors.New("--pool must be above zero")
	case given("coordinators") && (f.coordinators < 1 || f.coordinators > most), given("cells") && (f.cells < 1 || f.cells > most):
		return fmt.Errorf("--coordinators and --cells are 1 to %d", most)
	case f.port < 1 || f.port+2*(7*max(f.cells, 1)+max(f.coordinators, 2)) > 1<<16:
		return errors.New("--port must be from 1 up, and leave two ports for each node below 65536")
	}
	return nil
}

// devRetention lets a trial's quota hold 10,000 signatures a second.
const devRetention = time.Hour

func (f *devFlags) run(cmd *cobra.Command) (err error) {
	if err := f.check(cmd); err != nil {
		return err
	}
	port := f.port - 1
	o := dev.Options{Dir: f.dir, Approver: f.approver, Out: cmd.OutOrStdout(), Plan: dev.Plan{
		Cells: f.cells, Coordinators: f.coordinators, Jobs: true, Postgres: f.postgres,
		Address: func() string { port++; return fmt.Sprint("127.0.0.1:", port) },
		Party:   func(_ *dev.Node, cfg *config.Party) { cfg.Pool, cfg.Retention.Duration = f.pool, devRetention },
	}}
	o.MakeKeys = func(ctx context.Context, c *client.Client) ([]client.Key, error) {
		if f.keys == 0 {
			return nil, nil
		}
		labels, err := command.CountLabels("key-", f.keys)
		if err != nil {
			return nil, err
		}
		return command.CreateKeysWithBar(ctx, c, cmd.ErrOrStderr(), client.DefaultGroup, labels)
	}
	if f.binding != "" {
		if o.Plan.Binding, err = frost.ParseBinding(f.binding); err != nil {
			return err
		}
	}
	if o.Binary, err = os.Executable(); err != nil {
		return err
	}
	return dev.Run(cmd.Context(), o)
}
