package results

import (
	"bytes"
	"cmp"
	"maps"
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
	rowsOf, copiesOf map[page.Tag]int64 // by the censuses of the store's own parts, and of those vouched for

	// At the last tick: the largest clients, and the bytes of copies within their share and of closed parts without those clients.
	largest map[page.Tag]bool
	modest  int64
	// A job is reading censuses, or thinning a part. No signature is given up meanwhile.
	sorting bool
}

func (s *Store) setCensus(p *part, c census) {
	old := p.census
	p.census = c
	rowsOf := s.rowsOf
	if p.vouched {
		rowsOf = s.copiesOf
	} else if p.source != 0 {
		return
	}
	for _, r := range old {
		if rowsOf[r.client] -= r.rows; rowsOf[r.client] == 0 {
			delete(rowsOf, r.client)
		}
	}
	for _, r := range c {
		rowsOf[r.client] += r.rows
	}
}

// copiesCount reports whether copies have more than the share that they may keep whoever's they are.
func (s *Store) copiesCount() bool { return s.copiedBytes() > s.limit/copiesShare }

// charged yields the parts whose rows count as their clients', the store's own first.
func (s *Store) charged(yield func(*part) bool) {
	lists := [][]*part{s.parts}
	for i := 0; i < len(s.sources) && s.copiesCount(); i++ {
		lists = append(lists, s.sources[i].parts)
	}
	for _, list := range lists {
		for _, p := range list {
			if (p.source == 0 || p.vouched) && !yield(p) {
				return
			}
		}
	}
}

// largest is the clients whose own rows, and whose copies, are the first to go.
type largest struct{ own, copied map[page.Tag]bool }

func (l largest) in(p *part) map[page.Tag]bool {
	if p.source != 0 {
		return l.copied
	}
	return l.own
}

// largestClients takes a client's own rows only if it is among the largest by those alone too, since a peer may lie about whose a copy is.
func (s *Store) largestClients() largest {
	all := maps.Clone(s.rowsOf)
	if s.copiesCount() {
		for client, rows := range s.copiesOf {
			all[client] += rows
		}
	}
	l := largest{own: nearlyLargest(s.rowsOf), copied: nearlyLargest(all)}
	maps.DeleteFunc(l.own, func(client page.Tag, _ bool) bool { return !l.copied[client] })
	return l
}

// nearlyLargest takes in those that are close to the largest, so that a part is not thinned once for each.
func nearlyLargest(rowsOf map[page.Tag]int64) map[page.Tag]bool {
	var most int64
	for _, rows := range rowsOf {
		most = max(most, rows)
	}
	found := map[page.Tag]bool{}
	for client, rows := range rowsOf {
		if rows >= most-most/4 {
			found[client] = true
		}
	}
	return found
}

// weighClients finds how much of the room open stamps are to leave to the smaller clients.
func (s *Store) weighClients() {
	if !s.Crowded() {
		s.modest = 0
	} else if s.knowsClients() {
		largest := s.largestClients()
		var own, copied int64
		for p := range s.charged {
			switch {
			case p.pins > 0 || p.census.yields(largest.in(p)):
			case p.source == 0:
				own += p.signatureBytes()
			default:
				copied += p.signatureBytes()
			}
		}
		s.largest, s.modest = largest.own, own+min(s.copiedBytes(), copied+s.limit/copiesShare)
	}
}

// knowsClients reports whether every finished part has its census. If not, it has them read.
func (s *Store) knowsClients() bool {
	knows := true
	var parts []*part
	for p := range s.charged {
		if p.census != nil || !p.finished() {
			continue
		}
		// The indexer sees to those without an index.
		if knows = false; !p.uncounted && p.size[indexKind] > 0 {
			parts = append(parts, p)
		}
	}
	if len(parts) > 0 && !s.sorting {
		s.readCensuses(parts)
	}
	return knows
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
