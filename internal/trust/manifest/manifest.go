// Package manifest says who is in a cluster and where they listen.
//
// The cluster ID covers the threshold, the binding and the parties' cards, so a
// revision can change only cells and coordinators. Every operator signs the first
// revision, and t of them each later one. Other parties make another epoch, with
// an ID of its own, whose manifest holds the signed chain of those before it.
package manifest

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// DefaultBinding is the binding of a new cluster unless its operators choose.
const DefaultBinding = frost.FROST3

// Limits on a manifest.
const (
	MaxCells        = 256
	MaxCoordinators = 1024
)

// Reasons why a manifest is refused.
var (
	ErrInvalid   = errors.New("invalid manifest")
	ErrUnsigned  = errors.New("the manifest is not signed by enough operators")
	ErrSignature = errors.New("the manifest was changed after it was signed")
	ErrStranger  = errors.New("the admin key is not in the manifest")
)

// Cell is one group of n party processes.
type Cell struct {
	Number    ident.Cell
	Addresses []string // host:port of party p at index p-1
	Since     uint64   // set by Revise; see [Manifest.KeyCell]
}

// Contents is what the operators sign. In a [Manifest] each list is in rising
// order of number.
type Contents struct {
	Revision     uint64
	Threshold    int
	Binding      frost.Binding
	Parties      []Card // party p at index p-1
	Coordinators []Card
	Cells        []Cell
	Succession
}

// Manifest is valid contents and the signatures gathered so far. Only Sign and
// Merge change it; to change its contents, call [Manifest.Revise].
type Manifest struct {
	Contents
	cluster        ident.Cluster
	signatures     signatures // on this revision
	givers, takers signatures // on a successor's ID, by old and new operators
}

// New checks the contents and returns a manifest that nobody has signed.
func New(c Contents) (*Manifest, error) {
	c = c.clone()
	byNumber := func(a, b Card) int { return cmp.Compare(a.Number, b.Number) }
	slices.SortFunc(c.Parties, byNumber)
	slices.SortFunc(c.Coordinators, byNumber)
	slices.SortFunc(c.Cells, func(a, b Cell) int { return cmp.Compare(a.Number, b.Number) })
	if err := c.check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	prefix := []byte("oncesig cluster v1")
	if old := c.Predecessor; old != nil {
		prefix = binary.BigEndian.AppendUint16(append([]byte("oncesig epoch v1"), old.cluster.ID[:]...), uint16(c.FirstCell))
	}
	id := sha256.Sum256(codec.Append(prefix, func(out *codec.Codec) {
		codec.Uint(out, &c.Threshold)
		codec.Uint(out, &c.Binding)
		codec.List(out, &c.Parties, ident.MaxParties, (*Card).appendTo)
	}))
	return &Manifest{Contents: c, cluster: ident.Cluster{ID: id, Threshold: c.Threshold, Parties: len(c.Parties)}}, nil
}

func (c Contents) clone() Contents {
	c.Parties, c.Coordinators, c.Cells = slices.Clone(c.Parties), slices.Clone(c.Coordinators), slices.Clone(c.Cells)
	for i := range c.Cells {
		c.Cells[i].Addresses = slices.Clone(c.Cells[i].Addresses)
	}
	return c
}

// Revise returns the next revision, unsigned, as edit leaves it.
func (m *Manifest) Revise(edit func(*Contents)) (*Manifest, error) {
	c := m.clone()
	c.Revision++
	edit(&c)
	next, err := New(c)
	if err != nil {
		return nil, err
	}
	if next.cluster != m.cluster {
		return nil, fmt.Errorf("%w: a revision cannot change the parties, the threshold or the binding; a successor can", ErrInvalid)
	}
	next.givers, next.takers = m.givers, m.takers
	next.dateKeyCells(m)
	return next, nil
}

// Cluster is the cluster's ID and shape. It costs a copy.
func (m *Manifest) Cluster() ident.Cluster { return m.cluster }

// Party is the card of party p, or nil.
func (m *Manifest) Party(p ident.Party) *Card {
	if p < 1 || int(p) > len(m.Parties) {
		return nil
	}
	return &m.Parties[p-1]
}

// Coordinator is the card of the coordinator with that number, or nil.
func (m *Manifest) Coordinator(number uint16) *Card {
	if i := slices.IndexFunc(m.Coordinators, func(c Card) bool { return c.Number == number }); i >= 0 {
		return &m.Coordinators[i]
	}
	return nil
}

// Cell is the cell with that number, or nil.
func (m *Manifest) Cell(number ident.Cell) *Cell {
	if i := slices.IndexFunc(m.Cells, func(c Cell) bool { return c.Number == number }); i >= 0 {
		return &m.Cells[i]
	}
	return nil
}

// Digest is the hash of the contents, whatever their spelling in a file.
func (m *Manifest) Digest() ident.Digest {
	return sha256.Sum256(codec.Append([]byte("oncesig revision v1"), func(out *codec.Codec) {
		out.Fixed(m.cluster.ID[:])
		codec.Uint(out, &m.Revision)
		codec.List(out, &m.Coordinators, MaxCoordinators, (*Card).appendTo)
		codec.List(out, &m.Cells, MaxCells, func(c *Cell, out *codec.Codec) {
			codec.Uint(out, &c.Number)
			codec.List(out, &c.Addresses, ident.MaxParties, func(a *string, out *codec.Codec) { out.String(a, maxAddress) })
		})
		if m.Predecessor != nil {
			earlier := m.Predecessor.Digest()
			out.Fixed(earlier[:])
			out.Bool(&m.Retired)
		}
		m.appendKeyCells(out)
	}))
}

func (m *Manifest) signedBytes() []byte {
	digest := m.Digest()
	return append([]byte("oncesig manifest v1\x00"), digest[:]...)
}

// Sign adds the signature of the operator whose admin key this is. With a key of
// the predecessor's, that hands every signing key to this epoch, for good.
func (m *Manifest) Sign(admin ed25519.PrivateKey) error {
	signed := m.signatures.add(m.Parties, admin, m.signedBytes())
	if old := m.Predecessor; old != nil {
		signed = m.takers.add(m.Parties, admin, m.epochBytes()) || m.givers.add(old.Parties, admin, m.epochBytes())
	}
	if !signed {
		return ErrStranger
	}
	return nil
}

// Merge adds the signatures on another copy of the same contents.
func (m *Manifest) Merge(other *Manifest) error {
	if m.Digest() != other.Digest() {
		return fmt.Errorf("%w: the copies differ in more than their signatures", ErrInvalid)
	}
	m.signatures.merge(&other.signatures)
	m.givers.merge(&other.givers)
	m.takers.merge(&other.takers)
	return nil
}

// Signers is the set of parties whose operators have signed this revision.
func (m *Manifest) Signers() ident.PartySet { return m.signatures.signers() }

// Complete returns [ErrUnsigned] unless the manifest has the signatures that it needs.
func (m *Manifest) Complete() error {
	if m.Predecessor != nil {
		if err := m.succeeds(); err != nil {
			return err
		}
	}
	absent := m.cluster.Everyone() &^ m.Signers()
	if m.Revision == 1 {
		return missing(absent)
	}
	if short := m.Threshold - m.Signers().Len(); short > 0 {
		return fmt.Errorf("%w: %d more of those of parties %v must run `oncesig manifest sign`", ErrUnsigned, short, absent)
	}
	return nil
}

func missing(parties ident.PartySet) error {
	if parties != 0 {
		return fmt.Errorf("%w: those of parties %v must still run `oncesig manifest sign`", ErrUnsigned, parties)
	}
	return nil
}
