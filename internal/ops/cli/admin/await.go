package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// awaitFlags say what was revoked, and what is good enough.
type awaitFlags struct {
	*keyFlags
	card, key, approver string
	hosts               int
	wait                time.Duration
	spelt               bool
}

func newAwaitCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "await (--card FILE | --key KEY) [POLICY...]",
		Short: "Wait until a revocation is on the parties' disks, and say how many hostile hosts it withstands",
		Long: `Ask the parties for every operator's latest policy, and count those that stop a client or
a key. Wait for the parties of every cell to acknowledge them, and say how many hostile hosts
could not undo that. Any policy files that are given must stop it too, and are waited for.`,
		Example: `  oncesig policy await --card payments.card
  oncesig policy await --card payments.card --group retail
  oncesig policy await --card payments.card --group retail --approver risk.card
  oncesig policy await --key treasury`,
	}
	f, manifestPath := awaitFlags{keyFlags: addKeyFlags(cmd)}, manifestFileFlag(cmd)
	adminKeyFlag(cmd)
	cmd.Flags().StringVar(&f.card, "card", "", "the revoked client's card `FILE`; with --group, it was denied only that")
	cmd.Flags().StringVar(&f.key, "key", "", "the disabled key's ID or label")
	cmd.Flags().StringVar(&f.approver, "approver", "", "with --card: it is stopped only without the approval of the client with this card `FILE`")
	cmd.Flags().IntVar(&f.hosts, "hosts", 1, "fail unless it withstands this many hostile hosts")
	cmd.Flags().DurationVar(&f.wait, "wait", 10*time.Second, "how long to wait for the last acknowledgement")
	cmd.Flags().BoolVar(&f.spelt, "spelling-checked", false, "take --group as it is, if the parties cannot list its keys")
	cobra.CheckErr(cmd.Flags().MarkHidden("offline"))
	cmd.MarkFlagsOneRequired("card", "key")
	cmd.MarkFlagsMutuallyExclusive("card", "key")
	cmd.MarkFlagsMutuallyExclusive("card", "path")
	cmd.MarkFlagsMutuallyExclusive("approver", "key")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		defer f.close()
		m, err := manifest.Load(*manifestPath)
		if err != nil {
			return err
		}
		if f.hosts < 0 || f.hosts >= m.Threshold {
			return fmt.Errorf("--hosts is 0 to %d, since %d hostile hosts can undo any revocation", m.Threshold-1, m.Threshold)
		}
		stops, err := f.stops(m)
		if err != nil {
			return err
		}
		given, err := loadRevoking(m, paths, stops)
		if err != nil {
			return err
		}
		state, revocation, err := f.gather(cmd.Context(), oncall.Question{Epoch: m, Policies: true}, stops, given)
		if err == nil {
			err = f.report(revocation)
		}
		if err != nil {
			return err
		}
		return f.checkOtherEpochs(m, state, stops)
	}
	return cmd
}

func (f *awaitFlags) report(r *oncall.Revocation) error {
	if fmt.Fprintln(f.cmd.OutOrStdout(), r); r.Withstands() < f.hosts {
		return fmt.Errorf("it does not withstand %d yet; sign and install the policies, bring the parties above back, and run this again", f.hosts)
	}
	return nil
}

// checkOtherEpochs fails unless the revocation holds in every epoch that can sign with the keys (rule 31).
func (f *awaitFlags) checkOtherEpochs(m *manifest.Manifest, state *oncall.State, stops func(*policy.Signed) bool) error {
	if state.Any(succeeded) {
		return errors.New("this epoch has a successor, which has policies of its own; " +
			"revoke there too, and run this with its manifest and a new admin key, which checks both epochs")
	}
	if recordBeside(f.cmd.Flag("admin-key").Value.String()).succeeded(m) {
		fmt.Fprintln(f.cmd.ErrOrStderr(), "note: you have signed for a successor; revoke in its policies too, before the handover")
	}
	for epoch := state.History.InForce(); epoch.Predecessor != nil; epoch = epoch.Source() {
		if epoch.Retired {
			return f.checkDelivered(epoch)
		}
		fmt.Fprintf(f.cmd.OutOrStdout(), "\nepoch %d is not retired, and can sign too:\n", epoch.Source().Epoch())
		source, revocation, err := f.gather(f.cmd.Context(), oncall.Question{Epoch: epoch.Source(), Policies: true, Successor: m}, stops, nil)
		if err == nil {
			err = f.report(revocation)
		}
		if err != nil {
			return fmt.Errorf("in epoch %d: %w", epoch.Source().Epoch(), err)
		}
		// Coordinators go by the successor's copy, and so serve an epoch that was retired after that was drafted.
		if source.History.InForce().Retired && !epoch.Source().Retired {
			return fmt.Errorf("epoch %d has retired the one before it since epoch %d was drafted, so coordinators serve that one again; "+
				"sign and install `oncesig manifest revise --predecessor` with the retirement, or retire epoch %[1]d too, and run this again",
				epoch.Source().Epoch(), epoch.Epoch())
		}
	}
	return nil
}

