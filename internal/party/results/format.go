package results

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/protocol/codec"
	"keelway.example/oncesig/internal/protocol/ident"
)

// Dir is the store's place in a party's data directory.
const Dir = "results"

const (
	logSuffix   = ".log"
	indexSuffix = ".idx"

	// A page of the log is records, each name | length (4) | wire.Result. It
	// ends with the record that takes it to this size.
	pageBytes    = 3 << 10
	recordHeader = len(Name{}) + 4

	// The index is a hash table of equal pages, each holding this many pairs of
	// tag (4) | offset of a page of the log (4), then zeros. What does not fit
	// its bucket goes to the next.
	bucketEntries = 128
	bucketLoad    = 104
	entryBytes    = 8
	bucketBytes   = bucketEntries*entryBytes + pages.Overhead
)

// partID names a log and its index. Numbers rise with the time of creation.
type partID struct {
	number uint64
	stamp  ident.PanelID
}

func (id partID) path(suffix string) string {
	return fmt.Sprintf("%s/%012x-%x%s", Dir, id.number, id.stamp[:], suffix)
}

func parsePartID(file, suffix string) (id partID, ok bool) {
	number, stamp, _ := strings.Cut(strings.TrimSuffix(file, suffix), "-")
	id.number, _ = strconv.ParseUint(number, 16, 47)
	raw, _ := hex.DecodeString(stamp)
	copy(id.stamp[:], raw)
	return id, id.path(suffix) == Dir+"/"+file
}

func logFile(box *seal.Box, id partID) pages.File {
	return pages.File{Box: box, Kind: "results v1", Name: id.path(logSuffix)}
}

// indexFile seals buckets under their number, so that a truncated index is
// known as such and not taken for a smaller one.
func indexFile(box *seal.Box, id partID, buckets int) pages.File {
	return pages.File{Box: box, Kind: "results index v1/" + strconv.Itoa(buckets), Name: id.path(indexSuffix)}
}

func appendRecord(page []byte, r *Record) []byte {
	page = append(append(page, r.Name[:]...), 0, 0, 0, 0)
	start := len(page)
	page = codec.Append(page, r.Result.Fields)
	binary.BigEndian.PutUint32(page[start-4:], uint32(len(page)-start))
	return page
}

// records yields the name and encoded result of each record in a page.
func records(page []byte) func(yield func(Name, []byte) bool) {
	return func(yield func(Name, []byte) bool) {
		for len(page) >= recordHeader {
			body := page[recordHeader:]
			n := int64(binary.BigEndian.Uint32(page[len(Name{}):]))
			if n > int64(len(body)) || !yield(Name(page), body[:n]) {
				return
			}
			page = body[n:]
		}
	}
}

// findRecord returns a copy of the named result, or nil.
func findRecord(page []byte, name Name) *Record {
	for found, encoded := range records(page) {
		if found != name {
			continue
		}
		if r := (&Record{Name: name}); codec.Decode(bytes.Clone(encoded), r.Result.Fields) == nil {
			return r
		}
	}
	return nil
}

// entry says that the page at offset has a name with this tag.
type entry struct{ tag, offset uint32 }

func (n Name) tag() uint32 { return max(uint32(n.key()>>32), 1) }

func bucketOf(tag uint32, buckets int) int { return int(uint64(tag) * uint64(buckets) >> 32) }

func buildIndex(box *seal.Box, id partID, entries []entry) []byte {
	const size = bucketEntries * entryBytes
	buckets := len(entries)/bucketLoad + 1
	table, filled := make([]byte, buckets*size), make([]int, buckets)
	for _, e := range entries {
		b := bucketOf(e.tag, buckets)
		for filled[b] == size {
			b = (b + 1) % buckets
		}
		binary.BigEndian.PutUint64(table[b*size+filled[b]:], uint64(e.tag)<<32|uint64(e.offset))
		filled[b] += entryBytes
	}
	file, index := indexFile(box, id, buckets), make([]byte, 0, buckets*bucketBytes)
	for b := range buckets {
		index = file.Append(index, int64(len(index)), table[b*size:][:size])
	}
	return index
}

// searchIndex returns the offsets of the pages that may hold name.
func searchIndex(r *pages.Reader, src pages.Source, box *seal.Box, id partID, size int64, name Name) ([]uint32, error) {
	buckets := int(size / int64(bucketBytes))
	if buckets == 0 {
		return nil, pages.ErrDamaged
	}
	var offsets []uint32
	file, tag := indexFile(box, id, buckets), name.tag()
	for i := range buckets {
		at := (bucketOf(tag, buckets) + i) % buckets
		bucket, err := r.Read(src, file, size, int64(at*bucketBytes), bucketBytes)
		if err != nil {
			return nil, err
		}
		for ; len(bucket) >= entryBytes; bucket = bucket[entryBytes:] {
			switch binary.BigEndian.Uint32(bucket) {
			case 0:
				return offsets, nil
			case tag:
				offsets = append(offsets, binary.BigEndian.Uint32(bucket[4:]))
			}
		}
	}
	return offsets, nil
}

// image is a file's content in memory.
type image []byte

// ReadAt implements pages.Source.
func (m image) ReadAt(_ string, b []byte, offset int64) error {
	_, err := bytes.NewReader(m).ReadAt(b, offset)
	return err
}
