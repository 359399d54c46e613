// Package manifest says who is in a cluster and where they listen.
//
// The cluster ID covers the threshold, the binding and the parties' cards, so a
// revision can change only cells and coordinators. Every operator signs the first
// revision, and t of them each later one. Other parties make another epoch, with
// an ID of its own, whose manifest holds the signed chain of those before it.
//
// The ID is a SHA-256. In a successor it also covers its predecessor's ID and first cell.
package manifest

import (
	"bytes"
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
	MaxBytes        = 2 << 20 // of its file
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
	Listed    uint64   // set by Revise; see [Manifest.ListedSince]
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
	// Removed is the fingerprints of all the coordinators' cards that have been removed, for good.
	Removed []ident.Digest
	Succession
}

// Manifest is valid contents and the signatures gathered so far. Only Sign and
// Merge change it; to change its contents, call [Manifest.Revise].
type Manifest struct {
	Contents
	cluster    ident.Cluster
	signatures signatures // on this revision
	takers     signatures // on a successor's ID, by its own operators
	consents   [2]consent // on that ID, by those of each of Consenting
}

// New checks the contents and returns a manifest that nobody has signed.
func New(c Contents) (*Manifest, error) {
	c = c.clone()
	byNumber := func(a, b Card) int { return cmp.Compare(a.Number, b.Number) }
	slices.SortFunc(c.Parties, byNumber)
	slices.SortFunc(c.Coordinators, byNumber)
	slices.SortFunc(c.Cells, func(a, b Cell) int { return cmp.Compare(a.Number, b.Number) })
	c.Removed = sortedDigests(c.Removed)
	if err := c.check(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	prefix := []byte("oncesig cluster v1")
	if old := c.Predecessor; old != nil {
		prefix = binary.BigEndian.AppendUint16(append([]byte("oncesig epoch v1"), old.cluster.ID[:]...), uint16(c.FirstCell))
		if c.Unfinished {
			prefix = append([]byte("oncesig after an unfinished epoch v1"), prefix...)
		}
	}
	id := sha256.Sum256(codec.Append(prefix, func(out *codec.Codec) {
		codec.Uint(out, &c.Threshold)
		codec.Uint(out, &c.Binding)
		codec.List(out, &c.Parties, ident.MaxParties, (*Card).appendTo)
	}))
	m := &Manifest{Contents: c, cluster: ident.Cluster{ID: id, Threshold: c.Threshold, Parties: len(c.Parties)}}
	if c.Ending != "" {
		if err := m.CheckEnding(c.Ending); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return m, nil
}

func compareDigests(a, b ident.Digest) int { return bytes.Compare(a[:], b[:]) }

func sortedDigests(list []ident.Digest) []ident.Digest {
	return slices.Compact(slices.SortedFunc(slices.Values(list), compareDigests))
}

// Removes reports whether the card with that fingerprint has been removed.
func (c *Contents) Removes(card ident.Digest) bool {
	_, found := slices.BinarySearchFunc(c.Removed, card, compareDigests)
	return found
}

func (c Contents) clone() Contents {
	c.Removed = slices.Clone(c.Removed)
	c.Parties, c.Coordinators, c.Cells = slices.Clone(c.Parties), slices.Clone(c.Coordinators), slices.Clone(c.Cells)
	for i := range c.Cells {
		c.Cells[i].Addresses = slices.Clone(c.Cells[i].Addresses)
	}
	return c
}

// Revise returns the next revision, unsigned, as edit leaves it. It lists the cards that edit drops as removed.
func (m *Manifest) Revise(edit func(*Contents)) (*Manifest, error) {
	c := m.clone()
	c.Revision++
	edit(&c)
	if c.Removed = append(c.Removed, m.Dropped(c.Coordinators)...); c.Predecessor != nil {
		c.Removed = append(c.Removed, c.Predecessor.Removed...)
	}
	next, err := New(c)
	if err != nil {
		return nil, err
	}
	if next.cluster != m.cluster {
		return nil, fmt.Errorf("%w: %s", ErrInvalid, otherEpoch)
	}
	next.consents, next.takers = m.consents, m.takers
	next.dateKeyCells(m)
	next.dateListings(m)
	return next, nil
}

// Dropped is the fingerprints of c's coordinators that are not among those kept.
func (c *Contents) Dropped(kept []Card) (cards []ident.Digest) {
	for _, card := range c.Coordinators {
		if !slices.ContainsFunc(kept, card.same) {
			cards = append(cards, card.Fingerprint())
		}
	}
	return cards
}

const otherEpoch = "a revision cannot change the parties, the threshold or the binding; a successor can"

// Revises returns nil if an operator may sign m to replace an earlier revision.
func (m *Manifest) Revises(earlier *Manifest) error {
	var why string
	switch {
	case m.cluster != earlier.cluster:
		why = otherEpoch
	case m.Revision <= earlier.Revision:
		why = fmt.Sprintf("revision %d is not later than revision %d", m.Revision, earlier.Revision)
	case earlier.removesMore([]*Manifest{m}):
		why = fmt.Sprintf("it undoes a removal or retirement of revision %d", earlier.Revision)
	case m.Retired && !earlier.Retired && m.Ending == "":
		why = "it retires an epoch without the certificate that the handover from it has ended"
	case !slices.ContainsFunc(earlier.keyCells(), func(c Cell) bool { return m.Cell(c.Number) != nil }):
		why = "it keeps neither of the lowest two cells, which have every key; add the new cell, wait until status shows its keys, and then remove the old"
	case m.Revision == earlier.Revision+1 && !slices.ContainsFunc(earlier.keyCells(), func(c Cell) bool { _, is := m.KeyCell(c.Number); return is }):
		why = "neither of its lowest two cells has every key yet; add one cell, wait until status shows its keys, and then add the next"
	case m.backdates(earlier):
		why = fmt.Sprintf("it says that a cell has had every key for longer than revision %d shows", earlier.Revision)
	case m.backdatesListing(earlier):
		why = fmt.Sprintf("it says that a cell has been listed for longer than revision %d shows", earlier.Revision)
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", ErrInvalid, why)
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
		m.appendDates(out)
		if len(m.Removed) > 0 || m.Ending != "" { // revisions that have neither keep their digests
			out.Fixed([]byte("removed"))
			codec.List(out, &m.Removed, len(m.Removed), func(card *ident.Digest, out *codec.Codec) { out.Fixed(card[:]) })
			out.String(&m.Ending, len(m.Ending))
		}
	}))
}

