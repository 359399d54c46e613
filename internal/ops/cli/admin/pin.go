package admin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

func newPartyPinCmd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pin --cluster ID [--install DIR] [COPY...]",
		Short: "Tie a party's secret to one cluster, for good",
		Long: `Tie a party's secret to one cluster, for good. A party does not start before this.

The ID is the one that "oncesig manifest sign" and "show" print. First confirm it with every
other operator, by a path that does not go through whoever assembled the manifest.
Given the operators' signed copies, this merges them into --manifest.

Pinning makes the file SECRET.first-start, which tells the party that the cluster is new.
It must end up as "first-start" in the party's data directory. Keep no copy.

--install puts all that the party needs in a directory: its secret, the manifest, a policy,
party.toml and that file, which the party moves as it starts. It never puts the admin key there.
If you have no policy yet, it signs one that allows nothing, or with --like one as
"oncesig succession policy" does. Run it again after a failure, or for each further cell.`,
	}
	flags, loadEarlier, host := cmd.Flags(), earlierFlag(cmd), addHostFlags(cmd)
	dir := flags.String("dir", ".", "your working `directory`, with the secret, the admin key, the manifest and the policy")
	manifestPath := flags.String("manifest", "", "the manifest's `file` (default: "+manifestName+" in --dir)")
	secretPath := flags.String("secret", "", "the party's secret `file` (default: "+secretName+" in --dir)")
	cluster := flags.String("cluster", "", "the cluster `ID` that all operators confirmed")
	cmd.RunE = func(cmd *cobra.Command, copies []string) error {
		var id ident.ClusterID
		if textfile.Hex(*cluster).Into(id[:], "") != nil {
			return fmt.Errorf("--cluster must be the %d hex digits that `oncesig manifest show` prints; confirm them with every other operator", 2*len(id))
		}
		manifestPath, secretPath := cmp.Or(*manifestPath, filepath.Join(*dir, manifestName)), cmp.Or(*secretPath, filepath.Join(*dir, secretName))
		sources := copies
		if len(copies) == 0 {
			sources = []string{manifestPath}
		}
		m, err := gather(sources, *cluster, false)
		earlier, earlierErr := loadEarlier()
		if err := cmp.Or(err, earlierErr); err != nil {
			return err
		}
		if err := host.check(cmd, m, *dir); err != nil {
			return err
		}
		party, err := secret.PinFile(secretPath, m, earlier...)
		if err == nil && len(copies) > 0 {
			err = advance(manifestPath, m, nil)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "party %d is pinned to cluster %x\nkeep a copy of %s offline: without it this party's shares are lost\n",
			party.Number, id, secretPath)
		if host.dir != "" {
			if err := host.firstPolicy(cmd, m, party.Number, manifestPath, *dir); err != nil {
				return fmt.Errorf("%w\nNothing is installed yet; mend that, and run this again", err)
			}
			return host.install(cmd, m, party.Number, secretPath, filepath.Join(*dir, policyName))
		}
		if mark, err := os.Stat(secret.FirstStartPath(secretPath)); err == nil {
			fmt.Fprintf(cmd.OutOrStdout(), "move %s to %s in the party's data directory, and keep no copy: it says that the cluster is new\n",
				mark.Name(), store.FirstStart)
		}
		return nil
	}
	return cmd
}

// hostFlags say where a party's files go, and what its configuration holds.
type hostFlags struct {
	dir  string
	like uint8
	cfg  config.Party
}

const configName = "party.toml"

var (
	settingFlags = []string{"data-dir", "admin", "monitor", "listen", "pool", "cell"}
	policyFlags  = []string{"like", "url", "dev", "ca", "timeout"}
)

func addHostFlags(cmd *cobra.Command) *hostFlags {
	h, flags := new(hostFlags), cmd.Flags()
	flags.StringVar(&h.dir, "install", "", "the `directory` for the party's files, on its host or to be moved there")
	flags.StringVar(&h.cfg.DataDir, "data-dir", "/var/lib/oncesig", "for party.toml: the data `directory`")
	flags.StringVar(&h.cfg.Admin, "admin", "127.0.0.1:7401", "for party.toml: the admin listener's `address`")
	flags.StringVar(&h.cfg.Monitor, "monitor", "", "for party.toml: an `address` for probes and metrics")
	flags.StringVar(&h.cfg.Listen, "listen", "", "for party.toml: where to accept peers, such as :7400 behind NAT (default: its `address` in the manifest)")
	flags.IntVar(&h.cfg.Pool, "pool", config.DefaultPool, "for party.toml: how many nonces to keep ready")
	flags.Uint16Var((*uint16)(&h.cfg.Cell), "cell", 0, "for party.toml: the party's cell (default: the lowest)")
	flags.Uint8Var(&h.like, "like", 0, "in a successor: the `number` of the old party whose policy to start from, or 0 for an empty one")
	command.AddURLFlags(cmd)
	return h
}

