package nodes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/series"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/ops/cli/command"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() {
	command.Register("", func() *cobra.Command {
		return command.Group("audit", "Export what a party released, and check exports offline")
	})
	command.Register("audit", newAuditExportCmd)
	command.Register("audit", newAuditVerifyCmd)
	command.Register("audit", newAuditPrintCmd)
}

func newAuditExportCmd() *cobra.Command {
	var configPath, dataDir, afterPath, outPath, seriesDir string
	var compress, regular bool
	cmd := &cobra.Command{
		Use:   "export --config FILE (--dir DIR | --out FILE)",
		Short: "Write a signed record of a party's journal, while it runs or not",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			src, m, err := auditSource(configPath)
			if err != nil {
				return err
			}
			if dataDir != "" {
				src.DataDir, src.Copy = dataDir, true
			}
			next := series.Next{Path: outPath}
			if seriesDir != "" {
				next, err = series.NextIn(seriesDir, src, m, time.Now(), compress)
			} else if afterPath != "" {
				next.After, err = series.LoadCursor(afterPath, m)
			}
			if err != nil {
				return err
			}
			for _, why := range next.Unusable {
				fmt.Fprintf(cmd.ErrOrStderr(), "passing over an export that cannot be read: %v\n", why)
			}
			// Nothing shows that a pipe's export has arrived, until it comes back as --after. So that is the one that counts.
			counted, piped := next.Path, next.Path == "-"
			if piped {
				counted = afterPath
			}
			name, file, err := locate(seriesDir, counted)
			if err != nil {
				return err
			}
			options := audit.Options{After: next.After, Compress: compress, Progress: command.Progress(cmd.ErrOrStderr())}
			options.Alone = regular && series.Regular(src) != name
			sum, err := auditExportTo(cmd.Context(), next.Path, cmd.OutOrStdout(), src, options)
			if err != nil {
				return err
			}
			describeExport(cmd.ErrOrStderr(), sum)
			if piped {
				sum.Reached = sum.From
			}
			switch {
			case regular && piped && (!sum.Followed || sum.Restarted):
				fmt.Fprintln(cmd.ErrOrStderr(), "an export to standard output counts only once a later one is given it with --after")
			case regular || seriesDir != "":
				if err = series.Acknowledge(src, sum, file, name, regular); host.NoRoom(err) {
					return fmt.Errorf("the export was written, but frees nothing until the party can be told: free some space on its volume, and export again: %w", err)
				}
				describeAcknowledgement(cmd.ErrOrStderr(), err)
			case sum.Followed && !src.Copy:
				describeAcknowledgement(cmd.ErrOrStderr(), series.ErrNotRegular)
			}
			if seriesDir != "" {
				fmt.Fprintln(cmd.OutOrStdout(), next.Path)
			}
			return checkOutrun(cmd.ErrOrStderr(), sum, seriesDir != "" || regular || sum.Followed)
		},
	}
	cmd.Flags().StringVar(&configPath, "config", "", "the party's configuration `file`")
	cmd.Flags().StringVar(&outPath, "out", "", "the new `file` to write, or - for standard output")
	cmd.Flags().StringVar(&afterPath, "after", "", "the party's last export (a `file`); only what follows it is written")
	cmd.Flags().StringVar(&dataDir, "data-dir", "", "read this `directory`, such as a copy, in place of the configured one")
	cmd.Flags().StringVar(&seriesDir, "dir", "", "add a file to this `directory` with what follows the party's last export there, and print its path")
	cmd.Flags().BoolVar(&regular, "regular", false, "make this the series that the party goes by: it may delete what these exports hold")
	// Off by default, since JSON Lines need no oncesig to be read, and scripts of earlier releases expect them. It makes a share
	// about 50 bytes for 460, so turn it on for exports that are kept, as the shipped timer does. See journal/whole-audits.md.
	cmd.Flags().BoolVar(&compress, "compress", false, "write the compact form, which audit verify and audit print read")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	cmd.MarkFlagsOneRequired("out", "dir")
	cmd.MarkFlagsMutuallyExclusive("dir", "out")
	cmd.MarkFlagsMutuallyExclusive("dir", "after")
	cmd.MarkFlagsMutuallyExclusive("regular", "data-dir")
	return cmd
}

