package results

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/pages"
)

// No copy can be verified, but their number can be bounded. Each party lists how many rows of a stamp it
// vouches for: its own, and as many copies as t of its peers vouched for. One of any t is honest, so no liar can raise
// that number. A stamp's first copies, up to it, have the same right to room as the party's own rows.

// vouchedName is sealed pages, each a list of stamps and their allowances.
const (
	vouchedName   = Dir + "/vouched"
	stampsToAPage = 4096
)

// vouching is the state of that file.
type vouching struct {
	vouchedSize    int64 // of the file
	vouchedChanged bool
	vouchedBusy    bool
	vouchedUnread  bool // no copy is given up meanwhile
}

type allowance struct {
	stamp  ident.PanelID
	copies uint64
}

type allowances []allowance

func (all *allowances) fields(c *codec.Codec) {
	codec.List(c, (*[]allowance)(all), stampsToAPage, func(a *allowance, c *codec.Codec) {
		c.Fixed(a.stamp[:])
		codec.Uint(c, &a.copies)
	})
}

func rowsIn(sections []*section) (rows uint64) {
	for _, c := range sections {
		rows += c.tally.rows
	}
	return rows
}

// Vouch takes a peer's word for how many rows a stamp has, if the store has copies under it. It believes what t peers say.
func (s *Store) Vouch(stamp ident.PanelID, peer ident.Party, rows uint64, t int) {
	h := s.holdings[stamp]
	if h == nil || len(h.copies) == 0 {
		return
	}
	if h.claims == nil {
		h.claims = new([ident.MaxParties + 1]uint64)
	}
	if h.claims[peer] >= rows {
		return
	}
	h.claims[peer] = rows
	sorted := *h.claims
	slices.Sort(sorted[:])
	believed := sorted[len(sorted)-t]
	if believed <= h.allowance {
		return
	}
	s.Recall([]ident.PanelID{stamp}, func(err error) {
		own := rowsIn(s.recalled[stamp]) + rowsIn(h.own)
		if err == nil && believed > own+h.allowance {
			h.allowance, s.vouchedChanged = believed-own, true
			s.weighCopies(h)
		}
	})
}

// allows leaves some slack for rows that only a few peers have.
func (h *holding) allows(copies uint64) bool {
	return h != nil && h.allowance > 0 && copies <= h.allowance+h.allowance/8
}

// weighCopies finds which of a stamp's copies are vouched for. They are the first, so rows that a liar adds
// cost those nothing. That lapses, since a liar can put off their expiry.
func (s *Store) weighCopies(h *holding) {
	if h.allowance == 0 {
		return
	}
	var rows uint64
	for _, c := range h.copies {
		p := c.part
		rows += c.tally.rows
		vouched := h.allows(rows) && s.age()-time.Duration(p.number)*time.Millisecond < 2*s.retention
		if vouched != p.vouched {
			s.countUnvouched(p, -p.signatureBytes())
			p.vouched = vouched
			s.countUnvouched(p, p.signatureBytes())
		}
	}
}

func (s *Store) countUnvouched(p *part, grown int64) {
	if p.source != 0 && !p.vouched {
		s.sources[p.source].bytes += grown
	}
}

func (s *Store) vouchedFile() pages.File {
	return pages.File{Box: s.box, Kind: "results vouched v1", Name: vouchedName}
}

func (s *Store) resizeVouched(size int64) {
	s.bytes[indexKind] += size - s.vouchedSize
	s.vouchedSize = size
}

// keepVouched reads an earlier run's file, or writes this one's, if that is due.
func (s *Store) keepVouched() {
	switch {
	case s.vouchedBusy:
	case s.vouchedUnread:
		s.readVouched()
	case s.vouchedChanged:
		s.writeVouched()
	}
}

func (s *Store) readVouched() {
	var all allowances
	var err error
	size := s.vouchedSize
	s.vouchedBusy = true
	s.host.Work(host.IO, func() {
		_, err = new(pages.Reader).Scan(s.logs, s.vouchedFile(), size, 0, func(_ int64, data []byte) error {
			var some allowances
			if codec.Decode(data, some.fields) == nil {
				all = append(all, some...)
			}
			return nil
		})
	}, func() {
		if err := pages.Failure(err); err != nil {
			s.host.Log().Warn("cannot read which copies were vouched for; the peers will say again", "error", err)
		}
		s.vouchedBusy, s.vouchedUnread, s.vouchedChanged = false, false, true
		for _, a := range all {
			if h := s.holdings[a.stamp]; h != nil {
				h.allowance = max(h.allowance, a.copies)
				s.weighCopies(h)
			}
		}
		s.evict()
	})
}

func (s *Store) writeVouched() {
	var all allowances
	for _, h := range s.listed {
		if h.allowance > 0 && len(h.copies) > 0 {
			all = append(all, allowance{h.stamp, h.allowance})
		}
	}
	var image []byte
	var err error
	s.vouchedBusy, s.vouchedChanged = true, false
	s.host.Work(host.IO, func() {
		for some := range slices.Chunk(all, stampsToAPage) {
			image = s.vouchedFile().Append(image, int64(len(image)), codec.Append(nil, some.fields))
		}
		if len(image) == 0 {
			err = s.disk.Remove(vouchedName)
		} else {
			err = s.disk.Replace(vouchedName, image)
		}
	}, func() {
		if err == nil {
			s.resizeVouched(int64(len(image)))
		}
		s.vouchedChanged = s.vouchedChanged || err != nil
		s.host.After(time.Duration(len(all)/stampsToAPage)*tickInterval/4, func() {
			if s.vouchedBusy = false; s.vouchedChanged {
				s.wake()
			}
		})
	})
}
