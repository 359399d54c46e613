package results

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host/pages"
)

// Dir is the store's place in a party's data directory.
const Dir = "results"

// kind is one of a part's files.
type kind int

const (
	// A page of details has an entry for each row of one page of the log.
	detailsKind kind = iota
	// A large message has a page to itself, in a file that is dropped apart from the details.
	largeKind
	logKind
	indexKind
	kinds
)

var suffixes = [kinds]string{".msg", ".big", ".log", ".idx"}

const (
	// A page of the log is a pageHead, and then up to pageRows rows, each
	// key of the name (8) | fingerprint | signature.
	pageRows     = 25
	headBytes    = 12
	rowBytes     = 8 + len(Fingerprint{}) + len(frost.Signature{})
	maxPageBytes = headBytes + pageRows*rowBytes + pages.Overhead

	// largeMessage is the length past which a message counts as large.
	largeMessage = 2 << 10
)

// partID names a part's files. Its number is the store's age when it was begun, in milliseconds.
type partID struct {
	number uint64
	stamp  ident.PanelID
	v1     bool
}

func (id partID) path(k kind) string {
	version := ".v2"
	if id.v1 {
		version = ""
	}
	return fmt.Sprintf("%s/%012x-%x%s%s", Dir, id.number, id.stamp[:], version, suffixes[k])
}

func parsePartID(file string) (id partID, k kind, ok bool) {
	k = kind(slices.IndexFunc(suffixes[:], func(suffix string) bool { return strings.HasSuffix(file, suffix) }))
	if k < 0 {
		return id, k, false
	}
	name, v2 := strings.CutSuffix(strings.TrimSuffix(file, suffixes[k]), ".v2")
	number, stamp, _ := strings.Cut(name, "-")
	id.number, _ = strconv.ParseUint(number, 16, numberBits)
	raw, _ := hex.DecodeString(stamp)
	copy(id.stamp[:], raw)
	id.v1 = !v2
	return id, k, id.path(k) == Dir+"/"+file
}

// file gives access to the pages of any of the part's files but its index.
func (id partID) file(box *seal.Box, k kind) pages.File {
	if id.v1 {
		return pages.File{Box: box, Kind: "results v1", Name: id.path(k)}
	}
	return pages.File{Box: box, Kind: "results v2", Name: id.path(k)}
}

// extent is the place of one page. It is empty if there is none.
type extent struct{ offset, length uint32 }

// pageHead starts a page of the log.
type pageHead struct {
	details extent
	undo    uint32 // a bit for each row that was put with an Undo
}

func (h pageHead) put(page []byte) {
	binary.BigEndian.PutUint32(page, h.details.offset)
	binary.BigEndian.PutUint32(page[4:], h.details.length)
	binary.BigEndian.PutUint32(page[8:], h.undo)
}

func readHead(page []byte) pageHead {
	return pageHead{extent{binary.BigEndian.Uint32(page), binary.BigEndian.Uint32(page[4:])}, binary.BigEndian.Uint32(page[8:])}
}

func appendRow(page []byte, r *Record) []byte {
	page = binary.BigEndian.AppendUint64(page, r.Name.key())
	return append(append(page, r.Request[:]...), r.Result.Signature[:]...)
}

// rows yields the position and the name's key of each row of a page.
func rows(page []byte) func(yield func(int, uint64) bool) {
	return func(yield func(int, uint64) bool) {
		for i := 0; headBytes+(i+1)*rowBytes <= len(page); i++ {
			if !yield(i, binary.BigEndian.Uint64(page[headBytes+i*rowBytes:])) {
				return
			}
		}
	}
}

// findRow returns the page's last record of the name, bare, and its position.
func findRow(page []byte, name Name) (r *Record, position int) {
	position = -1
	for i, key := range rows(page) {
		if key == name.key() {
			position = i
		}
	}
	if position < 0 {
		return nil, position
	}
	row := page[headBytes+position*rowBytes+8:]
	r = &Record{Name: name, Request: Fingerprint(row), Bare: true, UndoLost: readHead(page).undo>>position&1 == 1}
	r.Result.Signature = frost.Signature(row[len(r.Request):])
	return r, position
}

// details is what a record has besides its row.
type details struct {
	key        ident.Key
	path       string
	undo       []byte
	hasMessage bool
	message    []byte
	large      extent // in place of message
}

func (d *details) fields(c *codec.Codec) {
	c.Fixed(d.key[:])
	c.String(&d.path, frost.MaxPath)
	c.Bytes(&d.undo, MaxUndo)
	if c.Bool(&d.hasMessage); d.hasMessage {
		c.Bytes(&d.message, largeMessage)
		return
	}
	if codec.Uint(c, &d.large.length); d.large.length > 0 {
		codec.Uint(c, &d.large.offset)
	}
}

// pageDetails is a page of details.
type pageDetails []details

func (p *pageDetails) fields(c *codec.Codec) {
	codec.List(c, (*[]details)(p), pageRows, (*details).fields)
}

// complete fills in a bare record with copies of its details.
func (r *Record) complete(d *details) {
	r.Bare, r.UndoLost, r.Result.Key, r.Result.Path = false, false, d.key, d.path
	if len(d.undo) > 0 {
		r.Undo = bytes.Clone(d.undo)
	}
	if d.hasMessage {
		r.setMessage(d.message)
	}
}

func (r *Record) setMessage(message []byte) {
	r.Result.HasMessage, r.Result.Message, r.Result.MessageHash = true, bytes.Clone(message), sha256.Sum256(message)
}
