package call

import (
	"maps"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/peers/presence"
)

// A party that is in reach and does not look holds final answers up for as long as one that is silent.
// After that it counts as down, or one bad disk would keep every caller waiting for ever (rule 31).
const (
	// longestGap is the most that the time between two questions counts for. A party that
	// is busy at two moments may have been well between them.
	longestGap = timing.Hope / 6
	// rememberFor and maxDebts bound what is kept of that.
	rememberFor = 10 * time.Minute
	maxDebts    = 1 << 14
)

// debt is a party's failure to look under one stamp. It may read another's results well.
type debt struct {
	peer  ident.Peer
	stamp ident.PanelID
}

type waited struct{ total, last time.Duration }

type patience struct {
	debts        map[debt]waited
	unreadySince map[*presence.Link]time.Duration
	tidyAt       time.Duration
}

func newPatience() patience {
	return patience{debts: map[debt]waited{}, unreadySince: map[*presence.Link]time.Duration{}}
}

func (q *inquiry) debt(p ident.Party) debt { return debt{q.asked[p].Peer, q.question.Stamp} }

// wait notes that an answer is held up by some of the parties that were asked.
func (ps *patience) wait(q *inquiry, parties ident.PartySet, now time.Duration) {
	for p := range parties.All() {
		if q.asked[p] == nil {
			continue
		}
		if w, known := ps.debts[q.debt(p)]; known {
			ps.debts[q.debt(p)] = waited{w.total + min(now-w.last, longestGap), now}
		} else if len(ps.debts) < maxDebts {
			ps.debts[q.debt(p)] = waited{last: now}
		}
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
		maps.DeleteFunc(ps.debts, func(_ debt, w waited) bool { return now-w.last > rememberFor })
	}
}
