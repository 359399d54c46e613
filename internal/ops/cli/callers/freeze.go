package callers

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/caller/line"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/retire"
)

func init() {
	command.Register("keys", newKeysFreezeCmd)
	command.Register("keys", func() *cobra.Command {
		return newFreezeSwitch("thaw", "End the freezes that keys have now, and no later one", "thawed", (*client.Client).Thaw)
	})
	command.Register("keys", newKeysFrozenCmd)
}

func newKeysFreezeCmd() *cobra.Command {
	var reason string
	cmd := newFreezeSwitch("freeze", "Stop keys of a group that you own signing, with all their derived keys", "frozen",
		func(c *client.Client, ctx context.Context, group string, targets ...client.Target) (int, error) {
			return c.FreezeFor(ctx, reason, group, targets...)
		})
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cmd.SetContext(line.ToFreeze(cmd.Context()))
		return run(cmd, args)
	}
	cmd.Flags().StringVar(&reason, "reason", "", "why, in up to 128 bytes of `TEXT` that every client of the group may read")
	return cmd
}

type freezeChange func(*client.Client, context.Context, string, ...client.Target) (int, error)

func newFreezeSwitch(verb, short, done string, change freezeChange) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " [KEY...]", Short: short}
	cmd.Example = fmt.Sprintf("  oncesig keys %[1]s --group retail alice bob\n  oncesig keys %[1]s deposits --path customer/17\n  oncesig keys %[1]s --keys keys.tsv", verb)
	return onTargets(cmd, func(c *client.Client, group string, targets []client.Target) error {
		withstands, err := change(c, cmd.Context(), group, targets...)
		if errors.Is(err, client.ErrRetry) {
			return fmt.Errorf("%w\nSome may be %s already; run the same command again", err, done)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%d %s in group %q; hostile hosts that this withstands: %d\n", len(targets), done, group, withstands)
		if verb == "thaw" && targets[0].Path != "" {
			// The thaw is done, whether or not this can be asked.
			if frozen, _ := c.Frozen(cmd.Context(), group, targets...); slices.Contains(frozen, true) {
				fmt.Fprintln(cmd.OutOrStdout(), "A freeze of the key, or of a path above, still stops some of these; `oncesig keys frozen` lists them")
			}
		}
		return nil
	})
}

func newKeysFrozenCmd() *cobra.Command {
	cmd := &cobra.Command{Use: "frozen [KEY...]", Short: "Print those of the keys that are frozen"}
	reasons := cmd.Flags().Bool("reasons", false, "print three columns: key, path and reason")
	return onTargets(cmd, func(c *client.Client, group string, targets []client.Target) error {
		for _, t := range targets { // a frozen key stops its paths too
			if t.Path != "" {
				targets = append(targets, client.Target{Key: t.Key})
			}
		}
		frozen, err := c.Freezes(cmd.Context(), group, targets...)
		out := bufio.NewWriter(cmd.OutOrStdout()) // it keeps the first error for Flush
		for i, f := range frozen {
			switch t := targets[i]; {
			case !f.Frozen:
			case *reasons:
				fmt.Fprintf(out, "%v\t%s\t%s\n", t.Key, t.Path, f.Reason)
			case t.Path == "":
				fmt.Fprintln(out, t.Key)
			default:
				fmt.Fprintf(out, "%v\t%s\n", t.Key, t.Path)
			}
		}
		return errors.Join(err, out.Flush())
	})
}

// onTargets makes a command that does something with the keys of each group that its arguments name.
func onTargets(cmd *cobra.Command, do func(c *client.Client, group string, targets []client.Target) error) *cobra.Command {
	conn := command.AddConnectFlags(cmd)
	path := command.AddPathFlag(cmd)
	group := cmd.Flags().String("group", client.DefaultGroup, "the group of a label, or of a line of --keys that has only an ID")
	list := cmd.Flags().String("keys", "", "a `FILE` of keys, as \"oncesig keys list\" prints them")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) > 0) == (*list != "") {
			return errors.New("give the keys in one way: as arguments, by ID or label, or with --keys FILE")
		}
		c, err := conn.Open()
		if err != nil {
			return err
		}
		defer c.Close()
		byGroup := map[string][]client.Target{}
		add := func(key client.Key) {
			byGroup[key.Group] = append(byGroup[key.Group], client.Target{Key: key.ID, Path: path.String()})
		}
		if err = findEach(cmd.Context(), c, *group, args, add); err != nil && !errors.Is(err, client.ErrRetry) {
			return err
		}
		if err := readKeys(*list, *group, add); err != nil {
			return fmt.Errorf("--keys: %w", err)
		}
		for _, group := range slices.Sorted(maps.Keys(byGroup)) {
			err = errors.Join(err, do(c, group, byGroup[group]))
		}
		return err
	}
	return cmd
}

// laterFind is the time for each key once one has got a retry.
const laterFind = 3 * time.Second

// findEach goes on after a retry, since the keys that only a successor has must not keep the others signing while it is down.
func findEach(ctx context.Context, c *client.Client, group string, args []string, add func(client.Key)) (retry error) {
	for _, arg := range args {
		within, cancel := ctx, func() {}
		if retry != nil {
			within, cancel = context.WithTimeout(ctx, laterFind)
		}
		key, err := command.FindKey(within, c, group, arg)
		switch cancel(); {
		case err == nil:
			add(key)
		case errors.Is(err, client.ErrRetry):
			retry = cmp.Or(retry, err)
		default:
			return err
		}
	}
	return retry
}

func readKeys(path, group string, add func(client.Key)) error {
	if path == "" {
		return nil
	}
	listed, err := retire.ReadList(path)
	if err != nil {
		return err
	}
	defer listed.Close()
	for key := range listed.All() {
		add(client.Key{ID: client.KeyID(key.ID), Group: cmp.Or(key.Group, group)})
	}
	return listed.Err()
}
