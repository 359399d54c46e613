package names

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// undo is what a seat stores beside a result, and must still know if that proves invalid. Its ballots and its vote are left
// out: only a dishonest coordinator publishes an invalid result, and that can have a second signature in any case.
type undo struct {
	digest *ident.Digest // that the name was bound to, if the result is of another
	order  *wire.Order   // if the seat released a share
}

// An undo begins with these flags. Only records of release 0.7 and earlier have the first four, whose fields are skipped.
const (
	hasHolder = 1 << iota
	hasShare
	otherBallot
	otherR
	otherDigest
	hasOrder
)

func (u undo) append(dst []byte) []byte {
	switch o := u.order; {
	case u.digest != nil:
		return append(append(dst, otherDigest), u.digest[:]...)
	case o == nil:
		return dst
	case len(o.Stubs) == 0:
		return append(dst, hasOrder, 0)
	default: // as [wire.Order.Fields] reads it
		return append(append(append(dst, hasOrder, byte(len(o.Stubs))), o.Stubs...), o.Client[:]...)
	}
}

func undoOf(stored *results.Record) (u undo, ok bool) {
	ok = len(stored.Undo) == 0 || codec.Decode(stored.Undo, func(c *codec.Codec) {
		var flags uint8
		codec.Uint(c, &flags)
		skip := func(flag uint8, numbers, bytes int) {
			if flags&flag == 0 {
				return
			}
			for range numbers {
				codec.Uint(c, new(uint64))
			}
			c.Fixed(make([]byte, bytes))
		}
		if skip(hasHolder, 3, 0); flags&otherDigest != 0 {
			u.digest = new(ident.Digest)
			c.Fixed(u.digest[:])
		}
		skip(hasShare, 2, 32)
		skip(otherBallot, 3, 0)
		if skip(otherR, 0, 32); flags&hasOrder != 0 {
			u.order = new(wire.Order)
			u.order.Fields(c)
		}
	}) == nil
	return u, ok
}

// OrderBeside is who asked for a result that this party signed, or nil.
func OrderBeside(stored *results.Record) *wire.Order {
	if u, ok := undoOf(stored); ok && u.order != nil && len(u.order.Stubs) > 0 {
		return u.order
	}
	return nil
}
