// Package cli is the oncesig command line. Each command is a file that calls
// register from its init function.
package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/host/console"
	"keelway.example/oncesig/internal/protocol/status"
)

// builders holds each command's constructor under the name of its parent.
var builders = map[string][]func() *cobra.Command{}

// register adds a command under a parent: "" for the root, or a path such as
// "party". The order of calls does not matter.
func register(parent string, build func() *cobra.Command) {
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
	return root
}

// Main runs the process's arguments and returns its exit status, unless a signal ends it.
//
// Every command is shielded, so that none which reads a secret can forget to be.
func Main() int {
	if err := console.Shield(); err != nil {
		return fail(err)
	}
	defer console.Flush()
	defer console.EndOnPanic()
	root := Root()
	ctx, end := catchSignals(runsNodes(root, os.Args[1:]))
	defer end()
	if err := root.ExecuteContext(ctx); err != nil {
		return fail(err)
	}
	return 0
}

// runsNodes reports whether the arguments name a command that has nodes to drain, and a limit of its own for that.
func runsNodes(root *cobra.Command, args []string) bool {
	cmd, _, err := root.Find(args)
	return err == nil && cmd.Parent() == root && slices.Contains([]string{"party", "coordinator", "dev"}, cmd.Name())
}

// exitStatus is a failure that scripts can tell from the others, which give 1.
type exitStatus struct {
	error
	status int
}

func fail(err error) int {
	fmt.Fprintln(console.Stderr(), "oncesig:", err)
	if special, ok := errors.AsType[exitStatus](err); ok {
		return special.status
	}
	return 1
}
