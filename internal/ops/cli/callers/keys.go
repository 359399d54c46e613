package callers

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/protocol/service"
)

func init() {
	command.Register("", func() *cobra.Command { return command.Group("keys", "Create, list and show signing keys") })
	command.Register("keys", newKeysCreateCmd)
	command.Register("keys", newKeysListCmd)
	command.Register("keys", newKeysShowCmd)
}

// keyPrinter writes keys as tab-separated lines, JSON lines or PEM.
type keyPrinter struct{ json, pem bool }

func addKeyPrinter(cmd *cobra.Command) *keyPrinter {
	p := &keyPrinter{}
	cmd.Flags().BoolVar(&p.json, "json", false, "print one JSON object a line")
	cmd.Flags().BoolVar(&p.pem, "pem", false, "print public keys as OpenSSL reads them")
	cmd.MarkFlagsMutuallyExclusive("json", "pem")
	return p
}

func (p *keyPrinter) print(w io.Writer, keys ...client.Key) error {
	out := bufio.NewWriter(w) // it keeps the first error for Flush
	for _, key := range keys {
		switch {
		case p.pem && key.Curve != client.Ed25519:
			return errors.New("--pem is only for Ed25519, and this cluster's keys are on secp256k1")
		case p.pem && key.Disabled: // PEM has no way to say so
		case p.pem:
			_, _ = out.Write(key.ID.PEM())
		case p.json:
			_ = json.NewEncoder(out).Encode(key)
		case key.Disabled:
			fmt.Fprintf(out, "%s\t%s\t%s\tDISABLED\n", key.ID, key.Group, key.Label)
		case key.Frozen:
			fmt.Fprintf(out, "%s\t%s\t%s\tFROZEN\n", key.ID, key.Group, key.Label)
		default:
			fmt.Fprintf(out, "%s\t%s\t%s\n", key.ID, key.Group, key.Label)
		}
	}
	return out.Flush()
}

func newKeysCreateCmd() *cobra.Command {
	var group, file, prefix string
	var count int
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "create [LABEL...]",
		Short: "Make a key for each label that has none yet",
		Long: `Make a key for each label that has none yet, and print the ID, group and label of all.

A label keeps its key, so after a crash or a lost reply run the same command again.
Making a key needs every party, and finding one needs four. Back new keys up before
you fund them, since a key that every party loses cannot be made again.

A labels file has one label a line, in UTF-8, or UTF-16 with a byte order mark. Blank
lines and outer spaces are dropped. Keys are permanent, so the whole file is checked
first. Repeated labels and invisible spaces are refused. So is a line that looks like
part of a table, a comment, or a heading such as label. If such a line really is a
label, put it in double quotes. The check cannot know every heading, so look at the
output of --dry-run first.

On the command line, a label that looks like a file name or a list is refused. If you
mean it, put -- before it.`,
		Example: `  oncesig keys create treasury
  oncesig keys create --labels customers.txt > keys.tsv
  oncesig keys create --count 60000 --prefix customer-`,
	}
	conn, printer := command.AddConnectFlags(cmd), addKeyPrinter(cmd)
	cmd.Flags().StringVar(&group, "group", client.DefaultGroup, "the keys' group, which policies name")
	cmd.Flags().StringVar(&file, "labels", "", "`FILE` with one label a line, or - for standard input")
	cmd.Flags().IntVar(&count, "count", 0, "use the labels PREFIX1 to PREFIX`N`")
	cmd.Flags().StringVar(&prefix, "prefix", "key-", "start of the labels of --count")
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "make nothing; print each label's key, or 'new' if it has none; no party is asked whether it would make that")
	command.FreeText(cmd, "prefix")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "json", "pem")
	cmd.MarkFlagsMutuallyExclusive("labels", "count")
	cmd.MarkFlagsMutuallyExclusive("labels", "prefix")
	cmd.RunE = func(cmd *cobra.Command, labels []string) (err error) {
		switch counted := cmd.Flags().Changed("count"); {
		case (len(labels) > 0) == (file != "" || counted):
			return errors.New("give the labels in one way: as arguments, with --labels FILE, or with --count N")
		case file != "":
			labels, err = readLabelsFile(cmd, file)
		case counted:
			labels, err = command.CountLabels(prefix, count)
		default:
			err = checkTypedLabels(labels, cmd.ArgsLenAtDash())
		}
		if err != nil {
			return err
		}
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		if dryRun {
			return previewKeys(cmd, c, group, labels)
		}
		keys, err := command.CreateKeysWithBar(cmd.Context(), c, cmd.ErrOrStderr(), group, labels)
		if err != nil {
			return err
		}
		return printer.printMade(cmd, c, keys)
	}
	return cmd
}

