package ident

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
)

// Kind says what a panel's seats witness.
type Kind uint8

// The kinds of panel.
const (
	KindLane    Kind = iota + 1 // spends by its t members
	KindReserve                 // draws and moves by its owner
	KindStamp                   // request names
)

// Seat is a piece of RAM in one incarnation of a party.
type Seat struct {
	Party       Party
	Incarnation Incarnation
	Number      uint64
}

// Panel is a fixed list of seats in rising order of party.
type Panel struct {
	Kind  Kind
	Cell  Cell
	Owner Party // zero unless Kind is KindReserve
	Seats []Seat
}

// PanelID is the hash of a panel. It is long enough that whoever chooses a
// panel cannot find a second one with the same ID.
type PanelID [24]byte

func (id PanelID) String() string { return hex.EncodeToString(id[:8]) }

// ID hashes the whole panel.
func (p *Panel) ID() PanelID {
	b := append(make([]byte, 0, 512), "oncesig panel v1"...)
	b = append(b, byte(p.Kind), byte(p.Owner))
	b = binary.BigEndian.AppendUint16(b, uint16(p.Cell))
	for _, s := range p.Seats {
		b = append(append(b, byte(s.Party)), s.Incarnation[:]...)
		b = binary.BigEndian.AppendUint64(b, s.Number)
	}
	sum := sha256.Sum256(b)
	return PanelID(sum[:len(PanelID{})])
}

// Parties is the set of parties that have a seat.
func (p *Panel) Parties() PartySet {
	var set PartySet
	for _, s := range p.Seats {
		set = set.With(s.Party)
	}
	return set
}

// Peer is the process that holds seat i.
func (p *Panel) Peer(i int) Peer {
	return Peer{Cell: p.Cell, Party: p.Seats[i].Party, Incarnation: p.Seats[i].Incarnation}
}

// Index is the position of the seat that peer holds, or -1.
func (p *Panel) Index(peer Peer) int {
	if peer.Cell != p.Cell {
		return -1
	}
	return slices.IndexFunc(p.Seats, func(s Seat) bool {
		return s.Party == peer.Party && s.Incarnation == peer.Incarnation
	})
}

// Valid reports whether the panel has the shape that its kind demands.
func (p *Panel) Valid(c Cluster) bool {
	last := Party(0)
	for _, s := range p.Seats {
		if s.Party <= last || int(s.Party) > c.Parties || s.Party == p.Owner {
			return false
		}
		last = s.Party
	}
	switch p.Kind {
	case KindLane:
		return p.Owner == 0 && len(p.Seats) == c.Threshold
	case KindStamp:
		return p.Owner == 0 && len(p.Seats) >= c.Threshold
	case KindReserve:
		return c.Everyone().Has(p.Owner) && len(p.Seats) >= c.DrawQuorum()
	}
	return false
}

// MaxBlockSize is the most nonce pairs that a block may hold.
const MaxBlockSize = 1024

// Block names a block of nonce pairs for ever. With an offset it is a serial.
type Block struct {
	Party Party
	Birth PanelID
	Index uint32
}

// Append appends the block's fixed-length encoding to b.
func (k Block) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(append(append(b, byte(k.Party)), k.Birth[:]...), k.Index)
}

// Span is Count consecutive serials, starting at Offset in Block and running
// on into later blocks, each of which counts as MaxBlockSize.
type Span struct {
	Block  Block
	Offset uint32
	Count  uint32
}

// Bounds places the span on the line of serials of its party and panel of birth.
func (s Span) Bounds() (start, end uint64) {
	start = uint64(s.Block.Index)*MaxBlockSize + uint64(s.Offset)
	return start, start + uint64(s.Count)
}
