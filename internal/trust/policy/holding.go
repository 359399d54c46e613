package policy

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

const holdingDomain = "oncesig files held v1\x00"

// ErrHolding means that a party did not sign what was passed on in its name.
var ErrHolding = errors.New("the acknowledgement is not that party's answer, in that cell, to this challenge")

// Holding is the signed files that a node has.
type Holding struct {
	Policies  [ident.MaxParties + 1]ident.Edition // by party number
	Manifests []ident.Edition
	// Succeeded means that the party has been shown a successor, and makes no more keys.
	Succeeded bool
	// Awaiting means that it is a successor's, and lacks the certificate of the handover's end.
	Awaiting bool
	// Blank means that it is in one of the two lowest cells, and may lack keys. If its disk was lost, so is any sign of a successor or of that end.
	Blank bool
}

// Challenge is random bytes that a command draws, so that no earlier answer can be shown to it.
type Challenge [32]byte

// PassOver follows the challenge when an operator tells its own party that it signs for a further successor.
const PassOver = "pass over"

// Fields codes the holding.
func (h *Holding) Fields(c *codec.Codec) {
	for i := range h.Policies {
		h.Policies[i].Fields(c)
	}
	codec.List(c, &h.Manifests, manifest.MaxFiles, (*ident.Edition).Fields)
	c.Bool(&h.Succeeded)
	c.Bool(&h.Awaiting)
	c.Bool(&h.Blank)
}

func holdingStatement(cluster ident.ClusterID, cell ident.Cell, fresh Challenge, body []byte) []byte {
	return append(codec.Append([]byte(holdingDomain), func(c *codec.Codec) {
		c.Fixed(cluster[:])
		codec.Uint(c, &cell)
		c.Fixed(fresh[:])
	}), body...)
}

// Acknowledge signs h in answer to a challenge, so that a coordinator can pass it on and cannot make it up.
func (h *Holding) Acknowledge(self *secret.Party, cell ident.Cell, fresh Challenge) []byte {
	body := codec.Append(nil, h.Fields)
	return append(body, ed25519.Sign(self.Identity(), holdingStatement(self.Cluster(), cell, fresh, body))...)
}

// ParseHolding reads what [Holding.Acknowledge] returns.
func ParseHolding(m *manifest.Manifest, cell ident.Cell, party ident.Party, fresh Challenge, signed []byte) (*Holding, error) {
	card, end := m.Party(party), len(signed)-ed25519.SignatureSize
	if card == nil || end < 0 || !ed25519.Verify(card.Identity, holdingStatement(m.Cluster().ID, cell, fresh, signed[:end]), signed[end:]) {
		return nil, ErrHolding
	}
	h := new(Holding)
	return h, codec.Decode(signed[:end], h.Fields)
}

// Withstands is how many broken parties or hostile hosts cannot undo a revocation in
// one cell, where so many parties have synced [Revokers] of its policies (rule 16).
// Each of those refuses what the policies forbid. It is negative if a lane lacks them all.
func Withstands(c ident.Cluster, holders int) int { return holders - Revokers(c) }

// Latest keeps each operator's latest policy, in order of party.
func Latest(policies []*Signed) []*Signed {
	policies = slices.SortedFunc(slices.Values(policies), func(a, b *Signed) int {
		return cmp.Or(cmp.Compare(a.party, b.party), b.Edition().Compare(a.Edition()))
	})
	return slices.CompactFunc(policies, func(a, b *Signed) bool { return a.party == b.party })
}
