package results

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
)

// Each part has a census of its clients, which its index keeps.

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

func (c census) rows() (rows int64) {
	for _, r := range c {
		rows += r.rows
	}
	return rows
}

// divide shares out some bytes by rows.
func (c census) divide(size int64) iter.Seq2[page.Tag, int64] {
	return func(yield func(page.Tag, int64) bool) {
		rows := max(c.rows(), 1)
		for _, r := range c {
			if !yield(r.client, size*r.rows/rows) {
				return
			}
		}
	}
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
	shares
	accounts   map[page.Tag]*account // only credit is kept while there is room for all
	latelyFrom time.Duration         // the age from which they count what clients have added
	journaled  int64                 // the room that the journal takes for each signature
	// A job is reading censuses, or thinning a part. No signature is given up meanwhile.
	sorting bool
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
				p.census = all[i].found
			}
		}
		s.evict()
	})
}
