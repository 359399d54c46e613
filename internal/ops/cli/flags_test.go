package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"keelway.example/oncesig/internal/ops/cli/command"
)

// eachFlag calls test for every flag of every command. Its parse reads arguments for a fresh copy of that command.
func eachFlag(t *testing.T, test func(where string, f *pflag.Flag, parse func(args ...string) error)) {
	var walk func(cmd *cobra.Command)
	walk = func(cmd *cobra.Command) {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			test(cmd.CommandPath()+" --"+f.Name, f, func(args ...string) error {
				fresh, _, err := command.Root().Find(strings.Fields(cmd.CommandPath())[1:])
				if err != nil {
					t.Fatal(err)
				}
				return fresh.ParseFlags(args)
			})
		})
		for _, child := range cmd.Commands() {
			walk(child)
		}
	}
	walk(command.Root())
}

func TestARepeatedFlagCountsOrIsRefused(t *testing.T) {
	eachFlag(t, func(where string, f *pflag.Flag, parse func(...string) error) {
		kind, first, second := f.Value.Type(), "1", "0"
		if kind == "duration" {
			first = "1s"
		}
		given := func(value string) string { return "--" + f.Name + "=" + value }
		if err := parse(given(first), given(first)); err != nil {
			t.Errorf("%s, twice with one value: %v", where, err)
		}
		list := strings.HasSuffix(kind, "Slice") || strings.HasSuffix(kind, "Array") || strings.HasPrefix(where, "oncesig dev ")
		if err := parse(given(first), given(second)); list != (err == nil) {
			t.Errorf("%s, a %s, with two values: %v", where, kind, err)
		}
	})
}

func TestAnUnsetVariableIsRefused(t *testing.T) {
	eachFlag(t, func(where string, f *pflag.Flag, parse func(...string) error) {
		if f.Value.Type() == "bool" {
			return
		}
		free := slices.Contains([]string{"message", "prefix", "cursor"}, f.Name)
		for _, value := range []string{"", " \n", "--" + f.Name} {
			if err := parse("--"+f.Name, value); free != (err == nil) {
				t.Errorf("%s %q: %v", where, value, err)
			}
		}
	})
}

func TestHelpShowsNoEmptyDefault(t *testing.T) {
	cmd, _, err := command.Root().Find([]string{"status"})
	if err != nil {
		t.Fatal(err)
	}
	if help := cmd.UsageString(); strings.Contains(help, "(default [])") || strings.Contains(help, "(default 0s)") || !strings.Contains(help, "(default 2s)") {
		t.Error(help)
	}
}