// check completes the configuration, and refuses what cannot be installed before anything is pinned.
func (h *hostFlags) check(cmd *cobra.Command, m *manifest.Manifest, workDir string) (err error) {
	if h.dir == "" {
		for _, name := range append(settingFlags, policyFlags...) {
			if cmd.Flags().Changed(name) {
				return fmt.Errorf("--%s goes with --install", name)
			}
		}
		return nil
	}
	if !cmd.Flags().Changed("cell") {
		h.cfg.Cell = m.Cells[0].Number
	}
	h.cfg.Manifest, h.cfg.Secret, h.cfg.Policy = manifestName, secretName, policyName
	switch {
	case m.Cell(h.cfg.Cell) == nil:
		return fmt.Errorf("--cell: the manifest lists no cell %d", h.cfg.Cell)
	case exists(filepath.Join(h.dir, adminName)):
		return fmt.Errorf("%s has an admin key, which must stay off the party's host; give --install another directory", h.dir)
	case m.Predecessor == nil && cmd.Flags().Changed("like"):
		return errors.New("--like goes with a successor's manifest")
	case m.Predecessor != nil && !cmd.Flags().Changed("like") && !exists(filepath.Join(workDir, policyName)):
		return errors.New("give --like, with the number of the old party whose policy to start from")
	}
	if h.cfg.DataDir, err = filepath.Abs(h.cfg.DataDir); err != nil {
		return err
	}
	return config.Check(&h.cfg)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func (h *hostFlags) firstPolicy(cmd *cobra.Command, m *manifest.Manifest, party ident.Party, manifestPath, workDir string) error {
	path := filepath.Join(workDir, policyName)
	files := []string{"--manifest=" + manifestPath, "--admin-key=" + filepath.Join(workDir, adminName), "--policy=" + path}
	switch {
	case exists(path) && !cmd.Flags().Changed("like"):
		return nil
	case exists(path):
		kept, err := policy.Load(m, party, path)
		if err == nil && h.like == 0 && len(kept.Rules().Clients) > 0 {
			return fmt.Errorf("--like 0 asks for an empty policy, and %s allows clients; remove them with `oncesig policy remove-client`, or leave --like out", path)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "note: %s exists, and is installed as it is, whatever --like says\n", path)
		return err
	case h.like == 0:
		return command.Run(cmd, nil, append([]string{"policy", "init"}, files...)...)
	}
	return command.Run(cmd, policyFlags, append([]string{"succession", "policy"}, files...)...)
}

// install replaces no secret and no configuration, and no file with an older one.
func (h *hostFlags) install(cmd *cobra.Command, m *manifest.Manifest, party ident.Party, secretPath, policyPath string) error {
	in := func(name string) string { return filepath.Join(h.dir, name) }
	if err := os.MkdirAll(h.dir, 0o755); err != nil {
		return err
	}
	stored, err := os.ReadFile(secretPath) // sealed, if it is
	if err != nil {
		return err
	}
	defer clear(stored)
	if there, err := os.ReadFile(in(secretName)); err != nil || !bytes.Equal(there, stored) {
		if err := textfile.CreateSecretWith(in(secretName), func(w io.Writer) error { _, err := w.Write(stored); return err }); err != nil {
			return err
		}
	}
	installed, err := policy.Load(m, party, in(policyName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := advance(in(manifestName), m, nil); err != nil {
		return err
	}
	if err := installPolicy(cmd, m, policyPath, h.dir, installed); err != nil {
		return err
	}
	if exists(in(configName)) {
		fmt.Fprintf(cmd.ErrOrStderr(), "note: %s exists, and is left as it is\n", in(configName))
	} else if err := config.Save(in(configName), &h.cfg); err != nil {
		return err
	}
	if mark := secret.FirstStartPath(secretPath); exists(mark) && m.Original(h.cfg.Cell) {
		if err := os.Remove(mark); err != nil { // first, since a second mark is worse than none
			return err
		}
		if err := secret.MarkFirstStart(in(secretName)); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "the party's files are in %s; start it with `oncesig party --config %s`\n", h.dir, in(configName))
	return err
}
