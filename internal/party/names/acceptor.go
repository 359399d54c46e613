package names

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// acceptor is a seat's part in the Paxos that chooses one name's signature (rules 11 and 12).
type acceptor struct {
	promised ident.Ballot
	declared []wire.Declaration // the ballots that it has promised, and that declared only some seats
	vote     *vote
}

type vote struct {
	wire.Vote
	digest ident.Digest // of the request that the signature is said to be of
}

// outbid reports whether a higher ballot has been promised. None is higher than one of the last round.
func (a *acceptor) outbid(ballot ident.Ballot) bool {
	return a.promised.Compare(ballot) > 0 && ballot.Round != ident.LastRound
}

func (a *acceptor) mayPromise(d wire.Declaration) bool {
	return !a.outbid(d.Ballot) && (d.Seats == 0 || len(a.declared) < wire.MaxDeclared || slices.Contains(a.declared, d))
}

// promise promises a ballot if it may, and then returns what that ballot must be told.
func (e *Entry) promise(d wire.Declaration, digest ident.Digest) (past wire.Past, ok bool) {
	if !e.mayPromise(d) {
		return past, false
	}
	e.promised = d.Ballot
	for _, earlier := range e.declared {
		if earlier != d {
			past.Declared = append(past.Declared, earlier)
		}
	}
	if d.Seats != 0 && len(past.Declared) == len(e.declared) {
		e.declared = append(e.declared, d)
		e.charge(declarationBytes)
	}
	if e.vote != nil && e.vote.digest == digest {
		past.Vote = e.vote.Vote
	}
	return past, true
}

// cast votes if it may. It confirms a vote that it has already cast.
func (e *Entry) cast(v vote, now time.Duration) bool {
	if e.vote != nil && e.vote.Ballot == v.Ballot {
		return *e.vote == v
	}
	if e.outbid(v.Ballot) {
		return false
	}
	if e.vote == nil {
		e.charge(voteBytes)
	}
	e.promised, e.vote, e.activeAt, e.activeBy = v.Ballot, &v, now, v.Ballot
	return true
}

func declaration(owner ident.Incarnation, turn wire.Turn) wire.Declaration {
	return wire.Declaration{Ballot: turn.Ballot(owner), Seats: turn.Seats}
}

// fits reports whether a ballot declares the whole stamp, or t or more of its seats.
func (s *Stamp) fits(turn wire.Turn) bool {
	return turn.Seats == 0 || turn.Seats.Len() >= s.Threshold && s.parties.Covers(turn.Seats)
}

// Forget drops the declaration of a ballot whose owner will never propose it.
func (s *Stamp) Forget(name results.Name, owner ident.Incarnation, serial uint64) {
	if e := s.entries[name]; e != nil && !e.settled {
		before := len(e.declared)
		e.declared = slices.DeleteFunc(e.declared, func(d wire.Declaration) bool { return d.Ballot.Owner == owner && d.Ballot.Serial == serial })
		e.charge(int64(len(e.declared)-before) * declarationBytes)
	}
}

// Prepare promises a question's ballot, unless a higher one has been. One that can wait yields to any other that is under way.
func (s *Stamp) Prepare(asker ident.Peer, q *wire.Question, row *check.Row, now time.Duration) wire.Finding {
	e, refusal := s.bind(asker.Coordinator, row, &q.Key)
	if e == nil {
		return refusal
	}
	own := q.Turn.Ballot(asker.Incarnation)
	if e.spared || q.Wait > 0 && now < max(e.liveUntil(own, q.Wait), e.flyingUntil(own, q.Wait)) {
		return e.show(wire.Held, row.Digest, now)
	}
	return e.prepare(asker.Incarnation, q.Turn, row.Digest, now)
}

// prepare is for a seat that would vote for the message: a cancelled one too, and one that has only been sent another.
func (e *Entry) prepare(owner ident.Incarnation, turn wire.Turn, digest ident.Digest, now time.Duration) wire.Finding {
	if !e.Stamp.fits(turn) || !e.takes(digest) {
		return e.show(wire.Withheld, digest, now)
	}
	before := e.promised
	past, ok := e.promise(declaration(owner, turn), digest)
	if !ok {
		return e.show(wire.Held, digest, now)
	}
	if e.promised != before {
		e.begunAt = now
	}
	f := e.show(wire.Promised, digest, now)
	f.Past = &past
	return f
}

// Vote votes for a signature that the seat would take as the name's result, unless it has promised a higher ballot.
// It verifies nothing. Its fate is Kept if it has voted.
func (s *Stamp) Vote(from ident.Peer, turn wire.Turn, p *Published, now time.Duration) Fate {
	e, fate := s.consider(from.Coordinator, p)
	switch {
	case fate == Ignored, fate == Rival:
		return fate
	case !s.fits(turn):
		return Ignored
	case e == nil:
		e = s.meet(from.Coordinator, &p.Row, &p.Subject.Key)
	}
	if !e.cast(vote{wire.Vote{Ballot: turn.Ballot(from.Incarnation), Signature: p.Signature}, p.Digest}, now) {
		return Ignored
	}
	return Kept
}
