package lane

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
	// receiptPatience is how long a receipt may take before its sender is named to the coordinator.
	receiptPatience = 75 * time.Millisecond
	// minSynced is how many members must have synced a claim before a share leaves.
	minSynced = 2
	// maxStraggling bounds the finished spends that a lane remembers.
	maxStraggling = 4096
)

// record appends a claim to the journal. Its receipts leave once it is synced,
// and also before that if the disk is late.
func (ls *Lanes) record(s *spend, entry *journal.Entry) {
	if ls.Journal.Err() != nil || ls.Journal.Full() {
		ls.abort(s, wire.FaultJournal)
		return
	}
	s.recordedAt = ls.Host.Now()
	ls.Journal.Append(entry, func(length uint64, err error) {
		if err != nil {
			ls.abort(s, wire.FaultJournal)
		}
		s.lengths[s.lane.self] = length
		ls.syncDelay.Toward(ls.Host.Now(), float64(min(ls.Host.Now()-s.recordedAt, longestSync)))
		ls.sendReceipts(s)
	})
	if ls.syncing = append(ls.syncing, s); len(ls.syncing) == 1 {
		ls.Host.After(syncPatience, ls.losePatience)
	}
}

// losePatience sends unsynced receipts for the claims that have waited long enough.
func (ls *Lanes) losePatience() {
	for i, s := range ls.syncing {
		if s.receipted || s.over {
			continue
		}
		if wait := s.recordedAt + syncPatience - ls.Host.Now(); wait > 0 {
			ls.syncing = slices.Delete(ls.syncing, 0, i)
			ls.Host.After(min(wait, syncPatience), ls.losePatience)
			return
		}
		ls.sendReceipts(s)
	}
	ls.syncing = slices.Delete(ls.syncing, 0, len(ls.syncing))
}

func (ls *Lanes) sendReceipts(s *spend) {
	if s.over {
		return
	}
	if now := ls.Host.Now(); !s.receipted {
		// Any more is a pause of this process, which must not be held against it for long.
		ls.diskDelay.Toward(now, float64(min(now-s.recordedAt, syncPatience)))
	}
	s.receipted = true
	s.claim.Receipts(s.lengths[s.lane.self], func(member ident.Peer, m *wire.Receipt) { ls.Host.Send(member, m) })
	ls.release(s)
}

// Receipt takes another member's receipt, as it came and as it was verified.
func (ls *Lanes) Receipt(from ident.Peer, m *wire.Receipt, verified *safety.Receipt) {
	l := ls.byID[m.Panel]
	if l == nil {
		return
	}
	i := l.panel.Index(from)
	_, finished := l.straggling[m.Ticket]
	if i < 0 || i == l.self || l.spends[m.Ticket] == nil && (finished || l.orphans >= maxOrphans) {
		return
	}
	// A synced receipt replaces an unsynced one, so a length counts only for the claim that it came with.
	if s := ls.spendOf(l, m.Ticket); !s.signing && (s.receipts[i] == nil || s.lengths[i] == 0 && m.JournalLength != 0) {
		s.receipts[i], s.lengths[i] = verified, m.JournalLength
		ls.release(s)
	}
}

// Awaited is the parties whose receipts a coordinator's spends have lacked for longer than any trip.
func (ls *Lanes) Awaited(coordinator ident.Peer) (parties ident.PartySet) {
	for _, s := range ls.flying {
		if ls.Host.Now()-s.startedAt < receiptPatience {
			break
		}
		if s.over || s.coordinator != coordinator {
			continue
		}
		for i, seat := range s.lane.panel.Seats {
			if i != s.lane.self && s.receipts[i] == nil {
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
func (l *Lane) awaitStragglers(s *spend) {
	if s.synced() == len(l.panel.Seats) {
		return
	}
	if len(l.straggling) == maxStraggling {
		clear(l.straggling)
	}
	l.straggling[s.ticket] = struct{}{}
}
