package cli

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keelway.example/oncesig/internal/testing/harness/report"
	"keelway.example/oncesig/internal/testing/harness/trial"
	"keelway.example/oncesig/internal/testing/harness/workload"
)

func init() { register(newBenchCmd) }

// benchRow is one run of the benchmark.
type benchRow struct {
	name, file string
	api        workload.API
}

const portableRow = "portable"

var benchRows = []benchRow{
	{"peak", "peak", workload.Batches},
	{portableRow, "peak", workload.Batches},
	{"three-down", "peak-three-down", workload.Batches},
	{"100k", "speed/100k", workload.Batches},
	{"idle", "speed/idle", workload.Batches},
	{"json", "peak", workload.JSON},
	{"grpc", "peak", workload.GRPC},
	{"restart", "speed/restart", workload.Batches},
	{"one-key", "speed/one-key", workload.Batches},
	{"1kib", "speed/1kib-messages", workload.Batches},
	{"600k-keys", "speed/ten-times-the-keys", workload.Batches},
}

type bench struct {
	dir, reports         string
	rows                 []string
	seconds, connections int
	factor               scale
	bound                binding
	binary, portable     product
}

func newBenchCmd() *cobra.Command {
	var b bench
	cmd := &cobra.Command{
		Use:   "bench WORKLOAD_DIR",
		Short: "Run the speed workloads one after another, and print a row for each",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			b.dir = args[0]
			return b.run(cmd)
		},
	}
	for _, row := range benchRows {
		b.rows = append(b.rows, row.name)
	}
	b.factor.attach(cmd)
	b.bound.attach(cmd)
	b.binary.attach(cmd)
	cmd.Flags().StringVar((*string)(&b.portable), "portable", "", "`path` of a build without vector code, for the row of that name")
	cmd.Flags().StringSliceVar(&b.rows, "rows", b.rows, "the rows to run")
	attachConnections(cmd, &b.connections)
	cmd.Flags().IntVar(&b.seconds, "seconds", 30, "cut each load short after this long")
	cmd.Flags().StringVar(&b.reports, "reports", "", "keep each row's report and page in this `directory`")
	return cmd
}

func (b *bench) run(cmd *cobra.Command) error {
	var rows []benchRow
	for _, name := range b.rows {
		at := slices.IndexFunc(benchRows, func(r benchRow) bool { return strings.EqualFold(r.name, strings.TrimSpace(name)) })
		if at < 0 {
			return fmt.Errorf("there is no row %q; --help lists them", name)
		}
		if benchRows[at].name != portableRow || b.portable != "" {
			rows = append(rows, benchRows[at])
		}
	}
	if err := errors.Join(within("seconds", b.seconds, 1, 1<<20), within("connections", b.connections, 0, maxShared)); err != nil {
		return err
	}
	const layout = "%-11s %6v %9v %7v %7v %7v %7v %6v %6v %9v %9v %9v %8v\n"
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, layout, "row", "checks", "sig/s", "p50 ms", "p99 ms", "gap ms", "cost V", "V us", "refill", "party MiB", "coord MiB", "keygen s", "keygen V")
	var failed error
	for _, row := range rows {
		r, err := b.one(cmd, row)
		if err != nil {
			return fmt.Errorf("row %s: %w", row.name, err)
		}
		fixed := func(digits int, v float64) string { return fmt.Sprintf("%.*f", digits, v) }
		fmt.Fprintf(out, layout, row.name, report.Verdict(r.Passed), fixed(0, r.Rate), fixed(1, r.P50), fixed(1, r.P99), r.LongestGap,
			fixed(2, r.V), fixed(1, r.Verify), fixed(2, r.Refill), fixed(0, r.PartyRSS), fixed(0, r.CoordinatorRSS), fixed(1, r.KeygenS), fixed(1, r.KeygenCPU/r.Verify))
		if !r.Passed {
			failed = errFailed
		}
	}
	return failed
}

func (b *bench) one(cmd *cobra.Command, row benchRow) (*report.Report, error) {
	o := trial.Options{Scale: float64(b.factor), Cells: 1, API: row.api, Connections: b.connections, Progress: io.Discard}
	binary := b.binary
	if row.name == portableRow {
		binary = b.portable
	}
	var workloadErr, bindingErr, binaryErr error
	o.Workload, workloadErr = b.factor.load(filepath.Join(b.dir, row.file+".json"))
	o.Binding, bindingErr = b.bound.parse()
	o.Binary, binaryErr = binary.find()
	var files output
	if b.reports != "" {
		files.report = filepath.Join(b.reports, row.name+".json")
	}
	if err := errors.Join(workloadErr, bindingErr, binaryErr, files.check()); err != nil {
		return nil, err
	}
	o.Workload.Shorten(workload.Seconds(b.seconds))
	r, err := trial.Run(cmd.Context(), o)
	if err != nil {
		return nil, err
	}
	return r, files.save(r)
}
