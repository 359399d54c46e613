package policy

import (
	"crypto/ed25519"
	"errors"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

const holdingDomain = "oncesig policies held v1\x00"

// ErrHolding means that a party did not sign what was passed on in its name.
var ErrHolding = errors.New("the acknowledgement is not signed by that party of that cell")

// Edition names one signed policy. The digest tells apart two of one version.
type Edition struct {
	Version uint64
	Digest  ident.Digest
}

// Holding is the policies that a party has synced to its disk, by party number.
type Holding [ident.MaxParties + 1]Edition

func (h *Holding) fields(c *codec.Codec) {
	for i := 1; i < len(h); i++ {
		if codec.Uint(c, &h[i].Version); h[i].Version != 0 {
			c.Fixed(h[i].Digest[:])
		}
	}
}

func holdingStatement(cluster ident.ClusterID, cell ident.Cell, body []byte) []byte {
	return append(codec.Append([]byte(holdingDomain), func(c *codec.Codec) {
		c.Fixed(cluster[:])
		codec.Uint(c, &cell)
	}), body...)
}

// Acknowledge signs h, so that a coordinator can pass it on and cannot make it up.
func (h *Holding) Acknowledge(self *secret.Party, cell ident.Cell) []byte {
	body := codec.Append(nil, h.fields)
	return append(body, ed25519.Sign(self.Identity(), holdingStatement(self.Cluster(), cell, body))...)
}

// ParseHolding reads what [Holding.Acknowledge] returns.
func ParseHolding(m *manifest.Manifest, cell ident.Cell, party ident.Party, signed []byte) (*Holding, error) {
	card, end := m.Party(party), len(signed)-ed25519.SignatureSize
	if card == nil || end < 0 || !ed25519.Verify(card.Identity, holdingStatement(m.Cluster().ID, cell, signed[:end]), signed[end:]) {
		return nil, ErrHolding
	}
	h := new(Holding)
	return h, codec.Decode(signed[:end], h.fields)
}

// HostsToUndo is the fewest hostile hosts that can undo a revocation in one cell.
// holds gives, for each party, the operators whose revoking policy it has synced.
//
// A party signs with no member whose policy is older than one that it holds. So
// in some lane, every member that holds a revoking policy of a member must be
// rolled back. Zero means that the revocation is not in force.
func HostsToUndo(c ident.Cluster, holds map[ident.Party]ident.PartySet) int {
	fewest := c.Threshold
	for lane := ident.PartySet(0); lane <= c.Everyone(); lane += 2 {
		if lane.Len() != c.Threshold {
			continue
		}
		hosts := 0
		for member := range lane.All() {
			if holds[member]&lane != 0 {
				hosts++
			}
		}
		fewest = min(fewest, hosts)
	}
	return fewest
}
