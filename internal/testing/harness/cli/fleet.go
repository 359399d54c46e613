package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/testing/harness/fleet"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

func init() { register(newPrepareCmd, newTapCmd, newReadyCmd, newAgreeCmd, newDriveCmd, newMergeCmd) }

func newPrepareCmd() *cobra.Command {
	var (
		plan   fleet.Plan
		factor scale
		bound  binding
	)
	cmd := &cobra.Command{
		Use:   "prepare DIR WORKLOAD.json --parties HOST,...",
		Short: "Many machines, step 1: write the secrets and configuration that each gets a copy of",
		Long: `Many machines, step 1: write the secrets and configuration that each gets a copy of.

You make the faults, distance and loss yourself, at the times that the workload
declares. Every machine gets all the secrets, so use this for tests only.

  W=workloads/network/machines-freeze.json
  # Once, with seven hosts for each cell. Then copy fleet/ to every machine.
  oncesig-harness prepare fleet $W --parties s1,s2,s3,s4,s5,s6,s7 --data /var/tmp/oncesig
  # On each host, and again after it loses power:
  oncesig-harness tap fleet --host $HOST --start-nodes &
  # Anywhere. It makes the keys and waits for the pools.
  oncesig-harness ready fleet $W
  # On each of three load machines. All parts start 20 s after the first was launched.
  oncesig-harness drive fleet $W --in 20s --part 1 --of 3 --near s1,s2,s3
  # Anywhere, when all parts have ended:
  oncesig-harness merge fleet $W --report out/freeze.json

A tap is the harness's process on each host, and measures that machine. It also forwards
and reads its coordinators' links, which costs about as much CPU as a coordinator. To
measure speed, give prepare the flag --no-capture; nonce reuse is then not checked. With
that flag, tap --oncesig PATH can also run an older release under the same load.

drive --balancer HOST:PORT sends a JSON load through a balancer, which must serve the
certificate in fleet/cluster. The calls bear the gateways' token, and only the balancer
can move them. To time a fault, run oncesig-harness agree fleet as the parts are
launched. It prints the second at which they will start.

A machine that loses power loses what its tap had read. merge then checks the rest, and
fails unless it is given --allow-lost-captures.

You may repeat ready, drive and merge with other workloads. On many machines the harness
does not check that parties wait for their peers (stale_waits), does not search for
secrets (no_whole_key), and does not play callers that misbehave (pester). A broken
connection is excused, and so is silence within 2 s of a declared fault.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := factor.load(args[1])
			if err != nil {
				return err
			}
			if plan.Binding, err = bound.parse(); err != nil {
				return err
			}
			plan.Pools = &w.Cluster
			last, err := fleet.Prepare(args[0], plan)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, with a folder for each host. It uses ports %d to %d.\n", args[0], plan.Port, last)
			}
			return err
		},
	}
	factor.attach(cmd)
	bound.attach(cmd)
	cmd.Flags().StringSliceVar(&plan.Parties, "parties", nil, "the host of each party: seven for each cell")
	cmd.Flags().StringSliceVar(&plan.Coordinators, "coordinators", nil, "the host of each coordinator (default: one beside each party)")
	cmd.Flags().BoolVar(&plan.NoCapture, "no-capture", false, "keep the taps out of the path, and so leave nonce reuse unchecked")
	cmd.Flags().StringVar(&plan.Jobs.Postgres, "postgres", "", "`address` of the PostgreSQL in which the gateways keep jobs")
	cmd.Flags().StringVar(&plan.Jobs.ID, "jobs-id", "", "that store's identity, which oncesig jobs init printed")
	cmd.MarkFlagsRequiredTogether("postgres", "jobs-id")
	cmd.Flags().IntVar(&plan.Port, "port", 9000, "the first port to use")
	cmd.Flags().StringVar(&plan.Data, "data", "", "absolute `directory` for the parties' data (default: their host's folder)")
	return cmd
}

func newTapCmd() *cobra.Command {
	name, _ := os.Hostname() // without one, the flag is needed
	var start bool
	var binary product
	cmd := &cobra.Command{
		Use:   "tap DIR",
		Short: "Many machines, step 2: measure this host's nodes, and capture its coordinators' links",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			f, err := fleet.Open(args[0])
			if err != nil {
				return err
			}
			var path string
			if start {
				if path, err = binary.find(); err != nil {
					return err
				}
			}
			return f.RunTap(cmd.Context(), name, path, cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringVar(&name, "host", name, "this host, as prepare was told it")
	cmd.Flags().BoolVar(&start, "start-nodes", false, "also run this host's nodes, with their logs beside their configuration")
	binary.attach(cmd)
	return cmd
}

// withFleet opens the directory and the workload that a command's arguments name.
func withFleet(run func(*cobra.Command, *fleet.Fleet, *workload.Workload) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		f, fleetErr := fleet.Open(args[0])
		w, workloadErr := workload.Load(args[1])
		if err := errors.Join(fleetErr, workloadErr); err != nil {
			return err
		}
		return run(cmd, f, w)
	}
}

func newReadyCmd() *cobra.Command {
	return &cobra.Command{
		Use:   "ready DIR WORKLOAD.json",
		Short: "Many machines, step 3: make the keys, and wait until the pools are full",
		Args:  cobra.ExactArgs(2),
		RunE: withFleet(func(cmd *cobra.Command, f *fleet.Fleet, w *workload.Workload) error {
			return f.Ready(cmd.Context(), w, cmd.ErrOrStderr())
		}),
	}
}

func newAgreeCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "agree DIR",
		Short: "Many machines: print when the next load starts, in seconds since 1970, to time a fault by it",
		Args:  cobra.ExactArgs(1),
	}
	in := cmd.Flags().Duration("in", 20*time.Second, "the start to propose, if no part of a load has proposed one")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, err := fleet.Open(args[0])
		if err != nil {
			return err
		}
		start, err := f.Agree(cmd.Context(), *in)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), start.Unix())
		}
		return err
	}
	return cmd
}

func newDriveCmd() *cobra.Command {
	var (
		d             fleet.Drive
		factor        scale
		senders       clients
		part, seconds int
		start         int64
	)
	cmd := &cobra.Command{
		Use:   "drive DIR WORKLOAD.json",
		Short: "Many machines, step 4: send one part of the load",
		Args:  cobra.ExactArgs(2),
		RunE: withFleet(func(cmd *cobra.Command, f *fleet.Fleet, w *workload.Workload) error {
			if err := errors.Join(w.Scale(float64(factor)), senders.check(), within("of", d.Part.Of, 1, 1000), within("part", part, 1, d.Part.Of)); err != nil {
				return err
			}
			if err := shorten(cmd, w, seconds); err != nil {
				return err
			}
			if start != 0 {
				d.Start = time.Unix(start, 0)
			} else if d.Part.Of > 1 && d.In <= 0 {
				return errors.New("give every part --in 20s, or the same --start")
			}
			d.Workload, d.Scale, d.Part.Index, d.API, d.Connections = w, float64(factor), part-1, senders.api, senders.connections
			r, err := f.Drive(cmd.Context(), d)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Part %d of %d: %s\n", part, d.Part.Of, r.Brief())
			}
			return err
		}),
	}
	factor.attach(cmd)
	senders.attach(cmd)
	attachSeconds(cmd, &seconds)
	cmd.Flags().IntVar(&part, "part", 1, "which part this is, from 1")
	cmd.Flags().IntVar(&d.Part.Of, "of", 1, "the number of equal parts")
	cmd.Flags().Int64Var(&start, "start", 0, "time zero, in seconds since 1970 (default for a single part: once it has connected)")
	cmd.Flags().DurationVar(&d.In, "in", 0, "start this long after the first part was launched, such as 20s")
	cmd.MarkFlagsMutuallyExclusive("start", "in")
	cmd.Flags().StringSliceVar(&d.Near, "near", nil, "keep this part's sessions on these hosts' coordinators")
	cmd.Flags().StringVar(&d.Balancer, "balancer", "", "send every call to this `host:port`, with the gateways' token; JSON only")
	cmd.MarkFlagsMutuallyExclusive("near", "balancer")
	attachByLabel(cmd, &d.ByLabel)
	cmd.MarkFlagsMutuallyExclusive("by-label", "balancer")
	cmd.Flags().BoolVar(&d.Jobs, "jobs", false, "send jobs, in JSON batches or with --api json singly; prepare must have been given --postgres")
	cmd.MarkFlagsMutuallyExclusive("jobs", "balancer")
	return cmd
}

func newMergeCmd() *cobra.Command {
	var allowLost bool
	var out output
	cmd := &cobra.Command{
		Use:   "merge DIR WORKLOAD.json",
		Short: "Many machines, step 5: judge the last run from all records and captures",
		Args:  cobra.ExactArgs(2),
		RunE: withFleet(func(cmd *cobra.Command, f *fleet.Fleet, w *workload.Workload) error {
			if err := out.check(); err != nil {
				return err
			}
			r, err := f.Merge(cmd.Context(), w, allowLost)
			if err != nil {
				return err
			}
			return out.write(cmd, r)
		}),
	}
	cmd.Flags().BoolVar(&allowLost, "allow-lost-captures", false, "pass no_nonce_reuse on the captures that are left")
	out.attach(cmd)
	return cmd
}
