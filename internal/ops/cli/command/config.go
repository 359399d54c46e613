package command

import (
	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/node/config"
)

// WithConfig gives a command a required --config, which is loaded before it runs.
func WithConfig(into config.File, cmd *cobra.Command) *cobra.Command {
	path := cmd.Flags().String("config", "", "the node's TOML `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	run := cmd.RunE
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := config.Load(*path, into); err != nil {
			return err
		}
		return run(cmd, args)
	}
	return cmd
}
