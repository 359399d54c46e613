package call

import (
	"crypto/sha256"
	"maps"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

// A party that is in reach and does not look holds final answers up for as long as one that is silent.
// After that it counts as down, or one bad disk would keep every caller waiting for ever (rule 31).
//
// That count starts again when the party returns, or looks for another name. So each ID also has a
// count of its own, of the time for which it has waited for any parties to look at their disks.
const (
	// longestGap is the most that the time between two questions counts for. A party that
	// is busy at two moments may have been well between them.
	longestGap = timing.Hope / 6
	// forgiveAfter is how long a party's count outlasts its last failure. Other IDs inherit it, and the party may be well by then.
	forgiveAfter = timing.Hope
	// rememberFor is the same for an ID's count, which thus ends however seldom it is asked about. The next two bound memory.
	rememberFor = 10 * time.Minute
	maxDebts    = 1 << 14
	maxDelays   = 1 << 16
)

// debt is a party's failure to look under one stamp. It may read another's results well.
type debt struct {
	peer  ident.Peer
	stamp ident.PanelID
}

type waited struct{ total, last time.Duration }

// note adds the time since the last question about a key, if there is room to know of it.
func note[K comparable](all map[K]waited, key K, limit int, now time.Duration) {
	if w, known := all[key]; known {
		all[key] = waited{w.total + min(now-w.last, longestGap), now}
	} else if len(all) < limit {
		all[key] = waited{last: now}
	}
}

// delayed stands for a request ID.
type delayed struct {
	stamp ident.PanelID
	name  ident.Digest
}

func (r *Request) delayed() delayed {
	return delayed{r.Call.ID.Stamp.Panel, sha256.Sum256([]byte(r.Call.ID.Name))}
}

type patience struct {
	debts        map[debt]waited
	delays       map[delayed]waited
	unreadySince map[*presence.Link]time.Duration
	tidyAt       time.Duration
}

func newPatience() patience {
	return patience{debts: map[debt]waited{}, delays: map[delayed]waited{}, unreadySince: map[*presence.Link]time.Duration{}}
}

func (q *inquiry) debt(p ident.Party) debt { return debt{q.asked[p].Peer, q.question.Stamp} }

// wait notes that an answer is held up by some of the parties that were asked, and that those which were given up on have failed again.
func (ps *patience) wait(q *inquiry, parties ident.PartySet, now time.Duration) {
	for i, l := range q.asked {
		if p := ident.Party(i); l != nil && (parties.Has(p) || ps.debts[q.debt(p)].total > timing.Hope) {
			note(ps.debts, q.debt(p), maxDebts, now)
		}
	}
}

// delay notes that only parties which have not looked keep a request from its final answer.
func (ps *patience) delay(r *Request, now time.Duration) {
	note(ps.delays, r.delayed(), maxDelays, now)
}

// exhausted reports whether a request's ID has waited long enough for them.
func (ps *patience) exhausted(r *Request) bool {
	return len(ps.delays) > 0 && ps.delays[r.delayed()].total > timing.Hope
}

// found starts that count again, since a party that has the ID's signature has looked.
func (ps *patience) found(r *Request) {
	if len(ps.delays) > 0 {
		delete(ps.delays, r.delayed())
	}
}

// looked notes that a party has.
func (ps *patience) looked(q *inquiry, p ident.Party) { delete(ps.debts, q.debt(p)) }

// spent is the parties that were asked, and have been waited for long enough.
func (ps *patience) spent(q *inquiry, now time.Duration) (parties ident.PartySet) {
	for p, l := range q.asked {
		if l == nil {
			continue
		}
		if since, unready := ps.unreadySince[l]; unready && now-since > timing.Hope || ps.debts[q.debt(ident.Party(p))].total > timing.Hope {
			parties = parties.With(ident.Party(p))
		}
	}
	return parties
}

// watch is to be called at every heartbeat.
func (ps *patience) watch(links *presence.Links, now time.Duration) {
	maps.DeleteFunc(ps.unreadySince, func(l *presence.Link, _ time.Duration) bool { return l.Down || l.Beat.Ready })
	for _, l := range links.All() {
		if _, known := ps.unreadySince[l]; !known && !l.Beat.Ready {
			ps.unreadySince[l] = now
		}
	}
	if now >= ps.tidyAt {
		ps.tidyAt = now + longestGap
		maps.DeleteFunc(ps.debts, func(_ debt, w waited) bool { return now-w.last > forgiveAfter })
		full := len(ps.delays) == maxDelays // then those that have had their answer, or are asked about no more, make room
		maps.DeleteFunc(ps.delays, func(_ delayed, w waited) bool { return now-w.last > rememberFor || full && now-w.last > timing.Hope })
	}
}
