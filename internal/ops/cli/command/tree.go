// Package command holds what the commands share: the tree that they join, the flags
// that reach a cluster, and the ways to name a key. Each command is a file that calls
// [Register] from its init function.
package command

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keelway.example/oncesig/internal/protocol/status"
)

// builders holds each command's constructor under the name of its parent.
var builders = map[string][]func() *cobra.Command{}

// Register adds a command under a parent: "" for the root, or a path such as
// "party". The order of calls does not matter.
func Register(parent string, build func() *cobra.Command) {
	builders[parent] = append(builders[parent], build)
}

func attach(cmd *cobra.Command, path string) {
	for _, build := range builders[path] {
		child := build()
		cmd.AddCommand(child)
		if path == "" {
			attach(child, child.Name())
		} else {
			attach(child, path+" "+child.Name())
		}
	}
}

// Root builds a fresh tree of all commands.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:           "oncesig",
		Short:         "Threshold Ed25519 signing that never reuses a nonce",
		Version:       status.Version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, cmd.CommandPath())
	})
	attach(root, "")
	makeStrict(root)
	allowOverrides(root)
	return root
}

// Overridable is the annotation of a command whose flags guard nothing, and so may be given again.
// A wrapper can then set defaults for its own caller to replace.
const Overridable = "oncesig_overridable"

func allowOverrides(root *cobra.Command) {
	for _, cmd := range root.Commands() {
		if _, ok := cmd.Annotations[Overridable]; ok {
			cmd.Flags().VisitAll(func(f *pflag.Flag) { f.Value.(*strictValue).list = true })
		}
	}
}

// Group is a command that only holds others. Left to itself, cobra
// would answer a misspelt subcommand with help and success.
func Group(name, short string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
}

// ExitStatus is a failure that scripts can tell from the others, which give 1.
type ExitStatus struct {
	Err    error
	Status int
}

func (e ExitStatus) Error() string { return e.Err.Error() }
