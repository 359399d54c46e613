package admin

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// These commands change a policy's clients. None does without an approver unless its arguments say so.

// grantFlags say on what terms a client gets groups.
type grantFlags struct {
	create     bool
	own        bool
	readOnly   bool
	approver   string
	approverID string
	noApprover bool
}

func addGrantFlags(cmd *cobra.Command) *grantFlags {
	f := &grantFlags{}
	cmd.Flags().BoolVar(&f.create, "create", false, "also let it make keys in those groups")
	cmd.Flags().StringVar(&f.approver, "approver", "", "make it need, in those groups, the approval of the client with this card `FILE`")
	cmd.Flags().StringVar(&f.approverID, "approver-id", "", "with --approver: "+idUsage)
	cmd.Flags().BoolVar(&f.noApprover, "no-approver", false, "let it sign alone in groups where another client needs an approver")
	cmd.Flags().BoolVar(&f.own, "own", false, "also let it freeze and thaw the keys of those groups")
	cmd.Flags().BoolVar(&f.readOnly, "read-only", false, "let it look up those groups' keys and signatures, and neither sign nor cancel")
	cmd.MarkFlagsMutuallyExclusive("approver", "no-approver", "read-only")
	cmd.MarkFlagsMutuallyExclusive("create", "read-only")
	return f
}

func (f *grantFlags) grant(client *policy.Client, groups []string) error {
	if f.approverID != "" && f.approver == "" {
		return errors.New("--approver-id checks a card, so it needs --approver")
	}
	if f.own {
		client.AllowOwning(groups)
	}
	if f.readOnly {
		return client.AllowReading(groups)
	}
	for _, group := range groups {
		reads := slices.Contains(client.Read, strings.TrimSpace(group)) || slices.Contains(client.Read, policy.AnyGroup)
		if reads && *f == (grantFlags{own: true}) {
			continue // a reader that is made an owner still cannot sign
		}
		client.Allow([]string{group}, f.create)
	}
	if f.approver == "" {
		return nil
	}
	approver, err := loadConfirmedCard(f.approver, f.approverID)
	if err != nil {
		return err
	}
	if err := client.CheckGuard(groups, approver); err != nil {
		return fmt.Errorf("%w; `oncesig policy require-approver --replace` changes it", err)
	}
	client.Guard(groups, approver)
	return nil
}

// granting makes a command that gives clients groups. The advice is for one that would skip an approver.
func (f *grantFlags) granting(cmd *cobra.Command, advice string, edit func(rules *policy.Rules, args []string) error) *cobra.Command {
	return amending(cmd, func(rules *policy.Rules, current *policy.Signed, args []string) error {
		twins := len(rules.Twins())
		err := edit(rules, args)
		if now := rules.Twins(); err == nil && len(now) > twins {
			pair := now[len(now)-1]
			err = fmt.Errorf("the IDs of clients %q and %q begin alike, so a party that is nearly full would refuse both for either's flood; have a new secret made for %[2]q", pair[0], pair[1])
		}
		if err != nil || f.noApprover {
			return err
		}
		if err := rules.CheckGrants(current); err != nil {
			return fmt.Errorf("%w\n%s", err, advice)
		}
		return nil
	})
}

const (
	adviceToAllow = "Name its approver with --approver CARD --approver-id ID, or give --no-approver"
	adviceToAdd   = adviceToAllow + ". If it takes that client's place, give --like and that client's name"
)

// clientFlags are the rights of a new client.
type clientFlags struct {
	*grantFlags
	groups []string
	like   string
	id     string
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	f := &clientFlags{grantFlags: addGrantFlags(cmd)}
	cmd.Flags().StringArrayVar(&f.groups, "group", nil, "a `group` whose keys it may use, or '*' for all; may be repeated")
	cmd.Flags().StringVar(&f.like, "like", "", "also give it the groups, approvers and limits of this `CLIENT`, as when that one's secret is replaced")
	return f
}

func (f *clientFlags) add(rules *policy.Rules, name, card string) error {
	if (f.create || f.own || f.readOnly || f.approver != "") && len(f.groups) == 0 {
		return errors.New("--own, --read-only, --create and --approver each need a --group")
	}
	key, err := loadConfirmedCard(card, f.id)
	if err != nil {
		return err
	}
	var model policy.Client
	if f.like != "" {
		found, err := rules.Find(f.like)
		if err != nil {
			return err
		}
		if found.Revoked() && len(f.groups) == 0 {
			return fmt.Errorf("client %q has no groups left to copy, only approvers or limits; also give --group", f.like)
		}
		model = *found
	}
	client := rules.Add(strings.TrimSpace(name), key)
	if err := client.Copy(model); err != nil {
		return err
	}
	return f.grant(client, pb.Labels(f.groups))
}

