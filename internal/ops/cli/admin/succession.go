package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/handover"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() {
	command.Register("", func() *cobra.Command { return command.Group("succession", "Hand every key to a new set of parties") })
	for _, build := range []func() *cobra.Command{newSuccessionDraftCmd, newSuccessionPolicyCmd, newSuccessionRunCmd, newSuccessionCheckCmd, newSuccessionFinishCmd} {
		command.Register("succession", build)
	}
}

func newSuccessionDraftCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "draft --addresses HOST:PORT,... --out FILE CARD...",
		Short: "Build a successor's unsigned manifest from the new parties' cards",
		Long: `Build a successor's unsigned manifest from the new parties' cards. It keeps the
binding and the coordinators, and numbers its cells from the next hundred.`,
		Args: cobra.MinimumNArgs(1),
	}
	path, link := manifestFileFlag(cmd), addVisitorLink(cmd)
	out := cmd.Flags().String("out", "", "the new `file` for the draft")
	cells := cmd.Flags().StringArray("addresses", nil, "a cell's `HOST:PORT,...` with an address for each party in order; may be repeated")
	threshold := cmd.Flags().Int("threshold", 0, "how many parties sign: over half, and not all (default: the least such number)")
	unfinished := cmd.Flags().Bool("unfinished", false, "the handover to --manifest's parties cannot end, so take the keys from the epoch before")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("out"), cmd.MarkFlagRequired("addresses")))
	cmd.RunE = func(cmd *cobra.Command, cards []string) error {
		defer link.close()
		predecessor, old, err := loadPredecessor(link, *path, *unfinished)
		if err != nil {
			return err
		}
		parties, coordinators, err := loadCards(cards)
		if err != nil {
			return err
		}
		c := manifest.Contents{
			Threshold: *threshold, Binding: old.Binding, Parties: parties, Coordinators: slices.Concat(old.Coordinators, coordinators),
		}
		c.Unfinished, c.Removed = *unfinished, old.Removed
		if !cmd.Flags().Changed("threshold") {
			c.Threshold = len(parties)/2 + 1
		}
		for i, list := range *cells {
			c.Cells = append(c.Cells, manifest.Cell{Number: predecessor.NextCell() + ident.Cell(i), Addresses: splitAddresses(list)})
		}
		next, err := predecessor.Succeed(c)
		if err != nil {
			return err
		}
		return showManifestOnce(cmd, next, next.Create(*out))
	}
	return cmd
}

// handOverFlags are what an old operator gives `manifest sign`.
type handOverFlags struct{ to, secret, weaker string }

func addHandOverFlags(cmd *cobra.Command) *handOverFlags {
	f, flags := new(handOverFlags), cmd.Flags()
	flags.StringVar(&f.to, "hand-over-to", "", "with an old admin key: the successor's `ID`, which all operators confirmed")
	flags.StringVar(&f.secret, "secret", "party.secret", "with --hand-over-to: the `file` of the offline copy of the old party's secret")
	flags.StringVar(&f.weaker, "weaker", "", "with --hand-over-to: the successor's `T-of-N`, if it has a lower threshold or fewer parties")
	return f
}

func (f *handOverFlags) sign(m *manifest.Manifest, admin *secret.Admin) error {
	switch shape := fmt.Sprintf("%d-of-%d", m.Threshold, len(m.Parties)); {
	case !admin.Gives(m):
		return errors.New("--hand-over-to goes with a successor's manifest, and the admin key of an operator whose keys it takes")
	case !names(f.to, m):
		return errors.New("signing a successor with an old admin key gives it every key, and cannot be undone; " +
			"confirm the ID that `oncesig manifest show` prints with every new operator, and give it with --hand-over-to")
	case (m.Weakens() || f.weaker != "") && !strings.EqualFold(strings.ReplaceAll(strings.TrimSpace(f.weaker), " ", "-"), shape):
		return fmt.Errorf("the successor is %s, and a lower threshold or fewer parties than before needs your explicit word: if you mean that, add --weaker %[1]s", shape)
	}
	party, err := secret.LoadPartyClearOrSealed(f.secret)
	if err != nil {
		return fmt.Errorf("%w; a successor is also signed with the old party's secret, so give its offline copy with --secret", err)
	}
	return admin.HandOver(m, party)
}

func newSuccessionPolicyCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "policy (--like N | OLD_POLICY...)",
		Short: "Sign a first policy with the clients, approvers and disabled keys of one from the last epoch",
		Long: `Sign a first policy like that of one old operator, allowing only what t old operators do.
It asks the old parties for the latest policies. A file counts only if it is later still,
and the first file's party stands for --like.`,
	}
	link := addOperatorLink(cmd)
	like := cmd.Flags().Uint8("like", 0, "the `number` of the old party whose policy to start from")
	cobra.CheckErr(cmd.Flags().MarkHidden("offline"))
	return asOperator(cmd, func(m *manifest.Manifest, admin *secret.Admin, path string, args []string) error {
		defer link.close()
		if m.Predecessor == nil {
			return errors.New("the manifest is not a successor's")
		}
		var old []*policy.Signed
		for _, file := range args {
			signed, err := policy.LoadAny(m.Source(), file)
			if err != nil {
				return err
			}
			old, *like = append(old, signed), cmp.Or(*like, uint8(signed.Party()))
		}
		if *like == 0 {
			return errors.New("give --like, with the number of the old party whose policy to start from")
		}
		state, err := askSource(link, m)
		if err != nil {
			return fmt.Errorf("the old parties must show their latest policies, since files may be from before a revocation: %w", err)
		}
		if err := m.Upholds(state.History.InForce()); err != nil {
			return err
		}
		rules, err := policy.Carry(m.Source().Cluster(), ident.Party(*like), append(old, state.Policies...)...)
		if err != nil {
			return err
		}
		first, err := policy.Sign(m, admin, 1, rules)
		if err != nil {
			return err
		}
		printPolicy(cmd.OutOrStdout(), first, nil)
		return announcePolicy(cmd, path, first, first.Create(path))
	})
}

func askSource(link *operatorLink, successor *manifest.Manifest) (*oncall.State, error) {
	c, err := link.open()
	if err != nil {
		return nil, err
	}
	return oncall.Latest(link.cmd.Context(), c, oncall.Question{Epoch: successor.Source(), Policies: true, Successor: successor})
}

func newSuccessionRunCmd() *cobra.Command {
	var cfg config.Coordinator
	cmd := &cobra.Command{
		Use:   "run --config COORDINATOR.toml --manifest SUCCESSOR",
		Short: "Carry every key to a signed successor, while the old parties sign",
		Long: `Carry every key to a signed successor. This ends the making of keys by the old parties,
for good. It needs t old parties and all new ones, and waits for them. It also waits for
any old party that those have not heard since they started. It keeps nothing
and sees no share: after any failure, run it again.`,
	}
	path := manifestFileFlag(cmd)
	timeout := cmd.Flags().Duration("timeout", 0, "give up after this long (default: never)")
	numbers := cmd.Flags().IntSlice("gone", nil, "old `parties` that are lost for good; any key or freeze that only they had is given up")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		next, err := manifest.Load(*path)
		if err != nil {
			return err
		}
		var gone ident.PartySet
		for _, p := range *numbers {
			if old := next.Source(); old == nil || p < 1 || p > len(old.Parties) {
				return fmt.Errorf("--gone: there is no old party %d", p)
			}
			gone = gone.With(ident.Party(p))
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), cmp.Or(*timeout, 1<<62))
		defer cancel()
		began := time.Now()
		var shown, last handover.Progress
		shownAt := began
		err = daemon.HandOver(ctx, &cfg, next, gone, func(p handover.Progress) {
			if last = p; p != shown && time.Since(shownAt) >= time.Second {
				shown, shownAt = p, time.Now()
				fmt.Fprintln(cmd.ErrOrStderr(), describeProgress(p))
			}
		})
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("stopped at %s; run this again to go on", describeProgress(last))
		} else if err != nil {
			return err
		}
		if last.Blank {
			return fmt.Errorf("all %d keys are with the successor, but none of its parties can tell that it has made no others, so it will list and make none\n"+
				"If it has lost its disks, restore its latest backup. Only if it has never made a key, give each of its parties a %s file. "+
				"Then run this again (docs/runbook.md#keys-missing)", last.Keys, store.FirstStart)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "all %d keys are with the successor, after %v; install its manifest on the coordinators\n",
			last.Keys, time.Since(began).Round(100*time.Millisecond))
		return err
	}
	return command.WithConfig(&cfg, cmd)
}

func describeProgress(p handover.Progress) string {
	text := fmt.Sprintf("%d of %d keys", p.Handed, p.Keys)
	if p.Trouble != "" {
		text += "; waiting, since " + p.Trouble
	}
	return text
}
