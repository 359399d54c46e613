package admin

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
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
	return cmd.Flags().String("policy", "policy.toml", "the policy's `file`")
}

// asOperator makes a command that signs a policy.
func asOperator(cmd *cobra.Command, run func(m *manifest.Manifest, admin *secret.Admin, path string, args []string) error) *cobra.Command {
	manifestPath, adminPath, path := manifestFileFlag(cmd), adminKeyFlag(cmd), policyFileFlag(cmd)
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
		return run(m, admin, *path, args)
	}
	return cmd
}

// amending makes a command that signs the next version into the policy's file.
func amending(cmd *cobra.Command, edit func(rules *policy.Rules, current *policy.Signed, args []string) error) *cobra.Command {
	return asOperator(cmd, func(m *manifest.Manifest, admin *secret.Admin, path string, args []string) error {
		current, err := policy.Load(m, admin.Party, path)
		if err != nil {
			return err
		}
		rules := current.Rules()
		if err := edit(&rules, current, args); err != nil {
			return err
		}
		next, err := policy.Sign(m, admin, current.Version()+1, rules)
		if err != nil {
			return err
		}
		if reflect.DeepEqual(next.Rules(), current.Rules()) {
			fmt.Fprintf(cmd.OutOrStdout(), "nothing to change: %s stays at version %d\n", path, current.Version())
			return nil
		}
		return announcePolicy(cmd, path, next, next.Save(path))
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
	version := cmd.Flags().Uint64("version", 1, "the version to start at")
	lost := cmd.Flags().Bool("lost", false, "replace a lost policy: keep what the parties' copy forbids, and take a version above every earlier one")
	link := addOperatorLink(cmd)
	cmd.Flag("offline").Usage = "with --lost: do not ask the parties, and so drop the disabled keys, approvers and quarantines"
	cmd.MarkFlagsMutuallyExclusive("version", "lost")
	return asOperator(cmd, func(m *manifest.Manifest, admin *secret.Admin, path string, _ []string) (err error) {
		defer link.close()
		var rules policy.Rules
		if *lost { // the version never comes from the cluster, where a liar could name the highest that there is (rule 27)
			*version = uint64(time.Now().UnixMilli())
			if rules, err = lostGuards(link, m, admin.Party); err != nil {
				return err
			}
		}
		first, err := policy.Sign(m, admin, *version, rules)
		if err != nil {
			return err
		}
		if err := announcePolicy(cmd, path, first, first.Create(path)); err != nil || !*lost {
			return err
		}
		if link.offline {
			fmt.Fprintln(cmd.ErrOrStderr(), "note: before you install it, disable the keys, name the approvers and quarantine the runs that the lost policy did")
		} else {
			printPolicy(cmd.OutOrStdout(), first)
		}
		return nil
	})
}

// lostGuards asks the parties what an operator's last policy forbade. An empty policy
// would switch its disabled keys back on, and let its clients sign with no approver.
func lostGuards(link *operatorLink, m *manifest.Manifest, own ident.Party) (policy.Rules, error) {
	if link.offline {
		return policy.Rules{}, nil
	}
	c, err := link.open()
	var state *oncall.State
	if err == nil {
		state, err = oncall.Latest(link.cmd.Context(), c, oncall.Question{Epoch: m, Policies: true})
	}
	if err != nil {
		return policy.Rules{}, fmt.Errorf("the parties must show the lost policy, so that its disabled keys, approvers and quarantines are kept: %w\n"+
			"If the cluster is out of reach, add --offline, and set those again yourself", err)
	}
	for _, last := range state.Policies {
		if last.Party() == own {
			return last.Rules().Guards(), last.Unreadable()
		}
	}
	return policy.Rules{}, nil
}

func newPolicyShowCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Check a policy's signature and print it", Args: cobra.NoArgs}
	manifestPath, path := manifestFileFlag(cmd), policyFileFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		m, err := manifest.Load(*manifestPath)
		if err != nil {
			return err
		}
		s, err := policy.LoadAny(m, *path)
		if err == nil {
			printPolicy(cmd.OutOrStdout(), s)
		}
		return err
	}
	return cmd
}

