// Package cli is the oncesig-harness command line. Each command is a file that
// calls register from its init function.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// errFailed means that a check failed, which the command has already printed.
var errFailed = errors.New("the checks did not pass")

var commands []func() *cobra.Command

func register(build ...func() *cobra.Command) { commands = append(commands, build...) }

// Root builds a fresh tree of all commands.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:           "oncesig-harness",
		Short:         "Play the hostile hosts under a oncesig cluster, and check its promises",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, build := range commands {
		root.AddCommand(build())
	}
	return root
}

// Main runs the process's arguments. It returns 0 if the checks passed, 1 if
// they failed, and 2 if they could not be made.
func Main() int {
	// Each collection delays the load for a moment, so they should be rare.
	debug.SetGCPercent(250)
	// A closed pipe on standard output must not skip the clean-up.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	switch err := Root().ExecuteContext(ctx); {
	case err == nil:
		return 0
	case errors.Is(err, errFailed):
		return 1
	default:
		fmt.Fprintln(os.Stderr, "oncesig-harness:", err)
		return 2
	}
}
