package lane

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/host/prefetch"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// A spend passes through these stages:
//
//	Spend    claim the nonces
//	examine  hash the requests, and derive any children
//	vet      check and admit each request
//	gather   wait a moment for other coordinators' batches
//	record   append the claim to the journal, and send receipts   (in parallel)
//	prepare  group commitments and challenges are known           (in parallel)
//	Receipt  another member granted the same claim                (in parallel)
//	release  compute the shares and send them
//
// Package safety decides whether a nonce may be used. This one decides when.

// Bounds on spends under way (rule 15).
const (
	spendLife    = time.Second
	maxQueueing  = 300 * time.Millisecond // for a core; past it, new batches are refused
	maxPreparing = 8192                   // requests of one coordinator
	maxSpends    = 1024                   // batches of one coordinator
	maxOrphans   = 1024                   // in one lane
)

type spend struct {
	lane      *Lane
	ticket    wire.Ticket
	startedAt time.Duration
	receipts  [ident.MaxParties]*safety.Receipt // by member; own is nil
	lengths   [ident.MaxParties]uint64          // of each member's journal, once it has synced the claim
	over      bool

	// The rest is set when the batch arrives, which may be after a receipt.
	batch       *wire.Spend
	coordinator ident.Peer
	block       *Block
	claim       *safety.Spend
	keys        []*keys.Share // by item
	items       []journal.Item
	prints      []requests.Print
	verdicts    []wire.Verdict
	admitted    []admitted
	rival       wire.Ticket // the last batch found to have bid for one of its names
	contested   bool        // another coordinator's batch, under way with it, did
	recordedAt  time.Duration
	receipted   bool // this party has sent its receipts, synced or not
	prepared    bool
	signing     bool
}

// admitted is a request that this party's seat admitted.
type admitted struct {
	index int
	bid   requests.Bid
}

// Spend takes a coordinator's batch.
func (ls *Lanes) Spend(from ident.Peer, m *wire.Spend) {
	l := ls.byID[m.Lane]
	if l != nil && l.spends[m.Ticket] != nil && l.spends[m.Ticket].batch != nil {
		return // a refusal of this copy would pass for one of the batch under way
	}
	s, fault := ls.claim(l, from, m)
	if fault != wire.NoFault {
		ls.Host.Send(from, &wire.Shares{Ticket: m.Ticket, Fault: fault})
		return
	}
	ls.examine(s)
}

// compute runs a job and then done: at once, or with offload on another core.
func (ls *Lanes) compute(offload bool, job, done func()) {
	if offload {
		ls.Host.Work(host.Sign, job, done)
		return
	}
	job()
	done()
}

// crowded reports whether steps, which take turns, should leave what they can to jobs.
func (ls *Lanes) crowded() bool { return ls.Rate() >= ls.OffloadRate }

// examine does all the work on a batch that needs nothing of the party's state.
func (ls *Lanes) examine(s *spend) {
	m, claim, shares, a := s.batch, s.claim, s.keys, ls.accountOf(s.coordinator)
	entry := &journal.Entry{
		Coordinator: s.coordinator, Lane: s.lane.ID(), Signers: s.lane.parties, Blocks: m.Blocks,
		Nonces: ident.Span{Block: m.Blocks[s.lane.self], Offset: m.Offset, Count: uint32(len(m.Items))},
	}
	var prints []requests.Print
	var err error
	a.preparing += len(m.Items)
	ls.compute(ls.crowded() || slices.ContainsFunc(m.Items, func(it wire.Item) bool { return it.Path != "" }), func() {
		expectShares(shares)
		err = claim.Examine()
		entry.Claim, entry.Items, prints = claim.Digest(), make([]journal.Item, len(m.Items)), make([]requests.Print, len(m.Items))
		for i := range m.Items {
			entry.Items[i].Subject, entry.Items[i].MessageHash = m.Items[i].Subject, claim.MessageHash(i)
		}
		ls.Book.Print(ls.Authorizer, prints, func(i int) (*wire.Subject, ident.Digest) { return &m.Items[i].Subject, claim.MessageHash(i) })
	}, func() {
		if a.preparing -= len(m.Items); err != nil {
			ls.abort(s, wire.FaultInvalid)
		}
		if !s.over {
			ls.gather(ls.vet(s, entry, prints))
		}
	})
}

// claim has this party's seat grant the serials of all the members' nonces.
func (ls *Lanes) claim(l *Lane, from ident.Peer, m *wire.Spend) (*spend, wire.Fault) {
	if l == nil {
		return nil, wire.FaultLane
	}
	if ls.Incarnation.Spans(l.seat, m) == nil || len(m.Tags) != len(m.Items) || len(m.LeaseTags) != len(m.Blocks) {
		return nil, wire.FaultInvalid
	}
	held := l.leaseOf(from)
	if held == nil {
		return nil, wire.FaultNonces
	}
	if !ls.tagsHold(l, held, m) {
		return nil, wire.FaultInvalid
	}
	i := slices.IndexFunc(held.blocks, func(b *Block) bool { return b.nonces.ID() == m.Blocks[l.self] })
	if i < 0 {
		return nil, wire.FaultNonces
	}
	block, a := held.blocks[i], ls.accountOf(from)
	if fault := ls.hindrance(l, a); fault != wire.NoFault {
		if !ls.Incarnation.Burn(l.seat, block.nonces, m) {
			return nil, wire.FaultNonces
		}
		ls.deduct(l, block, len(m.Items))
		ls.Totals.Burned += uint64(len(m.Items))
		return nil, fault
	}
	shares := make([]*keys.Share, len(m.Items))
	claim := ls.Incarnation.Claim(l.seat, block.nonces, from, m, func(i int) (key safety.Key) {
		if shares[i] = ls.Authorizer.Share(m.Items[i].Key); shares[i] != nil {
			key = safety.Key{Secret: &shares[i].Secret, Point: &shares[i].Point, Public: &shares[i].Public}
		}
		return key
	})
	if claim == nil {
		return nil, wire.FaultNonces
	}
	ls.deduct(l, block, len(m.Items))
	a.spends++
	block.holds++
	ls.Totals.Spends++
	s := ls.spendOf(l, m.Ticket)
	l.orphans--
	l.usedAt = ls.Host.Now()
	l.claimed.Add(l.usedAt, float64(len(m.Items)))
	s.batch, s.coordinator, s.block, s.claim, s.keys, s.startedAt = m, from, block, claim, shares, l.usedAt
	return s, wire.NoFault
}

