// Package audit turns a party's journal into a signed export, and checks any
// number of exports against each other, offline.
//
// An export is JSON Lines, or the same with its groups packed. It holds every field of the journal's groups, so a
// verifier rebuilds each group and recomputes the hash chain itself.
//
// Each line before the signature has one of these keys:
//
//   - export: First line: format, cluster, cell, party, number.
//   - group: One write to the journal: number, previous hash, incarnation and time. It has
//     hands_over_to if the party then began to deal its shares to a successor.
//   - claim: A batch in that group: digest, coordinator, lane, and every signer's nonces.
//   - request: One request of that claim.
//   - release: Which requests of an earlier claim got a share, and its place in each signer's journal
//     (0 if unsynced).
//   - event: An event's kind, id, client, group and text, and up to 100 of its keys.
//   - end: The number of groups and the hash of the last.
//
// A request line stands alone, with client, request_id, key, path, message_hash, signers, the nonce's
// serial, the time in UTC, and whether this party admitted the name. A name that is not valid text is
// in name_hex. Its share is released, withheld or unrecorded. The last means that no release was
// noted: the batch was given up, or the party crashed or the exports end first.
package audit

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/rows"
	"keelway.example/oncesig/internal/party/journal"
)

const (
	formatName = "oncesig audit v2"
	formatV1   = "oncesig audit v1"
	// signingContext keeps these signatures apart from all others by the same key.
	signingContext = formatV1 + " export\x00"
)

// What an export says of a request's share.
const (
	shareReleased   = "released"
	shareWithheld   = "withheld"
	shareUnrecorded = "unrecorded" // it may have been released just before a crash, or since the export
)

// line has exactly one field set. An export is a header, then each group
// followed by its claims (each followed by its requests), its releases and its events, then
// an end and a signature.
type line struct {
	Export    *header      `json:"export,omitempty"`
	Group     *groupLine   `json:"group,omitempty"`
	Claim     *claimLine   `json:"claim,omitempty"`
	Request   *requestLine `json:"request,omitempty"`
	Release   *releaseLine `json:"release,omitempty"`
	Event     *eventLine   `json:"event,omitempty"`
	End       *end         `json:"end,omitempty"`
	Signature hexBytes     `json:"signature,omitempty"` // over all the lines before
}

type header struct {
	Format  string      `json:"format"`
	Cluster hex32       `json:"cluster"`
	Cell    ident.Cell  `json:"cell"`
	Party   ident.Party `json:"party"`
	Started time.Time   `json:"started"`
	// After is how many groups an earlier export showed, if the exporter was given one.
	After uint64 `json:"after_groups"`
	// Number counts the exports of the data directory, if the exporter could.
	Number uint64 `json:"number,omitempty"`
	// Copy means that it was read from a snapshot or the like, which says nothing of the time since its last group.
	Copy bool `json:"copy,omitempty"`
	// Packed means that frames take the place of all lines before the end.
	Packed bool `json:"packed,omitempty"`
}

// end says where the chain stood, and where the next export resumes.
type end struct {
	Groups   uint64    `json:"groups"`
	Head     hex32     `json:"head"`
	Segment  uint64    `json:"segment"` // with Offset, the place of the last group
	Offset   int64     `json:"offset"`
	Finished time.Time `json:"finished"`
}

type groupLine struct {
	Number   uint64 `json:"number"`
	Start    uint64 `json:"claims_before"`
	Previous hex32  `json:"previous"`
	Run      hex32  `json:"incarnation"`
	UnixMS   int64  `json:"unix_ms"`
	Format   int    `json:"format,omitempty"` // absent for 1
	// Successor is an epoch to which the party was about to deal its shares.
	Successor hex32 `json:"hands_over_to,omitzero"`
}

const groupFormat = 2

func newGroupLine(g *journal.Group) *groupLine {
	l := &groupLine{Number: g.Number, Start: g.Start, Previous: hex32(g.Previous), Run: hex32(g.Run), UnixMS: g.UnixMS, Successor: hex32(g.Successor)}
	if !g.V1 {
		l.Format = groupFormat
	}
	return l
}

// timeOf is when the host says that a group was written.
func timeOf(g *journal.Group) string {
	return time.UnixMilli(g.UnixMS).UTC().Format(rows.TimeLayout)
}

func (l *groupLine) group() *journal.Group {
	return &journal.Group{
		V1: l.Format != groupFormat, Number: l.Number, Start: l.Start, Previous: ident.Digest(l.Previous), Run: ident.Incarnation(l.Run), UnixMS: l.UnixMS,
		Successor: ident.ClusterID(l.Successor),
	}
}

type claimLine struct {
	Digest      hex32          `json:"digest"`
	Coordinator uint16         `json:"coordinator"`
	Run         hex32          `json:"coordinator_incarnation"`
	Lane        hex24          `json:"lane"`
	Signers     ident.PartySet `json:"signer_bits"`
	Birth       hex24          `json:"birth"`
	Block       uint32         `json:"block"`
	Offset      uint32         `json:"offset"`
	Count       uint32         `json:"count"`
	Blocks      []blockField   `json:"signers_blocks,omitempty"`
}

