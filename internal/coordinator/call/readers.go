package call

import (
	"cmp"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Nearly every party has an old signature, so a request's first question lets only a few read their disks.
// The others answer from memory if they can. If not, they are spared, and say only that they let the client
// use the key (rule 16). Should the readers not give the signature, all are asked again, and none is spared.
// So no refusal and no ballot rests on a question in which a party was spared (rule 31).

// oldStreak is how many of a client's requests in a row must have been read from disk, for its next to be put to only t parties.
const oldStreak = 16

// readsFirst reports whether a request's next question may spare parties.
func (r *Request) readsFirst(now time.Duration) bool {
	return !r.asked && !r.contested && !r.signed() && !r.late(now)
}

// likelyOld reports whether it may leave parties out, too.
func (r *Request) likelyOld(now time.Duration) bool {
	return r.readsFirst(now) && r.client.old >= oldStreak
}

// holdersWanted is how many parties must show a stored signature.
func (t *Table) holdersWanted(r *Request) int {
	// A lookup by ID takes t (rule 14), and so does the word that lets a keeper forget (rule 30).
	if r.Call.Op == service.Lookup || r.Call.Keeper != nil {
		return t.Cluster.Threshold
	}
	return ballot.Copies
}

// chooseReaders takes the quickest of the parties in reach, unless all are to read.
func (t *Table) chooseReaders(q *inquiry) {
	r := q.request
	now := t.Host.Now()
	if purpose := q.question.Purpose; !r.readsFirst(now) || purpose == wire.Prepare || purpose == wire.Cancel {
		return
	}
	var takes [ident.MaxParties + 1]time.Duration
	parties := make([]ident.Party, 0, ident.MaxParties)
	for _, l := range q.asked {
		if l == nil {
			continue
		}
		p := l.Peer.Party
		takes[p] = l.RoundTrip + l.Beat.DiskDelay
		if !l.Beat.Ready || l.Quiet(now) > timing.Slack || now < t.inquiries.shunnedUntil[p] {
			takes[p] += timing.Deadline
		}
		parties = append(parties, p)
	}
	slices.SortStableFunc(parties, func(a, b ident.Party) int { return cmp.Compare(takes[a]/timing.SameCost, takes[b]/timing.SameCost) })
	for i, p := range parties {
		if i < t.holdersWanted(r) {
			q.readers = q.readers.With(p)
			q.readBy = max(q.readBy, now+min(q.asked[p].RoundTrip, timing.LongestTrip)+timing.Grace)
		} else if i >= t.Cluster.Threshold && r.likelyOld(now) {
			q.asked[p] = nil
			q.narrow = true
		}
	}
}

// AsksOnlyOfOld reports whether some questions wait to be sent, and all are likely to be about old IDs.
func (t *Table) AsksOnlyOfOld() bool {
	for _, out := range t.inquiries.outgoing {
		if slices.ContainsFunc(out.inquiries, func(q *inquiry) bool { return !q.narrow }) {
			return false
		}
	}
	return len(t.inquiries.outgoing) > 0
}

// partial reports whether some party in reach was not made to look.
func (q *inquiry) partial() bool { return q.narrow || q.spared != 0 }

// noteAge learns from an inquiry that has ended whether its client is going through old IDs.
func (q *inquiry) noteAge() {
	r := q.request
	if q.partial() && r.found {
		r.client.old = min(r.client.old+1, oldStreak)
	} else {
		r.client.old = 0
	}
}

// maySpare reports whether a party is told that it need not read.
func (q *inquiry) maySpare(p ident.Party) bool { return q.readers != 0 && !q.readers.Has(p) }

// wellRead reports whether to spare parties has cost nothing: none was, or enough show one synced result.
func (t *Table) wellRead(q *inquiry) bool {
	if !q.partial() {
		return true
	}
	var synced ident.PartySet
	for p := range q.untried().All() {
		if q.findings[p].Synced {
			synced = synced.With(p)
		}
	}
	for p := range synced.All() {
		if (q.reporting(q.findings[p].Result) & synced).Len() >= t.holdersWanted(q.request) {
			return true
		}
	}
	return false
}

// readEverywhere asks again, once the readers have had their chance.
func (t *Table) readEverywhere(q *inquiry) (moved bool) {
	r := q.request
	now := t.Host.Now()
	awaited := q.readers&q.waiting != 0 || r.Permitters.Len() < t.Cluster.Threshold
	if awaited && !q.quiet && now < q.readBy {
		return false
	}
	failed := q.readers &^ q.answered
	if q.untried() != 0 {
		failed = q.readers &^ q.untried()
	}
	if q.narrow {
		failed |= q.waiting
	}
	for p := range failed.All() {
		t.inquiries.shunnedUntil[p] = now + timing.Calm
	}
	r.askFirst = true
	t.Hedge(r)
	return true
}
