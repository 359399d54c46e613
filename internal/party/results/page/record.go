// Package page is the form in which results are stored: pages of signatures, and pages of their details.
package page

import (
	"encoding/binary"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Name is a keyed fingerprint of a request's name, computed by the caller.
type Name [16]byte

// Key shortens the name to 64 bits and is never zero. Two of a table's n names
// share a key with probability n/2^64 for each new name.
func (n Name) Key() uint64 {
	const odd = 0x9e3779b97f4a7c15
	k := binary.LittleEndian.Uint64(n[:8]) * odd
	return max((k^k>>32^binary.LittleEndian.Uint64(n[8:]))*odd, 1)
}

// Fingerprint stands for a request's statement. It is too short to be an unkeyed hash.
type Fingerprint [12]byte

// Record is a result and the name that it is kept under. The signature, the handle and the
// request's fingerprint are kept longest. The rest are its details, which go first.
type Record struct {
	Name    Name
	Request Fingerprint
	Handle  wire.Handle
	Client  Tag // is not given back
	// Result comes back with a MessageHash only if it has its message.
	Result wire.Result
	// Undo is the caller's own, of up to MaxUndo bytes.
	Undo []byte

	// Get sets these. A Bare result is only a signature.
	Bare, UndoLost bool
	Unsynced       bool // it has yet to reach the disk
	Skipped        bool // it has a large message, which was not read
}

// Large reports whether the record has a large message.
func (r *Record) Large() bool { return r.Skipped || len(r.Result.Message) > LargeMessage }

// MaxUndo bounds Record.Undo.
const MaxUndo = 200

// Answers reports whether the record is of this request, whose statement has the given fingerprint.
func (r *Record) Answers(request Fingerprint, s *wire.Subject, messageHash ident.Digest) bool {
	if r.Request == (Fingerprint{}) { // from a log of version 1
		return r.Result.Key == s.Key && r.Result.Path == s.Path && r.Result.MessageHash == messageHash
	}
	return r.Request == request
}
