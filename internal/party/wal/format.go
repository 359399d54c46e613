package wal

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"strings"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
)

// A file of the log is a series of records, and then perhaps zeros. A record is one commit:
//
//	a sealed page: sequence | settled | checksum | for each extent: file name, offset, length
//	the extents' bytes, one after another
//
// Those bytes are pages that are sealed for their own files and offsets (rule 4). The
// checksum, a CRC-32C of them all, only tells a whole record from one that a crash has torn.

// Dir is the log's place in a party's data directory. It shares the journal's, whose volume must sync quickly anyway.
const Dir = "journal"

const (
	suffix     = ".wal"
	maxName    = 255
	maxExtents = 1 << 16
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// fileID names a file of the log. A later run of the party has a higher run.
type fileID struct{ run, number uint64 }

func (id fileID) name() string {
	return fmt.Sprintf("%s/%016x-%012x%s", Dir, id.run, id.number, suffix)
}

func parseFileID(file string) (id fileID, ok bool) {
	if !strings.HasSuffix(file, suffix) {
		return id, false
	}
	_, err := fmt.Sscanf(file, "%x-%x", &id.run, &id.number)
	return id, err == nil && id.name() == Dir+"/"+file
}

func (id fileID) pages(box *seal.Box) pages.File {
	return pages.File{Box: box, Kind: "log v1", Name: id.name()}
}

// extent is some bytes of a file, which lie in a record's data.
type extent struct {
	name           string
	offset, length int64
}

// Record is what one commit adds to the journal's and the results' files.
type Record struct {
	sequence uint64
	settled  uint64 // every record of the run before this one was durable when the commit began
	checksum uint32
	extents  []extent
	data     []byte
}

// Add seals a page for the end of a file, which is at offset, and returns the file's new size.
func (r *Record) Add(f pages.File, offset int64, plaintext []byte) (size int64) {
	length := int64(len(plaintext) + pages.Overhead)
	r.data = f.Append(r.data, offset, plaintext)
	if last := len(r.extents) - 1; last >= 0 && r.extents[last].name == f.Name {
		r.extents[last].length += length
	} else {
		r.extents = append(r.extents, extent{f.Name, offset, length})
	}
	return offset + length
}

// Attempt calls add, and takes back the pages that it added if it fails. No earlier page may be of the same file.
func (r *Record) Attempt(add func() error) error {
	extents := len(r.extents)
	bytes := len(r.data)
	err := add()
	if err != nil {
		r.extents = r.extents[:extents]
		r.data = r.data[:bytes]
	}
	return err
}

// contents yields each extent with its bytes.
func (r *Record) contents(yield func(extent, []byte) bool) {
	data := r.data
	for _, e := range r.extents {
		if !yield(e, data[:e.length]) {
			return
		}
		data = data[e.length:]
	}
}

func (r *Record) fields(c *codec.Codec) {
	codec.Uint(c, &r.sequence)
	codec.Uint(c, &r.settled)
	codec.Uint(c, &r.checksum)
	codec.List(c, &r.extents, maxExtents, func(e *extent, c *codec.Codec) {
		c.String(&e.name, maxName)
		codec.Uint(c, &e.offset)
		codec.Uint(c, &e.length)
		c.Require(min(e.offset, e.length) >= 0 && max(e.offset, e.length) <= math.MaxUint32)
	})
}

// append adds the record to dst, as it is stored at offset in a file of the log.
func (r *Record) append(dst []byte, f pages.File, offset int64) []byte {
	r.checksum = crc32.Checksum(r.data, castagnoli)
	dst = f.Append(dst, offset, codec.Append(make([]byte, 0, 128), r.fields))
	return append(dst, r.data...)
}

var errNewer = errors.New("was written by a newer release")

// parse returns the whole records of a file, and whether it has more wrong with it than a crash can leave.
func parse(f pages.File, content []byte) (records []*Record, damaged bool, err error) {
	size := int64(len(content))
	var reader pages.Reader
	var end int64 // of the last record whose page opened
	torn := false
	_, err = reader.Scan(pages.Image(content), f, size, 0, func(offset int64, text []byte) error {
		r := new(Record)
		if codec.Decode(text, r.fields) != nil {
			return fmt.Errorf("%s %w", f.Name, errNewer)
		}
		damaged = damaged || torn || offset != end
		start := offset + int64(len(text)+pages.Overhead)
		end = start
		for _, e := range r.extents {
			end += e.length
		}
		r.data = content[start:min(end, size)]
		torn = end > size || crc32.Checksum(r.data, castagnoli) != r.checksum
		if !torn {
			records = append(records, r)
		} else if end <= size && !pages.HasBlankSector(r.data, start) {
			damaged = true
		}
		return nil
	})
	if err != nil || torn {
		return records, damaged, err
	}
	rest, err := reader.Probe(pages.Image(content), f, size, end)
	return records, damaged || rest == pages.Altered, err
}
