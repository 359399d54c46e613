package journal_test

import (
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/disk"
	"keelway.example/oncesig/internal/host/hosttest"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/wal"
)

// BenchmarkGroup is the time for one group of one claim. Waiting for the sync
// counts too, so point TMPDIR at a memory file system to see the CPU's part.
func BenchmarkGroup(b *testing.B) {
	for _, items := range []int{1, 32, 1000} {
		b.Run(fmt.Sprint("items=", items), func(b *testing.B) {
			d, err := disk.Open(b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			defer d.Close()
			h, e := hosttest.New(1), entry(1, items)
			j := journal.Open(h, wal.Open(h, d, box), box, ident.Peer{Party: 1}, 256<<20)
			b.ReportAllocs()
			for b.Loop() {
				j.Append(e, func(_ uint64, err error) {
					if err != nil {
						b.Fatal(err)
					}
				})
				h.Run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*items), "ns/item")
		})
	}
}
