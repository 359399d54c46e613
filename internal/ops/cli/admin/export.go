package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/keys/export"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/ops/retire"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() {
	command.Register("keys", func() *cobra.Command {
		cmd := command.Group("export", "Give chosen keys to holders outside the cluster")
		cmd.Long = cmd.Short + ".\n\nThe steps are draft, sign, deal, receive and finish. Each adds to one folder, which holds no secret."
		return cmd
	})
	for _, build := range []func() *cobra.Command{
		newExportDraftCmd, newExportShowCmd, newExportSignCmd, newExportDealCmd, newExportReceiveCmd, newExportFinishCmd,
	} {
		command.Register("keys export", build)
	}
}

func newExportDraftCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use: "draft --keys FILE --dealers N,N,... --threshold T FOLDER CARD...", Args: positional(2),
		Short: "Write an order that gives keys to the holders of the cards, and print its ID",
	}
	manifestPath := manifestFileFlag(cmd)
	list := cmd.Flags().String("keys", "", "a `file` of the keys, as \"oncesig keys list\" prints them")
	numbers := cmd.Flags().IntSlice("dealers", nil, "the `numbers` of the parties that will deal, as many as the cluster's threshold")
	threshold := cmd.Flags().Int("threshold", 0, "how many receivers it will take to sign")
	for _, name := range []string{"keys", "dealers", "threshold"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		m, manifestErr := manifest.Load(*manifestPath)
		dealers, dealersErr := export.Dealers(*numbers)
		receivers, cardsErr := loadReceivers(args[1:])
		keys, keysErr := loadKeysToExport(*list)
		if err := errors.Join(manifestErr, dealersErr, cardsErr, keysErr); err != nil {
			return err
		}
		order, err := export.Draft(m, dealers, receivers, *threshold, keys)
		if err != nil {
			return err
		}
		if _, err := export.Create(args[0], order); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%x\n", order.ID)
		return nil
	}
	return cmd
}

func loadReceivers(paths []string) (cards []manifest.Card, _ error) {
	for _, path := range paths {
		card, err := manifest.LoadCard(path)
		if err != nil {
			return nil, err
		}
		cards = append(cards, card)
	}
	return cards, nil
}

func loadKeysToExport(path string) (keys []export.Key, _ error) {
	listed, err := retire.ReadList(path)
	if err != nil {
		return nil, fmt.Errorf("--keys: %w", err)
	}
	defer listed.Close()
	for k := range listed.All() {
		keys = append(keys, export.Key{ID: k.ID, Group: k.Group, Label: k.Label})
	}
	slices.SortStableFunc(keys, func(a, b export.Key) int { return cmp.Or(cmp.Compare(a.Group, b.Group), cmp.Compare(a.Label, b.Label)) })
	return keys, listed.Err()
}

func newExportShowCmd() *cobra.Command {
	return &cobra.Command{
		Use: "show FOLDER", Short: "Print an order, and how far it has come", Args: positional(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			folder, err := export.Open(args[0])
			if err != nil {
				return err
			}
			printOrder(cmd.OutOrStdout(), folder)
			return nil
		},
	}
}

func printOrder(w io.Writer, f *export.Folder) {
	fmt.Fprintf(w, "order      %x\ncluster    %x\ndealers    parties %v\nreceivers  %s\n", f.ID, f.Epoch, f.Dealers, f.Shape())
	for _, card := range f.Receivers {
		fmt.Fprintf(w, "receiver %d identity %x\n", card.Number, card.Identity)
	}
	counts := map[string]int{}
	for _, k := range f.Keys {
		counts[k.Group]++
	}
	for _, group := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(w, "keys       %d of group %q, with every key that is derived from them\n", counts[group], group)
	}
	switch unsigned, unreceived := f.Signed(), f.Received(); {
	case unsigned != nil:
		fmt.Fprintln(w, unsigned)
	case unreceived != nil:
		fmt.Fprintf(w, "everyone has signed the order\n%v\n", unreceived)
	default:
		fmt.Fprintln(w, "complete: every receiver has stored shares that sign together")
	}
}

// confirmedOrder adds --order, and returns a function that opens a folder only if it has that order.
func confirmedOrder(cmd *cobra.Command) func(dir string) (*export.Folder, error) {
	confirmed := cmd.Flags().String("order", "", "the order's `ID`, as every dealer and receiver confirmed it")
	return func(dir string) (*export.Folder, error) {
		var id ident.Digest
		if textfile.Hex(*confirmed).Into(id[:], "") != nil {
			return nil, errors.New("--order must be the 64 hex digits that `oncesig keys export show` prints; confirm them with every dealer and receiver")
		}
		folder, err := export.Open(dir)
		if err == nil && folder.ID != id {
			return nil, fmt.Errorf("%s has another order than --order names; compare copies with the others", dir)
		}
		return folder, err
	}
}

func newExportSignCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "sign --order ID FOLDER", Short: "Consent to an order, as a dealer's operator or as a receiver", Args: positional(1)}
	open := confirmedOrder(cmd)
	manifestPath := manifestFileFlag(cmd)
	adminPath := adminKeyFlag(cmd)
	secretPath := cmd.Flags().String("secret", "party.secret", "the `file` of the secret that goes with the admin key; an operator uses its offline copy")
	weaker := cmd.Flags().String("weaker", "", "for an operator: the receivers' `T-of-N`, if that has a lower threshold or fewer holders than the cluster")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		folder, folderErr := open(args[0])
		admin, adminErr := secret.LoadAdmin(*adminPath)
		self, secretErr := secret.LoadParty(*secretPath)
		if err := errors.Join(folderErr, adminErr, secretErr); err != nil {
			return err
		}
		if !folder.Receives(self) {
			if err := vetOrder(folder.Order, *manifestPath, *weaker); err != nil {
				return err
			}
		}
		if err := folder.Sign(admin, self); err != nil {
			return err
		}
		printOrder(cmd.OutOrStdout(), folder)
		return nil
	}
	return cmd
}

func vetOrder(o *export.Order, manifestPath, weaker string) error {
	m, err := manifest.Load(manifestPath)
	if err != nil {
		return fmt.Errorf("the order does not have your card as a receiver's, and an operator needs its manifest: %w", err)
	}
	if (o.Weakens() || weaker != "") && !strings.EqualFold(strings.Join(strings.Fields(weaker), "-"), o.Shape()) {
		return fmt.Errorf("the receivers are %s, and a lower threshold or fewer holders than now needs your explicit word: if you mean that, add --weaker %[1]s", o.Shape())
	}
	return o.Fits(m)
}

func newExportDealCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use: "deal --order ID --config PARTY.toml FOLDER", Args: positional(1),
		Short: "Deal a running party's shares to the receivers, once everyone has signed",
	}
	open := confirmedOrder(cmd)
	path := cmd.Flags().String("config", "", "the party's configuration `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		folder, err := open(args[0])
		if err != nil {
			return err
		}
		var cfg config.Party
		if err := config.Load(*path, &cfg); err != nil {
			return err
		}
		o, err := backup.Load(cfg.Manifest, cfg.Secret, cfg.Cell)
		if err != nil {
			return err
		}
		err = folder.Deal(export.Dealer{
			Manifest: o.Manifest, Secret: o.Secret, Transcripts: storedTranscripts(&cfg, o.Secret),
			Announce: func(own *export.Consent) error {
				return oncall.Admin(cfg.Admin).AnnounceExport(cmd.Context(), own.Text(), folder.Text())
			},
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "dealt party %d's shares of %d keys into %s\n", o.Secret.Number, len(folder.Keys), args[0])
		return nil
	}
	return cmd
}

func storedTranscripts(cfg *config.Party, self *secret.Party) iter.Seq2[export.Stored, error] {
	return func(yield func(export.Stored, error) bool) {
		reader, err := store.OpenReader(os.DirFS(cfg.DataDir), self, cfg.Cell)
		if err != nil && !yield(export.Stored{}, err) {
			return
		}
		for run := range reader.Runs {
			if rec, err := reader.Read(run.ID); !yield(export.Stored{Record: rec, Kept: run}, err) {
				return
			}
		}
		if reader.Err() != nil {
			yield(export.Stored{}, reader.Err())
		}
	}
}

func newExportReceiveCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use: "receive --order ID --out FILE FOLDER", Args: positional(1),
		Short: "Check the dealings, store a receiver's shares, and sign a receipt",
	}
	open := confirmedOrder(cmd)
	secretPath := cmd.Flags().String("secret", "party.secret", "the receiver's secret `file`")
	out := cmd.Flags().String("out", "", "the `file` for the shares, which are secret")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		folder, folderErr := open(args[0])
		self, secretErr := secret.LoadParty(*secretPath)
		if err := errors.Join(folderErr, secretErr); err != nil {
			return err
		}
		if err := folder.Receive(self, *out); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "wrote %s: SECRET; receiver %d's shares of %d keys\nadded its receipt to %s\n", *out, self.Number, len(folder.Keys), args[0])
		return nil
	}
	return cmd
}

func newExportFinishCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use: "finish --order ID FOLDER", Args: positional(1),
		Short: "Disable the keys in this operator's policy, once every receiver has its shares",
	}
	open := confirmedOrder(cmd)
	return amending(cmd, func(rules *policy.Rules, _ *policy.Signed, args []string) error {
		folder, err := open(args[0])
		if err != nil {
			return err
		}
		if err := folder.Received(); err != nil {
			return fmt.Errorf("nothing is disabled: %w", err)
		}
		for _, k := range folder.Keys {
			rules.Disabled = append(rules.Disabled, k.ID)
		}
		return nil
	})
}
