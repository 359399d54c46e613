// Package cli is the oncesig command line. The commands are in three packages, by who types them.
package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/host/console"
	_ "keelway.example/oncesig/internal/ops/cli/admin"   // what operators sign
	_ "keelway.example/oncesig/internal/ops/cli/callers" // signing and keys
	"keelway.example/oncesig/internal/ops/cli/command"
	_ "keelway.example/oncesig/internal/ops/cli/nodes" // running and tending a node
)

// Main runs the process's arguments and returns its exit status, unless a signal ends it.
//
// Every command is shielded, so that none which reads a secret can forget to be.
func Main() int {
	if err := console.Shield(); err != nil {
		return fail(err)
	}
	defer console.Flush()
	defer console.EndOnPanic()
	root := command.Root()
	ctx, end := catchSignals(runsNodes(root, os.Args[1:]))
	defer end()
	if err := root.ExecuteContext(client.WithTraceparent(ctx, os.Getenv("TRACEPARENT"))); err != nil {
		return fail(err)
	}
	return 0
}

// runsNodes reports whether the arguments name a command that has nodes to drain, and a limit of its own for that.
func runsNodes(root *cobra.Command, args []string) bool {
	cmd, _, err := root.Find(args)
	return err == nil && cmd.Parent() == root && slices.Contains([]string{"party", "coordinator", "dev"}, cmd.Name())
}

func fail(err error) int {
	fmt.Fprintln(console.Stderr(), "oncesig:", err)
	if special, ok := errors.AsType[command.ExitStatus](err); ok {
		return special.Status
	}
	return 1
}
