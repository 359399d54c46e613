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

// Outside a search, at most one request in scoutOdds is a scout. Those may be late, and so must be few.
const scoutOdds = 1024

// scouting finds out which lanes work. Parties that beat and withhold show only on the lanes that
// are tried, and there is no time to try those in turn. So once a member accuses another, a search
// gives each lane that parts the two one new request, its scout. A lane is in doubt until it has signed.
//
// A false alarm counts against no party, so it can be raised long before a hedge.
type scouting struct {
	from      *lane         // whose batch set off the last search
	stuckFrom time.Duration // when that batch left
	untried   []*lane
	beganAt   time.Duration
	dueAt     time.Duration // when its last scout should be back, or zero once any is
	partial   bool          // it has left lanes untried, and found none
	passed    int           // requests since a lane in doubt was last looked for
}

// search begins one if a batch gives cause. Many coordinators' searches would swamp the parties.
func (d *Dispatcher) search(b *batch, age, now time.Duration) {
	if age <= b.lane.Latency+timing.Slack || b.lane.answeredUpTo > b.SentAt {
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
	untried := slices.DeleteFunc(slices.Clone(d.lanes.list), func(l *lane) bool {
		return discordant(l) || l.doubted(now) && !again || !d.worthScouting(l, now)
	})
	if len(untried) > 0 {
		d.scouting = scouting{from: b.lane, stuckFrom: b.SentAt, untried: untried, beganAt: now}
	}
}

func (d *Dispatcher) worthScouting(l *lane, now time.Duration) bool {
	return l.usable(now) && d.rank(l, now).Tier == pick.Sound && l.State == judge.Prompt && !l.Shunned && l.Latency <= timing.ScoutRange
}

// enlist returns a lane for which a request is to be the scout, or nil.
func (d *Dispatcher) enlist(r *call.Request) (l *lane) {
	s := &d.scouting
	switch s.passed++; {
	case r.Attempts() > 0 || r.Call.Try.Number > 1:
	case len(s.untried) > 0:
		l = d.nextUntried(r, d.Host.Now())
	case s.passed >= scoutOdds:
		l, s.passed = d.longestDoubted(r, d.Host.Now()), 0
	}
	if l != nil {
		l.scoutedAt, l.doubtedAt = d.Host.Now(), d.Host.Now()
	}
	return l
}

func (l *lane) suits(r *call.Request) bool { return r.Among().Covers(l.Parties) && l.sitsIn(r.Stamp) }

// nextUntried leaves the search to hedges if calls are too few, or a silence has explained the alarm.
func (d *Dispatcher) nextUntried(r *call.Request, now time.Duration) *lane {
	s := &d.scouting
	if !d.Judge.Steady(s.from.links) {
		*s = scouting{beganAt: s.beganAt}
	} else if now-s.beganAt > timing.Grace {
		s.untried, s.dueAt, s.partial = nil, 0, true
	}
	for {
		i := slices.IndexFunc(s.untried, func(l *lane) bool { return l.suits(r) })
		if i < 0 {
			return nil
		}
		l := s.untried[i]
		if s.untried = slices.Delete(s.untried, i, i+1); d.worthScouting(l, now) {
			s.dueAt = max(s.dueAt, s.beganAt+l.Latency+timing.Grace)
			return l
		}
	}
}

func (d *Dispatcher) longestDoubted(r *call.Request, now time.Duration) (longest *lane) {
	for _, l := range d.lanes.list {
		if l.doubted(now) && now-l.doubtedAt >= timing.Calm && (longest == nil || l.doubtedAt < longest.doubtedAt) && l.suits(r) && d.worthScouting(l, now) {
			longest = l
		}
	}
	return longest
}

func (l *lane) doubted(now time.Duration) bool {
	return l.doubtedAt != 0 && now-l.doubtedAt < timing.Sentence
}

func (b *batch) isScout() bool { return len(b.requests) == 1 && b.SentAt == b.lane.scoutedAt }

// worked notes that a batch has been signed.
func (d *Dispatcher) worked(b *batch) {
	b.lane.Worked()
	b.lane.doubtedAt = 0
	if s := &d.scouting; (s.dueAt != 0 || s.partial) && (b.lane == s.from && b.SentAt >= s.stuckFrom || b.SentAt >= s.beganAt) {
		s.untried, s.dueAt, s.partial = nil, 0, false
		d.Hurry()
	}
}

// awaited reports whether a hedge would be a guess, which scouts are about to make needless.
func (s *scouting) awaited(now time.Duration) bool {
	return len(s.untried) == 0 && s.beganAt <= now && now < s.dueAt
}

// suspects reports whether a lane has not answered since an alarm that is recent, and has not proved false.
func (s *scouting) suspects(l *lane, now time.Duration) bool {
	if s.from == nil || len(s.untried) > 0 || s.partial {
		return false
	}
	return now-s.beganAt < timing.Promise && s.from.answeredUpTo < s.stuckFrom && l.answeredUpTo < s.beganAt
}
