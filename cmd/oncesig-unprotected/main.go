//go:build unprotected

// Command oncesig-unprotected runs a party with one protection taken away, so
// that oncesig-harness can show its key shares being stolen. Never give it a
// key that matters.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/safety/unprotected"
	"keelway.example/oncesig/internal/testing/harness/hosted"
)

func main() {
	var without string
	root := &cobra.Command{
		Use:          "oncesig-UNPROTECTED",
		Short:        "A party that can be made to leak its key shares, for oncesig-harness alone",
		SilenceUsage: true,
		PersistentPreRunE: func(*cobra.Command, []string) error {
			switch hosted.Protection(without) {
			case hosted.DrawWitnesses:
				unprotected.NoDrawWitnesses = true
			case hosted.SpendWitnesses:
				unprotected.NoSpendWitnesses = true
			case hosted.SeatsInMemory:
			default:
				return fmt.Errorf("--without is one of %q", hosted.Protections)
			}
			fmt.Fprintln(os.Stderr, "UNPROTECTED: running without", without)
			return nil
		},
	}
	root.PersistentFlags().StringVar(&without, "without", "", "the protection to take away")
	root.AddCommand(hosted.CloneCommand(), hosted.PartyCommand("party", func(cmd *cobra.Command, cfg *config.Party) (err error) {
		var hooks daemon.Hooks
		if hosted.Protection(without) == hosted.SeatsInMemory {
			if hooks, err = seatsOnDisk(cfg.DataDir); err != nil {
				return err
			}
		}
		return daemon.RunParty(cmd.Context(), cfg, hooks)
	}))
	if root.Execute() != nil {
		os.Exit(1)
	}
}