// Edition orders the revisions of one epoch.
func (m *Manifest) Edition() ident.Edition {
	return ident.Edition{Version: m.Revision, Digest: m.Digest()}
}

func (m *Manifest) signedBytes() []byte {
	digest := m.Digest()
	return append([]byte("oncesig manifest v1\x00"), digest[:]...)
}

// Sign adds the signature of the operator whose admin key this is. An earlier
// epoch's operator must also [Manifest.Seal] it.
func (m *Manifest) Sign(admin ed25519.PrivateKey) error {
	signed := m.signatures.add(m.Parties, adminOf, admin, m.signedBytes())
	if signed && m.Predecessor != nil {
		m.takers.add(m.Parties, adminOf, admin, m.epochBytes())
	}
	for i, old := range m.Consenting() {
		signed = signed || m.consents[i].admins.add(old.Parties, adminOf, admin, m.epochBytes())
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
	for i := range m.consents {
		m.consents[i].admins.merge(&other.consents[i].admins)
		m.consents[i].seals.merge(&other.consents[i].seals)
	}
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

// Founded returns nil if the cluster may be pinned: all its operators have signed m,
// or one of the earlier revisions (rule 27). Any t strangers can sign a later revision
// of a cluster that the other cards' owners never joined.
func (m *Manifest) Founded(earlier ...*Manifest) error {
	if err := m.Complete(); err != nil || m.Predecessor != nil { // all have signed a successor's ID
		return err
	}
	everyone := m.cluster.Everyone()
	if m.Signers() == everyone || slices.ContainsFunc(earlier, func(e *Manifest) bool { return e.cluster == m.cluster && e.Signers() == everyone }) {
		return nil
	}
	return fmt.Errorf("%w: those of parties %v have not signed revision %d; show with --earlier a revision that all have signed, such as the first",
		ErrUnsigned, everyone&^m.Signers(), m.Revision)
}

func missing(parties ident.PartySet) error {
	if parties != 0 {
		return fmt.Errorf("%w: those of parties %v must still run `oncesig manifest sign`", ErrUnsigned, parties)
	}
	return nil
}
