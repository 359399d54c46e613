package cli

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/testing/harness/trial"
	"keelway.example/oncesig/internal/testing/harness/workload"
	"keelway.example/oncesig/internal/testing/packets"
)

func init() { register(newRunCmd) }

func newRunCmd() *cobra.Command {
	var flags runFlags
	cmd := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Run a workload against real processes on this machine",
		Long: `Run a workload against real processes on this machine.

Each session has its own connection, unless --connections or the limit on open files
makes them share. The report says which it was.

With several cells, a party's name in the workload stands for it in every cell.

With --gateway, the sessions of each gateway share JSON batches, or with --api json make
single calls. Jobs have random names. With jobs, no waiver of one_signature counts, and
the database's CPU is not in cost_v. It stands at the site of c1, and must then ask no password.

For millions of keys, give --reuse, and a later run with any workload makes only the
keys that are lacking. Ten million take 70 GB. Past a million keys, the search for
secrets covers 100,000 of them. Compare --by-label with --gateway ids.

  oncesig-harness run workloads/speed/uniform-keys.json --keys 10000000 --reuse DIR --cold --by-label`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			o, err := flags.options(cmd, args[0])
			if err != nil {
				return err
			}
			r, err := trial.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			return flags.out.write(cmd, r)
		},
	}
	flags.attach(cmd)
	return cmd
}

// runFlags describe a run on this machine.
type runFlags struct {
	given     trial.Options
	factor    scale
	bound     binding
	senders   clients
	out       output
	binary    product
	overrides variation
	path      string
}

func (f *runFlags) attach(cmd *cobra.Command) {
	f.factor.attach(cmd)
	f.bound.attach(cmd)
	f.senders.attach(cmd)
	f.out.attach(cmd)
	f.binary.attach(cmd)
	f.overrides.attach(cmd)
	cmd.Flags().StringVar(&f.path, "path", "", "sign every request at this path, where * is a new number, such as 0/*/tr for bip445")
	cmd.Flags().IntVar(&f.given.Cells, "cells", 1, "cells, each with seven parties and seven coordinators")
	cmd.Flags().IntVar(&f.given.Coordinators, "coordinators", 0, "coordinators in all; a workload's c1 stands for every seventh (default seven for each cell)")
	cmd.Flags().IntVar(&f.given.MachineCores, "machine-cores", 0, "confine each machine's party and coordinator to this many cores, which only the harness shares")
	cmd.Flags().BoolVar(&f.given.Approver, "approver", false, "make every request need a second approver, and carry its approval")
	cmd.Flags().BoolVar(&f.given.HarnessFirst, "harness-first", false, "run the harness ahead of the nodes, so that it sends on time when the cores are full (needs root)")
	cmd.Flags().StringVar((*string)(&f.given.Gateway), "gateway", "", "send JSON through gateways, under request IDs (ids), or as jobs in a file (file) or in the PostgreSQL at this `address`")
	cmd.Flags().StringVar(&f.given.Profiles, "profile", "", "save profiles of a party, a coordinator and the harness in this `directory`")
	cmd.Flags().StringVar(&f.given.Keep, "keep", "", "work in this new `directory`, and leave its disks and logs behind")
	cmd.Flags().StringVar(&f.given.Reuse, "reuse", "", "like --keep, but go on with the keys and disks that an earlier run left in this `directory`")
	cmd.MarkFlagsMutuallyExclusive("keep", "reuse")
	cmd.Flags().BoolVar(&f.given.Cold, "cold", false, "drop the parties' files from the kernel's cache before the load")
	cmd.Flags().BoolVar(&f.given.ColdStart, "cold-start", false, "kill the parties, drop their files from the kernel's cache, and begin the load once they are ready again")
	cmd.MarkFlagsMutuallyExclusive("cold", "cold-start")
	attachByLabel(cmd, &f.given.ByLabel)
}

// options also moves the process into a network of its own, if the workload asks for real packets.
func (f *runFlags) options(cmd *cobra.Command, path string) (trial.Options, error) {
	o := f.given
	var workloadErr, bindingErr, binaryErr error
	o.Workload, workloadErr = f.factor.load(path)
	o.Binding, bindingErr = f.bound.parse()
	o.Binary, binaryErr = f.binary.find()
	if err := errors.Join(workloadErr, bindingErr, binaryErr, f.senders.check(), f.out.check(), within("cells", o.Cells, 1, 16)); err != nil {
		return o, err
	}
	if err := errors.Join(within("coordinators", o.Coordinators, 0, 128), within("machine-cores", o.MachineCores, 0, runtime.NumCPU()/workload.Parties)); err != nil {
		return o, err
	}
	if err := f.overrides.apply(cmd, o.Workload); err != nil {
		return o, err
	}
	for i := range o.Workload.Streams {
		keys := &o.Workload.Streams[i].Keys
		keys.Path = cmp.Or(f.path, keys.Path)
	}
	if o.Workload.NeedsPackets() {
		if err := packets.Isolate(); err != nil {
			return o, fmt.Errorf("cluster.network, or callers at sites: %w", err)
		}
	}
	o.Scale, o.API, o.Connections, o.Progress = float64(f.factor), f.senders.api, f.senders.connections, cmd.ErrOrStderr()
	return o, nil
}
