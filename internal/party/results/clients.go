package results

import (
	"bytes"
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
)

// When signatures must go before their time, they are the oldest of the largest clients (rule 33).
// So each finished part has a census of its clients, which its index keeps.

// maxCensus bounds a part's memory. A client that fills the room is among the first in any case.
const maxCensus = 64

// census is a part's largest clients, the largest first. It is nil if they are not known.
type census []clientRows

type clientRows struct {
	client page.Tag
	rows   int64
}

func newCensus(rows map[page.Tag]int64) census {
	var all census
	for client, n := range rows {
		all = append(all, clientRows{client, n})
	}
	slices.SortFunc(all, func(a, b clientRows) int {
		return cmp.Or(cmp.Compare(b.rows, a.rows), bytes.Compare(a.client[:], b.client[:]))
	})
	return append(census{}, all[:min(len(all), maxCensus)]...)
}

// anonymous is the census of a part that tells nothing of its clients. All such rows count as one client's.
func anonymous(p *part) census { return census{{rows: p.good/int64(page.V3) + 1}} }

func (c *census) fields(to *codec.Codec) {
	codec.List(to, (*[]clientRows)(c), maxCensus, func(r *clientRows, to *codec.Codec) {
		to.Fixed(r.client[:])
		codec.Uint(to, &r.rows)
	})
}

// onlyOf reports whether the part surely has no rows but those of some clients.
func (c census) onlyOf(clients map[page.Tag]bool) bool {
	return c != nil && len(c) < maxCensus && !slices.ContainsFunc(c, func(r clientRows) bool { return !clients[r.client] })
}

// yields reports whether there is room to be had from the part, at the cost of some clients alone.
func (c census) yields(clients map[page.Tag]bool) bool {
	return c.onlyOf(clients) || slices.ContainsFunc(c, func(r clientRows) bool { return clients[r.client] })
}

// clients is who fills the store.
type clients struct {
	rowsOf map[page.Tag]int64 // by the censuses
	modest int64              // the bytes of copies, and of closed parts without the largest clients, at the last tick
	// A job is reading censuses, or thinning a part. No signature is given up meanwhile.
	sorting bool
}

func (s *Store) setCensus(p *part, c census) {
	for _, r := range p.census {
		if s.rowsOf[r.client] -= r.rows; s.rowsOf[r.client] == 0 {
			delete(s.rowsOf, r.client)
		}
	}
	p.census = c
	for _, r := range c {
		s.rowsOf[r.client] += r.rows
	}
}

// largestClients takes in those that are nearly the largest, so that a part is not thinned once for each.
func (s *Store) largestClients() map[page.Tag]bool {
	var most int64
	for _, rows := range s.rowsOf {
		most = max(most, rows)
	}
	largest := map[page.Tag]bool{}
	for client, rows := range s.rowsOf {
		if rows >= most-most/4 {
			largest[client] = true
		}
	}
	return largest
}

// weighClients finds how much of the room open stamps are to leave to the smaller clients.
func (s *Store) weighClients() {
	if !s.Crowded() {
		s.modest = 0
	} else if s.knowsClients() {
		_, copied := s.largestSource()
		s.modest = min(copied, s.limit/copiesShare)
		largest := s.largestClients()
		for _, p := range s.parts {
			if p.pins == 0 && !p.census.yields(largest) {
				s.modest += p.signatureBytes()
			}
		}
	}
}

// knowsClients reports whether every finished part has its census. If not, it has them read.
func (s *Store) knowsClients() bool {
	unknown := func(p *part) bool { return p.census == nil && p.finished() }
	if !slices.ContainsFunc(s.parts, unknown) {
		return true
	}
	// The indexer sees to those without an index.
	parts := slices.DeleteFunc(slices.Clone(s.parts), func(p *part) bool { return !unknown(p) || p.uncounted || p.size[indexKind] == 0 })
	if len(parts) > 0 && !s.sorting {
		s.readCensuses(parts)
	}
	return false
}

func (s *Store) readCensuses(parts []*part) {
	type reading struct {
		at, indexSize int64
		found         census
	}
	all := make([]reading, len(parts))
	for i, p := range parts {
		all[i] = reading{p.buckets, p.size[indexKind], anonymous(p)}
	}
	s.sorting = true
	s.host.Work(host.IO, func() {
		var r pages.Reader
		for i, p := range parts {
			var found census
			text, err := r.Read(s.disk, p.indexPages(s.box, "census"), all[i].indexSize, all[i].at, 0)
			if err == nil && codec.Decode(text, found.fields) == nil {
				all[i].found = append(census{}, found...)
			}
		}
	}, func() {
		s.sorting = false
		for i, p := range parts {
			if p.census == nil && !p.evicted() {
				s.setCensus(p, all[i].found)
			}
		}
		s.evict()
	})
}
