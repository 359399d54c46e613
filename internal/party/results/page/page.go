package page

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Sizes of a page.
const (
	// A page of the log is its stamp (from version 3 on), a Head, and then up to Rows rows, each
	// key of the name (8) | fingerprint | signature | handle, and then their tags (clients.go).
	Rows      = 25
	HeadBytes = 12
	MaxBytes  = len(ident.PanelID{}) + HeadBytes + Rows*(int(V3)+len(Tag{})) + pages.Overhead

	// LargeMessage is the length past which a message counts as large.
	LargeMessage = 2 << 10
)

// Layout is the length of a row in one version of the log.
type Layout int

// Rows of version 2 are read but never written. They have no handle.
const (
	V2 = Layout(8 + len(Fingerprint{}) + len(frost.Signature{}))
	V3 = V2 + Layout(len(wire.Handle{}.Name)+len(wire.Handle{}.Request))
)

// Extent is the place of one page. It is empty if there is none.
type Extent struct{ Offset, Length uint32 }

// Head starts a page of the log.
type Head struct {
	Details Extent
	Busy    bool   // they are in the file for busy clients
	Undo    uint32 // a bit for each row that was put with an Undo
}

// busyBit is set in the offset, so a release that has no such file finds nothing there.
const busyBit = 1 << 31

// Put writes the head at the start of a page.
func (h Head) Put(page []byte) {
	if h.Busy {
		h.Details.Offset |= busyBit
	}
	binary.BigEndian.PutUint32(page, h.Details.Offset)
	binary.BigEndian.PutUint32(page[4:], h.Details.Length)
	binary.BigEndian.PutUint32(page[8:], h.Undo)
}

// ReadHead reads the head of a page that has a row.
func ReadHead(page []byte) Head {
	offset := binary.BigEndian.Uint32(page)
	return Head{Extent{offset &^ busyBit, binary.BigEndian.Uint32(page[4:])}, offset >= busyBit, binary.BigEndian.Uint32(page[8:])}
}

// AppendRow adds a record to a page of the log.
func AppendRow(page []byte, r *Record) []byte {
	page = binary.BigEndian.AppendUint64(page, r.Name.Key())
	page = append(page, r.Request[:]...)
	page = append(page, r.Result.Signature[:]...)
	page = append(page, r.Handle.Name[:]...)
	return append(page, r.Handle.Request[:]...)
}

// Keys yields the position and the name's key of each row of a page.
func (l Layout) Keys(page []byte) func(yield func(int, uint64) bool) {
	return func(yield func(int, uint64) bool) {
		for i := 0; HeadBytes+(i+1)*int(l) <= len(page); i++ {
			if !yield(i, binary.BigEndian.Uint64(page[HeadBytes+i*int(l):])) {
				return
			}
		}
	}
}

// Row is the row at a position that Keys has yielded, as other parties are sent it.
func (l Layout) Row(page []byte, position int) (r wire.Row) {
	stored := page[HeadBytes+position*int(l):][:l]
	r.Signature = frost.Signature(stored[8+len(Fingerprint{}):])
	if l == V3 {
		r.Name = [8]byte(stored[V2:])
		r.Request = [4]byte(stored[V2+8:])
	}
	return r
}

// FindRow returns the page's last record of the name, bare, and its position.
func (l Layout) FindRow(page []byte, name Name) (r *Record, position int) {
	position = -1
	for i, key := range l.Keys(page) {
		if key == name.Key() {
			position = i
		}
	}
	if position < 0 {
		return nil, position
	}
	row := l.Row(page, position)
	return &Record{
		Name:     name,
		Request:  Fingerprint(page[HeadBytes+position*int(l)+8:]),
		Handle:   row.Handle,
		Result:   wire.Result{Signature: row.Signature},
		Bare:     true,
		UndoLost: ReadHead(page).Undo>>position&1 == 1,
	}, position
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