const idUsage = "refuse the card unless it has this `ID`, which its owner has confirmed to you"

func loadConfirmedCard(card, id string) (secret.ClientKey, error) {
	key, err := secret.LoadClientCard(card)
	if err == nil && id != "" && !strings.EqualFold(strings.TrimSpace(id), key.ID().String()) {
		err = fmt.Errorf("%s is not the card that you confirmed: it is of client %v", card, key.ID())
	}
	return key, err
}

func newAddClientCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "add-client NAME CARD", Short: "List a client, by its card", Args: positional(2)}
	rights := addClientFlags(cmd)
	cmd.Flags().StringVar(&rights.id, "id", "", idUsage)
	return rights.granting(cmd, adviceToAdd, func(rules *policy.Rules, args []string) error {
		return rights.add(rules, args[0], args[1])
	})
}

func newAddClientsCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "add-clients CARD...", Short: "List many clients at once, each named as its file without .card", Args: positional(1)}
	rights := addClientFlags(cmd)
	return rights.granting(cmd, adviceToAdd, func(rules *policy.Rules, cards []string) error {
		for _, card := range cards {
			if err := rights.add(rules, strings.TrimSuffix(filepath.Base(card), ".card"), card); err != nil {
				return err
			}
		}
		return nil
	})
}

func newRevokeClientCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke-client CLIENT", Short: "Stop a client, given by name or ID", Args: positional(1)}
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		if approved := rules.ApprovedBy(client.Key); len(approved) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "note: it stays the approver of %q; `oncesig policy require-approver --replace` changes that\n", approved)
		}
		return rules.Revoke(args[0])
	})
}

func newAllowGroupCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "allow-group CLIENT GROUP...", Short: "Let a client use the keys of groups, or of all with '*'", Args: positional(2)}
	terms := addGrantFlags(cmd)
	return terms.granting(cmd, adviceToAllow, func(rules *policy.Rules, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		if client.Banned() {
			return fmt.Errorf("client %q is revoked; only `oncesig policy add-client`, with its card, lists it again", args[0])
		}
		return terms.grant(client, pb.Labels(args[1:]))
	})
}

func newDenyGroupCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "deny-group CLIENT GROUP...", Short: "Take all its rights in groups away from a client", Args: positional(2)}
	createOnly := cmd.Flags().Bool("create-only", false, "stop only its making of keys")
	ownOnly := cmd.Flags().Bool("own-only", false, "stop only its freezing and thawing")
	cmd.MarkFlagsMutuallyExclusive("create-only", "own-only")
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		if *ownOnly {
			return client.Disown(spellGroups(args[1:], client.Own))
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
	replace := cmd.Flags().Bool("replace", false, "put this approver in place of the one that the client needs now")
	id := cmd.Flags().String("id", "", idUsage)
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		groups := spellGroups(args[2:], client.Use)
		for _, group := range groups {
			group = strings.TrimSpace(group)
			if group != policy.AnyGroup && !client.Uses(group) && !client.HasOwnApprover(group) {
				return fmt.Errorf("client %q may not use group %.140q, so an approver would guard nothing; check its spelling, or give '*'", client.Name, group)
			}
		}
		approver, err := loadConfirmedCard(args[1], *id)
		if err != nil {
			return err
		}
		if err := client.CheckGuard(groups, approver); err != nil && !*replace {
			return fmt.Errorf("%w\nGive --replace to drop that one. For two checks, have one approver ask the other", err)
		}
		client.Guard(groups, approver)
		if everywhere, _ := client.ApproverFor(policy.AnyGroup); everywhere == approver {
			noteOtherApprovers(cmd, client, approver)
		}
		return nil
	})
}

// noteOtherApprovers names the groups for which a client's approver for '*' does not hold.
func noteOtherApprovers(cmd *cobra.Command, client *policy.Client, approver secret.ClientKey) {
	var groups []string
	for _, a := range client.Approvers {
		if a.Key != approver {
			groups = append(groups, a.Group)
		}
	}
	if len(groups) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "note: groups %q keep approvers of their own, and do not need this one\n", groups)
	}
}

func newDropApproverCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "drop-approver CLIENT GROUP...", Short: "Undo require-approver", Args: positional(2)}
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		client, err := rules.Find(args[0])
		if err != nil {
			return err
		}
		return rules.DropApprovers(client, spellGroups(args[1:], client.Use))
	})
}
