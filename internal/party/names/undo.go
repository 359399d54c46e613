package names

import (
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/wire"
)

// An undo is a name's holder and kept share, stored beside its result. It is read
// only by the seat that wrote it, and leaves out what the result repeats.
const (
	hasHolder   = 1 << iota
	hasShare    // whose ballot is the holder, and whose R the result's, unless:
	otherBallot // the share's follows
	otherR
	otherDigest // follows the holder, in place of a share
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
	return dst
}

// restore fills in the holder, and the share or the digest, that appendUndo wrote.
func (s *Stamp) restore(e *Entry, undo []byte, result *frost.Signature) bool {
	ballot := func(b *ident.Ballot, c *codec.Codec) {
		var owner uint64
		codec.Uint(c, &owner)
		codec.Uint(c, &b.Round)
		codec.Uint(c, &b.Serial)
		if c.Require(owner < uint64(len(s.owners.list))); owner < uint64(len(s.owners.list)) {
			b.Owner = s.owners.list[owner]
		}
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
	}) == nil
}
