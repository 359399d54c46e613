package requests

import (
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	// sumsLife is how long a member can vote for a batch's signatures by reference. Its
	// shares that have then had no result are orphans.
	sumsLife = 3 * time.Second
	// maxChecking bounds one coordinator's results in jobs. Any more are checked in the step.
	maxChecking = 16 * wire.MaxBatch
)

type batchID struct {
	coordinator ident.Incarnation
	ticket      wire.Ticket
}

// unpaid is the batches whose sums may yet come.
type unpaid struct {
	byID     map[batchID]*names.Batch
	order    []release     // oldest first
	lastPaid time.Duration // when the batch whose count last ended was released
}

type release struct {
	id batchID
	at time.Duration
}

// Admit has the seats admit a batch's names for a lane, as in [names.Batch.Admit].
func (b *Book) Admit(batch *names.Batch, lane *names.Lane) (admitted []int, first int) {
	return batch.Admit(b.seat, lane, b.Host.Now())
}

// Release has the seats note a batch's shares, as in [names.Batch.Release], and awaits its sums.
func (b *Book) Release(from ident.Peer, ticket wire.Ticket, batch *names.Batch, points []curve.Encoded, made wire.Bits) (released wire.Bits) {
	defer b.wake()
	if released = batch.Release(points, made, b.Host.Now()); !batch.Paid() {
		u, id := &b.unpaid, batchID{from.Incarnation, ticket}
		b.abandon(id)
		u.byID[id], u.order = batch, append(u.order, release{id, b.Host.Now()})
	}
	return released
}

// GiveUp ends an admitted batch that releases nothing.
func (b *Book) GiveUp(batch *names.Batch) {
	batch.GiveUp()
	b.wake()
}

// Publish takes whole signatures. It acknowledges those that it stores once they are synced (rule 30).
func (b *Book) Publish(from ident.Peer, m *wire.Publish) {
	sender, n := from.Coordinator, len(m.Outcomes)
	var checked *check.Checked
	var outcomes *names.Outcomes
	job := func() {
		checked = b.Checker.Check(make([]check.Row, n), func(i int) check.Request {
			o := &m.Outcomes[i]
			r := check.Request{Subject: &o.Subject, Deed: check.Store, MessageHash: &o.MessageHash, Tag: &o.Tag}
			if o.Cancels {
				r.Deed = check.Cancel
			}
			return r
		})
		outcomes = names.NewOutcomes(m.Outcomes, checked.Rows)
	}
	done := func() {
		if b.checking[sender] -= n; b.checking[sender] == 0 {
			delete(b.checking, sender)
		}
		checked.Confirm()
		k := b.keeping(sender, n)
		if m.Proposed {
			b.voteWhole(from, m, outcomes, k)
		} else {
			outcomes.Store(sender, b.seat, k)
		}
		if !m.Proposed || k.Tables != nil {
			b.acknowledge(from, m.Ticket, m.Reply, k)
		}
		b.wake()
	}
	if b.checking[sender] += n; b.Crowded() && b.checking[sender] <= maxChecking {
		b.Host.Work(host.Brief, job, func() { checked.Load(done) })
		return
	}
	job()
	checked.Load(done)
}

func (b *Book) keeping(sender uint16, rows int) *names.Keeping {
	return &names.Keeping{Kept: wire.NewBits(rows), Rest: func(s *names.Stamp, p *names.Published) bool { return b.publish(sender, s, p) }}
}

// acknowledge tells a coordinator which rows of its message the store has, once they are synced.
func (b *Book) acknowledge(to ident.Peer, ticket wire.Ticket, when wire.Reply, k *names.Keeping) {
	reply := &wire.Synced{Ticket: ticket, Rows: k.Kept}
	switch when {
	case wire.AtOnce:
		b.Store.Synced(k.Tables, func() { b.Host.Send(to, reply) })
	case wire.Gathered:
		b.Store.SyncedUnhurried(k.Tables, func() { b.Host.Send(to, reply) })
		b.gather()
	case wire.Piggybacked:
		b.Store.SyncedUnhurried(k.Tables, func() { b.Piggyback(to, reply) })
	case wire.Never:
	}
	b.proceed()
}

// publish reports whether the store has the signature, though perhaps not yet on its disk.
func (b *Book) publish(sender uint16, s *names.Stamp, p *names.Published) (kept bool) {
	e, fate := s.Publish(sender, p)
	switch fate {
	case names.Rival:
		if matches(b.Store.Recent(bare(s, p)), p) {
			return true
		}
		b.weighRival(sender, s, p)
	case names.Suspect:
		b.verifyFirst(sender, e, p.Signature)
	}
	return fate == names.Kept
}
