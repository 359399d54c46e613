package results

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/party/results/page"
)

// When the room is full, the client that is filling it pays with its own oldest signatures, or is refused (rule 33).
// This file decides who that is, from the parts' censuses (journal/paying-for-room.md).

const (
	// The clients are weighed again whenever this part of the limit has been written or freed.
	reweighAfter = 256
	// The newest signatures, which show who is filling the room, are this part of the limit.
	newestShare = 64
	// A client is sure of half an even share of what all have, but of no more than this part.
	mostAssured = 32
)

// shares is how the clients stood when they were last weighed.
type shares struct {
	payers   payers // are over their shares, and are filling the room
	stuck    bool   // there are some, and none has a signature that can go yet
	largest  payers // pay if there are none
	refused  []page.Tag
	openRoom int64 // for all the signatures of open stamps, while the clients keep their parts in them

	weighed bool
	moved   int64 // bytes since then
}

// payers is some clients whose own rows, and whose copies, may go.
type payers struct{ own, copied map[page.Tag]bool }

func (l payers) in(p *part) map[page.Tag]bool {
	if p.source != 0 {
		return l.copied
	}
	return l.own
}

// usage is bytes of signatures.
type usage struct {
	held    int64
	open    int64 // cannot go yet
	newest  int64
	earlier int64 // are from before the last cut
	journal int64 // the room that its unexported records have taken

	first time.Duration // when its oldest were made
}

func (u *usage) size() int64 { return u.held + u.journal }

// usages is by client.
type usages struct {
	of    map[page.Tag]*usage
	total usage
	// The time since the last cut, over that which the newest signatures took. It is zero if no cut is within the retention.
	sinceCut float64
}

func (us *usages) client(c page.Tag) *usage {
	if us.of[c] == nil {
		us.of[c] = new(usage)
	}
	return us.of[c]
}

func (us *usages) overShare(u *usage) bool {
	return u.size() > us.total.held/max(2*int64(len(us.of)), mostAssured)
}

// blame is zero unless a client is over its share and is filling the room: it has half as large a part in the newest
// signatures as in all. A flood that has stopped counts too, if it has next to nothing from before the last cut. A client
// that does have such signatures is blamed for no more than it would have added since that cut, at its present rate.
func (us *usages) blame(u *usage) int64 {
	growing := 2*float64(u.newest)*float64(us.total.held) >= float64(u.held)*float64(us.total.newest)
	switch {
	case !us.overShare(u):
	case u.open == u.held, us.sinceCut > 0 && u.earlier <= u.held/16, growing && us.sinceCut == 0:
		return u.size()
	case growing:
		return min(u.size(), int64(float64(u.newest)*us.sinceCut))
	}
	return 0
}

// most takes in those that are close to the first, so that a part is not thinned once for each.
func (us *usages) most(of func(*usages, *usage) int64) map[page.Tag]bool {
	sizes := map[page.Tag]int64{}
	var most int64
	for client, u := range us.of {
		if size := of(us, u); size > 0 && u.held > 0 {
			sizes[client], most = size, max(most, size)
		}
	}
	found := map[page.Tag]bool{}
	for client, size := range sizes {
		if size >= most-most/4 {
			found[client] = true
		}
	}
	return found
}

// choose takes a client's own rows only if those alone would have it chosen too, since a peer may lie about whose a copy is.
func choose(own, all *usages, by func(*usages, *usage) int64) payers {
	l := payers{own: own.most(by), copied: all.most(by)}
	maps.DeleteFunc(l.own, func(client page.Tag, _ bool) bool { return !l.copied[client] })
	return l
}

// made is the store's age when the part's first signatures were made, or for copies their last.
func (id partID) made() time.Duration {
	return (time.Duration(id.number) - time.Duration(id.older)) * time.Millisecond
}

// newestFrom is when the oldest part was made that has the newest signatures. Those include all that do not fit.
func (s *Store) newestFrom() time.Duration {
	wanted := max(s.limit/newestShare, s.signatureBytes()-s.limit)
	for _, p := range slices.Backward(s.parts) {
		if wanted -= p.signatureBytes(); wanted <= 0 {
			return p.made()
		}
	}
	return -MaxRetention
}

