package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/testing/harness/arena"
	"keelway.example/oncesig/internal/testing/harness/attack"
	"keelway.example/oncesig/internal/testing/harness/hosted"
)

func init() {
	register(newControlCmd, newAttackCmd, hosted.TwinsCommand, hosted.LiarCommand, hosted.CloneCommand)
}

const unprotectedName = "oncesig-UNPROTECTED"

// experiment is the flags of the commands that run attacks.
type experiment struct {
	bound  binding
	binary product
	keep   string
}

func (e *experiment) attach(cmd *cobra.Command) *cobra.Command {
	for _, a := range attack.All {
		cmd.ValidArgs = append(cmd.ValidArgs, a.Name)
	}
	cmd.Long = cmd.Short + ".\n\nThe attacks are " + strings.Join(cmd.ValidArgs, ", ") + "."
	e.bound.attach(cmd)
	e.binary.attach(cmd)
	cmd.Flags().StringVar(&e.keep, "keep", "", "leave each cluster's disks and logs in a new directory under this `directory`")
	return cmd
}

func (e *experiment) config() (cfg arena.Config, err error) {
	var errs [5]error
	cfg.Binding, errs[0] = e.bound.parse()
	cfg.Product, errs[1] = e.binary.find()
	cfg.Harness, errs[2] = os.Executable()
	cfg.Unprotected = filepath.Join(filepath.Dir(cfg.Harness), unprotectedName)
	if _, err := os.Stat(cfg.Unprotected); err != nil {
		errs[3] = fmt.Errorf("%w; run `make build`", err)
	}
	if e.keep != "" {
		errs[4] = os.MkdirAll(e.keep, 0o700)
	}
	return cfg, errors.Join(errs[:]...)
}

// run tries the named attacks on both builds, and tells of each outcome.
func (e *experiment) run(cmd *cobra.Command, names []string, tell func(io.Writer, *attack.Outcome)) error {
	cfg, err := e.config()
	if err != nil {
		return err
	}
	var chosen []*attack.Attack
	for _, name := range names {
		i := slices.IndexFunc(attack.All, func(a attack.Attack) bool { return strings.EqualFold(a.Name, name) })
		if i < 0 {
			return fmt.Errorf("there is no attack %q: choose from %s", name, strings.Join(cmd.ValidArgs, ", "))
		}
		chosen = append(chosen, &attack.All[i])
	}
	out := cmd.OutOrStdout()
	for _, a := range chosen {
		fmt.Fprintf(out, "\n%s: %s\n", a.Name, a.Story)
		for _, cfg.Without = range slices.Compact([]hosted.Protection{a.StoppedBy, ""}) {
			if e.keep != "" {
				cfg.Keep = filepath.Join(e.keep, strings.TrimSuffix(a.Name+"-"+string(cfg.Without), "-"))
			}
			outcome, runErr := a.Run(cmd.Context(), cfg)
			if runErr != nil {
				return fmt.Errorf("%s on %s: %w", a.Name, buildName(cfg.Without), runErr)
			}
			tell(out, outcome)
			if failure := outcome.Check(); failure != nil {
				fmt.Fprintln(out, "  FAILED:", failure)
				err = errFailed
			}
		}
	}
	return err
}

func buildName(without hosted.Protection) string {
	if without == "" {
		return "the real build"
	}
	return "the build without " + string(without)
}

func newControlCmd() *cobra.Command {
	var e experiment
	return e.attach(&cobra.Command{
		Use:   "control [ATTACK...]",
		Short: "Check that every attack steals a key share without its protection, and nothing with it",
		RunE: func(cmd *cobra.Command, names []string) error {
			if len(names) == 0 {
				names = cmd.ValidArgs
			}
			err := e.run(cmd, names, func(w io.Writer, o *attack.Outcome) {
				fmt.Fprintf(w, "  %-34s %5d signatures %6d shares %5d nonces reused %2d key shares stolen %5.1f s\n",
					buildName(o.Without), o.Signatures, o.Shares, o.Reused, len(o.Solution.Stolen), o.Took.Seconds())
				if o.Without == "" {
					fmt.Fprintf(w, "    %s\n", o.Evidence())
				}
			})
			if err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), "\nPASSED")
			}
			return err
		},
	})
}

const introduction = `Seven parties each hold one share of a signing key, and any four can sign. Each
signature uses up a secret random number, a nonce. If a party signs with the same
nonce three times, whoever sees its answers can work out its share of the key.

Each attack below runs twice, on real processes with throwaway keys: first on a
build with one protection taken out, and then on the real one.
`

func newAttackCmd() *cobra.Command {
	var e experiment
	return e.attach(&cobra.Command{
		Use:   "attack [ATTACK...]",
		Short: "Watch a key share being stolen from an unprotected build, and nothing from the real one",
		RunE: func(cmd *cobra.Command, names []string) error {
			if len(names) == 0 {
				names = []string{"restore", "restore-all", "clones"}
			}
			fmt.Fprint(cmd.OutOrStdout(), introduction)
			return e.run(cmd, names, narrate)
		},
	})
}

func narrate(w io.Writer, o *attack.Outcome) {
	fmt.Fprintf(w, "\n  On %s (%.0f s):\n", buildName(o.Without), o.Took.Seconds())
	fmt.Fprintf(w, "    The client got %d valid signatures, and the attacker saw %d answers from parties.\n", o.Signatures, o.Shares)
	if o.Without == "" {
		evidence := o.Evidence()
		fmt.Fprintf(w, "    %s%s.\n", strings.ToUpper(evidence[:1]), evidence[1:])
	}
	fmt.Fprintf(w, "    %d nonces were used more than once.\n", o.Reused)
	if len(o.Solution.Stolen) == 0 {
		fmt.Fprintln(w, "    NOTHING STOLEN.")
		return
	}
	loot := &o.Solution.Stolen[0]
	fmt.Fprintf(w, "    STOLEN: party %d's secret share of key %.16s... is\n      %x\n", loot.Party, loot.Key, loot.Secret)
	fmt.Fprintf(w, "    It matches the party's public share. Key shares stolen in all: %d.\n", len(o.Solution.Stolen))
}
