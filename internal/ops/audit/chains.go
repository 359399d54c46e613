package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/verdict"
)

// linkKey orders groups by member and number, with those that follow one group together.
func linkKey(who member, g *group) []byte {
	key := binary.BigEndian.AppendUint32(nil, uint32(who.cell))
	key = append(key, byte(who.party))
	key = binary.BigEndian.AppendUint64(key, g.number)
	return append(key, g.previous[:]...)
}

// chain is how far one member's groups have been followed.
type chain struct {
	*history
	last         *group
	level        map[ident.Digest]bool // the hashes of the groups with the last one's number
	disputedUpTo uint64
}

// checkChains merges each member's exports, which may overlap, and passes on their claims.
func (v *verifier) checkChains(ctx context.Context) error {
	var in summaries
	defer in.close()
	var c chain
	unordered := v.histories
	err := v.drain(ctx, &v.groups, "following the journals", func(record []byte) error {
		at := v.origin(record[len(record)-originBytes:])
		g, err := in.group(at)
		if err != nil {
			return err
		}
		for ; unordered[0].member != at.from.member(); unordered = unordered[1:] {
			v.checkOrder(unordered[0])
		}
		if c.history != unordered[0] {
			c = chain{history: unordered[0]}
			if g.number > 0 && !v.trails[c.member].lostStart() {
				v.unproven.addf(verdict.LateStart, c.member, "its exports begin at group %d", g.number)
			}
		}
		v.trails[c.member].meet(g.previous, g.hash)
		if !c.level[g.hash] {
			v.follow(&c, g)
			c.count(g)
			v.listClaims(g, at)
		}
		return nil
	})
	for _, h := range unordered {
		v.checkOrder(h)
	}
	v.trails.addMissing(&v.unproven, &scope{asked: always, running: v.manifest.Cells})
	return err
}

// follow looks for a group that cannot be in a chain with g.
func (v *verifier) follow(c *chain, g *group) {
	last := c.last
	c.last = g
	if last == nil || g.number > last.number {
		c.level = map[ident.Digest]bool{}
	}
	c.level[g.hash] = true
	if last == nil || g.number > last.number+1 || g.number > last.number && g.previous == last.hash && g.start == last.start+uint64(len(last.claims)) {
		return
	}
	// Branches never meet again, so only the start of a disagreement is news, or a further branch.
	sibling := g.number == last.number && g.previous == last.previous
	if sibling || c.disputedUpTo == 0 || last.number > c.disputedUpTo {
		v.findings.addf(verdict.Branched, c.member,
			"its journal has two histories, so it was forked, or rolled back and used again: group %d by incarnation %s (%s) and group %d by incarnation %s (%s)",
			last.number, last.run, last.from.path, g.number, g.run, g.from.path)
	}
	c.disputedUpTo = g.number + 1
}

// count adds a group to what the exports cover.
func (h *history) count(g *group) {
	total := &h.coverage
	total.Until = time.UnixMilli(int64(g.unixMS)).UTC()
	if total.Groups == 0 {
		total.From = total.Until
	}
	total.Groups++
	total.Claims += len(g.claims)
	for _, text := range g.exports {
		if n := len(total.Events); n == 0 || total.Events[n-1].Text != text {
			total.Events = append(total.Events, verdict.Event{Time: total.Until, Text: text})
		}
	}
	if g.successor != (ident.ClusterID{}) {
		total.Successors = slices.Compact(append(total.Successors, hex.EncodeToString(g.successor[:])))
	}
	length := g.start + uint64(len(g.claims))
	h.reach = max(h.reach, length)
	h.places = h.places.with(stretch{g.start, max(g.start, length)})
}

// places is a set of places in a journal, as stretches that are sorted and apart. It has one more for each gap.
type places []stretch

// stretch is the places after one length of a journal, up to another.
type stretch struct{ after, upTo uint64 }

// reaching is the index of the first stretch that goes as far as a place.
func (p places) reaching(place uint64) int {
	i, _ := slices.BinarySearchFunc(p, place, func(s stretch, place uint64) int { return cmp.Compare(s.upTo, place) })
	return i
}

func (p places) has(place uint64) bool {
	i := p.reaching(place)
	return i < len(p) && p[i].after < place
}

func (p places) with(s stretch) places {
	first := p.reaching(s.after)
	end := first
	for ; end < len(p) && p[end].after <= s.upTo; end++ {
		s = stretch{min(s.after, p[end].after), max(s.upTo, p[end].upTo)}
	}
	return slices.Replace(p, first, end, s)
}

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
