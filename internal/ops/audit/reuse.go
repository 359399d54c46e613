package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/protocol/wire"
)

func union(a, b wire.Bits) wire.Bits {
	both := make(wire.Bits, max(len(a), len(b)))
	copy(both, a)
	for i := range b {
		both[i] |= b[i]
	}
	return both
}

// bounds places the claim's requests on its party's line of serials.
func (c *claim) bounds() (start, end uint64) {
	start, _ = c.nonces.Bounds()
	return start, start + uint64(len(c.requests))
}

// compareLines orders claims by the line of serials that they lie on.
func compareLines(a, b *claim) int {
	return cmp.Or(cmp.Compare(a.nonces.Block.Party, b.nonces.Block.Party), bytes.Compare(a.nonces.Block.Birth[:], b.nonces.Block.Birth[:]))
}

// checkNonces looks for two claims on one serial, across branches and cells.
func (v *verifier) checkNonces() {
	var open []*claim
	all := v.hearsay()
	for _, h := range v.histories {
		all = append(all, h.claims...)
	}
	slices.SortStableFunc(all, func(a, b *claim) int {
		first, _ := a.bounds()
		second, _ := b.bounds()
		return cmp.Or(compareLines(a, b), cmp.Compare(first, second))
	})
	for _, c := range all {
		start, _ := c.bounds()
		open = slices.DeleteFunc(open, func(o *claim) bool {
			_, end := o.bounds()
			return compareLines(o, c) != 0 || end <= start
		})
		for _, o := range open {
			v.checkOverlap(o, c)
		}
		open = append(open, c)
	}
}

// hearsay stands in for the records that signers lack, of claims for which a co-signer
// had their receipts. Power may have failed before they synced, or the co-signer may lie.
func (v *verifier) hearsay() (claims []*claim) {
	type record struct {
		digest ident.Digest
		block  ident.Block
	}
	seen := map[record]bool{}
	for _, h := range v.histories {
		for _, c := range h.claims {
			for _, b := range c.blocks {
				signer := v.byMember[member{h.cell, b.Party}]
				if !c.provesReceipts() || signer != nil && signer.byDigest[c.digest] != nil || seen[record{c.digest, b}] {
					continue
				}
				seen[record{c.digest, b}] = true
				theirs := *c
				theirs.nonces.Block, theirs.hearsay = b, true
				claims = append(claims, &theirs)
			}
		}
	}
	return claims
}

func (c *claim) mayHaveReleased(i int) bool { return c.released(i) || c.unrecorded(i) }

// checkOverlap judges the serials that b shares with a, which starts no later.
func (v *verifier) checkOverlap(a, b *claim) {
	if (a.batch == b.batch || a.digest == b.digest && (a.hearsay || b.hearsay)) && a.nonces == b.nonces {
		return // clones that took one claim computed the same shares
	}
	first, _ := a.bounds()
	second, _ := b.bounds()
	who := member{b.from.header.Cell, b.nonces.Block.Party}
	for i, j := int(second-first), 0; i < len(a.requests) && j < len(b.requests); i, j = i+1, j+1 {
		detail := func() string {
			return fmt.Sprintf("nonce %s went to %s and to %s", serial(b.nonces, j), a.describe(v.manifest, i), b.describe(v.manifest, j))
		}
		switch {
		case !a.mayHaveReleased(i) || !b.mayHaveReleased(j):
		case a.hearsay || b.hearsay:
			v.unproven.add(verdict.CoSignedTwice, who, detail)
		case a.released(i) && b.released(j):
			v.findings.add(verdict.RepeatedNonce, who, detail)
		default:
			v.unproven.add(verdict.ClaimedTwice, who, detail)
		}
	}
}

// consent is how far a batch's signers went with its requests.
type consent struct {
	example  *claim
	parties  ident.PartySet // whose records were seen
	admitted wire.Bits      // by all of them
	released wire.Bits      // by any
}

// signable reports whether request i passed every seat. A seat that merely
// admitted a name proves nothing: a client may send two messages to two lanes.
func (c *consent) signable(i int) bool {
	return c.released.Has(i) || c.parties.Covers(c.example.signers) && c.admitted.Has(i)
}

func (v *verifier) consents() []*consent {
	var list []*consent
	byBatch := map[*batch]*consent{}
	for _, h := range v.histories {
		for _, c := range h.claims {
			sum := byBatch[c.batch]
			if sum == nil {
				sum = &consent{example: c, admitted: slices.Clone(c.admitted)}
				byBatch[c.batch], list = sum, append(list, sum)
			}
			sum.parties = sum.parties.With(h.party)
			for i := range sum.admitted {
				sum.admitted[i] &= c.admitted[i]
			}
			if c.release != nil {
				sum.released = union(sum.released, c.release.Items)
			}
		}
	}
	return list
}

// checkRequests looks for one request ID with two messages or keys.
func (v *verifier) checkRequests() {
	type use struct {
		prefix         uint64 // of the ID's fingerprint, which spares most comparisons a cache miss
		consent, index uint32
	}
	consents := v.consents()
	var uses []use
	for n, c := range consents {
		for i, r := range c.example.requests {
			if c.signable(i) {
				uses = append(uses, use{binary.BigEndian.Uint64(r.id[:]), uint32(n), uint32(i)})
			}
		}
	}
	at := func(u use) *request { return &consents[u.consent].example.requests[u.index] }
	slices.SortFunc(uses, func(a, b use) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(bytes.Compare(at(a).id[:], at(b).id[:]), bytes.Compare(at(a).content[:], at(b).content[:]))
	})
	for n := 1; n < len(uses); n++ {
		a, b := uses[n-1], uses[n]
		if a.prefix != b.prefix || at(a).id != at(b).id || at(a).content == at(b).content {
			continue
		}
		first, second := consents[a.consent].example, consents[b.consent].example
		v.findings.add(verdict.TwoMessages, member{cell: first.from.header.Cell}, func() string {
			return fmt.Sprintf("signers %s took %s, and signers %s took %s",
				first.signers, first.describe(v.manifest, int(a.index)), second.signers, second.describe(v.manifest, int(b.index)))
		})
	}
}
