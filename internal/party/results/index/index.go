// Package index finds the page of a log of results that holds a name.
package index

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
)

// The index is a hash table of equal pages, each holding bucketEntries pairs of
// tag (4) | offset of a page of the log (4), then zeros. What does not fit its
// bucket goes to the next.
const (
	bucketEntries = 128
	bucketLoad    = 104
	entryBytes    = 8
	bucketBytes   = bucketEntries*entryBytes + pages.Overhead
)

// indexFile seals buckets under their number, so that a truncated index is
// known as such and not taken for a smaller one.
func indexFile(box *seal.Box, file string, buckets int) pages.File {
	return pages.File{Box: box, Kind: "results index v1/" + strconv.Itoa(buckets), Name: file}
}

// EntrySpace is about what each entry adds to an index.
const EntrySpace = float64(bucketBytes) / bucketLoad

// Entry says that the page at offset has a name with this tag.
type Entry struct{ Tag, Offset uint32 }

// Tag is what an index keeps of a name's key.
func Tag(key uint64) uint32 { return max(uint32(key>>32), 1) }

func bucketOf(tag uint32, buckets int) int { return int(uint64(tag) * uint64(buckets) >> 32) }

// Build returns the content of an index, for a file of the given name.
func Build(box *seal.Box, file string, entries []Entry) pages.Image {
	const size = bucketEntries * entryBytes
	buckets := len(entries)/bucketLoad + 1
	table, filled := make([]byte, buckets*size), make([]int, buckets)
	for _, e := range entries {
		b := bucketOf(e.Tag, buckets)
		for filled[b] == size {
			b = (b + 1) % buckets
		}
		binary.BigEndian.PutUint64(table[b*size+filled[b]:], uint64(e.Tag)<<32|uint64(e.Offset))
		filled[b] += entryBytes
	}
	sealed, index := indexFile(box, file, buckets), make([]byte, 0, buckets*bucketBytes)
	for b := range buckets {
		index = sealed.Append(index, int64(len(index)), table[b*size:][:size])
	}
	return index
}

// Index is one that has been built.
type Index struct {
	src  pages.Source
	file pages.File
	size int64
	seen map[int][]byte // the buckets that have been read, if any is likely to be wanted again
}

// Open reads nothing. The buckets take the first size bytes of the file.
func Open(src pages.Source, box *seal.Box, file string, size int64, searches int) Index {
	buckets := int(size / int64(bucketBytes))
	x := Index{src: src, file: indexFile(box, file, buckets), size: size}
	if searches > max(buckets/8, 1) {
		x.seen = map[int][]byte{}
	}
	return x
}

func (x Index) bucket(r *pages.Reader, at int) ([]byte, error) {
	if bucket := x.seen[at]; bucket != nil {
		return bucket, nil
	}
	bucket, err := r.Read(x.src, x.file, x.size, int64(at*bucketBytes), bucketBytes)
	if x.seen != nil {
		x.seen[at] = bytes.Clone(bucket)
	}
	return bucket, err
}

// Search returns the offsets of the pages that may hold a name's key.
func (x Index) Search(r *pages.Reader, key uint64) ([]uint32, error) {
	buckets := int(x.size / int64(bucketBytes))
	if buckets == 0 {
		return nil, pages.ErrDamaged
	}
	var offsets []uint32
	tag := Tag(key)
	for i := range buckets {
		bucket, err := x.bucket(r, (bucketOf(tag, buckets)+i)%buckets)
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

// Each visits every entry.
func (x Index) Each(r *pages.Reader, visit func(Entry)) error {
	for at := range int(x.size / int64(bucketBytes)) {
		bucket, err := x.bucket(r, at)
		if err != nil {
			return err
		}
		for ; len(bucket) >= entryBytes && binary.BigEndian.Uint32(bucket) != 0; bucket = bucket[entryBytes:] {
			visit(Entry{binary.BigEndian.Uint32(bucket), binary.BigEndian.Uint32(bucket[4:])})
		}
	}
	return nil
}