// printMade first asks which keys are frozen, since the reply that made them does not say.
func (p *keyPrinter) printMade(cmd *cobra.Command, c *client.Client, keys []client.Key) error {
	byGroup, frozen := map[string][]client.Target{}, map[client.KeyID]bool{}
	for _, key := range keys {
		byGroup[key.Group] = append(byGroup[key.Group], client.Target{Key: key.ID})
	}
	for group, targets := range byGroup {
		states, err := c.Frozen(cmd.Context(), group, targets...)
		if err != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "these lines do not say which keys of %q are frozen: %v\n", group, err)
		}
		for i, state := range states {
			frozen[targets[i].Key] = state
		}
	}
	for i := range keys {
		keys[i].Frozen = frozen[keys[i].ID]
	}
	return p.print(cmd.OutOrStdout(), keys...)
}

// previewKeys prints what `keys create` would, with "new" for each key that it would make.
func previewKeys(cmd *cobra.Command, c *client.Client, group string, labels []string) error {
	labels, existing := pb.Labels(labels), map[string]client.Key{}
	if err := client.CheckLabels(group, labels); err != nil {
		return err
	}
	for key, err := range c.AllKeys(cmd.Context(), pb.Group(group)) {
		if err != nil {
			return err
		}
		existing[key.Label] = key
	}
	out, fresh := bufio.NewWriter(cmd.OutOrStdout()), 0
	for _, label := range labels {
		switch key, exists := existing[label]; {
		case key.Disabled:
			return fmt.Errorf("the key labelled %q is disabled; leave that label out, or use a new one", label)
		case exists:
			_ = new(keyPrinter).print(out, key)
		default:
			fresh++
			fmt.Fprintf(out, "new\t%s\t%s\n", pb.Group(group), label)
		}
	}
	defer fmt.Fprintf(cmd.ErrOrStderr(), "Dry run: %d of these %d keys would be made.\n", fresh, len(labels))
	return out.Flush()
}

func newKeysListCmd() *cobra.Command {
	var group, cursor string
	var limit int
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Print the ID, group and label of every key that you may use",
		Args:  cobra.NoArgs,
	}
	conn, printer := command.AddConnectFlags(cmd), addKeyPrinter(cmd)
	cmd.Flags().StringVar(&group, "group", "", "list this group only")
	cmd.Flags().IntVar(&limit, "limit", 0, "print one page of at most `N` keys (up to 10000)")
	cmd.Flags().StringVar(&cursor, "cursor", "", "start where an earlier page ended")
	command.FreeText(cmd, "cursor") // a loop over pages starts with none
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		var pager service.Pager
		for {
			begun := time.Now()
			page, err := c.ListKeys(cmd.Context(), group, cursor, cmp.Or(limit, pager.Size()))
			if pager.Took(time.Since(begun)); err != nil {
				return err
			}
			if err := printer.print(cmd.OutOrStdout(), page.Keys...); err != nil || page.Next == "" {
				return err
			}
			if cursor = page.Next; limit != 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "There are more: add --cursor=%s\n", cursor)
				return nil
			}
		}
	}
	return cmd
}

func newKeysShowCmd() *cobra.Command {
	var group string
	cmd := &cobra.Command{
		Use:     "show KEY",
		Short:   "Print one key, given its ID or its label",
		Example: "  oncesig keys show treasury --pem > treasury.pem\n  oncesig keys show treasury --network mainnet --path 0/5/tr",
		Args:    oneArg("a key's ID or label"),
	}
	conn, printer, path := command.AddConnectFlags(cmd), addKeyPrinter(cmd), command.AddPathFlag(cmd)
	cmd.Flags().StringVar(&group, "group", client.DefaultGroup, "where to look for a label")
	network := cmd.Flags().String("network", "", "also print a Bitcoin key's address, descriptors and xpub, for mainnet, testnet or regtest")
	cmd.MarkFlagsMutuallyExclusive("network", "pem")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		key, err := command.FindKey(cmd.Context(), c, group, args[0])
		stored := key.ID
		if err == nil && *path != "" {
			key, err = c.GetDerivedKey(cmd.Context(), key.ID, path.String())
		}
		if err != nil {
			return err
		}
		if *network != "" && !key.Disabled {
			return printer.printBitcoin(cmd.OutOrStdout(), *network, key, stored, path.String())
		}
		if err := printer.print(cmd.OutOrStdout(), key); err != nil || !key.Disabled {
			return err
		}
		return errors.New("that key is disabled; hand its address to nobody")
	}
	return cmd
}

// oneArg demands exactly one argument, and says what it is for.
func oneArg(what string) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != 1 {
			return fmt.Errorf("`%s` takes one argument, %s, and got %d", cmd.CommandPath(), what, len(args))
		}
		return nil
	}
}
