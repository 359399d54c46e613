package results

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"keelway.example/oncesig/internal/party/results/page"
)

// A client's debt is forgiven while it is within its share of the free room. The shares decide how long
// each client may grow, and never whose signatures go (journal/debts-for-room.md).

const (
	// The clients are weighed again whenever this part of the limit has been written or freed.
	reweighAfter = 256
	// The busiest client leaves free this part of the limit, and this part of what slower clients hold.
	reserveShare, growthShare = 16, 8
	// A flood leaves instead what those would add over the retention, if that is more, up to this part of the limit.
	floodShare = 4
	// Every client leaves free this part of the limit, since rows vary in size.
	slackShare = 128
	// However busy, a client may hold this part of what is free. More busy clients than that divide it.
	smallShare = 3
	// How busy a client is shows in no more than this part of the limit.
	latelyShare = 8
)

// shares is how the clients stood when they were last weighed.
type shares struct {
	payers   payers
	refused  []page.Tag
	openRoom int64 // for all the signatures of open stamps, while the clients keep their parts in them

	weighed               bool
	limitThen, copiesThen int64
	moved                 int64 // bytes since then
}

// measure finds what each client holds, and returns the accounts.
func (s *Store) measure() []*account {
	var lately int64
	for _, a := range s.accounts {
		a.held, a.open, lately = 0, 0, lately+a.lately
	}
	for p := range s.charged {
		for client, size := range p.byClient() {
			a := s.account(client)
			if a.held += size; !p.closed() {
				a.open += size
			}
		}
	}
	if lately > s.limit/latelyShare {
		s.latelyFrom += (s.age() - s.latelyFrom) / 2
		for _, a := range s.accounts {
			a.lately /= 2
		}
	}
	maps.DeleteFunc(s.accounts, func(_ page.Tag, a *account) bool { return a.held == 0 && a.lately == 0 })
	return slices.Collect(maps.Values(s.accounts))
}

// weigh brings the shares up to date, unless some census has yet to be read.
func (s *Store) weigh() {
	if s.weighed && s.moved <= s.limit/reweighAfter {
		return
	}
	_, unvouched := s.largestSource()
	fresh := shares{openRoom: s.limit, weighed: true, limitThen: s.limit, copiesThen: min(s.copiedBytes(), s.limit/copiesShare)}
	free := s.limit - s.signatureBytes() + max(unvouched-s.limit/copiesShare, 0) // those copies give way
	if free > s.limit/reserveShare+s.limit/floodShare+s.pinned/3 {               // so no stamp would close either
		maps.DeleteFunc(s.accounts, func(_ page.Tag, a *account) bool {
			a.lately = 0
			return a.owed >= 0
		})
		s.shares, s.latelyFrom = fresh, s.age()
		return
	}
	if s.weighed = false; !s.knowsClients() {
		return
	}
	all := s.measure()
	owed, _ := debts(all)
	shrunk := fresh.copiesThen - s.copiesThen
	if s.journaled == 0 { // or else that is owed for already
		shrunk += s.limitThen - s.limit
	}
	if lack := min(max(-2*(free+owed), shrunk), s.limit/reserveShare-free-owed); lack > 0 {
		s.chargeNewest(owed + lack)
	}
	owed, credit := debts(all)
	fresh.payers = payers{map[page.Tag]bool{}, map[page.Tag]bool{}}
	s.shares = fresh
	s.divide(all, free+owed-credit)
}

// slower is 1 for a client that adds nothing beside another, and falls to 0 for one that adds a quarter as much.
func slower(adds, other float64) float64 { return max(1-4*adds/other, 0) }

// growth is the room that the busiest client leaves for slower ones. It floods if it would fill the room twice in the retention.
func (s *Store) growth(all []*account, busiest float64) float64 {
	var growth, adding float64
	for _, a := range all {
		weight := slower(float64(a.lately), busiest)
		growth, adding = growth+weight*float64(a.held/growthShare), adding+weight*float64(a.lately)
	}
	if times := float64(s.retention) / float64(max(s.age()-s.latelyFrom, time.Second)); busiest*times > 2*float64(s.limit) {
		return max(growth, min(adding*times, float64(s.limit/floodShare)))
	}
	return growth
}

// divide forgives what the free room can take, and lists who pays and who is refused. A client that is half as busy as the
// busiest leaves half as much free. One that is much slower just now may use the room for growth, but not the reserve.
func (s *Store) divide(all []*account, free int64) {
	slices.SortFunc(all, func(a, b *account) int {
		return cmp.Or(cmp.Compare(a.lately, b.lately), bytes.Compare(a.client[:], b.client[:]))
	})
	busiest, fastest, together := 1.0, 1.0, 0.0
	for _, a := range slices.Backward(all) {
		if busiest, together = max(busiest, float64(a.lately)), together+float64(a.lately); float64(a.lately) >= busiest/2 {
			fastest = max(fastest, a.rate())
		}
	}
	growth, parts := s.growth(all, busiest), max(smallShare, int64(together/busiest))
	leaves := func(a *account) int64 {
		room := float64(s.limit / reserveShare)
		if slower(a.rate(), fastest) == 0 {
			room += growth
		}
		return int64(room * float64(a.lately) / busiest)
	}
	for _, a := range all {
		small := (free - parts*max(max(a.held, a.lately)-a.owed, 0)) / (parts + 1)
		forgiven := max(min(a.owed, free-s.limit/slackShare, max(small, free-leaves(a))), 0)
		a.owed, free = a.owed-forgiven, free-forgiven
		if s.listPayer(a); a.owed > a.copied && a.held == a.open {
			s.refused = append(s.refused, a.client)
		}
	}
	for _, a := range all {
		if a.open > 0 && (a.owed > 0 || float64(a.lately) >= busiest/2) {
			room := float64(max(a.held-a.owed, 0))*float64(s.pinned)/float64(a.open) + float64(max(free-leaves(a), 0))
			s.openRoom = int64(min(float64(s.openRoom), room))
		}
	}
	slices.SortFunc(s.refused, func(a, b page.Tag) int { return bytes.Compare(a[:], b[:]) })
}

// Refused is the clients that are over their shares of a full room, and have no signature that can go. They
// may sign again once a stamp has closed, or there is more room. The caller must not change the list.
func (s *Store) Refused() []page.Tag { return s.refused }

// Refuses reports whether a client is one of those.
func (s *Store) Refuses(client page.Tag) bool { return slices.Contains(s.refused, client) }
