package marks

import (
	"encoding/binary"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
)

const (
	fileName, fileKind = "policies/marks", "job mark v1"
	// slack is how far the file grows before it is written afresh.
	slack = 1 << 20
)

// file is sealed entries, each after its length in two bytes. Later ones replace those that they imply.
type file struct {
	disk host.Disk
	box  *seal.Box
	// size is zero if the file must be written afresh: after a start or a failure, its end is not known.
	size, limit int64
}

func (e *entry) fields(c *codec.Codec) {
	e.Fields(c)
	c.Bool(&e.hearsay)
}

// read tries every offset after one that is damaged, so that damage costs only the entries that it touches.
func (f *file) read() (entries []entry) {
	data, _ := f.disk.Read(fileName) // what is lost comes back from the peers
	for len(data) > 2 {
		var e entry
		if end := 2 + int(binary.BigEndian.Uint16(data)); end <= min(len(data), maxRecord) {
			if text, err := f.box.Open(nil, fileKind, nil, data[2:end]); err == nil && codec.Decode(text, e.fields) == nil {
				entries, data = append(entries, e), data[end:]
				continue
			}
		}
		data = data[1:]
	}
	return entries
}

// maxRecord is more than an entry takes.
const maxRecord = 1 << 10

// saver returns a job that makes the list durable, of which the entries up to a place are so already.
func (f *file) saver(l *list, saved uint64) func() error {
	afresh := f.size == 0 || f.size > f.limit
	if afresh {
		saved = 0
	}
	entries := slices.Clone(l.since(saved))
	return func() (err error) {
		var data []byte
		for _, e := range entries {
			text := codec.Append(nil, e.fields)
			data = f.box.Seal(binary.BigEndian.AppendUint16(data, uint16(len(text)+seal.Overhead)), fileKind, nil, text)
		}
		if afresh {
			f.size, f.limit = 0, 2*int64(len(data))+slack
			err = f.disk.Replace(fileName, data)
		} else {
			err = f.disk.Extend(fileName, f.size, data, f.limit)
		}
		if f.size += int64(len(data)); err != nil {
			f.size = 0
		}
		return err
	}
}
