package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/node/config"
	"keelway.example/oncesig/internal/ops/audit"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

func init() {
	register("", func() *cobra.Command {
		return commandGroup("audit", "Export what a party released, and check exports offline")
	})
	register("audit", newAuditExportCmd)
	register("audit", newAuditVerifyCmd)
	register("audit", newAuditPrintCmd)
}

func newAuditExportCmd() *cobra.Command {
	var configPath, dataDir, afterPath, outPath, seriesDir string
	var compress bool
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
			if outPath == "-" && after == nil {
				return nil // a look at the journal, which may well not be kept
			}
			if err := src.Acknowledge(sum); err != nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "the export is whole, but the party cannot be told, and may raise export_overdue: %v\n", err)
			}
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
	cmd.Flags().BoolVar(&compress, "compress", false, "write the compact form, which audit verify and audit print read")
	cobra.CheckErr(cmd.MarkFlagRequired("config"))
	cmd.MarkFlagsOneRequired("out", "dir")
	cmd.MarkFlagsMutuallyExclusive("dir", "out")
	cmd.MarkFlagsMutuallyExclusive("dir", "after")
	return cmd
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

const (
	linesSuffix  = ".jsonl"
	packedSuffix = ".audit.gz"
	seriesTime   = "20060102T150405.000Z"
)

func isExport(name string) bool {
	return strings.HasSuffix(strings.TrimSuffix(name, ".gz"), linesSuffix) || strings.HasSuffix(name, packedSuffix)
}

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
		if !ours || !isExport(rest) {
			continue
		}
		last = filepath.Join(dir, entry.Name())
		if at, err := time.Parse(seriesTime, rest[:min(len(rest), len(seriesTime))]); err == nil && now.Sub(at) < time.Millisecond {
			now = at.Add(time.Millisecond)
		}
	}
	suffix := linesSuffix
	if compress {
		suffix = packedSuffix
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
			if paths, err = exportsAt(paths); err != nil {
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
			case strict && len(report.Unproven) > 0:
				return errors.New("the audit leaves things unproven")
			}
			return err
		},
	}
	cmd.Flags().StringVar(&manifestPath, "manifest", "", "the cluster's manifest `file`")
	cmd.Flags().BoolVar(&asJSON, "json", false, "write the report as JSON")
	cmd.Flags().BoolVar(&strict, "strict", false, "fail also if anything is unproven")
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
			paths, err = exportsAt(paths)
			for i := 0; err == nil && i < len(paths); i++ {
				err = printExport(cmd.OutOrStdout(), paths[i], m)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&manifestPath, "manifest", "", "the cluster's manifest `file`")
	cobra.CheckErr(cmd.MarkFlagRequired("manifest"))
	return cmd
}

func printExport(w io.Writer, path string, m *manifest.Manifest) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := audit.Print(w, file, m); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// exportsAt replaces each directory with the exports under it.
func exportsAt(paths []string) (files []string, err error) {
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			files = append(files, path)
			continue
		}
		before := len(files)
		err := fs.WalkDir(os.DirFS(path), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && isExport(name) {
				files = append(files, filepath.Join(path, name))
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if len(files) == before {
			return nil, fmt.Errorf("%s holds no .jsonl or .audit.gz file", path)
		}
	}
	return files, nil
}
