package audit

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
)

// checkGaps looks for groups that no export has.
func (v *verifier) checkGaps(h *history) {
	if len(h.groups) == 0 {
		return
	}
	spans := make([]span, len(h.groups))
	for i, g := range h.groups {
		spans[i] = span{first: g.number, last: g.number, previous: g.previous}
	}
	v.checkStart(h, spans[0].first)
	for _, detail := range gaps(spans, func(hash ident.Digest) bool { return h.hashes[hash] }) {
		v.unproven.addf(verdict.Gap, h.member, "%s", detail)
	}
}

// checkChain looks for two groups that cannot be in one chain.
func (v *verifier) checkChain(h *history) {
	// Branches never meet again, so only the start of a disagreement is news, or a further branch.
	var disputedUpTo uint64
	for i := 1; i < len(h.groups); i++ {
		last, g := h.groups[i-1], h.groups[i]
		sibling := g.number == last.number && g.previous == last.previous
		if g.number > last.number+1 || g.number > last.number && g.previous == last.hash && g.start == last.start+uint64(len(last.claims)) {
			continue
		}
		if sibling || disputedUpTo == 0 || last.number > disputedUpTo {
			v.findings.addf(verdict.Branched, h.member,
				"its journal has two histories, so it was forked, or rolled back and used again: group %d by incarnation %s (%s) and group %d by incarnation %s (%s)",
				last.number, last.run, last.from.path, g.number, g.run, g.from.path)
		}
		disputedUpTo = g.number + 1
	}
}

// checkStart tells a window that begins where it was asked to from one that lost its beginning.
func (v *verifier) checkStart(h *history, first uint64) {
	earliest := slices.MinFunc(h.exports, func(a, b *export) int { return cmp.Compare(a.header.After, b.header.After) })
	if earliest.header.lostBefore(first) {
		v.unproven.addf(verdict.Gap, h.member, gapFormat, earliest.header.After, first-1)
	} else if first > 0 {
		v.unproven.addf(verdict.LateStart, h.member, "its exports begin at group %d", first)
	}
}

// lostBefore reports whether an export that begins at a group was meant to begin earlier.
func (h *header) lostBefore(first uint64) bool { return h.After > 0 && h.After < first }

// checkOrder looks for a journal that shrank, which leaves no branch until the
// party signs again.
func (v *verifier) checkOrder(h *history) {
	for _, later := range h.exports {
		if later.end.Groups < later.header.After {
			v.findings.addf(verdict.RolledBack, h.member, "%s ends at %d groups, but was made after an export with %d",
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
		v.findings.addf(verdict.RolledBack, h.member, "%s ends at %d groups, but was made after %s, which has %d",
			short.path, short.end.Groups, long.path, long.end.Groups)
	case numbered, long.header.After >= short.end.Groups && long.header.After > 0:
		return false // the clock stepped back between them
	default:
		v.unproven.addf(verdict.ShorterExport, h.member, "%s ends at %d groups, but by the exporter's clock was made after %s, which has %d",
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
	noted, unseen, stale := map[absence]bool{}, map[member]int{}, map[member]bool{}
	for _, h := range v.histories {
		old := h.longPast()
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
				case theirs != nil && !theirs.agrees(c) && h.party < party:
					v.findings.addf(verdict.RecordsDiffer, other.member, "its record of a claim (%s) differs from party %d's (%s)",
						theirs.place(0), h.party, c.place(0))
				case theirs != nil || !c.provesReceipts() || position >= len(c.release.Lengths) || c.release.Lengths[position] == 0:
					continue
				case other.byPlace[c.release.Lengths[position]] != nil:
					v.findings.addf(verdict.DisownedClaim, other.member,
						"party %d has its receipt for a claim (%s) as number %d of its journal, which shows another there, so it was rolled back or forked",
						h.party, c.place(0), c.release.Lengths[position])
				default:
					unseen[other.member]++
					if c.release.Lengths[position] > other.reach && old(c) {
						stale[other.member] = true
					}
				}
				noted[absence{other.member, c.digest}] = true
			}
		}
	}
	for _, h := range v.histories {
		if n := unseen[h.member]; n > 0 {
			v.unproven.addf(verdict.UnseenClaim, h.member,
				"co-signers have its receipts for %d claims that its exports do not reach; if a newer export lacks them too and there is no gap, it was rolled back", n)
		}
		if stale[h.member] {
			v.unproven.addf(verdict.StaleExport, h.member, "it signed on after its last export, and a whole window or hour has passed since; it may have stopped exporting")
		}
	}
}

// staleAfter is many turns of the timer that exports.
const staleAfter = time.Hour

// longPast tells the claims that every other signer has had the time to export: those in
// the export with which the party's window begins, or over an hour before its end.
func (h *history) longPast() func(*claim) bool {
	byEnd := func(a, b *export) int { return cmp.Compare(a.end.Groups, b.end.Groups) }
	first, last := slices.MinFunc(h.exports, byEnd).end, slices.MaxFunc(h.exports, byEnd).end
	return func(c *claim) bool {
		return c.group < first.Groups && first.Groups < last.Groups || last.Finished.Sub(time.UnixMilli(c.unixMS)) > staleAfter
	}
}

// agrees reports whether two signers' records of a claim say the same. Format 1 lists no blocks.
func (c *claim) agrees(o *claim) bool {
	return c.batch == o.batch && (len(c.blocks) == 0 || len(o.blocks) == 0 || slices.Equal(c.blocks, o.blocks))
}

// provesReceipts reports whether the party had every signer's receipt for c.
func (c *claim) provesReceipts() bool {
	return c.release != nil && slices.ContainsFunc(c.release.Items, func(b byte) bool { return b != 0 })
}
