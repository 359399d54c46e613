package journal

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/event"
	"keelway.example/oncesig/internal/protocol/wire"
)

// These limits keep the largest group within one page.
const (
	maxGroupItems    = 32 << 10
	maxGroupReleases = 8 << 10
	maxGroupEvents   = 4 << 10
)

// Item is one request of a claim.
type Item struct {
	wire.Subject
	MessageHash ident.Digest
	Admitted    bool
}

// Entry is one claim on a party's nonces (rule 8).
type Entry struct {
	Coordinator ident.Peer
	Lane        ident.PanelID
	Signers     ident.PartySet
	Nonces      ident.Span    // the party's own; item i uses Offset+i
	Blocks      []ident.Block // every signer's, in rising order, used at the same offsets
	Claim       ident.Digest
	Items       []Item
}

// Release says for which items of a claim shares left the party.
type Release struct {
	Claim ident.Digest
	Items wire.Bits
	// Lengths holds, for each signer in rising order, the journal length in its
	// receipt: the place of the same claim in that signer's journal. It is zero
	// where the receipt was unsynced.
	Lengths []uint64
}

// Group is what one write adds to the journal, and one link of its hash chain.
type Group struct {
	V1       bool         // it was written in format 1, which has no paths and no Blocks
	Number   uint64       // how many groups came before
	Start    uint64       // how many claims came before
	Previous ident.Digest // hash of the group before; zero for the first
	Run      ident.Incarnation
	UnixMS   int64 // the host's word for the time, which proves nothing
	Entries  []*Entry
	Releases []Release
	// Successor, unless zero, is an epoch to which the party is about to deal its shares (rule 21).
	Successor ident.ClusterID
	// Events is what else has happened. No group has any beside a successor.
	Events []event.Event
}

// HandsOver reports whether the group records a handover.
func (g *Group) HandsOver() bool { return g.Successor != ident.ClusterID{} }

// weight is what the entry counts for against limits on items.
func (e *Entry) weight() int { return 1 + len(e.Items) }
