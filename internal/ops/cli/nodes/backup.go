package nodes

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/keys/backup"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/node/daemon"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/ops/doctor"
	"keelway.example/oncesig/internal/ops/oncall"
	"keelway.example/oncesig/internal/ops/retire"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() { command.Register("", newBackupCmd) }

// backupAction does one thing with the backup in dir, for the party with the given data directory.
type backupAction func(cmd *cobra.Command, o backup.Operator, dataDir, dir string) (*backup.Report, error)

func newBackupCmd() *cobra.Command {
	cmd := command.Group("backup", "Export, verify and restore the keys")
	cmd.Long = "A backup is a directory that may be stored anywhere. Any one operator's backup\n" +
		"restores every party, each with its own secret."
	restore := newBackupAction("restore", "Give a stopped party the keys that it lacks", restoreBackup)
	restore.Flags().String("keys", "", "a `file` of the keys that clients were given, as \"oncesig keys list\" prints them; the restore fails if the backup lacks one, and confirms them if the backup does not say which are")
	export := newBackupAction("export", "Add the party's new keys to a backup; the party may be running", exportBackup)
	export.Flags().Bool("full", false, "check the signatures and shares again, even in files whose hashes are unchanged")
	cmd.AddCommand(
		export,
		newBackupAction("verify", "Check that a backup is whole and holds the party's shares", verifyBackup),
		newBackupAction("list", "Verify a backup, and print the ID, group and label of each key", verifyBackup),
		restore,
	)
	return cmd
}

func exportBackup(cmd *cobra.Command, o backup.Operator, dataDir, dir string) (*backup.Report, error) {
	o.Thorough, _ = cmd.Flags().GetBool("full")
	report, err := o.Export(cmd.Context(), os.DirFS(dataDir), dir, time.Now())
	if errors.Is(err, backup.ErrNoKeys) {
		err = fmt.Errorf("%w: %s", err, dataDir)
	}
	return report, err
}

func verifyBackup(cmd *cobra.Command, o backup.Operator, _, dir string) (*backup.Report, error) {
	o.Checkpoint = o.CheckpointFor(dir)
	return o.Verify(cmd.Context(), os.DirFS(dir))
}

func restoreBackup(cmd *cobra.Command, o backup.Operator, dataDir, dir string) (*backup.Report, error) {
	if owner, other := doctor.OtherOwner(dataDir); other && owner != 0 {
		return nil, fmt.Errorf("%s belongs to user %d, who could not read what user %d writes there; restore as the party's user", dataDir, owner, os.Geteuid())
	}
	var known *backup.KeyList
	if path := cmd.Flag("keys").Value.String(); path != "" {
		listed, err := retire.ReadList(path)
		if err != nil {
			return nil, fmt.Errorf("--keys: %w", err)
		}
		known = listed
	}
	d, err := disk.Open(dataDir)
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%w; stop the party first", err)
	}
	if err != nil {
		return nil, err
	}
	defer d.Close()
	owner, err := daemon.CheckOwner(dataDir, o.Secret, o.Cell)
	if err != nil {
		return nil, err
	}
	_ = d.Replace(owner, nil) // its start tries again
	_, absent := d.Read(string(store.RestoreUnchecked))
	if err := store.RestoreUnchecked.Put(d); err != nil { // first, since the restore may fail or be cut short
		return nil, err
	}
	report, err := o.Restore(cmd.Context(), os.DirFS(dir), d, known)
	switch {
	case report == nil && errors.Is(absent, fs.ErrNotExist): // no key was written
		err = errors.Join(err, d.Erase(string(store.RestoreUnchecked)))
	case err == nil && known != nil && len(report.Problems) == 0:
		err = errors.Join(d.Erase(string(store.RestoreUnchecked)), d.Erase(string(store.CopiedUnchecked)))
	}
	return report, err
}

