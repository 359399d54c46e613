package audit

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
)

// bounds places the claim's requests on its party's line of serials.
func (c *claim) bounds() (start, end uint64) {
	start, _ = c.nonces.Bounds()
	return start, start + uint64(c.size)
}

func sameLine(a, b ident.Block) bool { return a.Party == b.Party && a.Birth == b.Birth }

const serialKeyBytes = 1 + len(ident.PanelID{}) + 8 + 8

// serialKey orders claims by the line of serials that they lie on, and along it.
func (c *claim) serialKey() []byte {
	start, _ := c.bounds()
	key := append(make([]byte, 0, 512), byte(c.nonces.Block.Party))
	key = append(key, c.nonces.Block.Birth[:]...)
	key = binary.BigEndian.AppendUint64(key, start)
	return binary.BigEndian.AppendUint64(key, c.order)
}

// listNonces adds hearsay, which stands in for the records that signers lack, of claims for which
// a co-signer had their receipts. Power may have failed before they synced, or the co-signer may lie.
func (v *verifier) listNonces(all *records) {
	seen := map[ident.Block]bool{}
	for _, c := range all.claims {
		v.nonces.Add(appendClaim(c.serialKey(), c))
		for _, b := range c.blocks {
			if !c.provesReceipts() || all.latest[member{c.from.header.Cell, b.Party}] != nil || seen[b] {
				continue
			}
			seen[b] = true
			theirs := *c
			theirs.nonces.Block = b
			theirs.hearsay = true
			v.nonces.Add(appendClaim(theirs.serialKey(), &theirs))
		}
	}
}

// checkNonces looks for two claims on one serial, across branches and cells.
func (v *verifier) checkNonces(ctx context.Context) error {
	var open []*claim
	return v.drain(ctx, &v.nonces, "comparing nonces", func(record []byte) error {
		c, err := v.claim(record[serialKeyBytes:])
		if err != nil {
			return err
		}
		start, _ := c.bounds()
		open = slices.DeleteFunc(open, func(o *claim) bool {
			_, end := o.bounds()
			return !sameLine(o.nonces.Block, c.nonces.Block) || end <= start
		})
		for _, o := range open {
			v.checkOverlap(o, c)
		}
		open = append(open, c)
		return nil
	})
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
	for i, j := int(second-first), 0; i < a.size && j < b.size; i, j = i+1, j+1 {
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
