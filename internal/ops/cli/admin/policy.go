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
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/ops/cli/command"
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
		admin, err := secret.LoadAdmin(*adminPath)
		if err != nil {
			return err
		}
		// Two commands at once would sign two policies of one version, and one
		// change, perhaps a revocation, would be lost.
		lock, err := disk.Lock(*adminPath)
		if errors.Is(err, disk.ErrLocked) {
			return fmt.Errorf("another command is using %s; try again when it ends", *adminPath)
		} else if err != nil {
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
	lost := cmd.Flags().Bool("lost", false, "replace a lost policy: take the version from the clock, so that it is above every earlier one")
	cmd.MarkFlagsMutuallyExclusive("version", "lost")
	return asOperator(cmd, func(m *manifest.Manifest, admin *secret.Admin, path string, _ []string) error {
		if *lost { // never from the cluster, where a liar could name the highest that there is (rule 27)
			*version = uint64(time.Now().UnixMilli())
		}
		first, err := policy.Sign(m, admin, *version, policy.Rules{})
		if err != nil {
			return err
		}
		return announcePolicy(cmd, path, first, first.Create(path))
	})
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
	rules.Clients = append(rules.Clients, client)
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
