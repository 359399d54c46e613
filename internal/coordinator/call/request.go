// Package call takes a coordinator's requests from their arrival to their answer
// (rules 12 to 15). Package flight carries those that are to be signed.
//
// A new request that meets no trouble takes this path, and from step 3 shares its state with its batch:
//
//  1. It is let in, and waits for a batch.                       door.go, table.go
//  2. Its signature is taken, or offered to its caller.          publish.go, tries.go
//  3. If the caller took it, the members ratify it.              ratify.go
//  4. The members are sent the sum.                              publish.go
//  5. Two acknowledge it, and the caller is given it.            replication.go
//  6. The other parties are sent it.                             news.go
//
// Every state and transition is in state.go. Any other request asks one of six
// questions, each with a function that decides on the replies so far:
//
//	recalled   is a repeat signed, under way, or unknown?   recall.go
//	seized     what do the seats keep of it?                takeover.go
//	cancelled  the same, for a name that yields no more     takeover.go
//	found      what did an ID yield?                        lookup.go
//	ratified   may its signature be published?              ratify.go
//	lodged     who has synced its signature?                lodge.go
//
// Replies that give no signature and allow no spend all lead to one ruling (answers.go).
//
// Signatures go to a batch's four members at once, and to the other parties within about 100 ms. If
// fewer than two acknowledge one, it is published again.
//
// These are the reasons for each transition. A request is also refused from any state, when its
// deadline passes or its try is abandoned.
//
//	Queued --> Flying: put in a batch
//	Queued --> Asking: a likely repeat, a lookup or a cancel
//	Queued --> Checking: a hand-over
//	Queued --> Queued: its lane ran out
//	Queued --> Resting: no lane can be used
//	Flying --> Storing: signed
//	Flying --> Canvassing: signed, and another call may have been
//	Flying --> Offered: signed under the caller's try
//	Flying --> Queued: hedged
//	Flying --> Resting: a member failed
//	Flying --> Asking: a seat refused it
//	Asking --> Queued: the seats are free, or taken over
//	Asking --> Asking: the holder's time is up, so take over
//	Asking --> Resting: ask again later
//	Asking --> Locating: a result
//	Resting --> Queued
//	Checking --> Tracing: it is valid
//	Tracing --> Storing: it is this ID's, and ratified
//	Canvassing --> Storing: it has no rival
//	Canvassing --> Queued: a party has stored another
//	Storing --> Locating: publish it again, and ask who has it
//	Locating --> Storing: too few have it
//	Storing --> Done: two parties have synced it
//	Locating --> Done: the same
//	Offered --> Taken
//	Offered --> Done: dropped
//	Taken --> Done: ratified and published, or dropped
package call

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/desk"
	"keelway.example/oncesig/internal/coordinator/stamp"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Request is a call under way.
type Request struct {
	Call  *service.Call
	Stamp *stamp.Stamp // nil until the client is vetted, and for most lookups

	client     *client
	arrivedAt  time.Duration
	restUntil  time.Duration
	arrival    int // its number among all that came
	state      state
	askFirst   bool // it is likely a repeat, or has been blocked
	early      bool // it came before its coordinator had met the parties
	repeated   bool // its ID has likely come here before
	foreign    bool // another coordinator opened its stamp
	contested  bool // it has met another ballot
	awaitsFar  bool // its answer takes the word of a distant party
	asked      bool // it has had its first question
	askedAgain bool // after replies that may have been stale
	disputes   bool // a party has stored an invalid result for it

	// To end a doubt: whether parties that refuse it are to look all the same, and which seats are to be told of its cancel.
	presses  bool
	unmarked ident.PartySet

	// doubt is what the last replies allowed, if the caller is to be told that should time run out.
	doubt *service.Refusal

	// For a lookup by ID: who has its large message, who only seemed to, and a result for those that have only the signature.
	sources, emptied ident.PartySet
	guess            *wire.Result
	orders           []wire.Ordered // what signers say was asked for, if fewer than t parties have the result
	attested         bool           // t parties have borne that out, so that it goes on as if it had brought key and message

	ballot   ballot.Ballot
	try      ident.Try      // that its spends carry; zero under a takeover's ballot
	last     bool           // its latest attempt's members ratify that as they sign
	allowed  ident.PartySet // all, or after a takeover the seats held
	shunned  ident.PartySet // better left out of its next attempt
	blockers ident.PartySet // refused a spend because of another ballot
	search   *desk.Search   // the latest for its key, or nil
	ballot.Votes
	ratification

	signature frost.Signature // verified, once it has one
	group     *group          // once that is taken for good, and published
	heldAhead ident.PartySet  // have synced it on the members' own word that it is ratified
	passTo    ident.PartySet  // take no publication of it, so its one holder is to send them copies
	found     bool            // it came from the parties' replies, and not from a batch or a caller

	keeper service.Keeper
	lapse  *ballot.Lapse // its try, kept for a retry once it has been refused
	offer  *Parcel       // while its signature waits to be taken or ratified
	place  int           // in that
}

// Weight is the work that a request makes, in short requests.
func (r *Request) Weight() int { return weightOf(1, len(r.Call.Message)) }

func weightOf(requests, bytes int) int { return requests + bytes/1024 }

// Among is the parties that may sign its next attempt.
func (r *Request) Among() ident.PartySet { return r.allowed &^ r.Objectors &^ r.shunned }

// Attempts is how many its ballot has made.
func (r *Request) Attempts() uint32 { return r.ballot.Attempt }

// Age is the time since it arrived.
func (r *Request) Age(now time.Duration) time.Duration { return now - r.arrivedAt }

// Deadline is the age at which it is refused (rule 15).
func (r *Request) Deadline() time.Duration {
	switch {
	case r.contested || r.awaitsFar:
		return timing.ContestedDeadline
	case r.signed() || r.ratifying():
		return timing.SignedDeadline
	}
	return timing.Deadline
}

// Fly writes the item for a new attempt, which abandons the ballot's earlier ones (rule 12).
//
// If a failover has just left only one lane, a call has no time to lose on ratifying, and little use for
// another try: that would need the same members, from whom a takeover gets the signature too.
func (r *Request) Fly(it *wire.Item, lastLane bool) {
	r.move(flying)
	r.doubt = nil
	r.ballot.Attempt++
	r.last = lastLane && r.callerDecides()
	*it = wire.Item{Subject: r.subject(), Turn: r.ballot.Turn, Attempt: r.ballot.Attempt, Try: r.try, Last: r.last, Message: r.Call.Message}
}

// mayPublish reports whether a seat that did not sign would take a result under the request's tags.
func (r *Request) mayPublish() bool {
	return r.Call.Op == service.Sign || r.Call.Op == service.HandOver
}

// callerDecides reports whether its signature waits for the caller to take it. A
// later try of the caller's could otherwise be signed too.
func (r *Request) callerDecides() bool { return r.try.Number != 0 && r.try == r.Call.Try }

func (r *Request) subject() wire.Subject {
	c := r.Call
	return wire.Subject{Client: c.Client, Stamp: c.ID.Stamp.Panel, Name: c.ID.Name, Key: c.Key, Path: c.Path}
}
