package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"hash/fnv"
	"io"

	"go.etcd.io/bbolt"
)

// bbolt has no checksum on its data, and a job that damage hides would be signed again. These checks turn such damage into an error.

// checksum follows each record.
func checksum(key, record []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, record))
}

// findRecord believes that a job is absent only if the search ends between two sound
// entries, in order. A search that a damaged key has misled ends beside it, or out of order.
func findRecord(jobs *bbolt.Bucket, key []byte) (record, error) {
	if value := jobs.Get(key); value != nil {
		return readRecord(key, value)
	}
	cursor := jobs.Cursor()
	next, nextValue := cursor.Seek(key)
	back := cursor.Prev
	if next == nil {
		back = cursor.Last
	} else if _, err := readRecord(next, nextValue); err != nil || bytes.Compare(next, key) <= 0 {
		return record{}, errDamagedRow
	}
	previous, previousValue := back()
	if bytes.Equal(previous, identityKey) { // which comes before every job
		return record{}, nil
	}
	if _, err := readRecord(previous, previousValue); err != nil || bytes.Compare(previous, key) >= 0 {
		return record{}, errDamagedRow
	}
	return record{}, nil
}

// checkMetaPages wants both of them sound. bbolt would quietly use the other one, and so undo the last commit.
// Each is written within one sector, so no power cut tears it.
func checkMetaPages(file io.ReaderAt, pageSize int) error {
	const header, summed, sum = 16, 56, 8
	for page := range 2 {
		var meta [summed + sum]byte
		if _, err := file.ReadAt(meta[:], int64(page*pageSize+header)); err != nil {
			return err
		}
		hash := fnv.New64a()
		hash.Write(meta[:summed])
		if hash.Sum64() != binary.NativeEndian.Uint64(meta[summed:]) {
			return errDamagedFile
		}
	}
	return nil
}
