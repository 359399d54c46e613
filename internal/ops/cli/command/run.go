package command

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Run runs another command as a step of this one, so that a short cut makes the same checks as the long way round.
// It passes on those of the named flags that this command was given.
func Run(cmd *cobra.Command, pass []string, args ...string) error {
	for _, name := range pass {
		for _, value := range given(cmd.Flag(name)) {
			args = append(args, "--"+name+"="+value)
		}
	}
	root := Root()
	root.SetArgs(args)
	root.SetOut(cmd.OutOrStdout())
	root.SetErr(cmd.ErrOrStderr())
	return root.ExecuteContext(cmd.Context())
}

func given(f *pflag.Flag) []string { return f.Value.(*strictValue).given }
