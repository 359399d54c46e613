package results

import (
	"bytes"
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
	"keelway.example/oncesig/internal/party/results/page"
	"keelway.example/oncesig/internal/protocol/wire"
)

// As the room ends, the largest clients are refused first. Each part has a census of its clients, which its index keeps.

const (
	// maxCensus bounds a part's memory. A client that fills the room is among the first in any case.
	maxCensus = 64
	// A client is refused once its weight is this many times the free room.
	timesFree = 32
	// The room is short when no more than this part is free. That leaves the time to read the censuses.
	shortShare = 8
	// The clients are then measured at each tick, and whenever this part of the limit has been written or freed.
	measureAfter = 256
)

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

// clients is who fills the store. Copies count as nobody's, since a peer may lie about whose they are.
type clients struct {
	holders    []holder   // the largest first; none unless the room is short
	refused    []page.Tag // the first of those
	measuredAt int64      // the bytes of signatures at that time, or zero if it is due again
	reading    bool       // a job is reading censuses
}

// holder is a client. Its weight is what all would hold if none held more than it does, so many floods count as one.
type holder struct {
	client        page.Tag
	bytes, weight int64
}

func (s *Store) short() bool { return s.Free() <= s.limit/shortShare }

// Outweighs reports whether whoever has filled so many bytes is to be refused, with so many free.
func Outweighs(filled, free int64) bool { return filled/timesFree >= free }

// Refused is the clients that may bring no new names until there is more room, the largest first. The caller must not change the list.
func (s *Store) Refused() []page.Tag { return s.refused }

// Refuses reports whether a client is one of those.
func (s *Store) Refuses(client page.Tag) bool { return slices.Contains(s.refused, client) }

// weigh brings that list up to date.
func (s *Store) weigh() {
	if !s.short() {
		s.clients = clients{reading: s.reading}
		return
	}
	if moved := s.signatureBytes() - s.measuredAt; max(moved, -moved) > s.limit/measureAfter {
		s.measure()
	}
	s.refused = nil
	for _, h := range s.holders {
		if !Outweighs(h.weight, s.Free()) || len(s.refused) == wire.MaxNoRoomFor {
			break
		}
		s.refused = append(s.refused, h.client)
	}
}

// measure shares out each part's bytes by rows. It has the censuses read that are not known, but the indexer sees to those without an index.
func (s *Store) measure() {
	held := map[page.Tag]int64{}
	var unread []*part
	for _, p := range s.parts {
		c := p.census
		if !p.finished() {
			c = newCensus(p.draft.rowsOf)
		} else if c == nil && !p.uncounted && p.size[indexKind] > 0 {
			unread = append(unread, p)
		}
		rows := int64(1)
		for _, r := range c {
			rows += r.rows
		}
		for _, r := range c {
			held[r.client] += p.signatureBytes() * r.rows / rows
		}
	}
	s.holders, s.measuredAt = s.holders[:0], s.signatureBytes()
	for client, size := range held {
		s.holders = append(s.holders, holder{client: client, bytes: size})
	}
	slices.SortFunc(s.holders, func(a, b holder) int {
		return cmp.Or(cmp.Compare(b.bytes, a.bytes), bytes.Compare(a.client[:], b.client[:]))
	})
	var smaller int64
	for i, h := range slices.Backward(s.holders) {
		s.holders[i].weight = smaller + int64(i+1)*h.bytes
		smaller += h.bytes
	}
	if len(unread) > 0 && !s.reading {
		s.readCensuses(unread)
	}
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
	s.reading = true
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
		s.reading, s.measuredAt = false, 0
		for i, p := range parts {
			if p.census == nil && !p.evicted() {
				p.census = all[i].found
			}
		}
		s.evict()
	})
}
