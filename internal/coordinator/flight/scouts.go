package flight

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/admit"
	"keelway.example/oncesig/internal/coordinator/call"
	"keelway.example/oncesig/internal/coordinator/judge"
	"keelway.example/oncesig/internal/coordinator/pick"
	"keelway.example/oncesig/internal/coordinator/timing"
)

// Outside a search, there is at most one scout for scoutOdds requests.
const scoutOdds = 1024

// scouting finds out which lanes work. Parties that beat and withhold show only on the lanes that
// are tried, and there is no time to try those in turn. So once a member accuses another, a search
// races one of the stuck requests on each lane that parts the two. A lane is in doubt until it has answered.
//
// A scout holds no call up, and a false alarm counts against no party. So one can be raised long before a hedge.
type scouting struct {
	from      *lane         // whose batch set off the last search
	stuckFrom time.Duration // when that batch left
	beganAt   time.Duration
	dueAt     time.Duration // when its last scout should be back, or zero once any is
	found     bool          // one has come back before that batch
	passed    int           // requests since a lane in doubt was last looked for
}

// search begins one if a batch gives cause. Many coordinators' searches would swamp the parties.
func (d *Dispatcher) search(b *batch, age, now time.Duration) {
	if age <= b.lane.Latency+timing.Slack || b.lane.answeredUpTo > b.sentAt {
		return
	}
	if s := &d.scouting; s.beganAt != 0 && now-s.beganAt < timing.SearchPause {
		return
	}
	if d.Calls.Level() != admit.Calm || !d.Judge.Steady(b.lane.links) || d.senders() > many {
		return
	}
	var accused [ident.MaxParties + 1]ident.PartySet
	for i, peer := range b.lane.peers {
		accused[peer.Party] = d.accusedBy(b, i)
	}
	discordant := func(l *lane) bool {
		return slices.ContainsFunc(l.peers, func(p ident.Peer) bool { return l.Parties&accused[p.Party] != 0 })
	}
	if !discordant(b.lane) {
		return
	}
	// A load is on a lane in doubt only if the sound one has come into doubt too.
	again := b.lane.doubted(now)
	for _, l := range d.lanes.list {
		if r := b.requests[0]; !discordant(l) && (again || !l.doubted(now)) && d.scout(l, r, now) {
			if d.scouting.beganAt != now {
				d.scouting = scouting{from: b.lane, stuckFrom: b.sentAt, beganAt: now}
			}
			d.scouting.dueAt = max(d.scouting.dueAt, now+l.Latency+timing.Grace)
		}
	}
}

// revisit now and then has one of some requests that have just left test a lane that has been in doubt for a while.
func (d *Dispatcher) revisit(requests []*call.Request, now time.Duration) {
	s := &d.scouting
	if s.passed += len(requests); s.passed < scoutOdds {
		return
	}
	s.passed = 0
	for _, l := range d.lanes.list {
		if l.doubted(now) && now-l.doubtedAt >= timing.Calm {
			d.scout(l, requests[0], now)
		}
	}
}

// scout races a request on a lane, if that is worth trying, and reports so.
func (d *Dispatcher) scout(l *lane, r *call.Request, now time.Duration) bool {
	if r.Attempts() == 0 || !r.Among().Covers(l.Parties) || !l.usable(now) || !l.sitsIn(r.Stamp) {
		return false
	}
	if d.rank(l, now).Tier != pick.Sound || l.State != judge.Prompt || l.Shunned || l.Latency > timing.ScoutRange {
		return false
	}
	l.usedAt, l.doubtedAt = now+1, now
	if d.send(&batch{lane: l, requests: []*call.Request{r}, nonces: l.take(1), scout: true}, now); l.offset < maxBatch {
		d.lease(l, now, 0)
	}
	return true
}

func (l *lane) doubted(now time.Duration) bool {
	return l.doubtedAt != 0 && now-l.doubtedAt < timing.Sentence
}

// worked notes that a batch has been signed, or that every member has answered a scout.
func (d *Dispatcher) worked(b *batch) {
	b.lane.Worked()
	b.lane.doubtedAt = 0
	if s := &d.scouting; s.dueAt != 0 && (b.lane == s.from && b.sentAt >= s.stuckFrom || b.sentAt >= s.beganAt) {
		s.dueAt, s.found = 0, b.lane != s.from
		d.Hurry()
	}
}

// awaited reports whether a hedge would be a guess, which scouts are about to make needless.
func (s *scouting) awaited(now time.Duration) bool { return s.beganAt <= now && now < s.dueAt }

// suspects reports whether a lane has not answered since an alarm that is recent, and has not proved false.
func (s *scouting) suspects(l *lane, now time.Duration) bool {
	return s.from != nil && now-s.beganAt < timing.Promise && s.from.answeredUpTo < s.stuckFrom && l.answeredUpTo < s.beganAt
}

// barren is the parties all of whose lanes are in doubt, unless the given lane is too.
func (d *Dispatcher) barren(chosen *lane, now time.Duration) ident.PartySet {
	doubted := func(l *lane) bool { return l.Severed || l.doubted(now) || d.scouting.suspects(l, now) }
	if doubted(chosen) {
		return 0
	}
	barren := d.Cluster.Everyone()
	for _, l := range d.lanes.list {
		if barren&l.Parties != 0 && l.formed(now) && !doubted(l) {
			barren &^= l.Parties
		}
	}
	return barren
}
