package spend

import (
	"errors"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// peersReceipts returns the receipts that a peer would give for the first batch.
func peersReceipts(t *testing.T) (synced, unsynced *wire.Receipt) {
	twin := newMember(t)
	synced = twin.spend(twin.batch(1))
	unsynced = new(*synced)
	unsynced.JournalLength = 0
	return synced, unsynced
}

// wantLengths checks the journal lengths in the receipts sent to party 2.
func (m *member) wantLengths(when string, want ...uint64) {
	m.t.Helper()
	var got []uint64
	for _, s := range m.h.Outbox {
		if r, ok := s.Message.(*wire.Receipt); ok && s.To == peerOf(2) {
			got = append(got, r.JournalLength)
		}
	}
	if !slices.Equal(got, want) {
		m.t.Errorf("%s: receipts with lengths %v, want %v", when, got, want)
	}
}

func TestASoundDiskGivesOneSyncedReceipt(t *testing.T) {
	m := newMember(t)
	m.spend(m.batch(1))
	m.h.Advance(10 * syncPatience)
	m.wantLengths("with a sound disk", 1)
}

func TestALateDiskGivesAnUnsyncedReceiptAndThenASyncedOne(t *testing.T) {
	m := newMember(t)
	m.slow.hung = true
	m.spend(m.batch(1))
	m.h.Advance(syncPatience / 2)
	second := m.batch(2)
	second.Offset = 2
	m.spend(second)
	m.wantLengths("before the disk is late")
	m.h.Advance(syncPatience / 2)
	m.wantLengths("once it is late for one batch", 0)
	m.h.Advance(10 * syncPatience)
	m.wantLengths("once it is late for both", 0, 0)
	m.slow.resume()
	m.wantLengths("once it has synced", 0, 0, 1, 2)
}

func TestSharesWaitForTwoMembersToSync(t *testing.T) {
	synced, unsynced := peersReceipts(t)
	for second, sync := range map[string]func(*member){
		"a peer":     func(m *member) { m.vouch(synced, 3) },
		"this party": func(m *member) { m.slow.resume() },
	} {
		m := newMember(t)
		m.slow.hung = true
		m.spend(m.batch(1))
		m.h.Advance(syncPatience)
		m.vouch(unsynced, 2, 3, 4)
		m.vouch(synced, 2, 2)
		m.vouch(unsynced, 2) // overtaken on the way
		m.wantShares(0, "with one member synced")
		sync(m)
		m.wantShares(2, "once "+second+" has synced too")
		if m.vouch(synced, 4); m.ledger(m.lane.ID()).awaited != 0 {
			t.Error("a second receipt passed for a new spend's")
		}
	}
}

func TestAnotherClaimsSyncDoesNotCount(t *testing.T) {
	synced, unsynced := peersReceipts(t)
	m := newMember(t)
	m.spend(m.batch(1))
	m.vouch(unsynced, 2, 3, 4)
	synced.Claim = ident.Digest{}
	m.vouch(synced, 2)
	m.wantShares(0, "with a peer synced for another claim")
}

func TestAMemberThatReleasesHasSentItsOwnReceipts(t *testing.T) {
	synced, _ := peersReceipts(t)
	m := newMember(t)
	m.slow.hung = true
	m.vouch(synced, 2, 3, 4)
	m.spend(m.batch(1))
	m.h.Advance(syncPatience)
	m.wantShares(2, "with a hung disk")
	m.wantLengths("with a hung disk", 0)
}

func TestAFailedDiskOrAFullBacklogStopsSigning(t *testing.T) {
	synced, _ := peersReceipts(t)
	entry := &journal.Entry{Items: make([]journal.Item, wire.MaxBatch)}
	for why, fault := range map[string]func(*member){
		"a write that fails": func(m *member) { m.disk.FailSyncs(errors.New("the disk is gone")) },
		"a full backlog": func(m *member) {
			for m.slow.hung = true; !m.Journal.Full(); {
				m.Journal.Append(entry, func(uint64, error) {})
			}
		},
	} {
		m := newMember(t)
		fault(m)
		m.vouch(synced, 2, 3, 4)
		m.spend(m.batch(1))
		m.h.Advance(10 * syncPatience)
		m.wantShares(0, why)
		m.wantLengths(why)
		if replies := sent[*wire.Shares](m); len(replies) != 1 || replies[0].Fault != wire.FaultJournal {
			t.Errorf("%s: the coordinator was told %+v", why, replies)
		}
	}
}