type blockField struct {
	Party ident.Party `json:"party"`
	Birth hex24       `json:"birth"`
	Block uint32      `json:"block"`
}

type requestLine struct {
	Share       string `json:"share"`
	Client      hex16  `json:"client"`
	RequestID   string `json:"request_id"`
	NameHex     string `json:"name_hex,omitempty"` // for a name that is not text; RequestID then has none
	Key         hex32  `json:"key"`
	Path        string `json:"path,omitempty"`
	MessageHash hex32  `json:"message_hash"`
	Signers     string `json:"signers"`
	Nonce       string `json:"nonce"`
	Time        string `json:"time,omitempty"` // of its group; earlier releases wrote none
	Admitted    bool   `json:"admitted"`
}

type releaseLine struct {
	Claim   hex32    `json:"claim"`
	Items   hexBytes `json:"item_bits"`
	Lengths []uint64 `json:"signers_lengths"`
}

func newClaimLine(e *journal.Entry) *claimLine {
	c := &claimLine{
		Digest: hex32(e.Claim), Coordinator: e.Coordinator.Coordinator, Run: hex32(e.Coordinator.Incarnation),
		Lane: hex24(e.Lane), Signers: e.Signers,
		Birth: hex24(e.Nonces.Block.Birth), Block: e.Nonces.Block.Index, Offset: e.Nonces.Offset, Count: e.Nonces.Count,
	}
	for _, b := range e.Blocks {
		c.Blocks = append(c.Blocks, blockField{b.Party, hex24(b.Birth), b.Index})
	}
	return c
}

func (c *claimLine) entry(party ident.Party) *journal.Entry {
	e := &journal.Entry{
		Claim: ident.Digest(c.Digest), Coordinator: ident.Peer{Coordinator: c.Coordinator, Incarnation: ident.Incarnation(c.Run)},
		Lane: ident.PanelID(c.Lane), Signers: c.Signers,
		Nonces: ident.Span{Block: ident.Block{Party: party, Birth: ident.PanelID(c.Birth), Index: c.Block}, Offset: c.Offset, Count: c.Count},
	}
	for _, b := range c.Blocks {
		e.Blocks = append(e.Blocks, ident.Block{Party: b.Party, Birth: ident.PanelID(b.Birth), Index: b.Block})
	}
	return e
}

// serial spells the i'th nonce of a span as party/birth/block/offset.
func serial(s ident.Span, i int) string {
	start, _ := s.Bounds()
	at := start + uint64(i)
	return fmt.Sprintf("%d/%x/%d/%d", s.Block.Party, s.Block.Birth[:], at/ident.MaxBlockSize, at%ident.MaxBlockSize)
}

func newRequestLine(cell ident.Cell, e *journal.Entry, i int, share string) requestLine {
	it := &e.Items[i]
	r := requestLine{
		Share: share, Client: hex16(it.Client), Key: hex32(it.Key), Path: it.Path, MessageHash: hex32(it.MessageHash),
		Signers: e.Signers.String(), Nonce: serial(e.Nonces, i), Admitted: it.Admitted,
	}
	id := ident.RequestID{Stamp: ident.Stamp{Cell: cell, Panel: it.Stamp}, Name: it.Name}
	if ident.CheckName(it.Name) != nil {
		id.Name, r.NameHex = "", hex.EncodeToString([]byte(it.Name))
	}
	r.RequestID = id.String()
	return r
}

// addTo appends the request to its claim, whose group has the given time.
func (r *requestLine) addTo(cell ident.Cell, e *journal.Entry, groupTime string) error {
	id, err := ident.ParseRequestID(r.RequestID)
	if err != nil {
		name, _ := hex.DecodeString(r.NameHex)
		id.Name = string(name)
	}
	it := journal.Item{MessageHash: ident.Digest(r.MessageHash), Admitted: r.Admitted}
	it.Client, it.Stamp, it.Name, it.Key, it.Path = ident.Client(r.Client), id.Stamp.Panel, id.Name, ident.Key(r.Key), r.Path
	e.Items = append(e.Items, it)
	// What people read must be what the chain covers.
	want := newRequestLine(cell, e, len(e.Items)-1, r.Share)
	if r.Time != "" {
		want.Time = groupTime
	}
	if *r != want || !slices.Contains([]string{shareReleased, shareWithheld, shareUnrecorded}, r.Share) {
		return errors.New("the request does not match its claim")
	}
	return nil
}

type (
	hex16    [16]byte
	hex24    [24]byte
	hex32    [32]byte
	hexBytes []byte
)

func (h hex16) MarshalText() ([]byte, error)    { return hex.AppendEncode(nil, h[:]), nil }
func (h hex24) MarshalText() ([]byte, error)    { return hex.AppendEncode(nil, h[:]), nil }
func (h hex32) MarshalText() ([]byte, error)    { return hex.AppendEncode(nil, h[:]), nil }
func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hex16) UnmarshalText(text []byte) error { return decodeFixed(h[:], text) }
func (h *hex24) UnmarshalText(text []byte) error { return decodeFixed(h[:], text) }
func (h *hex32) UnmarshalText(text []byte) error { return decodeFixed(h[:], text) }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

func decodeFixed(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hex digits, got %d", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}
