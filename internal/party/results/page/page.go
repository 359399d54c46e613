package page

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/pages"
)

// Sizes of a page.
const (
	// A page of the log is a Head, and then up to Rows rows, each
	// key of the name (8) | fingerprint | signature.
	Rows      = 25
	HeadBytes = 12
	rowBytes  = 8 + len(Fingerprint{}) + len(frost.Signature{})
	MaxBytes  = HeadBytes + Rows*rowBytes + pages.Overhead

	// LargeMessage is the length past which a message counts as large.
	LargeMessage = 2 << 10
)

// Extent is the place of one page. It is empty if there is none.
type Extent struct{ Offset, Length uint32 }

// Head starts a page of the log.
type Head struct {
	Details Extent
	Undo    uint32 // a bit for each row that was put with an Undo
}

// Put writes the head at the start of a page.
func (h Head) Put(page []byte) {
	binary.BigEndian.PutUint32(page, h.Details.Offset)
	binary.BigEndian.PutUint32(page[4:], h.Details.Length)
	binary.BigEndian.PutUint32(page[8:], h.Undo)
}

// ReadHead reads the head of a page that has a row.
func ReadHead(page []byte) Head {
	return Head{Extent{binary.BigEndian.Uint32(page), binary.BigEndian.Uint32(page[4:])}, binary.BigEndian.Uint32(page[8:])}
}

// AppendRow adds a record to a page of the log.
func AppendRow(page []byte, r *Record) []byte {
	page = binary.BigEndian.AppendUint64(page, r.Name.Key())
	return append(append(page, r.Request[:]...), r.Result.Signature[:]...)
}

// Keys yields the position and the name's key of each row of a page.
func Keys(page []byte) func(yield func(int, uint64) bool) {
	return func(yield func(int, uint64) bool) {
		for i := 0; HeadBytes+(i+1)*rowBytes <= len(page); i++ {
			if !yield(i, binary.BigEndian.Uint64(page[HeadBytes+i*rowBytes:])) {
				return
			}
		}
	}
}

// FindRow returns the page's last record of the name, bare, and its position.
func FindRow(page []byte, name Name) (r *Record, position int) {
	position = -1
	for i, key := range Keys(page) {
		if key == name.Key() {
			position = i
		}
	}
	if position < 0 {
		return nil, position
	}
	row := page[HeadBytes+position*rowBytes+8:]
	r = &Record{Name: name, Request: Fingerprint(row), Bare: true, UndoLost: ReadHead(page).Undo>>position&1 == 1}
	r.Result.Signature = frost.Signature(row[len(r.Request):])
	return r, position
}

// Detail is what a record has besides its row.
type Detail struct {
	Key        ident.Key
	Path       string
	Undo       []byte
	HasMessage bool
	Message    []byte
	Large      Extent // in place of message
}

func (d *Detail) fields(c *codec.Codec) {
	c.Fixed(d.Key[:])
	c.String(&d.Path, frost.MaxPath)
	c.Bytes(&d.Undo, MaxUndo)
	if c.Bool(&d.HasMessage); d.HasMessage {
		c.Bytes(&d.Message, LargeMessage)
		return
	}
	if codec.Uint(c, &d.Large.Length); d.Large.Length > 0 {
		codec.Uint(c, &d.Large.Offset)
	}
}

// Details is a page of details.
type Details []Detail

// Fields codes the page.
func (p *Details) Fields(c *codec.Codec) {
	codec.List(c, (*[]Detail)(p), Rows, (*Detail).fields)
}

// Complete fills in a bare record with copies of its details.
func (r *Record) Complete(d *Detail) {
	r.Bare, r.UndoLost, r.Result.Key, r.Result.Path = false, false, d.Key, d.Path
	if len(d.Undo) > 0 {
		r.Undo = bytes.Clone(d.Undo)
	}
	if d.HasMessage {
		r.SetMessage(d.Message)
	}
}

// SetMessage gives the record a copy of its message.
func (r *Record) SetMessage(message []byte) {
	r.Result.HasMessage, r.Result.Message, r.Result.MessageHash = true, bytes.Clone(message), sha256.Sum256(message)
}
