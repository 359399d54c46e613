package names

import (
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// An undo is a name's holder and kept share, stored beside its result. Only the seat
// that wrote it can tell whose the ballots are. It leaves out what the result repeats.
const (
	hasHolder   = 1 << iota
	hasShare    // whose ballot is the holder, and whose R the result's, unless:
	otherBallot // the share's follows
	otherR
	otherDigest // follows the holder, in place of a share
	hasOrder    // comes last
)

// owners numbers the coordinators' incarnations that a stamp's undos name.
type owners struct {
	numbers map[ident.Incarnation]uint64
	list    []ident.Incarnation
	last    uint64
}

func (o *owners) number(owner *ident.Incarnation) uint64 {
	if o.numbers == nil {
		o.numbers = map[ident.Incarnation]uint64{}
	} else if o.list[o.last] == *owner {
		return o.last
	}
	var known bool
	if o.last, known = o.numbers[*owner]; !known {
		o.last = uint64(len(o.list))
		o.numbers[*owner], o.list = o.last, append(o.list, *owner)
	}
	return o.last
}

func appendBallot(dst []byte, owner uint64, t wire.Turn) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, owner), uint64(t.Round)), t.Serial)
}

func appendShare(dst []byte, attempt uint32, members ident.PartySet, share *frost.Share) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(attempt)), uint64(members)), share[:]...)
}

func (s *Stamp) appendBallot(dst []byte, b *ident.Ballot) []byte {
	return appendBallot(dst, s.owners.number(&b.Owner), wire.Turn{Round: b.Round, Serial: b.Serial})
}

func (s *Stamp) appendUndo(dst []byte, e *Entry, result *Published) []byte {
	if e.holder == (ident.Ballot{}) && e.kept.Members == 0 && e.digest == result.Digest {
		return dst
	}
	flags := len(dst)
	dst = s.appendBallot(append(dst, hasHolder), &e.holder)
	if e.digest != result.Digest {
		dst[flags] |= otherDigest
		return append(dst, e.digest[:]...)
	}
	if e.kept.Members == 0 {
		return dst
	}
	dst[flags] |= hasShare
	dst = appendShare(dst, e.kept.Number, e.kept.Members, &e.kept.Share)
	if e.kept.Ballot != e.holder {
		dst[flags] |= otherBallot
		dst = s.appendBallot(dst, &e.kept.Ballot)
	}
	if e.kept.R != curve.Encoded(result.Signature[:]) {
		dst[flags] |= otherR
		dst = append(dst, e.kept.R[:]...)
	}
	if e.Request != nil {
		dst[flags] |= hasOrder
		dst = appendOrder(dst, &e.Request.order)
	}
	return dst
}

// appendOrder writes what [wire.Order.Fields] reads.
func appendOrder(dst []byte, o *wire.Order) []byte {
	if dst = append(append(dst, byte(len(o.Stubs))), o.Stubs...); len(o.Stubs) > 0 {
		dst = append(dst, o.Client[:]...)
	}
	return dst
}

// OrderBeside is who asked for a result that this party signed, or nil.
func OrderBeside(stored *results.Record) *wire.Order {
	var e Entry
	if !restore(&e, stored, anyOwner) || e.Request == nil || len(e.Request.order.Stubs) == 0 {
		return nil
	}
	return &e.Request.order
}

func anyOwner(uint64) (_ ident.Incarnation, known bool) { return ident.Incarnation{}, true }

// KeptBeside is the share that a seat kept beside a stored result, less its ballot. It needs no seat.
func KeptBeside(stored *results.Record) wire.Kept {
	var e Entry
	if !restore(&e, stored, anyOwner) {
		return wire.Kept{}
	}
	e.kept.Ballot = ident.Ballot{}
	return e.kept
}

func (o *owners) at(number uint64) (_ ident.Incarnation, known bool) {
	if number >= uint64(len(o.list)) {
		return ident.Incarnation{}, false
	}
	return o.list[number], true
}

// restore fills in the holder, and the share or the digest, that appendUndo wrote.
func restore(e *Entry, stored *results.Record, ownerAt func(uint64) (ident.Incarnation, bool)) bool {
	undo, result := stored.Undo, &stored.Result.Signature
	ballot := func(b *ident.Ballot, c *codec.Codec) {
		var owner uint64
		codec.Uint(c, &owner)
		codec.Uint(c, &b.Round)
		codec.Uint(c, &b.Serial)
		var known bool
		b.Owner, known = ownerAt(owner)
		c.Require(known)
	}
	return len(undo) == 0 || codec.Decode(undo, func(c *codec.Codec) {
		var flags uint8
		codec.Uint(c, &flags)
		if ballot(&e.holder, c); flags&otherDigest != 0 {
			c.Fixed(e.digest[:])
		}
		if flags&hasShare == 0 {
			return
		}
		e.kept.Ballot, e.kept.R = e.holder, curve.Encoded(result[:])
		codec.Uint(c, &e.kept.Number)
		codec.Uint(c, &e.kept.Members)
		if c.Fixed(e.kept.Share[:]); flags&otherBallot != 0 {
			ballot(&e.kept.Ballot, c)
		}
		if flags&otherR != 0 {
			c.Fixed(e.kept.R[:])
		}
		if flags&hasOrder != 0 {
			e.Request = new(Request)
			e.Request.order.Fields(c)
		}
	}) == nil
}
