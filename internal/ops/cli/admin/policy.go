package admin

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() {
	command.Register("", func() *cobra.Command { return command.Group("policy", "Say which clients may use this party's shares") })
	for _, build := range []func() *cobra.Command{
		newPolicyInitCmd, newPolicyShowCmd, newAddClientCmd, newAddClientsCmd, newRevokeClientCmd,
		newAllowGroupCmd, newDenyGroupCmd, newRequireApproverCmd, newDropApproverCmd,
	} {
		command.Register("policy", build)
	}
}

func policyFileFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("policy", policyName, "the policy's `file`")
}

// asOperator makes a command that signs a policy.
func asOperator(cmd *cobra.Command, run func(m *manifest.Manifest, admin *secret.Admin, path string, args []string) error) *cobra.Command {
	manifestPath, adminPath, path := manifestFileFlag(cmd), adminKeyFlag(cmd), policyFileFlag(cmd)
	dirs := cmd.Flags().StringArray("install", nil, "then replace the policy.toml in this `directory` of the party's; may be repeated")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		m, err := manifest.Load(*manifestPath)
		if err != nil {
			return err
		}
		admin, lock, err := takeAdminKey(*adminPath)
		if err != nil {
			return err
		}
		defer lock.Close()
		installed := map[string]*policy.Signed{}
		for _, dir := range *dirs { // first, so that a slip signs nothing
			if installed[dir], err = policy.Load(m, admin.Party, filepath.Join(dir, policyName)); err != nil {
				return fmt.Errorf("--install replaces only a policy of this party: %w", err)
			}
		}
		err = run(m, admin, *path, args)
		refused, _ := errors.AsType[*refusedEdit](err)
		for _, dir := range *dirs {
			if err == nil || refused != nil && installed[dir] != nil && refused.repeats(installed[dir]) {
				err = errors.Join(err, installPolicy(cmd, m, *path, dir, installed[dir]))
			}
		}
		return err
	}
	return cmd
}

// refusedEdit is why a sound policy could not be changed. An earlier run may have made that change, and failed to install it.
type refusedEdit struct {
	error
	repeats func(installed *policy.Signed) bool
}

// installPolicy copies the policy at path to a party's directory, over an installed one that may be nil.
func installPolicy(cmd *cobra.Command, m *manifest.Manifest, path, dir string, installed *policy.Signed) error {
	signed, err := policy.LoadAny(m, path)
	if err != nil {
		return err
	}
	if installed != nil && installed.Version() >= signed.Version() && installed.Edition() != signed.Edition() {
		return fmt.Errorf("%s is not installed, since %s has another policy, of version %d; find which is your latest", path, dir, installed.Version())
	}
	if err := signed.Save(filepath.Join(dir, policyName)); err != nil {
		return fmt.Errorf("%s is signed, but not installed: %w", path, err)
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "installed version %d in %s\n", signed.Version(), dir)
	return err
}

// amending makes a command that signs the next version into the policy's file.
func amending(cmd *cobra.Command, edit func(rules *policy.Rules, current *policy.Signed, args []string) error) *cobra.Command {
	return asOperator(cmd, func(m *manifest.Manifest, admin *secret.Admin, path string, args []string) error {
		current, err := policy.Load(m, admin.Party, path)
		if err != nil {
			return err
		}
		if err := policyRecordOf(cmd).vet(m, current, path); err != nil {
			return err
		}
		rules := current.Rules()
		if err := edit(&rules, current, args); err != nil {
			return &refusedEdit{err, func(installed *policy.Signed) bool {
				rules := installed.Rules()
				return installed.Version() < current.Version() && edit(&rules, installed, args) == nil
			}}
		}
		next, err := policy.Sign(m, admin, current.Version()+1, rules)
		if err != nil {
			return err
		}
		if reflect.DeepEqual(next.Rules(), current.Rules()) {
			fmt.Fprintf(cmd.OutOrStdout(), "nothing to change: %s stays at version %d\n", path, current.Version())
			return nil
		}
		if err := announcePolicy(cmd, path, next, next.Save(path)); err != nil {
			return err
		}
		policyRecordOf(cmd).keep(cmd, next)
		return nil
	})
}

func announcePolicy(cmd *cobra.Command, path string, s *policy.Signed, err error) error {
	if err == nil {
		fmt.Fprintf(cmd.OutOrStdout(), "signed version %d of party %d's policy into %s; it takes effect once installed\n", s.Version(), s.Party(), path)
	}
	return err
}

// positional accepts the arguments that a command's Use line names, of which
// the last may repeat if it ends in "...".
func positional(count int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < count || len(args) > count && !strings.HasSuffix(cmd.Use, "...") {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}

func newPolicyInitCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "init", Short: "Sign a first policy, which allows nothing", Args: cobra.NoArgs}
	version := cmd.Flags().Uint64("version", 1, "the version to start at; above 1, it keeps what the parties' copy forbids")
	lost := cmd.Flags().Bool("lost", false, "replace a lost policy: keep what the parties' copy forbids, and take the time as its version, unless --version is higher")
	drop := cmd.Flags().Bool("drop-guards", false, "do not ask the parties, and so drop the last policy's disabled keys, approvers, limits and quarantines")
	link := addOperatorLink(cmd)
	cmd.Flag("offline").Hidden = true
	return asOperator(cmd, func(m *manifest.Manifest, admin *secret.Admin, path string, _ []string) (err error) {
		defer link.close()
		var rules policy.Rules
		if *lost { // the version never comes from the cluster, where a liar could name the highest that there is (rule 27)
			*version = max(*version, uint64(time.Now().UnixMilli()))
		}
		if *version > 1 && !*drop {
			if rules, err = lostGuards(link, m, admin.Party, *version); err != nil {
				return err
			}
		}
		first, err := policy.Sign(m, admin, *version, rules)
		if err != nil {
			return err
		}
		if err := announcePolicy(cmd, path, first, first.Create(path)); err != nil {
			return err
		}
		switch {
		case *version > 1 && !*drop:
			printPolicy(cmd.OutOrStdout(), first, nil)
		case *version > 1:
			fmt.Fprintln(cmd.ErrOrStderr(), "note: before you install it, disable the keys, name the approvers, set the limits and quarantine the runs that the policy before it did")
		}
		return nil
	})
}

// lostGuards asks the parties what an operator's last policy forbade. An empty policy
// would switch its disabled keys back on, and let its clients sign with no approver.
func lostGuards(link *operatorLink, m *manifest.Manifest, own ident.Party, version uint64) (policy.Rules, error) {
	const wayOut = "If the cluster is out of reach, give --drop-guards, and set those again yourself"
	const need = "the parties must show the lost policy, so that its disabled keys, approvers, limits and quarantines are kept"
	if link.offline {
		return policy.Rules{}, errors.New(need + "\n" + wayOut)
	}
	c, err := link.open()
	var state *oncall.State
	if err == nil {
		state, err = oncall.Latest(link.cmd.Context(), c, oncall.Question{Epoch: m, Policies: true})
	}
	if err != nil {
		return policy.Rules{}, fmt.Errorf("%s: %w\n%s", need, err, wayOut)
	}
	for _, last := range state.Policies {
		switch {
		case last.Party() != own:
		case last.Version() >= version:
			return policy.Rules{}, fmt.Errorf("the parties have version %d, and would ignore %d; if you signed that one, give a higher --version", last.Version(), version)
		default:
			return last.Rules().Guards(), last.Unreadable()
		}
	}
	return policy.Rules{}, nil
}
