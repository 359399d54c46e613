package journal

import (
	"fmt"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

// Dir is the journal's place in a party's data directory.
const Dir = "journal"

// Segment is one file of the journal, with a page for each group. It is written
// by one run, and never again after a write to it has failed.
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
