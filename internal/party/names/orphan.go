package names

import (
	"bytes"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/party/results"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A share that has had no result is an orphan. Its signature may have been given from two other disks, by a coordinator
// that then died. So the signer asks the other seats for their result, verifies it and stores it (rule 14).
// It proposes nothing, and soon gives up, since no signature may have been chosen.

// asks is how often a signer asks after its last share.
const asks = 3

// orphan is a signer's search for a result.
type orphan struct {
	listed  bool // with whoever asks about it
	left    int  // asks, and one more turn in which to hear the answers
	askedAt time.Duration
	awaited ident.PartySet  // were asked, and have offered nothing since
	offered frost.Signature // the last that was
}

// Orphaned reports whether the seat has released a share, has no result, and has not given up asking.
func (e *Entry) Orphaned() bool {
	return e.signed && !e.settled && e.orphan.left >= 0 && e.Stamp.stage != closed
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

// Relist has each signer's name that was given up asked about once more. It returns those that are now to be listed.
func (s *Stamp) Relist() (list []*Entry) {
	for _, e := range s.entries {
		if e.orphan.left = max(e.orphan.left, 1); e.List() {
			list = append(list, e)
		}
	}
	slices.SortFunc(list, func(a, b *Entry) int { return bytes.Compare(a.name[:], b.name[:]) })
	return list
}

// QuietSince is when the entry last had a share or a vote, or was asked about.
func (e *Entry) QuietSince() time.Duration { return max(e.activeAt, e.orphan.askedAt) }

// Spend uses up one of the orphan's turns, and reports whether it may still ask.
func (e *Entry) Spend() bool {
	e.orphan.left--
	return e.Orphaned()
}

// Look returns the question to send to the other seats.
func (e *Entry) Look(now time.Duration) wire.Orphan {
	e.orphan.askedAt, e.orphan.awaited, e.orphan.offered = now, e.Stamp.parties, frost.Signature{}
	return wire.Orphan{Stamp: e.Stamp.id, Name: e.Request.Name, Word: wire.Look}
}

// LookedAt is when Look was last called since the last share or vote, or zero. It is not ok unless the seat has signed.
func (e *Entry) LookedAt() (_ time.Duration, ok bool) {
	if e.orphan.askedAt < e.activeAt {
		return 0, e.signed
	}
	return e.orphan.askedAt, e.signed
}

// Offered takes another seat's answer. It returns the entry if the signature is to be verified against its Request.
func (s *Stamp) Offered(from ident.Peer, name results.Name, signature frost.Signature) *Entry {
	e, settled := s.find(name)
	if e == nil || settled || s.Panel.Index(from) < 0 || !e.orphan.awaited.Has(from.Party) || e.orphan.offered == signature {
		return nil
	}
	e.orphan.awaited, e.orphan.offered = e.orphan.awaited.Without(from.Party), signature
	return e
}

// Untidy reports whether some share has no result, and may yet get one.
func (s *Stamp) Untidy() bool {
	return s.any((*Entry).Orphaned, func(*Batch) bool { return true })
}

// Unfinished reports whether a name has a share here and no result, and had its last share or vote between two times.
func (s *Stamp) Unfinished(from, to time.Duration) bool {
	within := func(at time.Duration) bool { return at >= from && at <= to }
	return s.any(func(e *Entry) bool { return e.signed && !e.settled && within(e.activeAt) },
		func(b *Batch) bool { return within(b.ReleasedAt) })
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