// hindrance says why this party can take no batch of a coordinator's now, if it cannot.
func (ls *Lanes) hindrance(l *Lane, a *account) wire.Fault {
	switch {
	case ls.Journal.Err() != nil || ls.Journal.Full():
		return wire.FaultJournal
	case a.preparing >= maxPreparing || a.spends >= maxSpends || ls.waiting(unprepared) > maxQueueing || !ls.Authorizer.Serving(&l.panel):
		return wire.FaultBusy
	}
	return wire.NoFault
}

func (ls *Lanes) deduct(l *Lane, b *Block, pairs int) {
	b.left -= pairs
	ls.count(l, -pairs)
	ls.claimed.Add(ls.Host.Now(), float64(pairs))
}

func unprepared(s *spend) bool { return !s.prepared }

// spendOf finds a spend, or starts one that has no batch yet.
func (ls *Lanes) spendOf(l *Lane, ticket wire.Ticket) *spend {
	s := l.spends[ticket]
	if s == nil {
		s = &spend{lane: l, ticket: ticket, startedAt: ls.Host.Now()}
		l.spends[ticket], ls.flying = s, append(ls.flying, s)
		l.orphans++
	}
	return s
}

// vet judges each request, and has the stamp's seat admit it.
func (ls *Lanes) vet(s *spend, entry *journal.Entry, prints []requests.Print) vetted {
	m, l, n := s.batch, s.lane, len(s.batch.Items)
	ls.Book.Expect(prints, func(i int) ident.PanelID { return m.Items[i].Stamp })
	expectShares(s.keys)
	s.items, s.prints = entry.Items, prints
	s.verdicts, s.admitted = make([]wire.Verdict, n), make([]admitted, 0, n)
	items, novel := make([]int, 0, n), 0
	for i := range m.Items {
		it := &m.Items[i]
		verdict, ok := ls.Authorizer.Vet(&it.Subject, s.keys[i], ident.Key(s.claim.Signer(i).Key), prints[i].Digest, m.Tags[i])
		if ok {
			bid := requests.Bid{
				Sender: s.coordinator.Coordinator, Stamp: it.Stamp, Name: prints[i].Name(), Digest: prints[i].Digest,
				Ballot: it.Turn.Ballot(s.coordinator.Incarnation), Attempt: it.Attempt,
			}
			var admission requests.Admission
			if admission, verdict, ok = ls.Book.Admit(&bid, l.seat); ok {
				if earlier := admission.Follow(s.ticket); admission.First {
					novel++
				} else {
					ls.contest(s, earlier)
				}
				s.admitted, items = append(s.admitted, admitted{index: i, bid: bid}), append(items, i)
			}
		}
		s.verdicts[i], entry.Items[i].Admitted = verdict, ok
	}
	s.claim.Admit(items) // if it refuses, so does Prepare
	l.leaseOf(s.coordinator).earn(novel, l.BlockSize())
	return vetted{s, s.claim, entry, len(items)}
}

// expectShares fetches key shares into the cache again, since each stage may run on another core.
func expectShares(shares []*keys.Share) {
	var soon prefetch.List
	for _, share := range shares {
		if share != nil {
			prefetch.Whole(&soon, share)
		}
	}
	soon.Fetch()
}

func (held *lease) earn(pairs, blockSize int) {
	held.earned = min(held.earned+pairs, maxLeaseBlocks*blockSize)
}

// abort ends a spend with no share. Its nonces stay claimed, and so are burned.
func (ls *Lanes) abort(s *spend, fault wire.Fault) {
	if !s.over && s.batch != nil {
		ls.Host.Send(s.coordinator, &wire.Shares{Ticket: s.ticket, Fault: fault, Verdicts: s.verdicts})
	}
	ls.finish(s, 0)
}

func (ls *Lanes) finish(s *spend, shares int) {
	if s.over {
		return
	}
	s.over = true
	delete(s.lane.spends, s.ticket)
	if s.batch == nil {
		s.lane.orphans--
		return
	}
	ls.Totals.Shares += uint64(shares)
	ls.Totals.Burned += uint64(len(s.verdicts) - shares)
	ls.accountOf(s.coordinator).spends--
	s.block.holds--
	s.block.tidy()
	s.lane.awaitStragglers(s)
	s.batch, s.claim, s.keys, s.admitted, s.items, s.prints = nil, nil, nil, nil, nil, nil
}