// measure shares out the bytes of the store's own parts, and if asked of the copies that count.
func (s *Store) measure(copies bool) *usages {
	us, newestFrom := &usages{of: map[page.Tag]*usage{}}, s.newestFrom()
	if since := s.age() - s.lastCut; s.lastCut > 0 && since < s.retention {
		us.sinceCut = max(float64(since)/float64(max(s.age()-newestFrom, 1)), 1)
	}
	for p := range s.charged {
		if p.source != 0 && !copies {
			break
		}
		c, rows := p.census, int64(0)
		if !p.finished() {
			c = newCensus(p.draft.rowsOf)
		}
		for _, r := range c {
			rows += r.rows
		}
		for _, r := range c {
			size := p.signatureBytes() * r.rows / max(rows, 1)
			for _, u := range [...]*usage{us.client(r.client), &us.total} {
				if u.held == 0 {
					u.first = p.made()
				}
				u.held += size
				if !p.closed() {
					u.open += size
				}
				if p.made() >= newestFrom {
					u.newest += size
				}
				if p.made() < s.lastCut {
					u.earlier += size
				}
			}
		}
	}
	for client, size := range s.journaled {
		us.client(client).journal = size
	}
	return us
}

// weigh brings the shares up to date, unless some census has yet to be read.
func (s *Store) weigh() {
	if s.weighed && s.moved <= s.limit/reweighAfter {
		return
	}
	// The last tenth of the room is for the clients that are within their shares.
	free := s.limit - s.limit/10 - s.signatureBytes()
	if free > s.pinned/3 { // so no stamp would close either
		s.shares = shares{openRoom: s.limit, weighed: true}
		return
	}
	if s.weighed = false; !s.knowsClients() {
		return
	}
	own := s.measure(false)
	all := own
	if s.copiesCount() {
		all = s.measure(true)
	}
	s.shares = shares{
		payers:   choose(own, all, (*usages).blame),
		largest:  choose(own, all, func(_ *usages, u *usage) int64 { return u.held }),
		openRoom: s.limit, weighed: true,
	}
	var held, open int64
	for client := range s.payers.copied {
		held, open = held+all.of[client].held, open+all.of[client].open
	}
	if s.stuck = open > 0 && open == held; free < 0 {
		s.refuse(own, all)
	}
	if open > 0 {
		room := held + max(free, 0) - max(s.signatureBytes()-s.limit, 0)
		s.openRoom = int64(min(float64(s.limit), float64(room)*float64(s.pinned)/float64(open)))
	}
}

// refuse lists the clients that a full room can take no more of.
func (s *Store) refuse(own, all *usages) {
	for client, o := range own.of {
		u := all.of[client]
		switch {
		case !own.overShare(o):
		case u.held == u.open && (s.stuck || s.payers.own[client]),
			s.stuck && s.signatureBytes() > s.limit && all.blame(u) > 0,
			// Paying does not give back what a client's journal takes, so it must stop while it has something to pay with.
			u.held < u.journal/4 && all.total.held-u.held > s.limit/2:
			s.refused = append(s.refused, client)
			s.cutAt(o.first)
		}
	}
	slices.SortFunc(s.refused, func(a, b page.Tag) int { return bytes.Compare(a[:], b[:]) })
}

func (s *Store) cutAt(made time.Duration) { s.lastCut = max(s.lastCut, made, time.Millisecond) }

// Refused is the clients that are over their shares of a full room, and have no signature that can go. They
// may sign again once a stamp has closed, or there is more room. The caller must not change the list.
func (s *Store) Refused() []page.Tag { return s.refused }

// Refuses reports whether a client is one of those.
func (s *Store) Refuses(client page.Tag) bool { return slices.Contains(s.refused, client) }

// SetJournal says what the room would be but for the journal, or zero if that can take no more of it.
// The difference is charged to the clients that have signed since it was less.
func (s *Store) SetJournal(without int64) {
	taken := max(min(without, s.quota)-s.limit, 0)
	if taken == 0 {
		s.journaled = nil
	} else if s.journaled == nil {
		s.journaled = map[page.Tag]int64{}
	}
	var total int64
	for _, size := range s.journaled {
		total += size
	}
	if total <= taken {
		return
	}
	for client, size := range s.journaled {
		if s.journaled[client] = int64(float64(size) * float64(taken) / float64(total)); s.journaled[client] == 0 {
			delete(s.journaled, client)
		}
	}
}
