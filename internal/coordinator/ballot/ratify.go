package ballot

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Origin is the ballot and the try under which a signature was made.
type Origin struct {
	Ballot ident.Ballot
	Try    ident.Try
}

// Origin is that of the signature which a [wire.Ratify] question named, if some seat keeps a share of it.
func (f *Findings) Origin() (_ Origin, known bool) {
	for _, reply := range f {
		if reply != nil && reply.Ratification != nil && reply.Ratification.Signed {
			return Origin{reply.Kept.Ballot, reply.Ratification.KeptTry}, true
		}
	}
	return Origin{}, false
}

// Ratifiers is the seats that have admitted no try which follows the given one, and never will.
func (f *Findings) Ratifiers(try ident.Try) ident.PartySet {
	return f.where(func(_ ident.Party, reply *wire.Finding) bool {
		return reply.Ratification != nil && !reply.Ratification.Retried.Follows(try)
	})
}

// Yield reports whether a complete attempt is to wait for the result of another call's, of which some seat keeps
// a share. The members that the two have in common say that the other is dead, but their memory may be cloned.
//
// The other gets some time from when it was admitted. If it has the higher ballot, it also gets its way for as long as the
// asker is patient, since it may be waiting in its turn. No wait is for ever, as the seat may be lying.
func (f *Findings) Yield(own Origin, itsTime time.Duration, patient bool) bool {
	return patient && f.where(func(_ ident.Party, reply *wire.Finding) bool {
		order := reply.Kept.Ballot.Compare(own.Ballot)
		abandoned := order == 0 || reply.Ratification != nil && own.Try.Follows(reply.Ratification.KeptTry)
		return reply.Kept.Members != 0 && !abandoned && (order > 0 || reply.Age < itsTime)
	}) != 0
}
