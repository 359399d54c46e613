package names

import (
	"bytes"
	"math"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A share that has had no result may belong to a signature that a caller holds. So its
// member asks the attempt's other members about it (rule 12):
//
//	Look   each says that it Keeps a share of the attempt, or Lacks one, or has it Signed
//	Fence  only if all keep one: each takes the name over, and answers Fenced, with its share
//
// Looking changes nothing, so an attempt that is not complete never blocks a later try.
// Once all its members are fenced, an attempt is complete for good: any other needs one
// of them, and so a takeover, which would find this one alive. Its sum may then be stored.

// fence is the owner of the highest ballot of each round, under which nobody signs.
var fence = ident.Incarnation(bytes.Repeat([]byte{0xff}, len(ident.Incarnation{})))

// orphan is what a seat has learned of the attempt whose share it keeps.
type orphan struct {
	listed   bool // with whoever asks about it
	dead     bool
	weighing bool // a signature is being verified
	asking   *asking
	soughtAt time.Duration // when a lookup had the first round begin
}

// asking is one round of questions.
type asking struct {
	at                     time.Duration
	keepers, fenced, heard ident.PartySet
	shares                 []frost.Share
}

// Orphaned reports whether the entry keeps a share that may be part of a signature, and has no result.
func (e *Entry) Orphaned() bool {
	return e.kept.Members != 0 && !e.settled && !e.orphan.dead && e.Stamp.stage != closed
}

// List reports whether the entry is an orphan that nobody has listed, and leaves it to the caller.
func (e *Entry) List() bool {
	list := e.Orphaned() && !e.orphan.listed
	e.orphan.listed = e.orphan.listed || list
	return list
}

// Unlist undoes List, if the entry is no longer an orphan, and reports that.
func (e *Entry) Unlist() bool {
	e.orphan.listed = e.Orphaned()
	return !e.orphan.listed
}

// AskedAt is when the entry was last asked about, or admitted.
func (e *Entry) AskedAt() time.Duration {
	if e.orphan.asking == nil {
		return e.admittedAt
	}
	return e.orphan.asking.at
}

// Others is the seats of the other members of the attempt whose share is kept.
func (e *Entry) Others() (peers []ident.Peer) {
	for i, seat := range e.Stamp.Panel.Seats {
		if seat.Party != e.Stamp.Self && e.kept.Members.Has(seat.Party) {
			peers = append(peers, e.Stamp.Panel.Peer(i))
		}
	}
	return peers
}

// Say is a word about the attempt whose share is kept.
func (e *Entry) Say(word wire.Word, value frost.Share) wire.Orphan {
	return wire.Orphan{Stamp: e.Stamp.id, Name: e.Request.Name, R: e.kept.R, Word: word, Value: value}
}

// Look begins a round of questions, and returns what to send to the others.
func (e *Entry) Look(now time.Duration) wire.Orphan {
	e.orphan.asking = &asking{at: now, keepers: ident.PartySet(0).With(e.Stamp.Self)}
	return e.Say(wire.Look, frost.Share{})
}

// Seek is for a lookup that has waited for the holder in vain. It reports whether to begin the first round of
// questions now, and returns when a lookup had that begin, or zero.
func (e *Entry) Seek(now time.Duration) (begin bool, since time.Duration) {
	if begin = e.Orphaned() && e.orphan.asking == nil && len(e.flights) == 0; begin {
		e.orphan.soughtAt = now
	}
	return begin, e.orphan.soughtAt
}

// fence is a takeover that never signs. A cancelled name needs none, and is none the worse for it.
func (e *Entry) fence() {
	e.holder, e.try = ident.Ballot{Round: e.holder.Round, Owner: fence, Serial: math.MaxUint64}, ident.Try{}
}

// Asked answers another seat's Look or Fence. With stored, the answer is in the name's result.
// Without either there is none yet, since this seat may still release a share of that attempt.
func (s *Stamp) Asked(from ident.Peer, name results.Name, o *wire.Orphan) (answer *wire.Orphan, stored bool) {
	if s.Panel.Index(from) < 0 {
		return nil, false
	}
	e, settled := s.find(name)
	switch {
	case settled:
		return nil, true
	case e != nil && e.keeps(from, o) && o.Word == wire.Look:
		return new(e.Say(wire.Keeps, frost.Share{})), false
	case e != nil && e.keeps(from, o):
		e.fence()
		return new(e.Say(wire.Fenced, e.kept.Share)), false
	case e != nil && len(e.flights) > 0:
		return nil, false
	}
	return &wire.Orphan{Stamp: o.Stamp, Name: o.Name, R: o.R, Word: wire.Lacks}, false
}

// keeps reports whether the entry keeps a share of the attempt, of which from is a member too.
func (e *Entry) keeps(from ident.Peer, o *wire.Orphan) bool {
	return e.kept.R == o.R && e.kept.Members.Has(from.Party) && from.Party != e.Stamp.Self
}

// Heard takes another seat's answer. It returns the entry if there is more to do: to verify
// the signature, call Weighed and store it; or else, if that is nil, to send the others a Fence.
func (s *Stamp) Heard(from ident.Peer, name results.Name, o *wire.Orphan) (*Entry, *frost.Signature) {
	e, settled := s.find(name)
	if e == nil || settled || s.Panel.Index(from) < 0 || !e.keeps(from, o) {
		return nil, nil
	}
	if e.orphan.asking == nil {
		e.orphan.asking = &asking{at: e.admittedAt}
	}
	switch a := e.orphan.asking; {
	case o.Word == wire.Lacks:
		e.orphan.dead = true
	case e.orphan.weighing:
	case o.Word == wire.Signed && !a.heard.Has(from.Party):
		a.heard, e.orphan.weighing = a.heard.With(from.Party), true
		return e, new(signature(o.R, &o.Value))
	case o.Word == wire.Keeps && a.fenced == 0:
		if a.keepers = a.keepers.With(from.Party); a.keepers == e.kept.Members {
			e.fence()
			a.fenced, a.shares = a.fenced.With(s.Self), []frost.Share{e.kept.Share}
			return e, nil
		}
	case o.Word == wire.Fenced && a.fenced != 0 && !a.fenced.Has(from.Party):
		if a.fenced, a.shares = a.fenced.With(from.Party), append(a.shares, o.Value); a.fenced == e.kept.Members {
			e.orphan.weighing = true
			sum, _ := s.Binding.Sum(a.shares) // a bad sum fails verification
			return e, new(signature(o.R, &sum))
		}
	}
	return nil, nil
}

// Weighed lets Heard return another signature. All four members may offer one at once.
func (e *Entry) Weighed() { e.orphan.weighing = false }

// Untidy reports whether some share may be part of a signature, and has no result.
func (s *Stamp) Untidy() bool {
	return s.any(func(e *Entry) bool { return e.Orphaned() }, func(*Batch) bool { return true })
}

// Unfinished reports whether a name that was admitted between two times has a share here and no result.
func (s *Stamp) Unfinished(from, to time.Duration) bool {
	within := func(at time.Duration) bool { return at >= from && at <= to }
	return s.any(func(e *Entry) bool { return e.kept.Members != 0 && !e.settled && within(e.admittedAt) },
		func(b *Batch) bool { return within(b.admittedAt) })
}

// Orphan reports whether a test passes for the other members of some orphan that was admitted by a given time.
func (s *Stamp) Orphan(by time.Duration, test func(others []ident.Peer) bool) bool {
	return s.any(func(e *Entry) bool { return e.Orphaned() && e.admittedAt <= by && test(e.Others()) }, func(*Batch) bool { return false })
}

// any reports whether some entry, or the batch of some run that was released, passes a test.
func (s *Stamp) any(entry func(*Entry) bool, batch func(*Batch) bool) bool {
	for _, r := range s.runs {
		if r.batch.released && batch(r.batch) {
			return true
		}
	}
	for _, e := range s.entries {
		if entry(e) {
			return true
		}
	}
	return false
}
