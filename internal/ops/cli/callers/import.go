package callers

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/crypto/dkg"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/keys/importing"
	"keelway.example/oncesig/internal/keys/sharefile"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest"
)

// lotsAtOnce keeps the parties busy, and leaves a coordinator room for other clients' keys.
const lotsAtOnce = 8

func init() {
	command.Register("keys", newKeysDealCmd)
	command.Register("keys", newKeysImportCmd)
}

func newKeysDealCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deal SHARES --cluster ID --group GROUP --dealers N,N,... --out FILE",
		Short: "Deal an old holder's shares to the parties, offline, for 'keys import'",
		Long: `Deal an old holder's shares to the parties, offline, for 'keys import'.

SHARES is that holder's file (docs/operate/moving-keys.md#importing-keys), or - for standard input. Get the
cluster's ID from its operators themselves, and not with the manifest: whoever has the
secrets of that cluster's parties gets these shares.`,
		Example: "  oncesig keys deal shares.jsonl --cluster $ID --group retail --dealers 1,2,4,7 --out holder1.dealing",
		Args:    oneArg("the file of this holder's shares"),
	}
	manifestPath := cmd.Flags().String("manifest", "manifest.toml", "the cluster's manifest `FILE`")
	cluster := cmd.Flags().String("cluster", "", "the cluster `ID` that its operators confirmed")
	group := cmd.Flags().String("group", client.DefaultGroup, "the group that the keys go into")
	dealerNames := cmd.Flags().StringSlice("dealers", nil, "the `IDENTIFIERS` of the holders who deal, as many as it takes to sign")
	out := cmd.Flags().String("out", "", "the new `FILE` to write")
	for _, name := range []string{"cluster", "dealers", "out"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		m, err := loadPinned(*manifestPath, *cluster)
		if err != nil {
			return err
		}
		dealers, err := parseDealers(*dealerNames)
		if err != nil {
			return err
		}
		shares, err := readShares(cmd, args[0])
		if err != nil {
			return err
		}
		defer clear(shares)
		file, err := importing.Deal(m.Roster(), pb.Group(*group), dealers, shares, freshBytes())
		if err != nil {
			return err
		}
		if err := file.Create(*out); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Dealt holder %v's shares of %d keys for group %q into %s. Give every operator the import's ID:\n",
			file.Holders[file.Self], file.Keys(), file.Group, *out)
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%x\n", file.ID())
		return err
	}
	return cmd
}

func freshBytes() (fresh [32]byte) {
	_, _ = rand.Read(fresh[:]) // it never fails
	return fresh
}

func loadPinned(path, confirmed string) (*manifest.Manifest, error) {
	var id ident.ClusterID
	if textfile.Hex(confirmed).Into(id[:], "") != nil {
		return nil, fmt.Errorf("--cluster must be the %d hex digits that `oncesig manifest verify` prints for the cluster's operators", 2*len(id))
	}
	m, err := manifest.Load(path)
	if err != nil {
		return nil, err
	}
	if m.Cluster().ID != id {
		return nil, fmt.Errorf("%s is not the manifest of that cluster; deal nothing until its operators have told you why", path)
	}
	if m.Binding == frost.BIP445 {
		return nil, dkg.ErrCurve
	}
	return m, nil
}

func parseDealers(names []string) ([]sharefile.Identifier, error) {
	var dealers []sharefile.Identifier
	for _, name := range names {
		id, err := sharefile.ParseIdentifier(strings.TrimSpace(name))
		if err != nil {
			return nil, fmt.Errorf("--dealers: %w", err)
		}
		dealers = append(dealers, id)
	}
	return dealers, nil
}

func readShares(cmd *cobra.Command, path string) ([]sharefile.Share, error) {
	in, err := command.OpenInput(cmd, path)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	shares, err := sharefile.Read(in, importing.MaxKeys)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i := range shares {
		shares[i].Label = pb.Label(shares[i].Label)
	}
	return shares, nil
}

func newKeysImportCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import DEALING...",
		Short: "Bring in the keys that their old holders have dealt",
		Long: `Bring in the keys that their old holders have dealt, and print the ID, group and label of all.

Give one file from 'keys deal' for each dealer. Every party must be up, and its policy
must allow the import. All keys are checked before the first is stored. After a crash
or a lost reply, run the same command again.`,
		Example: "  oncesig keys import holder*.dealing > keys.tsv",
		Args:    cobra.MinimumNArgs(1),
	}
	conn := command.AddConnectFlags(cmd)
	printer := addKeyPrinter(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "have the parties check everything, and store nothing")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "json", "pem")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		lots, err := loadLots(paths)
		if err != nil {
			return fmt.Errorf("%w\nNothing was imported", err)
		}
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		keys := keysOfLots(lots)
		if lots, err = checkLots(cmd, c, lots, *dryRun); err != nil {
			return fmt.Errorf("%w\nNothing was imported", err)
		}
		if *dryRun {
			fmt.Fprintf(cmd.ErrOrStderr(), "Dry run: every party accepts these %d keys.\n", len(keys))
			return nil
		}
		if err := sendLots(cmd, "importing keys", lots, func(ctx context.Context, turn int, lot []byte) error { return c.ImportLot(ctx, turn, lot, false) }); err != nil {
			return fmt.Errorf("%w\nKeys imported so far are kept, and none is imported twice. Run the same command again, or if a label was taken, deal those keys anew under other labels", err)
		}
		return printer.printMade(cmd, c, keys)
	}
	return cmd
}

func loadLots(paths []string) ([]service.CreateKeys, error) {
	var files []*importing.File
	for _, path := range paths {
		file, err := importing.Load(path)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return importing.Assemble(files, freshBytes())
}

func keysOfLots(lots []service.CreateKeys) (keys []client.Key) {
	for _, lot := range lots {
		for i, label := range lot.Labels {
			keys = append(keys, client.Key{ID: client.KeyID(lot.Import.Keys[i]), Group: lot.Group, Label: label})
		}
	}
	return keys
}

// checkLots returns the lots with the unfinished ones first, since those may hold the others' room under a cap.
func checkLots(cmd *cobra.Command, c *client.Client, lots []service.CreateKeys, dryRun bool) ([]service.CreateKeys, error) {
	unfinished := make([]bool, len(lots))
	err := checkAgainstCaps(cmd, c, lots, func(i int, err error) error {
		unfinished[i] = errors.Is(err, client.ErrDenied) && strings.Contains(err.Error(), service.UnfinishedLot)
		if unfinished[i] && !dryRun {
			return nil // only importing it gets past that
		}
		return err
	})
	var first, rest []service.CreateKeys
	for i, lot := range lots {
		if unfinished[i] {
			first = append(first, lot)
		} else {
			rest = append(rest, lot)
		}
	}
	return append(first, rest...), err
}

// checkAgainstCaps lists the group only if a cap may have counted some keys twice, since the group may be large.
func checkAgainstCaps(cmd *cobra.Command, c *client.Client, lots []service.CreateKeys, judge func(lot int, err error) error) error {
	lacking := map[client.KeyID]int{} // the lot of each key
	for i := range lots {
		for _, key := range lots[i].Import.Keys {
			lacking[client.KeyID(key)] = i
		}
	}
	check := func() error {
		own := make([]int, len(lots))
		for _, i := range lacking {
			own[i]++
		}
		return sendLots(cmd, "checking keys", lots, func(ctx context.Context, i int, lot []byte) error {
			return judge(i, c.CheckLot(ctx, i, lot, uint32(len(lacking)-own[i])))
		})
	}
	err, all := check(), len(lacking)
	if !errors.Is(err, client.ErrDenied) || len(lots) == 1 {
		return err
	}
	for key, listErr := range c.AllKeys(cmd.Context(), lots[0].Group) {
		if listErr != nil {
			return err
		}
		delete(lacking, key.ID)
	}
	if len(lacking) == all {
		return err
	}
	return check()
}

func sendLots(cmd *cobra.Command, doing string, lots []service.CreateKeys, send func(_ context.Context, turn int, lot []byte) error) error {
	progress, end := command.ShowProgress(cmd.ErrOrStderr(), doing, len(keysOfLots(lots)))
	defer end()
	calls, ctx := errgroup.WithContext(cmd.Context())
	calls.SetLimit(lotsAtOnce)
	for turn, lot := range lots {
		calls.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			err := send(ctx, turn, codec.Append(nil, lot.LotFields))
			if err == nil {
				progress(len(lot.Labels))
			}
			return err
		})
	}
	return calls.Wait()
}