// checkOutrun fails for records that are gone unexported. An export outside a series cannot know
// what earlier ones hold, so it leaves that to the commands that read them all.
func checkOutrun(w io.Writer, sum audit.Exported, inSeries bool) error {
	switch {
	case sum.Outrun && (inSeries || sum.First):
		return errors.New("the export was written, but has a gap: older files of the journal are gone; if another series has them, keep that; if they outgrew journal_quota, export more often or raise it (docs/runbook.md#export_overdue); and otherwise check the disk")
	case sum.Outrun:
		fmt.Fprintln(w, "the journal no longer has its oldest records; run `oncesig audit verify` with the earlier exports to see whether they do")
	}
	return nil
}

// locate names an export's series and its file, whatever links and working directory led to them.
func locate(seriesDir, path string) (_ series.Name, file string, _ error) {
	if path == "" { // a pipe that follows no export
		return series.ByHand, "", nil
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	if file = filepath.Join(dir, filepath.Base(path)); seriesDir == "" {
		return series.ByHand, file, err
	}
	return series.Name(dir), file, err
}

// describeAcknowledgement says why the party does not go by an export, which is whole all the same.
func describeAcknowledgement(w io.Writer, err error) {
	switch {
	case errors.Is(err, series.ErrNotRegular):
		fmt.Fprintf(w, "%v, so the party keeps these records; if it should be, add --regular\n", err)
	case errors.Is(err, series.ErrSameDevice):
		fmt.Fprintln(w, err)
	case err != nil:
		fmt.Fprintf(w, "the export is whole, but the party cannot be told, and may raise export_overdue: %v\n", err)
	}
}

func auditSource(configPath string) (audit.Source, *manifest.Manifest, error) {
	var cfg config.Party
	if err := config.Load(configPath, &cfg); err != nil {
		return audit.Source{}, nil, err
	}
	m, err := manifest.Load(cfg.Manifest)
	if err != nil {
		return audit.Source{}, nil, err
	}
	s, err := secret.LoadPartyClearOrSealed(cfg.Secret)
	if err == nil {
		m, err = s.EpochIn(m)
	}
	return audit.Source{Secret: s, Cell: cfg.Cell, DataDir: cfg.DataDir}, m, err
}

func auditExportTo(ctx context.Context, path string, stdout io.Writer, src audit.Source, o audit.Options) (audit.Exported, error) {
	if path == "-" {
		return audit.Export(ctx, stdout, src, o)
	}
	return series.ExportFile(ctx, path, src, o)
}

func describeExport(w io.Writer, sum audit.Exported) {
	fmt.Fprintf(w, "exported %d claims: %d shares released, %d unrecorded\n", sum.Claims, sum.Released, sum.Unrecorded)
	if sum.Restarted && !sum.Outrun {
		fmt.Fprintln(w, "the journal no longer holds the end of the earlier export, so all of it was exported; run `oncesig audit verify` on both")
	}
	if sum.SkippedBytes > 0 {
		fmt.Fprintf(w, "skipped %d bytes that are damaged, torn by a crash or still being written\n", sum.SkippedBytes)
	}
}

// statusWholeWindow lets a script tell a window with no hole from one that has one.
const statusWholeWindow = 3

func newAuditVerifyCmd() *cobra.Command {
	var manifestPath string
	var asJSON, strict bool
	var verifier audit.Verifier
	cmd := &cobra.Command{
		Use:   "verify --manifest FILE (EXPORT | DIR)...",
		Short: "Check exports for repeated nonces, forks, rollbacks and gaps",
		Long: `Check exports for repeated nonces, forks, rollbacks and gaps.

The command takes about 100 MiB of memory however many signatures there are, and up to
100 MiB more for each core if they use many keys. It sorts in TMPDIR, where a signature
takes 210 bytes under heavy load and a few KB under light load. A million take about six
seconds of CPU.

With --resume DIR it keeps a summary of each export in that directory. A later run then
parses only the rest. Whoever can write there can hide a finding.

--json writes the report as {"parties", "findings", "unproven"}.

It exits with 1 for a finding, a gap or an uncovered time. What is unproven accuses
nobody:

  - no-export: A party of the manifest supplied nothing.
  - gap: A chain has a hole: an export is missing, the party deleted records first, or
    the disk was damaged.
  - uncovered: Two parties of a cell leave out the same time. Their journals were lost
    after their last exports, or their exports begin or end over an hour apart from the
    others'.
  - late-start: A party's exports begin after its journal did. That is normal in every
    window but the first.
  - skipped-file: A directory holds something that is no export, such as an archive or
    an unfinished file. Unpack or move it.
  - unseen-claim: Co-signers have synced receipts for claims that the party's exports do
    not reach. That is normal under load. If the next export lacks them too, with no
    gap, the party was rolled back.
  - stale-export: The party's exports lack a claim that is in a co-signer's first export
    of the window, or is over an hour older than its last. Ask its operator for newer
    ones.
  - claimed-twice: Two claims share a nonce, and for at least one of them no release is
    recorded.
  - co-signed-twice: Two claims share a nonce, and only co-signers, who may lie, show
    one of them.
  - shorter-export: Only the clock says that a shorter export is the later.

docs/operate/audit.md says what to do about each finding.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			m, err := manifest.Load(manifestPath)
			if err != nil {
				return err
			}
			verifier.Progress = command.Progress(cmd.ErrOrStderr())
			report, err := verifier.Verify(cmd.Context(), m, paths)
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteText(cmd.OutOrStdout())
			}
			switch {
			case len(report.Findings) > 0:
				return errors.New("the audit has findings")
			case err != nil || !strict || len(report.Unproven) == 0:
			case report.WholeWindow():
				return command.ExitStatus{Err: errors.New("the audit is whole between its first exports and its last, and proves nothing beyond them"), Status: statusWholeWindow}
			default:
				return errors.New("the audit leaves things unproven")
			}
			return cmp.Or(err, verdict.Gaps(report.Unproven))
		},
	}
	cmd.Flags().StringVar(&manifestPath, "manifest", "", "the cluster's manifest `file`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "write the report as JSON")
	cmd.Flags().StringVar(&verifier.Resume, "resume", "", "keep a summary of each export in this `directory` of your own, and use those that are there")
	cmd.Flags().BoolVar(&strict, "strict", false, "fail also if anything is unproven; with status 3 if that lies only before or after the exports")
	cobra.CheckErr(cmd.MarkFlagRequired("manifest"))
	return cmd
}

func newAuditPrintCmd() *cobra.Command {
	var manifestPath string
	cmd := &cobra.Command{
		Use:   "print --manifest FILE (EXPORT | DIR)...",
		Short: "Write exports, compressed or not, as JSON Lines",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			m, err := manifest.Load(manifestPath)
			if err != nil {
				return err
			}
			missing, err := audit.Print(cmd.Context(), cmd.OutOrStdout(), m, paths)
			return cmp.Or(err, reportMissing(cmd.ErrOrStderr(), missing))
		},
	}
	cmd.Flags().StringVar(&manifestPath, "manifest", "", "the cluster's manifest `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("manifest"))
	return cmd
}

// reportMissing prints what some exports leave out, and fails if that could be a signature.
func reportMissing(w io.Writer, missing []verdict.Note) error {
	for _, note := range missing {
		fmt.Fprintln(w, note)
	}
	return verdict.Missing(missing)
}
