package seen

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"log/slog"
	"math"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/base/textfile"
	"keelway.example/oncesig/internal/peers/reminder"
	"keelway.example/oncesig/internal/trust/freeze"
)

// FreezesSuffix names, beside a note, the file with its records of freezes. That ends with the SHA-256 of the rest.
const FreezesSuffix = ".freezes"

var freezesFormat = textfile.Format{Name: "note of freezes", Version: 1, MaxBytes: 64 * reminder.MaxBytes}

type epochRecords struct {
	id      ident.ClusterID
	records [][]byte
}

type freezesBody []epochRecords

func (b *freezesBody) fields(c *codec.Codec) {
	version := freezesFormat.Version
	codec.Uint(c, &version)
	c.Require(version == freezesFormat.Version)
	codec.List(c, (*[]epochRecords)(b), math.MaxUint16, func(e *epochRecords, c *codec.Codec) {
		c.Fixed(e.id[:])
		codec.List(c, &e.records, reminder.MaxBytes, func(r *[]byte, c *codec.Codec) { c.Bytes(r, freeze.MaxBytes) })
	})
}

// freezesFile is for [Load], and then for [Note.Keep] alone.
type freezesFile struct {
	unread  error
	version uint64 // that is on the disk
	failing bool
}

// loadFreezes does without a damaged file, since the parties most likely have every record.
func (n *Note) loadFreezes() {
	_, err := textfile.Load(freezesFormat, n.path+FreezesSuffix, func(data []byte) (b freezesBody, err error) {
		end := max(len(data)-sha256.Size, 0)
		if sum := sha256.Sum256(data[:end]); !bytes.Equal(sum[:], data[end:]) {
			return nil, errors.New("it is damaged")
		}
		err = codec.Decode(data[:end], b.fields)
		for i := 0; i < len(b) && err == nil; i++ {
			err = n.Epoch(b[i].id).Freezes.Recall(b[i].records)
		}
		return b, err
	})
	if _, n.freezes.version = n.gatherFreezes(); !errors.Is(err, fs.ErrNotExist) {
		n.freezes.unread = err
	}
}

func (n *Note) gatherFreezes() (b freezesBody, version uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, e := range n.epochs {
		records, v := e.Freezes.Records()
		b, version = append(b, epochRecords{id, records}), version+v
	}
	return b, version
}

func (n *Note) writeFreezes(log *slog.Logger) {
	f := &n.freezes
	if f.unread != nil {
		log.Warn("the note of freezes is unreadable; they will be copied from the parties again", "err", f.unread)
		f.unread = nil
	}
	b, version := n.gatherFreezes()
	if version == f.version {
		return
	}
	data := codec.Append(nil, b.fields)
	sum := sha256.Sum256(data)
	err := freezesFormat.Replace(n.path+FreezesSuffix, append(data, sum[:]...))
	if err != nil && !f.failing {
		log.Error("cannot write the note of freezes; set keys_note to a file in a directory that it can write", "err", err)
	}
	if f.failing = err != nil; f.failing {
		signal(n.due)
	} else {
		f.version = version
	}
}
