package journal

import (
	"fmt"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/wal"
)

// Dir is the journal's place in a party's data directory.
const Dir = wal.Dir

// Segment is one file of the journal, with a page for each group. It is written
// by one run. Zeros may follow its last page.
type Segment struct {
	Number uint64
	Size   int64
}

// Name is the segment's path in the data directory.
func (s Segment) Name() string { return fmt.Sprintf("%s/%016x.log", Dir, s.Number) }

// File gives access to the segment's pages.
func (s Segment) File(box *seal.Box) pages.File {
	return pages.File{Box: box, Kind: "journal", Name: s.Name()}
}

// Scanned is what a scan of a segment met besides its groups.
type Scanned struct {
	// End is where the last intact page ends.
	End int64
	// Inside counts the damaged bytes before End. Tail counts those after it but for the
	// zeros, which a crash may have left, or a write that is under way.
	Inside, Tail int64
}

// maxLastZeros is more zeros than a sealed page ever ends with.
const maxLastZeros = 16

// Scan visits every intact page from an offset on. The segment's writer may be running. Where its
// pages end is found first, so that none which is read can have been begun after one that was missed.
func (s Segment) Scan(src pages.Source, box *seal.Box, offset int64, visit func(offset int64, page []byte) error) (Scanned, error) {
	found := Scanned{End: offset}
	filled, err := pages.Filled(src, s.Name(), offset, s.Size)
	if err != nil {
		return found, err
	}
	_, err = new(pages.Reader).Scan(src, s.File(box), min(filled+maxLastZeros, s.Size), offset, func(at int64, page []byte) error {
		found.Inside, found.End = found.Inside+at-found.End, at+int64(len(page)+pages.Overhead)
		return visit(at, page)
	})
	found.Tail = max(filled-found.End, 0)
	return found, err
}

// Segments picks the segments, oldest first, from a listing of Dir.
func Segments(files []host.File) []Segment {
	var segments []Segment
	for _, f := range files {
		number, err := strconv.ParseUint(strings.TrimSuffix(f.Name, ".log"), 16, 62)
		if s := (Segment{Number: number, Size: f.Size}); err == nil && s.Name() == Dir+"/"+f.Name {
			segments = append(segments, s)
		}
	}
	return segments
}
