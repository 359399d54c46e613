package lane

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/protocol/wire"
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
	items    []journal.Item
	prints   []requests.Print // by item, as is the next
	rs       []curve.Encoded
}

// unpublished is the batches whose sums may yet come.
type unpublished struct {
	byID  map[batchID]*halfSigned
	order []*halfSigned // oldest first
	done  []requests.Published
}

// expectSums begins the record of a spend's shares.
func (ls *Lanes) expectSums(s *spend) *halfSigned {
	h := &halfSigned{
		id: batchID{s.coordinator.Incarnation, s.ticket}, at: ls.Host.Now(),
		released: wire.NewBits(len(s.verdicts)), items: s.items, prints: s.prints, rs: make([]curve.Encoded, len(s.items)),
	}
	u := &ls.unpublished
	u.byID[h.id], u.order = h, append(u.order, h)
	return h
}

func (h *halfSigned) add(item int, r curve.Encoded) {
	h.released.Set(item)
	h.rs[item] = r
}

// Complete returns the outcomes that a coordinator's sums stand for, valid until the next call.
func (ls *Lanes) Complete(from ident.Peer, m *wire.Sums) []requests.Published {
	u, id := &ls.unpublished, batchID{from.Incarnation, m.Ticket}
	h := u.byID[id]
	if h == nil {
		return nil
	}
	delete(u.byID, id)
	u.done = u.done[:0]
	for i, sums := 0, m.Sums; i < len(h.items) && len(sums) > 0; i++ {
		if !m.Signed.Has(i) {
			continue
		}
		if it := &h.items[i]; h.released.Has(i) {
			p := requests.Published{Stamp: it.Stamp, Name: h.prints[i].Name(), Digest: h.prints[i].Digest, Key: it.Key, Path: it.Path, MessageHash: it.MessageHash}
			copy(p.Signature[copy(p.Signature[:], h.rs[i][:]):], sums[0][:])
			u.done = append(u.done, p)
		}
		sums = sums[1:]
	}
	h.items, h.prints, h.rs = nil, nil, nil
	return u.done
}

func (u *unpublished) expire(now time.Duration) {
	for len(u.order) > 0 && now-u.order[0].at > sumsLife {
		if h := u.order[0]; u.byID[h.id] == h {
			delete(u.byID, h.id)
		}
		u.order[0], u.order = nil, u.order[1:]
	}
}
