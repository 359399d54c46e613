package lane

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/protocol/wire"
)

// Coordinators may race one name, and every member admit them all. If each member
// then released whichever batch it had ready first, none would get all its shares,
// and all would wait for a takeover. So contested batches go in the order of their
// tickets. That only delays a release; no rule rests on it.
const (
	// yieldFor is the age at which a batch neither waits nor is waited for. It is
	// under a hedge's patience.
	yieldFor  = 60 * time.Millisecond
	yieldPoll = time.Millisecond
)

// contest notes that a spend bids for a name for which an earlier one did.
func (ls *Lanes) contest(s *spend, earlier wire.Ticket) {
	if earlier == s.rival {
		return
	}
	s.rival = earlier
	for _, o := range ls.flying {
		if o.ticket == earlier && o.coordinator != s.coordinator && ls.young(o) {
			s.contested, o.contested = true, true
		}
	}
}

func (ls *Lanes) young(s *spend) bool {
	return s.batch != nil && ls.Host.Now()-s.startedAt < yieldFor
}

// yields reports whether the spend must let another go first, and then has it tried again.
func (ls *Lanes) yields(s *spend) bool {
	ahead := func(o *spend) bool { return o.contested && o.ticket < s.ticket && ls.young(o) }
	if !s.contested || !ls.young(s) || !slices.ContainsFunc(ls.flying, ahead) {
		return false
	}
	ls.Host.After(yieldPoll, func() { ls.release(s) })
	return true
}
