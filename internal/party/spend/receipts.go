package spend

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Nonce safety rests on the grant in memory, and only the audit on the journal.
// So no one disk holds a spend up (rule 10).
const (
	// syncPatience is how long a receipt waits for the disk. A sound disk is
	// quicker, and then one receipt does.
	syncPatience = 10 * time.Millisecond
	// longestSync is the most that one sync counts for, since the process may have been paused.
	longestSync = time.Second
	// A receipt may take receiptSlack more than the lane's round trip, up to receiptPatience,
	// before its sender is named to the coordinator.
	receiptSlack    = 2 * syncPatience
	receiptPatience = 75 * time.Millisecond
	// minSynced is how many members must have synced a claim before a share leaves.
	minSynced = 2
	// maxStraggling bounds the finished spends that a lane remembers.
	maxStraggling = 4096
)

// record appends a claim to the journal. Its receipts leave once it is synced,
// and also before that if the disk is late.
func (ss *Spends) record(s *spend, entry *journal.Entry) {
	if ss.Journal.Err() != nil || ss.Journal.Full() {
		ss.abort(s, wire.FaultJournal)
		return
	}
	s.recordedAt = ss.Host.Now()
	if ss.unsynced++; ss.unsynced == 1 {
		ss.syncedAt = s.recordedAt
	}
	ss.Journal.Append(entry, func(length uint64, err error) {
		ss.unsynced--
		ss.syncedAt = ss.Host.Now()
		if err != nil {
			ss.abort(s, wire.FaultJournal)
		}
		s.lengths[s.lane.Self] = length
		ss.syncDelay.Toward(ss.Host.Now(), float64(min(ss.Host.Now()-s.recordedAt, longestSync)))
		ss.sendReceipts(s)
	})
	if ss.syncing = append(ss.syncing, s); len(ss.syncing) == 1 {
		ss.Host.After(syncPatience, ss.losePatience)
	}
}

// losePatience sends unsynced receipts for the claims that have waited long enough.
func (ss *Spends) losePatience() {
	for i, s := range ss.syncing {
		if s.receipted || s.stage == over {
			continue
		}
		if wait := s.recordedAt + syncPatience - ss.Host.Now(); wait > 0 {
			ss.syncing = slices.Delete(ss.syncing, 0, i)
			ss.Host.After(min(wait, syncPatience), ss.losePatience)
			return
		}
		ss.sendReceipts(s)
	}
	ss.syncing = slices.Delete(ss.syncing, 0, len(ss.syncing))
}

func (ss *Spends) sendReceipts(s *spend) {
	if s.stage == over {
		return
	}
	if now := ss.Host.Now(); !s.receipted {
		// Any more is a pause of this process, which must not be held against it for long.
		ss.diskDelay.Toward(now, float64(min(now-s.recordedAt, syncPatience)))
	}
	s.receipted = true
	s.claim.Receipts(s.lengths[s.lane.Self], func(member ident.Peer, m *wire.Receipt) { ss.Host.Send(member, m) })
	ss.release(s)
}

// Receipt takes another member's receipt, as it came and as it was verified.
func (ss *Spends) Receipt(from ident.Peer, m *wire.Receipt, verified *safety.Receipt) {
	l := ss.ledger(m.Panel)
	if l == nil {
		return
	}
	i := l.Panel.Index(from)
	_, finished := l.straggling[m.Ticket]
	if i < 0 || i == l.Self || l.spends[m.Ticket] == nil && (finished || l.awaited >= maxAwaited) {
		return
	}
	// A synced receipt replaces an unsynced one, so a length counts only for the claim that it came with.
	if s := ss.spendOf(l, m.Ticket); s.stage < signing && (s.receipts[i] == nil || s.lengths[i] == 0 && m.JournalLength != 0) {
		s.receipts[i], s.lengths[i] = verified, m.JournalLength
		ss.release(s)
	}
}

// Awaited is the parties whose receipts a coordinator's spends have lacked for longer than any trip.
func (ss *Spends) Awaited(coordinator ident.Peer) (parties ident.PartySet) {
	for _, s := range ss.flying {
		age := ss.Host.Now() - s.startedAt
		if age < receiptSlack {
			break
		}
		if s.stage == over || s.coordinator != coordinator || age < min(receiptSlack+ss.RoundTrip(&s.lane.Panel), receiptPatience) {
			continue
		}
		for i, seat := range s.lane.Panel.Seats {
			if i != s.lane.Self && s.receipts[i] == nil {
				parties = parties.With(seat.Party)
			}
		}
	}
	return parties
}

// synced counts the members that have synced the claim.
func (s *spend) synced() (n int) {
	for _, length := range s.lengths {
		if length != 0 {
			n++
		}
	}
	return n
}

// awaitStragglers keeps a second receipt for a finished spend from passing for the first of a new one.
func (l *ledger) awaitStragglers(s *spend) {
	if s.synced() == len(l.Panel.Seats) {
		return
	}
	if len(l.straggling) == maxStraggling {
		clear(l.straggling)
	}
	l.straggling[s.ticket] = struct{}{}
}
