package admin

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// destroyedName lists the successor's ID and the last run's --destroy files, so that a repeat can tell one that is gone from one that is mistyped.
const destroyedName = "destroyed.txt"

func newSuccessionFinishCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish --cluster ID [--install DIR] [--destroy FILE]... COPY...",
		Short: "Destroy a retired epoch's secrets, and put the successor's files in their place",
		Long: `Check the signed copies of a retirement, and then, in the current directory:

  - overwrite and delete the old party.secret and admin.key, and each --destroy file,
    which destroyed.txt then lists;
  - keep the old manifest as epochN-manifest.toml, for the old audit exports;
  - move the files of --dir here, if it exists.

It destroys only secrets of the epochs that are retired, so it is safe to repeat.
It stops no process, and knows of no offline copy or snapshot. Those are left to you.`,
		Args: cobra.MinimumNArgs(1),
	}
	cluster := cmd.Flags().String("cluster", "", "the successor's `ID`, which all operators confirmed")
	dir := cmd.Flags().String("dir", "next", "the `directory` of your new secret and admin key")
	hosts := cmd.Flags().StringArray("install", nil, "a new party's `directory`, whose manifest.toml gets the retirement; may be repeated")
	more := cmd.Flags().StringArray("destroy", nil, "another `file` with an old secret or admin key; may be repeated")
	cobra.CheckErr(cmd.MarkFlagRequired("cluster"))
	cmd.RunE = func(cmd *cobra.Command, copies []string) error {
		m, err := gather(copies, *cluster, true)
		if err != nil {
			return err
		}
		doomed, err := retiredSecrets(m, *dir, *more)
		if err != nil {
			return fmt.Errorf("nothing is destroyed: %w", err)
		}
		for _, host := range *hosts {
			path := filepath.Join(host, manifestName)
			if held, err := manifest.Load(path); err != nil || held.Cluster() != m.Cluster() {
				return fmt.Errorf("nothing is destroyed: --install %s: %w", host, cmp.Or(err, errors.New("it is not of a new party")))
			}
			if err := advance(path, m, nil); err != nil {
				return err
			}
		}
		if len(*more) > 0 {
			if err := disk.WriteFile(destroyedName, fmt.Appendf(nil, "%x\n%s\n", m.Cluster().ID, strings.Join(*more, "\n"))); err != nil {
				return fmt.Errorf("nothing is destroyed: %w", err)
			}
		}
		for _, path := range doomed {
			if err := shred(path); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "destroyed", path)
		}
		if err := takePlace(m, *dir); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "this directory is now of epoch %d; end every old party's process, and destroy every other copy of its secret and admin key\n", m.Epoch())
		return err
	}
	return cmd
}

// retiredSecrets lists the files to destroy. It fails unless the new files can then take their places.
func retiredSecrets(m *manifest.Manifest, dir string, more []string) (doomed []string, _ error) {
	for _, name := range []string{secretName, adminName} {
		if next := filepath.Join(dir, name); exists(next) {
			if epoch, err := epochOf(m, next); epoch != m {
				return nil, cmp.Or(err, fmt.Errorf("%s is not of the successor", next))
			}
		} else if epoch, _ := epochOf(m, name); epoch == m { // an earlier run has moved it
			continue
		}
		if exists(name) {
			doomed = append(doomed, name)
		}
	}
	text, _ := os.ReadFile(destroyedName) // without it, every file must be there
	listed := strings.Split(string(text), "\n")
	doomed = append(doomed, slices.DeleteFunc(slices.Clone(more), func(path string) bool {
		return !exists(path) && listed[0] == fmt.Sprintf("%x", m.Cluster().ID) && slices.Contains(listed, path)
	})...)
	for _, path := range doomed {
		if epoch, err := epochOf(m, path); err != nil || !m.Retires(epoch) {
			return nil, cmp.Or(err, fmt.Errorf("%s is not of an epoch that this retires", path))
		}
	}
	return doomed, nil
}

// epochOf finds the epoch of a party's secret or an admin key, among m and those before it.
func epochOf(m *manifest.Manifest, path string) (*manifest.Manifest, error) {
	var holder interface {
		Check(*manifest.Manifest) error
	}
	holder, err := secret.LoadAdmin(path)
	if err != nil {
		holder, err = secret.LoadPartyClearOrSealed(path)
	}
	if err != nil {
		return nil, err
	}
	for epoch := range m.Epochs() {
		if holder.Check(epoch) == nil {
			return epoch, nil
		}
	}
	return nil, fmt.Errorf("%s is of no epoch of this cluster", path)
}

// shred overwrites a file and deletes it. It unlinks first, so that a kill leaves no file that a later run cannot identify.
func shred(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) { // it was named twice
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = os.Remove(path)
	}
	if err == nil {
		_, err = file.Write(make([]byte, info.Size()))
	}
	return cmp.Or(err, file.Sync())
}

// takePlace makes the current directory the successor's.
func takePlace(m *manifest.Manifest, dir string) error {
	if old, err := manifest.Load(manifestName); err == nil && m.Retires(old) {
		if err := os.Rename(manifestName, fmt.Sprintf("epoch%d-%s", old.Epoch(), manifestName)); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if err := os.Rename(filepath.Join(dir, entry.Name()), entry.Name()); err != nil {
			return err
		}
	}
	if err := os.Remove(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return advance(manifestName, m, nil)
}
