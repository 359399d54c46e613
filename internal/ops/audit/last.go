package audit

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/wal"
)

// LastClaim is the latest time at which a party may have taken part in a batch, by its host's clock. It is zero if its journal has never had a claim.
func LastClaim(src Source) (at time.Time, _ error) {
	x, err := newExporter(src)
	if err == nil {
		x.pending, err = wal.ReadPending(logFiles(src.DataDir), x.box)
	}
	if err != nil {
		return at, err
	}
	segments, err := x.list()
	var oldest *journal.Group
	for _, s := range slices.Backward(segments) {
		f, err := x.open(s)
		if err != nil {
			return at, err
		}
		s.Size = f.size
		_, err = s.Scan(f, x.box, 0, func(_ int64, page []byte) error {
			g, err := journal.DecodeGroup(page)
			if err == nil && len(g.Entries) > 0 {
				at = time.UnixMilli(g.UnixMS)
			}
			if err == nil && (oldest == nil || g.Number < oldest.Number) {
				oldest = &journal.Group{Number: g.Number, UnixMS: g.UnixMS}
			}
			return err
		})
		if f.file.Close(); err != nil || !at.IsZero() {
			return at, err
		}
	}
	if oldest != nil && oldest.Number > 0 { // its claims have been exported, and deleted
		at = time.UnixMilli(oldest.UnixMS)
	}
	return at, err
}
