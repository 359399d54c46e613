package roofline

import (
	"fmt"
	"io"

	"keelway.example/oncesig/internal/testing/harness/report"
)

// Print sets a run's costs beside the roofline. The last line is for a script to read.
func Print(w io.Writer, u *Units, r *report.Report) {
	b := u.At(r.Rate)
	total := b.Total()
	fmt.Fprintf(w, "Roofline in V, with %s, batches of %.0f and a sync for every %.0f\n", u.Field.Name, b.Batch, b.Group)
	fmt.Fprintf(w, "%-28s %8s %8s %12s %8s\n", "", "signer", "other", "coordinator", "cluster")
	for _, l := range append(b.Lines, total) {
		fmt.Fprintf(w, "%-28s %8.3f %8.3f %12.3f %8.3f\n", l.Resource, l.Signer, l.Other, l.Coordinator, l.Cluster())
	}
	fmt.Fprintf(w, "\n%-28s %8s %8s %6s\n", "For each signature", "roofline", "measured", "times")
	compare := func(what string, digits int, least, measured float64, more string) {
		fmt.Fprintf(w, "%-28s %8.*f %8.*f %6.1f%s\n", what, digits, least, digits, measured, measured/least, more)
	}
	inKernel := func(micros float64) string { return fmt.Sprintf("  (%.2f in the kernel)", micros/r.Verify) }
	compare("CPU of parties, V", 2, total.Parties(), r.Party/r.Verify, inKernel(r.PartyKernel))
	compare("CPU of coordinators, V", 2, total.Coordinator, r.Coordinator/r.Verify, inKernel(r.CoordinatorKernel))
	compare("context switches", 3, b.Wakes, r.Switches, "")
	compare("bytes between nodes", 0, NodeBytes, r.NodeBytes, "")
	compare("bytes written to disk", 0, DiskBytes, r.Written, "")
	fmt.Fprintf(w, "Peak memory: party %.0f MiB, coordinator %.0f MiB\n", r.PartyRSS, r.CoordinatorRSS)
	if len(r.Callers) > 0 {
		fmt.Fprintf(w, "\n%-28s %8s %8s %9s %10s\n", "Through Client.Sign", "calls/s", "p50 ms", "caller V", "cluster V")
	}
	for _, c := range r.Callers {
		fmt.Fprintf(w, "%-28s %8.0f %8.2f %9.2f %10.2f\n", c.Name, c.Rate, c.P50, c.CPU/r.Verify, c.ClusterCPU/r.Verify)
	}
	fmt.Fprintf(w, "\n%s at %.0f/s, p99 %.1f ms, %.2f nonces a share, V %.1f us: roofline %.2f V, cluster %.2f V\n",
		report.Verdict(r.Passed), r.Rate, r.P99, r.Refill, r.Verify, total.Cluster(), r.V)
}
