package audit

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/wal"
)

// LastClaim is when a party last took part in a batch, by its host's clock. It is zero if the journal has no claim.
func LastClaim(src Source) (at time.Time, err error) {
	x := newExporter(src)
	if x.pending, err = wal.ReadPending(logFiles(src.DataDir), x.box); err != nil {
		return at, err
	}
	segments, err := x.list()
	for _, s := range slices.Backward(segments) {
		if err != nil || !at.IsZero() {
			break
		}
		var f segmentFile
		if f, err = x.open(s); err != nil {
			break
		}
		s.Size = f.size
		_, err = s.Scan(f, x.box, 0, func(_ int64, page []byte) error {
			g, err := journal.DecodeGroup(page)
			if err == nil && len(g.Entries) > 0 {
				at = time.UnixMilli(g.UnixMS)
			}
			return err
		})
		f.file.Close()
	}
	return at, err
}
