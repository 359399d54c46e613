// Package nodes holds the commands that run a node and look after it: party, coordinator, dev, status, doctor, backup and audit.
package nodes

import (
	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/ops/cli/command"
)

func init() {
	command.Register("", newPartyCmd)
	command.Register("", newCoordinatorCmd)
}

func newPartyCmd() *cobra.Command {
	var cfg config.Party
	return command.WithConfig(&cfg, &cobra.Command{
		Use:   "party --config FILE",
		Short: "Run a signer party, or set one up",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return daemon.RunParty(cmd.Context(), &cfg, daemon.Hooks{})
		},
	})
}

func newCoordinatorCmd() *cobra.Command {
	var cfg config.Coordinator
	return command.WithConfig(&cfg, &cobra.Command{
		Use:   "coordinator --config FILE",
		Short: "Run a coordinator, or set one up",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return daemon.RunCoordinator(cmd.Context(), &cfg, cmd.Flag("config").Value.String())
		},
	})
}
