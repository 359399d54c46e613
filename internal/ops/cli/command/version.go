package command

import (
	"fmt"

	"github.com/spf13/cobra"
)

func init() { Register("", newVersionCmd) }

func newVersionCmd() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print this program's version", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			root := cmd.Root()
			_, err := fmt.Fprintln(cmd.OutOrStdout(), root.Name(), "version", root.Version)
			return err
		},
	}
}
