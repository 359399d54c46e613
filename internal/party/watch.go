package party

import (
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// absenceGrace is how long lanes wait for a member that may only be cut off.
	absenceGrace = presence.AbsenceGrace
	// maxClones is the most incarnations of one party that share lanes with this one.
	maxClones   = 2
	offerPeriod = 500 * time.Millisecond
	// A party that restarts again within steadyAfter has its lanes stocked late.
	steadyAfter = 30 * time.Second
	maxRest     = 30 * time.Second
)

// watch is what a party remembers of its peers.
type watch struct {
	journalStart uint64
	busyAt       time.Duration // when some party's journal was last seen to grow
	known        map[ident.Peer]*incarnation
	order        []*incarnation // oldest first
	members      []lane.Member
	reach        []wire.Reach
	reachAt      time.Duration
	journals     presence.Journals
	parties      [ident.MaxParties + 1]history
}

// incarnation is what is known of one life of a peer.
type incarnation struct {
	presence.Life
	aliveAt time.Duration
	stockAt time.Duration
	policy  uint64
	offerAt time.Duration
}

// history is what outlives a peer's incarnations.
type history struct {
	arrivedAt time.Duration
	rest      time.Duration
}

// journalStart is the journal's length when this incarnation first read it.
func (p *Party) journalStart() uint64 {
	if p.watch.journalStart == presence.Unread && p.journal.Err() == nil {
		p.watch.journalStart = p.journal.Length()
	}
	return p.watch.journalStart
}

func (p *Party) journalLacks(mark uint32) bool {
	return mark != 0 && !slices.ContainsFunc(p.journal.Runs(), func(run ident.Incarnation) bool { return presence.MarkOf(run) == mark })
}

func (p *Party) composeBeat(to *presence.Link) wire.Beat {
	b := wire.Beat{
		Lanes: p.lanes.Version(), Ready: p.notSigning() == "", Leaving: p.draining || p.keys.Cold(), Delay: p.spends.Delay(), DiskDelay: p.spends.DiskDelay(),
		Rate: uint32(p.lanes.Rate()), JournalStart: p.journalStart(), JournalLength: p.journal.Length(),
		Policy: p.policies.Version(p.self.Party), GivenPolicy: p.policies.given,
		JournalAfter: presence.MarkOf(p.journal.Follows()), JournalAsked: to.Beat.AsksAbout, JournalLacks: p.journalLacks(to.Beat.AsksAbout),
	}
	if to.Peer.IsParty() {
		b.Uncopied = p.copier.Uncopied()
		if r := p.watch.known[to.Peer]; r != nil {
			b.AsksAbout = r.Question()
		}
		return b
	}
	b.Full = p.space.NoRoomFor(to.Peer.Coordinator) && p.unready() == "" // so it still answers questions
	b.Ready, b.Hung = b.Ready && !b.Full && p.unadmittedLink(to.Peer) == nil, p.spends.Hung()
	b.Awaited, b.Felt, b.KeyRuns = p.spends.Awaited(to.Peer), p.links.Felt(), p.keys.RecordedRuns()
	if own := p.keys.Tallies(); own.Mark() != to.Beat.Tallied {
		b.Tallies = own
	}
	b.Senders = uint16(p.links.Senders())
	b.Reach = p.reach()
	b.NoRoomFor = p.results.Refused()
	return b
}

// reach describes the links to the other members of lanes. The beats of one moment share it.
func (p *Party) reach() []wire.Reach {
	now, w := p.host.Now(), &p.watch
	if w.reach != nil && (now-w.reachAt).Abs() < time.Millisecond {
		return w.reach
	}
	w.reachAt = now
	w.reach = make([]wire.Reach, 0, len(w.members))
	for _, m := range w.members {
		if l := p.links.Find(m.Peer); l.Alive(now) {
			path := p.host.Path(m.Peer)
			w.reach = append(w.reach, wire.Reach{
				Party: m.Peer.Party, Run: presence.RunOf(m.Peer.Incarnation),
				RoundTrip: l.RoundTrip, Distance: l.Distance, Lag: l.Lag(now), Repair: path.Delay, LossPermille: uint16(1000 * path.Loss),
			})
		}
	}
	return w.reach
}

// listLanes sends the lanes to the coordinators that do not have the newest list.
func (p *Party) listLanes() {
	for _, l := range p.links.All() {
		if !l.Peer.IsParty() && l.Heard() && l.Beat.Lanes != p.lanes.Version() && p.unadmittedLink(l.Peer) == nil && l.Lag(p.host.Now()) < presence.Period {
			p.host.Send(l.Peer, p.lanes.List())
		}
	}
}

