package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/testing/harness/trial"
	"keelway.example/oncesig/internal/testing/packets"
)

func init() { register(newRunCmd) }

func newRunCmd() *cobra.Command {
	var (
		o         trial.Options
		factor    scale
		bound     binding
		senders   clients
		out       output
		binary    product
		overrides variation
	)
	cmd := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Run a workload against real processes on this machine",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var workloadErr, bindingErr, binaryErr error
			o.Workload, workloadErr = factor.load(args[0])
			o.Binding, bindingErr = bound.parse()
			o.Binary, binaryErr = binary.find()
			if err := errors.Join(workloadErr, bindingErr, binaryErr, senders.check(), out.check(), within("cells", o.Cells, 1, 16)); err != nil {
				return err
			}
			if err := overrides.apply(cmd, o.Workload); err != nil {
				return err
			}
			if o.Workload.Cluster.Network != nil {
				if err := packets.Isolate(); err != nil {
					return fmt.Errorf("cluster.network: %w", err)
				}
			}
			o.Scale, o.API, o.Connections, o.Progress = float64(factor), senders.api, senders.connections, cmd.ErrOrStderr()
			r, err := trial.Run(cmd.Context(), o)
			if err != nil {
				return err
			}
			return out.write(cmd, r)
		},
	}
	factor.attach(cmd)
	bound.attach(cmd)
	senders.attach(cmd)
	out.attach(cmd)
	binary.attach(cmd)
	overrides.attach(cmd)
	cmd.Flags().IntVar(&o.Cells, "cells", 1, "cells, each with seven parties and seven coordinators")
	cmd.Flags().StringVar(&o.Profiles, "profile", "", "save profiles of a party, a coordinator and the harness in this `directory`")
	cmd.Flags().StringVar(&o.Keep, "keep", "", "work in this new `directory`, and leave its disks and logs behind")
	return cmd
}