func newBackupAction(verb, short string, act backupAction) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " --config PARTY.toml DIR", Short: short, Args: cobra.ExactArgs(1)}
	path := cmd.Flags().String("config", "", "the party's configuration file")
	_ = cmd.MarkFlagRequired("config")
	offline := verb != "export" && verb != "verify"
	var gone []int
	if !offline {
		cmd.Flags().IntSliceVar(&gone, "gone", nil, "`parties` that are lost for good; the backup need not have what only they had")
		cmd.Flags().BoolVar(&offline, "offline", false, "do not compare the backup with the keys that the cluster holds")
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var cfg config.Party
		if err := config.Load(*path, &cfg); err != nil {
			return err
		}
		if err := disk.CheckVolume(cfg.DataDir, cfg.VolumeNote()); err != nil && (verb == "export" || verb == "restore") {
			return err
		}
		o, _, err := oncall.LoadOperator(&cfg, secret.LoadPartyClearOrSealed)
		if err != nil {
			return err
		}
		o.Progress = command.Progress(cmd.ErrOrStderr())
		var before *oncall.Holding
		if !offline { // first, so that keys made meanwhile do not count against the backup
			before = oncall.AskHolding(cmd.Context(), o, &cfg, gone...)
		}
		if offline || !before.InStep() {
			o.CheckFreezes = func() error { return oncall.CheckFreezes(o, cfg.DataDir) }
		}
		report, err := act(cmd, o, cfg.DataDir, args[0])
		if errors.Is(err, backup.ErrNoBackup) {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if err != nil {
			return err
		}
		if err := printBackupReport(cmd, verb, report); err != nil {
			return err
		}
		err = judgeBackup(cmd, verb, offline, report)
		if verb == "verify" || verb == "restore" {
			err = errors.Join(err, backup.Doubted(args[0]))
		}
		if err == nil && !offline {
			err = compareBackup(cmd, before, report)
		}
		if err = errors.Join(err, report.Doubt); err == nil && verb == "export" {
			if err = backup.EndDoubt(args[0]); err == nil && !offline {
				markBackup(cmd, cfg.DataDir, args[0])
			}
		}
		return err
	}
	return cmd
}

// markBackup lets the party's metrics tell of a backup, which is whole whatever comes of that.
func markBackup(cmd *cobra.Command, dataDir, dir string) {
	if !disk.Apart(dir, filepath.Join(dataDir, store.Growing[0])) {
		fmt.Fprintf(cmd.ErrOrStderr(), "the backup is on the keys' own device, so it does not count; once it is copied off this host, touch %s\n", filepath.Join(dataDir, backup.MarkName))
		return
	}
	give := func(f *os.File) { _ = f.Chown(audit.OwnerOf(dataDir), -1) } // in case root is exporting
	if err := disk.WriteFileAs(filepath.Join(dataDir, backup.MarkName), nil, give); err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "the backup is whole, but the party cannot be told, so it may be called overdue: %v\n", err)
	}
}

func compareBackup(cmd *cobra.Command, before *oncall.Holding, report *backup.Report) error {
	err := before.Compare(cmd.Context(), report)
	if err == nil {
		err = before.CompareNotes(cmd.Context(), cmd.Name() == "export")
	}
	if errors.Is(err, oncall.ErrUncompared) {
		return fmt.Errorf("%w; mend that, or pass --offline to accept it as it is", err)
	} else if err != nil {
		return err
	}
	holder := "the cluster holds"
	if before.Party.Succeeded {
		holder = "this epoch holds; it has a successor, whose keys need a backup of their own"
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "that is all %d keys that %s\n", before.Party.Keys, holder)
	return nil
}

func printBackupKeys(ctx context.Context, out io.Writer, r *backup.Report) error {
	lines := bufio.NewWriter(out)
	err := r.EachKey(ctx, func(key service.KeyInfo) (err error) {
		if key.Label == "" {
			_, err = fmt.Fprintln(lines, key.ID)
		} else {
			_, err = fmt.Fprintf(lines, "%v\t%s\t%s\n", key.ID, key.Group, key.Label)
		}
		return err
	})
	return cmp.Or(err, lines.Flush())
}

func printBackupReport(cmd *cobra.Command, verb string, r *backup.Report) error {
	out := cmd.OutOrStdout()
	if verb == "list" {
		if err := printBackupKeys(cmd.Context(), out, r); err != nil {
			return err
		}
		out = cmd.ErrOrStderr()
	}
	fmt.Fprintf(out, "%d keys in %d sound transcripts\n", r.Keys, r.Transcripts)
	if r.Exporter != 0 {
		fmt.Fprintf(out, "last exported by party %d at %s\n", r.Exporter, r.Exported.UTC().Format(time.RFC3339))
	}
	if verb == "export" || verb == "restore" {
		fmt.Fprintf(out, "%d transcripts written\n", r.Written)
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(cmd.ErrOrStderr(), problem)
	}
	return nil
}

// judgeBackup fails unless the backup would restore a cluster that had lost every disk.
func judgeBackup(cmd *cobra.Command, verb string, offline bool, r *backup.Report) error {
	if verb == "list" && len(r.Problems) == 0 { // the list is whole, and may be what settles the rest
		return nil
	}
	if err := r.Err(); err != nil {
		return err
	}
	err := r.Short()
	// Those two are how an operator accepts a loss, and the handover can be repeated only after them.
	if err != nil && offline && verb != "verify" {
		fmt.Fprintln(cmd.ErrOrStderr(), "note:", err)
		return nil
	}
	return err
}