func (p *Party) takeBeat(link *presence.Link, b *wire.Beat) {
	alive := link.Alive(p.host.Now())
	if !p.links.Take(link, b) {
		return
	}
	if link.Peer.IsParty() {
		r, known := p.watch.known[link.Peer]
		if !known {
			r = p.meet(link)
		}
		p.comparePolicies(link, r, !known)
		if r.Judge(b, p.alarms) {
			p.recordRollback(link.Peer)
		}
		p.noteLength(link.Peer, b.JournalLength)
		p.checkFork(link, r)
	}
	if !alive && link.Peer.IsParty() {
		p.reviewMembers()
	}
}

// meet takes note of a new incarnation.
func (p *Party) meet(link *presence.Link) *incarnation {
	now, h := p.host.Now(), &p.watch.parties[link.Peer.Party]
	if h.arrivedAt != 0 && now-h.arrivedAt < steadyAfter+h.rest {
		h.rest = min(2*h.rest+time.Second, maxRest)
	} else {
		h.rest = 0
	}
	h.arrivedAt = now + 1
	r := &incarnation{Life: p.watch.journals.Meet(link.Peer, now), aliveAt: now, stockAt: now + h.rest}
	p.watch.known[link.Peer], p.watch.order = r, append(p.watch.order, r)
	return r
}

func (p *Party) noteLength(peer ident.Peer, length uint64) {
	if r := p.watch.known[peer]; r != nil && p.watch.journals.Note(&r.Life, length) {
		p.watch.busyAt = p.host.Now()
	}
}

// checkFork raises the alarm if r has answered a beat that was sent after a
// newer incarnation appeared. Messages left over from a crash cannot do that.
// The newer must be alive now, since the beat may have waited out a pause.
func (p *Party) checkFork(link *presence.Link, r *incarnation) {
	for _, newer := range p.watch.order[slices.Index(p.watch.order, r)+1:] {
		if newer.Proven && newer.Peer.Party == r.Peer.Party && link.Beat.Echo > newer.Since+1 && p.host.Now()-newer.aliveAt <= time.Second {
			p.alarms.Raise(status.Forked, r.Peer.Party,
				fmt.Sprintf("incarnations %s and %s are both alive", r.Peer.Incarnation, newer.Peer.Incarnation))
		}
	}
}

// reviewMembers decides which incarnations to share lanes with, and sends the
// offers that are due.
func (p *Party) reviewMembers() {
	now, w := p.host.Now(), &p.watch
	var members []lane.Member
	var clones [ident.MaxParties + 1]int
	w.order = slices.DeleteFunc(w.order, func(r *incarnation) bool {
		link := p.links.Find(r.Peer)
		if link.Alive(now) {
			r.aliveAt = now
		}
		if link == nil && now-r.aliveAt > absenceGrace {
			delete(w.known, r.Peer)
			return true
		}
		wanted := link.Alive(now) || now-r.aliveAt <= absenceGrace && !p.links.Replaced(r.Peer) && w.isMember(r.Peer)
		if wanted && !p.quarantined(r.Peer) && !p.quarantined(p.self) && clones[r.Peer.Party] < maxClones {
			clones[r.Peer.Party]++
			members = append(members, lane.Member{Peer: r.Peer, StockAt: r.stockAt, Absent: !link.Alive(now)})
		}
		return false
	})
	if !slices.Equal(members, w.members) {
		w.members = members
		p.lanes.SetMembers(members)
		w.offerSoon()
	}
	for _, r := range w.order {
		if now >= r.offerAt && w.isMember(r.Peer) && p.links.Find(r.Peer).Alive(now) {
			r.offerAt = now + offerPeriod
			p.host.Send(r.Peer, p.lanes.Offers(r.Peer))
		}
	}
}

func (w *watch) isMember(peer ident.Peer) bool {
	return slices.ContainsFunc(w.members, func(m lane.Member) bool { return m.Peer == peer })
}

func (w *watch) offerSoon() {
	for _, r := range w.order {
		r.offerAt = 0
	}
}

func (p *Party) takeOffers(from ident.Peer, m *wire.Offers) {
	changed, behind := p.lanes.Offered(from, m)
	if changed {
		p.watch.offerSoon()
	} else if r := p.watch.known[from]; behind && r != nil {
		r.offerAt = 0
	}
}
