package results

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"keelway.example/oncesig/internal/party/results/page"
)

// A client owes for each signature that it adds. Unless that is forgiven, it pays with its own oldest
// signatures, or is refused. No signature goes early but to pay its own client's debt (rule 33).

// journalBytes is the most of the journal that a signature is charged for.
const journalBytes = 256

// account is a client's standing, in bytes.
type account struct {
	client page.Tag
	owed   int64 // less than zero if it has freed room that it has yet to fill again
	copied int64 // the part of that for which only copies may go, since a peer may lie about whose they are
	lately int64 // what it has added, halved as more comes
	// What it added in the last second in which it added any, and in the one before.
	second        time.Duration
	last, earlier int64

	held int64
	open int64 // cannot go yet
}

// rate is bytes a second. It stays while the client is refused.
func (a *account) rate() float64 { return float64(max(a.last, a.earlier)) }

// payers is some clients whose own rows, and whose copies, may go.
type payers struct{ own, copied map[page.Tag]bool }

func (l payers) in(p *part) map[page.Tag]bool {
	if p.source != 0 {
		return l.copied
	}
	return l.own
}

func (s *Store) account(client page.Tag) *account {
	if s.accounts[client] == nil {
		s.accounts[client] = &account{client: client}
	}
	return s.accounts[client]
}

// charge counts the rows that a write has added to a part, by which its log has grown.
func (s *Store) charge(p *part, rowsOf map[page.Tag]int64, grown int64) {
	var all int64
	for _, rows := range rowsOf {
		all += rows
	}
	for client, rows := range rowsOf {
		p.draft.rowsOf[client] += rows
		if p.source == 0 {
			a, size := s.account(client), grown*rows/max(all, 1)+rows*s.journaled
			if second := s.age().Truncate(time.Second); second != a.second {
				a.second, a.last, a.earlier = second, 0, a.last
			}
			a.owed, a.lately, a.last = a.owed+size, a.lately+size, a.last+size
		}
	}
}

// SetJournal says what the room would be but for the journal, or zero if that can take no more of it.
// While it takes some, clients owe for their records too.
func (s *Store) SetJournal(without int64) {
	if s.journaled = 0; min(without, s.quota) > s.limit {
		s.journaled = journalBytes
	}
}

// chargeIndex is for a part whose rows have been charged.
func (s *Store) chargeIndex(p *part) {
	if p.source == 0 && p.edition == 0 && !s.inherited(p) {
		for client, size := range p.census.divide(p.size[indexKind]) {
			s.account(client).owed += size
		}
	}
}

// paid credits some clients with the room that their rows in a part have freed.
func (s *Store) paid(p *part, clients map[page.Tag]bool, freed int64) {
	payers := slices.DeleteFunc(slices.Clone(p.census), func(r clientRows) bool { return !clients[r.client] })
	for client, size := range payers.divide(freed) {
		if a := s.accounts[client]; a != nil {
			if a.owed -= size; p.source != 0 {
				a.copied = max(a.copied-size, 0)
			}
			s.listPayer(a)
		}
	}
}

// payWith gives up a part that has only the payers' rows.
func (s *Store) payWith(p *part) {
	s.paid(p, s.payers.in(p), p.signatureBytes())
	s.giveUp(p)
}

func (s *Store) listPayer(a *account) {
	a.copied = min(a.copied, max(a.owed, 0))
	delete(s.payers.own, a.client)
	delete(s.payers.copied, a.client)
	if s.payers.copied == nil || a.owed <= 0 || a.held == a.open {
		return
	}
	if s.payers.copied[a.client] = true; a.owed > a.copied {
		s.payers.own[a.client] = true
	}
}

// byClient shares out a part's bytes.
func (p *part) byClient() iter.Seq2[page.Tag, int64] {
	c := p.census
	if !p.finished() {
		c = newCensus(p.draft.rowsOf)
	}
	return c.divide(p.signatureBytes())
}

// newest is whose the newest bytes of some parts are.
func (s *Store) newest(parts []*part, wanted int64) map[page.Tag]int64 {
	of := map[page.Tag]int64{}
	for _, p := range slices.Backward(slices.SortedStableFunc(slices.Values(parts), func(a, b *part) int { return cmp.Compare(s.due(a), s.due(b)) })) {
		taken := min(wanted, p.signatureBytes())
		if wanted -= taken; taken > 0 {
			for client, size := range p.byClient() {
				of[client] += size * taken / p.signatureBytes()
			}
		}
	}
	return of
}

// chargeNewest is for signatures that do not fit though nobody owes for them: the room has shrunk, copies
// have come, or a restart has lost the debts. The newest are then weighed as if they had just been added.
func (s *Store) chargeNewest(excess int64) {
	own := s.newest(s.parts, excess)
	for client, size := range s.newest(slices.Collect(s.charged), excess) {
		a := s.account(client)
		a.copied = max(size-max(own[client], a.owed-a.copied), 0)
		a.owed, a.lately = max(a.owed, size), max(a.lately, size)
	}
}

// debts is what the clients will free, and what they may fill again.
func debts(all []*account) (owed, credit int64) {
	for _, a := range all {
		owed, credit = owed+min(max(a.owed, 0), a.held), credit+max(-a.owed, 0)
	}
	return owed, credit
}
