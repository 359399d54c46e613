package admin

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/retire"
	"keelway.example/oncesig/internal/trust/manifest"
)

func newSuccessionCheckCmd() *cobra.Command {
	var x retire.Evidence
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Say whether the old epoch may be retired, and what is missing",
		Long: `Say whether the old epoch may be retired, as far as one operator can tell. An operator
in both epochs gives every flag. One who joins leaves out those that start with --old,
and one who leaves gives only those; so does a host that has only one epoch's party. With
several cells, run it first in each other cell, with --out, and within an hour give those
files with --twin. Retire once it has passed for every operator.

After a label clash, a list may have two keys for one label. The check passes if the
successor has both and one has the label, and it names the other.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&x.Config, "config", "", "the new party's TOML `file`")
	flags.StringVar(&x.Backup, "backup", "", "an off-host backup `directory` of the successor")
	flags.StringArrayVar(&x.Lists, "keys", nil, "a `file` of keys as 'keys list' or 'backup list' prints them; may be repeated")
	flags.IntSliceVar(&x.Gone, "gone", nil, "new `parties` that are lost for good, and whose word on the keys is not awaited")
	flags.StringVar(&x.OldConfig, "old-config", "", "the old party's TOML `file`")
	flags.StringVar(&x.OldBackup, "old-backup", "", "an off-host backup `directory` of the old epoch")
	flags.StringVar(&x.OldAudit, "old-audit", "", "the old party's latest audit export `file`")
	keep := flags.Duration("old-keep", 0, "how long old request IDs must still give their results (default: the old party's retention)")
	flags.StringVar(&x.Receipt, "out", "", "check only the parties on this host, and write the result to this `file`")
	flags.StringArrayVar(&x.Twins, "twin", nil, "a `file` that --out wrote in another cell; may be repeated")
	flags.StringArrayVar(&x.Sums, "sha256", nil, "a `checksum` that a client has confirmed, and that one of the --keys files must have; may be repeated")
	offsite := flags.String("export-to", "", "first export both backups and the old audit record into this off-host `directory`, and check those")
	oldGone := flags.IntSlice("old-gone", nil, "with --export-to: old `parties` that are lost for good")
	for _, flag := range []string{"backup", "old-backup", "old-audit"} {
		cmd.MarkFlagsMutuallyExclusive("export-to", flag)
	}
	cmd.MarkFlagsOneRequired("config", "old-config")
	cmd.MarkFlagsMutuallyExclusive("out", "twin")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *offsite == "" && len(*oldGone) > 0 {
			return errors.New("--old-gone goes with --export-to")
		}
		if flags.Changed("old-keep") {
			x.OldKeep = keep
		}
		if *offsite != "" {
			x.Export = func(x *retire.Evidence) error { return exportEvidence(cmd, x, *offsite, *oldGone) }
		}
		x.Progress = command.Progress(cmd.ErrOrStderr())
		items, err := retire.Check(cmd.Context(), x, time.Now())
		if err != nil {
			return err
		}
		missing := 0
		for _, item := range items {
			if item.Missing == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "ok       %s\n", item.Claim)
				continue
			}
			missing++
			fmt.Fprintf(cmd.OutOrStdout(), "MISSING  %s: %v\n", item.Claim, item.Missing)
		}
		if missing > 0 {
			return fmt.Errorf("do not retire the old epoch: %d of %d conditions are not met", missing, len(items))
		}
		verdict := "for this operator's part, the old epoch may be retired"
		if x.Receipt != "" {
			verdict = fmt.Sprintf("this host has passed; give %s to the check in your first cell, with --twin", x.Receipt)
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), verdict)
		return err
	}
	return cmd
}

// exportEvidence gives each epoch's backup a directory of its own under dir, and each audit export a new file.
func exportEvidence(cmd *cobra.Command, x *retire.Evidence, dir string, oldGone []int) (err error) {
	if x.OldConfig != "" {
		if x.OldBackup, err = exportBackup(cmd, x.OldConfig, dir, oldGone); err != nil {
			return err
		}
		x.OldAudit = fmt.Sprintf("%s-%d.audit", x.OldBackup, time.Now().UnixNano())
		err = command.Run(cmd, nil, "audit", "export", "--compress", "--config="+x.OldConfig, "--out="+x.OldAudit)
	}
	if err == nil && x.Config != "" {
		x.Backup, err = exportBackup(cmd, x.Config, dir, x.Gone)
	}
	return err
}

func exportBackup(cmd *cobra.Command, configPath, dir string, gone []int) (string, error) {
	var cfg config.Party
	if err := config.Load(configPath, &cfg); err != nil {
		return "", err
	}
	m, err := manifest.Load(cfg.Manifest)
	if err != nil {
		return "", err
	}
	if own := m.EpochOf(cfg.Cell); own != nil { // the file may be the successor's already
		m = own
	}
	dir, err = filepath.Abs(filepath.Join(dir, fmt.Sprint("epoch", m.Epoch())))
	if err != nil {
		return "", err
	}
	args := []string{"backup", "export", "--config=" + configPath, dir}
	for _, party := range gone {
		args = append(args, fmt.Sprint("--gone=", party))
	}
	return dir, command.Run(cmd, nil, args...)
}
