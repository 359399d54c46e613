package lane

import (
	"time"

	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// sumsLife is how long a member can be told a batch's signatures by reference.
// Later it goes on keeping its shares, from which a takeover finds them.
const sumsLife = 2 * spendLife

type batchID struct {
	coordinator ident.Incarnation
	ticket      wire.Ticket
}

// halfSigned is what a member knows of a batch's signatures: all but the sums.
type halfSigned struct {
	id       batchID
	at       time.Duration
	released wire.Bits
	outcomes []requests.Published // one for each share released
}

// unpublished is the batches whose sums may yet come.
type unpublished struct {
	byID  map[batchID]*halfSigned
	order []*halfSigned // oldest first
}

// expectSums begins the record of a spend's shares.
func (ls *Lanes) expectSums(s *spend) *halfSigned {
	h := &halfSigned{
		id: batchID{s.coordinator.Incarnation, s.ticket}, at: ls.Host.Now(),
		released: wire.NewBits(len(s.verdicts)), outcomes: make([]requests.Published, 0, len(s.admitted)),
	}
	u := &ls.unpublished
	u.byID[h.id], u.order = h, append(u.order, h)
	return h
}

func (h *halfSigned) add(s *spend, a *admitted, signed *safety.Signed) {
	h.released.Set(a.index)
	it := &s.batch.Items[a.index]
	h.outcomes = append(h.outcomes, requests.Published{
		Stamp: it.Stamp, Name: a.bid.Name, Digest: a.bid.Digest, Key: it.Key, Path: it.Path, MessageHash: s.claim.MessageHash(a.index),
	})
	copy(h.outcomes[len(h.outcomes)-1].Signature[:], signed.R[:])
}

// Complete returns the outcomes that a coordinator's sums stand for.
func (ls *Lanes) Complete(from ident.Peer, m *wire.Sums) []requests.Published {
	id := batchID{from.Incarnation, m.Ticket}
	h := ls.unpublished.byID[id]
	if h == nil {
		return nil
	}
	delete(ls.unpublished.byID, id)
	halves, done, sums := h.outcomes, h.outcomes[:0], m.Sums
	h.outcomes = nil
	for i := 0; len(halves) > 0 && len(sums) > 0; i++ {
		signed, released := m.Signed.Has(i), h.released.Has(i)
		if signed && released {
			copy(halves[0].Signature[len(sums[0]):], sums[0][:])
			done = append(done, halves[0])
		}
		if signed {
			sums = sums[1:]
		}
		if released {
			halves = halves[1:]
		}
	}
	return done
}

func (u *unpublished) expire(now time.Duration) {
	for len(u.order) > 0 && now-u.order[0].at > sumsLife {
		if h := u.order[0]; u.byID[h.id] == h {
			delete(u.byID, h.id)
		}
		u.order[0], u.order = nil, u.order[1:]
	}
}
