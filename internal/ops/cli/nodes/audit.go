package nodes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/ops/audit/files"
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
			if seriesDir != "" {
				if afterPath, outPath, err = nextInSeries(seriesDir, src, time.Now(), compress); err != nil {
					return err
				}
			}
			after, err := auditCursor(afterPath, m)
			if err != nil {
				return err
			}
			sum, err := auditExportTo(cmd.Context(), outPath, cmd.OutOrStdout(), src, audit.Options{After: after, Compress: compress})
			if err != nil {
				return err
			}
			describeExport(cmd.ErrOrStderr(), sum)
			acknowledge(cmd.ErrOrStderr(), src, sum, seriesDir, regular, after != nil)
			if seriesDir != "" {
				fmt.Fprintln(cmd.OutOrStdout(), outPath)
			}
			return nil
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

// acknowledge tells the party of a regular export. The export is whole whatever comes of that.
func acknowledge(w io.Writer, src audit.Source, sum audit.Exported, dir string, regular, chained bool) {
	series, err := audit.ByHand, error(nil)
	switch {
	case dir != "":
		if dir, err = filepath.Abs(dir); err == nil {
			dir, err = filepath.EvalSymlinks(dir)
		}
		series = audit.Series(dir)
	case !regular && (!chained || src.Copy):
		return
	case !regular:
		err = audit.ErrNotRegular
	}
	if err == nil {
		err = src.Acknowledge(sum, series, regular)
	}
	if errors.Is(err, audit.ErrNotRegular) {
		fmt.Fprintf(w, "%v, so the party keeps these records; if it should be, add --regular\n", err)
	} else if err != nil {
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
	s, err := secret.LoadParty(cfg.Secret)
	if err != nil {
		return audit.Source{}, nil, err
	}
	return audit.Source{Secret: s, Cell: cfg.Cell, DataDir: cfg.DataDir}, m, s.Check(m)
}

const seriesTime = "20060102T150405.000Z"

// nextInSeries finds the party's last export in dir, if any, and names the next.
// Names hold the time, so none comes round again when files are moved away, but
// they rise whatever the clock does.
func nextInSeries(dir string, src audit.Source, now time.Time, compress bool) (last, next string, err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", "", err
	}
	entries, err := os.ReadDir(dir)
	prefix := fmt.Sprintf("cell%d-party%d-", src.Cell, src.Secret.Number)
	for _, entry := range entries {
		rest, ours := strings.CutPrefix(entry.Name(), prefix)
		if !ours || !files.NamedAsExport(rest) {
			continue
		}
		last = filepath.Join(dir, entry.Name())
		if at, err := time.Parse(seriesTime, rest[:min(len(rest), len(seriesTime))]); err == nil && now.Sub(at) < time.Millisecond {
			now = at.Add(time.Millisecond)
		}
	}
	suffix := files.LinesSuffix
	if compress {
		suffix = files.PackedSuffix
	}
	return last, filepath.Join(dir, prefix+now.UTC().Format(seriesTime)+suffix), err
}

func auditCursor(path string, m *manifest.Manifest) (after *audit.Cursor, err error) {
	if path == "" {
		return after, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if after, err = audit.ReadCursor(file, m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return after, nil
}

// auditExportTo never replaces a file: an earlier export may be the only
// evidence of a rollback. It leaves none half written, which would be a finding.
func auditExportTo(ctx context.Context, path string, stdout io.Writer, src audit.Source, o audit.Options) (audit.Exported, error) {
	if path == "-" {
		return audit.Export(ctx, stdout, src, o)
	}
	var sum audit.Exported
	err := textfile.CreateWith(path, 0o600, func(w io.Writer) (err error) {
		sum, err = audit.Export(ctx, w, src, o)
		return err
	})
	return sum, err
}

func describeExport(w io.Writer, sum audit.Exported) {
	fmt.Fprintf(w, "exported %d claims: %d shares released, %d unrecorded\n", sum.Claims, sum.Released, sum.Unrecorded)
	if sum.Restarted {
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
	cmd := &cobra.Command{
		Use:   "verify --manifest FILE (EXPORT | DIR)...",
		Short: "Check exports for repeated nonces, forks, rollbacks and gaps",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			m, err := manifest.Load(manifestPath)
			if err != nil {
				return err
			}
			report, err := audit.Verify(cmd.Context(), m, paths)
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
			return err
		},
	}
	cmd.Flags().StringVar(&manifestPath, "manifest", "", "the cluster's manifest `file`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "write the report as JSON")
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
			for _, note := range missing {
				if fmt.Fprintln(cmd.ErrOrStderr(), note); note.Kind == audit.Gap {
					err = errors.New("the exports have a gap, so signatures may be missing from these lines")
				}
			}
			return err
		},
	}
	cmd.Flags().StringVar(&manifestPath, "manifest", "", "the cluster's manifest `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("manifest"))
	return cmd
}