func printPolicy(w io.Writer, s *policy.Signed) {
	rules := s.Rules()
	fmt.Fprintf(w, "party %d, version %d\n", s.Party(), s.Version())
	if len(rules.Clients) == 0 {
		fmt.Fprintln(w, "no clients: this party signs nothing")
	}
	for _, c := range rules.Clients {
		fmt.Fprintf(w, "client       %v %q use=%q create=%q\n", c.Key.ID(), c.Name, c.Use, c.Create)
		for _, a := range c.Approvers {
			fmt.Fprintf(w, "  approver   %v for group %q\n", a.Key.ID(), a.Group)
		}
	}
	for _, key := range rules.Disabled {
		fmt.Fprintf(w, "disabled     %v\n", key)
	}
	for _, run := range rules.Quarantined {
		fmt.Fprintf(w, "quarantined  %v\n", run)
	}
}

// clientFlags are the rights of a new client.
type clientFlags struct {
	groups []string
	create bool
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{}
	cmd.Flags().StringArrayVar(&f.groups, "group", nil, "a `group` whose keys it may use, or '*' for all; may be repeated")
	cmd.Flags().BoolVar(&f.create, "create", false, "also let it make keys in those groups")
	return f
}

func (f *clientFlags) add(rules *policy.Rules, name, card string) error {
	if f.create && len(f.groups) == 0 {
		return errors.New("--create needs a --group to make keys in")
	}
	key, err := secret.LoadClientCard(card)
	if err != nil {
		return err
	}
	client := policy.Client{Name: strings.TrimSpace(name), Key: key}
	client.Allow(pb.Labels(f.groups), f.create)
	rules.Add(client)
	return nil
}

func newAddClientCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "add-client NAME CARD", Short: "List a client, by its card", Args: positional(2)}
	rights := addClientFlags(cmd)
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		return rights.add(rules, args[0], args[1])
	})
}

func newAddClientsCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "add-clients CARD...", Short: "List many clients at once, each named as its file without .card", Args: positional(1)}
	rights := addClientFlags(cmd)
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, cards []string) error {
		for _, card := range cards {
			if err := rights.add(rules, strings.TrimSuffix(filepath.Base(card), ".card"), card); err != nil {
				return err
			}
		}
		return nil
	})
}

func newRevokeClientCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke-client CLIENT", Short: "Remove a client, by name or ID", Args: positional(1)}
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error { return rules.Revoke(args[0]) })
}

func newAllowGroupCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "allow-group CLIENT GROUP...", Short: "Let a client use the keys of groups, or of all with '*'", Args: positional(2)}
	create := cmd.Flags().Bool("create", false, "also let it make keys in those groups")
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err == nil {
			client.Allow(pb.Labels(args[1:]), *create)
		}
		return err
	})
}

func newDenyGroupCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "deny-group CLIENT GROUP...", Short: "Stop a client using and making the keys of groups", Args: positional(2)}
	createOnly := cmd.Flags().Bool("create-only", false, "stop only its making of keys")
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		return client.Deny(spellGroups(args[1:], client.Use), *createOnly)
	})
}

// spellGroups normalizes what was typed, but for names that a policy lists exactly so.
func spellGroups(typed, listed []string) []string {
	for i, group := range typed {
		if !slices.Contains(listed, group) {
			typed[i] = pb.Label(group)
		}
	}
	return typed
}

func newRequireApproverCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use: "require-approver CLIENT CARD GROUP...", Args: positional(3),
		Short: "Make a client need a second client's approval to sign with the keys of groups, or of all with '*'",
	}
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		groups := spellGroups(args[2:], client.Use)
		for _, group := range groups {
			if group = strings.TrimSpace(group); group != policy.AnyGroup && !client.Uses(group) {
				return fmt.Errorf("client %q may not use group %.140q, so an approver would guard nothing; check its spelling, or give '*'", client.Name, group)
			}
		}
		approver, err := secret.LoadClientCard(args[1])
		client.Guard(groups, approver)
		return err
	})
}

func newDropApproverCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "drop-approver CLIENT GROUP...", Short: "Undo require-approver", Args: positional(2)}
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		return client.Unguard(spellGroups(args[1:], client.Use))
	})
}
