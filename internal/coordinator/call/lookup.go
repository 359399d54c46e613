package call

import (
	"crypto/sha256"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A large message is fetched apart, from one party, once enough have reported its signature (rule 33).
const (
	// maxFetching is how many may be on their way. Fewer are, if they take over fetchTime each.
	maxFetching = 32
	fetchTime   = timing.Promise * 5 / 6
)

// lookUp finds what an ID yielded, and never signs (rule 14).
func (t *Table) lookUp(r *Request) {
	if !r.asked && r.Call.Op == service.Lookup {
		t.leads.resume(r, t.Host.Now())
	}
	// One that might come too late would only hold up the others.
	is, doomed := &t.inquiries, r.Deadline()-r.Age(t.Host.Now()) < timing.Promise
	if r.sources != 0 && (is.fetching >= maxFetching-is.withheld || doomed && is.fetching > 0) {
		t.Rest(r, 0)
		return
	}
	t.ask(r, questions[r.Call.Op], t.holderTime())
}

// source is the party that a request's next question is to fetch its large message from, or zero.
func (t *Table) source(r *Request) ident.Party {
	sources := slices.Collect((r.sources & t.Judge.Punctual()).All())
	if len(sources) == 0 || r.signed() {
		return 0
	}
	return sources[host.Uint64(t.Host)%uint64(len(sources))]
}

// noteLarge stops believing that a party has a large message once it has read it in vain, as from a damaged file.
func (q *inquiry) noteLarge(p ident.Party, f *wire.Finding) {
	r := q.request
	if p == q.source && f.Result != nil && !f.Result.HasMessage && !f.Large {
		r.emptied = r.emptied.With(p)
	}
	f.Large = f.Large && !r.emptied.Has(p)
}

// freeRoom gives back the room of the questions that will bring nothing more. Each that was slow halves
// the room, and each that was quick adds one to it, so a thin link's queue stays short.
func (is *inquiries) freeRoom(sent *sentInquiry, now time.Duration, over func(question uint16) bool) {
	sent.whole = slices.DeleteFunc(sent.whole, func(question uint16) bool {
		if !over(question) {
			return false
		}
		if is.fetching--; now-sent.at > fetchTime+sent.inquiries[question].asked[sent.peer.Party].RoundTrip {
			is.withheld = min((is.withheld+maxFetching+1)/2, maxFetching-1)
		} else {
			is.withheld = max(is.withheld-1, 0)
		}
		return true
	})
}

func every(uint16) bool { return true }

func (t *Table) found(q *inquiry) (moved bool) {
	if byID := q.question.Purpose == wire.Lookup; byID && t.tryVouched(q) || !byID && t.tryResult(q) {
		return false
	}
	r := q.request
	if r.Call.Op != service.Lookup && q.partial() {
		return t.readEverywhere(q)
	}
	if r.Call.Op != service.Lookup {
		return t.conclude(q, nil)
	}
	switch best, sources := q.likeliest(t.Cluster.Threshold); {
	case q.waiting.Has(q.source) && t.Judge.Punctual().Has(q.source): // however long its message takes, until the deadline
		return false
	case best == nil && sources != 0 && q.quiet:
		r.sources = sources
		t.Rest(r, 0)
	case best != nil && r.guess == nil && q.quiet:
		r.guess = best
		t.Again(r)
	case q.partial():
		return t.readEverywhere(q)
	case q.quiet && q.noteOrders():
		r.awaitsFar = true
		t.Again(r)
	default:
		return t.conclude(q, nil)
	}
	return true
}

// likeliest looks at the results that t parties report, counting those that have lost the keys of theirs, as
// a power cut does of the last second's. It returns the most reported that has its message, and who has a large one.
func (q *inquiry) likeliest(t int) (best *wire.Result, sources ident.PartySet) {
	least, most := t-(q.with(wire.Settled)&^q.untried()).Len(), 0
	for p := range q.untried().All() {
		switch f, reports := q.findings[p], q.reporting(q.findings[p].Result).Len(); {
		case reports < least:
		case f.Large:
			sources = sources.With(p)
		case f.Result.HasMessage && reports > most:
			best, most = f.Result, reports
		}
	}
	return best, sources
}

// tryVouched verifies a result for a caller that has only the ID, and answers with it. A signature
// does not name its ID, so t parties must report the same one, or attest its request. It reports whether it found one to try.
func (t *Table) tryVouched(q *inquiry) bool {
	for p := range q.untried().All() {
		result := q.findings[p].Result
		attested := q.attested(p, t.Cluster.Threshold)
		if !result.HasMessage || q.reporting(result).Len() < t.Cluster.Threshold && !attested {
			continue
		}
		t.verify(q, result.Key, result.Path, result.Message, result.Signature, func(valid bool) {
			result.HasMessage = false // so that it is tried once
			if r := q.request; valid {
				r.Call.Key, r.Call.Path, r.Call.Message, r.Call.MessageHash = result.Key, result.Path, result.Message, sha256.Sum256(result.Message)
				if attested { // it may yet run out of time to be passed on
					t.leads.keep(r, t.Host.Now())
				}
				r.attested, r.orders = attested, nil
				t.recover(q, result.Signature)
			}
		})
		return true
	}
	return false
}

// reporting is the parties that report a result.
func (q *inquiry) reporting(result *wire.Result) (set ident.PartySet) {
	for p := range q.untried().All() {
		if o := q.findings[p].Result; o.Signature == result.Signature && o.Key == result.Key && o.Path == result.Path {
			set = set.With(p)
		}
	}
	return set
}

// noteOrders prepares the next question from the first order that each party shows, and reports whether any is new.
// An order is of no use without its message, so a large one is fetched first, and again with the parties' word on it.
func (q *inquiry) noteOrders() (news bool) {
	r := q.request
	for p := range q.untried().All() {
		switch f := q.findings[p]; {
		case f.Order == nil || slices.ContainsFunc(r.orders, func(o wire.Ordered) bool { return o.Source == p }):
		case f.Result.HasMessage:
			hash := sha256.Sum256(f.Result.Message)
			r.orders = append(r.orders, wire.Ordered{Source: p, Order: *f.Order, Key: f.Result.Key, Path: f.Result.Path, MessageHash: hash})
			if news = true; p == q.source {
				r.sources = ident.PartySet(0).With(p)
			}
		case f.Large && !news:
			r.sources, news = ident.PartySet(0).With(p), true
		}
	}
	return news
}

// attested reports whether t parties, and so an honest one, found that a client asked under this ID for what a party's result is of.
func (q *inquiry) attested(source ident.Party, t int) bool {
	for _, f := range q.findings {
		if f != nil && f.Attests.Has(source) {
			t--
		}
	}
	result := q.findings[source].Result
	return t <= 0 && slices.ContainsFunc(q.question.Orders, func(o wire.Ordered) bool {
		return o.Source == source && o.Key == result.Key && o.Path == result.Path && o.MessageHash == sha256.Sum256(result.Message)
	})
}
