package audit

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// checkChain looks for gaps, and for two groups that cannot be in one chain.
func (v *verifier) checkChain(h *history) {
	var last *group
	// Branches never meet again, so only the start of a disagreement is news.
	var next, disputedUpTo uint64
	dispute := func(a, b *group) {
		if disputedUpTo == 0 || a.number > disputedUpTo {
			v.findings.addf(Branched, h.member,
				"its journal has two histories, so it was forked, or rolled back and used again: group %d by incarnation %s (%s) and group %d by incarnation %s (%s)",
				a.number, a.run, a.from.path, b.number, b.run, b.from.path)
		}
		disputedUpTo = b.number + 1
	}
	for _, g := range h.groups {
		switch {
		case last == nil:
			v.checkStart(h, g.number)
		case g.number > next:
			v.unproven.addf(Gap, h.member, gapFormat, next, g.number-1)
		case g.number == last.number, g.previous != last.hash, g.start != last.start+uint64(len(last.claims)):
			dispute(last, g)
		}
		last, next = g, g.number+1
	}
}

const gapFormat = "groups %d to %d are in no export"

// checkStart tells a window that begins where it was asked to from one that lost its beginning.
func (v *verifier) checkStart(h *history, first uint64) {
	earliest := slices.MinFunc(h.exports, func(a, b *export) int { return cmp.Compare(a.header.After, b.header.After) })
	if earliest.header.lostBefore(first) {
		v.unproven.addf(Gap, h.member, gapFormat, earliest.header.After, first-1)
	} else if first > 0 {
		v.unproven.addf(LateStart, h.member, "its exports begin at group %d", first)
	}
}

// lostBefore reports whether an export that begins at a group was meant to begin earlier.
func (h *header) lostBefore(first uint64) bool { return h.After > 0 && h.After < first }

// checkOrder looks for a journal that shrank, which leaves no branch until the
// party signs again.
func (v *verifier) checkOrder(h *history) {
	for _, later := range h.exports {
		if later.end.Groups < later.header.After {
			v.findings.addf(RolledBack, h.member, "%s ends at %d groups, but was made after an export with %d",
				later.path, later.end.Groups, later.header.After)
			continue
		}
		for _, earlier := range h.exports {
			if earlier.end.Groups > later.end.Groups && earlier.end.Finished.Before(later.header.Started) && v.checkShorter(h, later, earlier) {
				break
			}
		}
	}
}

// checkShorter judges an export that the clock puts after a longer one, and reports
// whether it made a note. A clock may have been wrong, so only their numbers accuse.
func (v *verifier) checkShorter(h *history, short, long *export) bool {
	first, last := short.header.Number, long.header.Number
	numbered := first != 0 && last != 0
	reused := slices.ContainsFunc(h.exports, func(x *export) bool { return x.header.Number == first && x.digest != short.digest })
	switch {
	case numbered && (first >= last || reused):
		v.findings.addf(RolledBack, h.member, "%s ends at %d groups, but was made after %s, which has %d",
			short.path, short.end.Groups, long.path, long.end.Groups)
	case numbered, long.header.After >= short.end.Groups && long.header.After > 0:
		return false // the clock stepped back between them
	default:
		v.unproven.addf(ShorterExport, h.member, "%s ends at %d groups, but by the exporter's clock was made after %s, which has %d",
			short.path, short.end.Groups, long.path, long.end.Groups)
	}
	return true
}

// checkReceipts holds each party to its receipts. A share is released only on
// receipts from all signers, and a synced one says where in its journal the claim
// is durable (rules 8 and 10). An unsynced one binds the party to nothing.
func (v *verifier) checkReceipts() {
	type absence struct {
		who   member
		claim ident.Digest
	}
	noted, unseen := map[absence]bool{}, map[member]int{}
	for _, h := range v.histories {
		for _, c := range h.claims {
			position := -1
			for party := range c.signers.All() {
				position++
				other := v.byMember[member{h.cell, party}]
				if other == nil || noted[absence{other.member, c.digest}] {
					continue
				}
				theirs := other.byDigest[c.digest]
				switch {
				case theirs != nil && theirs.batch != c.batch && h.party < party:
					v.findings.addf(RecordsDiffer, other.member, "its record of a claim (%s) differs from party %d's (%s)",
						theirs.place(0), h.party, c.place(0))
				case theirs != nil || !c.provesReceipts() || position >= len(c.release.Lengths) || c.release.Lengths[position] == 0:
					continue
				case other.byPlace[c.release.Lengths[position]] != nil:
					v.findings.addf(DisownedClaim, other.member,
						"party %d has its receipt for a claim (%s) as number %d of its journal, which shows another there, so it was rolled back or forked",
						h.party, c.place(0), c.release.Lengths[position])
				default:
					unseen[other.member]++
				}
				noted[absence{other.member, c.digest}] = true
			}
		}
	}
	for _, h := range v.histories {
		if n := unseen[h.member]; n > 0 {
			v.unproven.addf(UnseenClaim, h.member,
				"co-signers have its receipts for %d claims that its exports do not reach; if a newer export lacks them too and there is no gap, it was rolled back", n)
		}
	}
}

// provesReceipts reports whether the party had every signer's receipt for c.
func (c *claim) provesReceipts() bool {
	return c.release != nil && slices.ContainsFunc(c.release.Items, func(b byte) bool { return b != 0 })
}