// checkDelivered fails while the coordinator serves an epoch that m retires. Only coordinators
// show old parties their retirement, so until then those sign on under their own policies.
func (f *awaitFlags) checkDelivered(m *manifest.Manifest) error {
	cluster, err := oncall.Fetch(f.cmd.Context(), f.client)
	if err != nil {
		return err
	}
	for _, served := range cluster.Epochs() {
		if served.Epoch < m.Epoch() {
			return fmt.Errorf("the coordinator lacks the retirement of epoch %d, which can still sign; "+
				"install it on every coordinator, and run this again", served.Epoch)
		}
	}
	return nil
}

func loadRevoking(m *manifest.Manifest, paths []string, stops func(*policy.Signed) bool) (given []*policy.Signed, _ error) {
	for _, path := range paths {
		signed, err := policy.LoadAny(m, path)
		if err != nil {
			return nil, err
		}
		if !stops(signed) {
			return nil, fmt.Errorf("%s: version %d of party %d's policy still allows it", path, signed.Version(), signed.Party())
		}
		given = append(given, signed)
	}
	if have, needed := len(policy.Latest(given)), policy.Revokers(m.Cluster()); have > 0 && have < needed {
		return nil, fmt.Errorf("it takes the policies of %d operators, and these are of %d; give more, or none", needed, have)
	}
	return given, nil
}

// stops tells whether a policy forbids what the flags name. One that cannot be read
// does not count, since a party of a later release may read it otherwise.
func (f *awaitFlags) stops(m *manifest.Manifest) (func(*policy.Signed) bool, error) {
	if f.card == "" {
		key, err := f.resolve(f.key, func(ident.Key) bool { return false })
		return func(s *policy.Signed) bool { return s.Disables(key) }, err
	}
	key, err := secret.LoadClientCard(f.card)
	group, onlyGroup := pb.Group(strings.TrimSpace(f.group)), f.cmd.Flags().Changed("group")
	if err == nil && onlyGroup && group != policy.AnyGroup {
		err = f.checkGroup(m, group)
	}
	if !onlyGroup {
		group = policy.AnyGroup
	}
	allows := func(c *policy.Client) bool { return group == policy.AnyGroup && c.HasAny() || c.Has(group) }
	if err == nil && f.approver != "" {
		var approver secret.ClientKey
		approver, err = secret.LoadClientCard(f.approver)
		allows = func(c *policy.Client) bool { return c.SignsWithout(group, approver) }
	}
	return func(s *policy.Signed) bool {
		c := s.Client(key.ID())
		return s.Unreadable() == nil && (c == nil && f.approver == "" || c != nil && !allows(c))
	}, err
}

// checkGroup refuses a misspelt group, which every policy would deny.
func (f *awaitFlags) checkGroup(m *manifest.Manifest, group string) error {
	if state, err := f.state(m); err == nil && state.Any(succeeded) {
		return nil // such an epoch lists no keys, and the command fails for it anyway
	}
	c, err := f.open()
	if err != nil {
		return err
	}
	page, err := c.ListKeys(f.cmd.Context(), group, "", 1)
	switch {
	case err == nil && len(page.Keys) == 0:
		return fmt.Errorf("no key is in group %q; check its spelling", group)
	case !errors.Is(err, client.ErrRetry):
		return err
	case !f.spelt:
		return fmt.Errorf("the parties cannot show that group %q exists, and a misspelt one would pass; check it, and add --spelling-checked (%w)", group, err)
	}
	return nil
}

func (f *awaitFlags) gather(ctx context.Context, q oncall.Question, stops func(*policy.Signed) bool, given []*policy.Signed,
) (*oncall.State, *oncall.Revocation, error) {
	c, err := f.open()
	if err != nil {
		return nil, nil, err
	}
	for deadline := time.Now().Add(f.wait); ; time.Sleep(200 * time.Millisecond) {
		state, err := oncall.Latest(ctx, c, q)
		late := time.Now().After(deadline)
		if errors.Is(err, oncall.ErrUnconfirmed) && !late {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		// The operator's own manifest may list a cell that the parties have yet to hear of.
		state.History, _ = state.History.With(q.Epoch)
		if r := state.Revocation(stops, given...); late || r.Withstands() == q.Epoch.Threshold-1 {
			return state, r, nil
		}
	}
}
