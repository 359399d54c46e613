package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// What follows the digest in the key of a record of a claim. Releases sort first.
const releaseRecord, claimRecord = 0, 1

const claimKeyBytes = len(ident.Digest{}) + 1 + 8

// listClaims passes a group's claims and releases on, to be sorted by digest.
func (v *verifier) listClaims(g *group, at origin) {
	buffer := make([]byte, 0, 512)
	key := func(digest ident.Digest, kind byte) []byte {
		return binary.BigEndian.AppendUint64(append(append(buffer, digest[:]...), kind), uint64(v.claims.Len()))
	}
	for i, c := range g.claims {
		c.origin = origin{at.from, at.offset, i}
		c.group = g.number
		c.unixMS = g.unixMS
		c.order = uint64(v.claims.Len())
		c.requests = nil
		v.claims.Add(appendClaim(key(c.digest, claimRecord), &c))
	}
	for _, r := range g.releases {
		v.claims.Add(codec.Append(at.append(key(r.Claim, releaseRecord)), func(to *codec.Codec) { releaseFields(&r, to) }))
	}
}

// records is all that the exports have under one claim's digest.
type records struct {
	digest   ident.Digest
	claims   []*claim // in their order
	latest   map[member]*claim
	releases map[member]*journal.Release
}

// checkClaims gives each claim its release, compares the signers' records, and passes on their nonces and requests.
func (v *verifier) checkClaims(ctx context.Context) error {
	all := &records{latest: map[member]*claim{}, releases: map[member]*journal.Release{}}
	err := v.drain(ctx, &v.claims, "comparing claims", func(record []byte) error {
		if digest := ident.Digest(record); digest != all.digest {
			v.settle(all)
			all.digest = digest
		}
		rest := record[claimKeyBytes:]
		if record[len(all.digest)] == releaseRecord {
			return all.addRelease(v.origin(rest).from.member(), rest[originBytes:])
		}
		c, err := v.claim(rest)
		c.release = all.releases[c.from.member()]
		all.claims = append(all.claims, c)
		all.latest[c.from.member()] = c
		return err
	})
	if err != nil {
		return err
	}
	v.settle(all)
	for _, h := range v.histories {
		if h.unseen > 0 {
			v.unproven.addf(verdict.UnseenClaim, h.member,
				"co-signers have its receipts for %d claims that its exports do not reach; if a newer export lacks them too and there is no gap, it was rolled back", h.unseen)
		}
		if h.stale {
			v.unproven.addf(verdict.StaleExport, h.member, "it signed on after its last export, and a whole window or hour has passed since; it may have stopped exporting")
		}
	}
	return nil
}

func (all *records) addRelease(who member, encoded []byte) error {
	r := new(journal.Release)
	err := codec.Decode(bytes.Clone(encoded), func(to *codec.Codec) { releaseFields(r, to) })
	// Clones may both have released for one claim.
	if earlier := all.releases[who]; earlier != nil {
		r.Items = union(r.Items, earlier.Items)
	}
	all.releases[who] = r
	return err
}

// settle deals with one digest's records, and empties them.
func (v *verifier) settle(all *records) {
	for _, c := range all.claims {
		total := &v.byMember[c.from.member()].coverage
		for i := range c.size {
			if c.released(i) {
				total.Released++
			} else if c.unrecorded(i) {
				total.Unrecorded++
			}
		}
	}
	v.checkReceipts(all)
	v.listNonces(all)
	v.listBatches(all)
	all.claims = all.claims[:0]
	clear(all.latest)
	clear(all.releases)
}

// checkReceipts holds each party to its receipts. A share is released only on
// receipts from all signers, and a synced one says where in its journal the claim
// is durable (rules 8 and 10). An unsynced one binds the party to nothing.
func (v *verifier) checkReceipts(all *records) {
	noted := map[member]bool{}
	for _, c := range all.claims {
		h := v.byMember[c.from.member()]
		position := -1
		for party := range c.signers.All() {
			position++
			other := v.byMember[member{h.cell, party}]
			if other == nil || noted[other.member] {
				continue
			}
			theirs := all.latest[other.member]
			switch {
			case theirs != nil && !theirs.agrees(c) && h.party < party:
				v.findings.addf(verdict.RecordsDiffer, other.member, "its record of a claim (%s) differs from party %d's (%s)",
					theirs.place(0), h.party, c.place(0))
			case theirs != nil || !c.provesReceipts() || position >= len(c.release.Lengths) || c.release.Lengths[position] == 0:
				continue
			case other.disowns(c, c.release.Lengths[position]):
				v.findings.addf(verdict.DisownedClaim, other.member,
					"party %d has its receipt for a claim (%s) as number %d of its journal, which shows another there, so it was rolled back or forked",
					h.party, c.place(0), c.release.Lengths[position])
			default:
				other.unseen++
				other.stale = other.stale || c.release.Lengths[position] > other.reach && h.longPast(c)
			}
			noted[other.member] = true
		}
	}
}

// disowns reports whether the exports show another claim in the place of a co-signer's. A disk
// that has been replaced says nothing of the places that the new one has yet to export.
func (h *history) disowns(c *claim, place uint64) bool {
	return h.places.has(place) && (place <= h.latest.length || int64(c.unixMS) < h.latest.at)
}

// staleAfter is many turns of the timer that exports.
const staleAfter = time.Hour

// longPast tells the claims that every other signer has had the time to export: those in
// the export with which a party's window begins, or over an hour before its end.
func longPast(exports []*export) func(*claim) bool {
	byEnd := func(a, b *export) int { return cmp.Compare(a.end.Groups, b.end.Groups) }
	first := slices.MinFunc(exports, byEnd).end
	last := slices.MaxFunc(exports, byEnd).end
	return func(c *claim) bool {
		return c.group < first.Groups && first.Groups < last.Groups || last.Finished.Sub(time.UnixMilli(int64(c.unixMS))) > staleAfter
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

func (c *claim) released(i int) bool { return c.release != nil && c.release.Items.Has(i) }

func (c *claim) unrecorded(i int) bool { return c.release == nil && c.admitted.Has(i) }

func union(a, b wire.Bits) wire.Bits {
	both := make(wire.Bits, max(len(a), len(b)))
	copy(both, a)
	for i := range b {
		both[i] |= b[i]
	}
	return both
}
