package lane

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/keys"
	"keelway.example/oncesig/internal/party/journal"
	"keelway.example/oncesig/internal/party/requests"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A spend passes through these stages, each a step:
//
//	Spend    claim the nonces, derive any children, vet and admit each request
//	gather   wait a moment for other coordinators' batches
//	record   the claim is in the journal: send receipts   (in parallel)
//	prepare  group commitments and challenges are known   (in parallel)
//	Receipt  another member granted the same claim        (in parallel)
//	release  compute the shares and send them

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
	receipts  []*wire.Receipt // by member; own is nil
	over      bool

	// The rest is set when the batch arrives, which may be after a receipt.
	batch       *wire.Spend
	coordinator ident.Peer
	block       *Block
	children    []frost.Child // by item, if any has a path
	claim       ident.Digest
	verdicts    []wire.Verdict
	admitted    []admitted
	rival       wire.Ticket // the last batch found to have bid for one of its names
	contested   bool        // another coordinator's batch, under way with it, did
	recorded    bool
	length      uint64       // of the journal, with this claim
	round       *frost.Round // covers admitted, in order,
	first       int          // from this position
}

// admitted is a request that this party's seat admitted.
type admitted struct {
	index int
	bid   requests.Bid
	hash  ident.Digest // of the message
	key   *keys.Share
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
	ls.derive(s)
}

// claim has this party's seat grant the serials of all the members' nonces.
func (ls *Lanes) claim(l *Lane, from ident.Peer, m *wire.Spend) (*spend, wire.Fault) {
	if l == nil {
		return nil, wire.FaultLane
	}
	spans, ok := ls.spans(l, m)
	if !ok {
		return nil, wire.FaultInvalid
	}
	held, own := l.leaseOf(from), spans[l.self]
	if held == nil {
		return nil, wire.FaultNonces
	}
	if !ls.entitled(l, held, m) {
		return nil, wire.FaultInvalid
	}
	i := slices.IndexFunc(held.blocks, func(b *Block) bool { return b.id == own.Block })
	if i < 0 || int(own.Offset+own.Count) > held.blocks[i].size || !l.seat.Grant(spans...) {
		return nil, wire.FaultNonces
	}
	now, block := ls.Host.Now(), held.blocks[i]
	block.left -= len(m.Items)
	ls.count(l, -len(m.Items))
	ls.claimed.Add(now, float64(len(m.Items)))
	a := ls.accountOf(from)
	if a.preparing >= maxPreparing || a.spends >= maxSpends || ls.waiting(unprepared) > maxQueueing ||
		!ls.Warden.Serving(&l.seat.Panel) {
		ls.Totals.Burned += uint64(len(m.Items))
		return nil, wire.FaultBusy
	}
	a.spends++
	block.holds++
	ls.Totals.Spends++
	s := ls.spendOf(l, m.Ticket)
	l.orphans--
	l.usedAt = now
	s.batch, s.coordinator, s.block, s.startedAt = m, from, block, now
	return s, wire.NoFault
}

func unprepared(s *spend) bool { return s.round == nil }

// spans checks the batch's shape and returns each member's serials.
func (ls *Lanes) spans(l *Lane, m *wire.Spend) ([]ident.Span, bool) {
	n := len(m.Items)
	if n == 0 || len(m.Tags) != n || len(m.Commitments) != n*ls.Binding.Width(len(l.signers)) ||
		len(m.Blocks) != len(l.signers) || len(m.LeaseTags) != len(m.Blocks) || uint64(m.Offset)+uint64(n) > ident.MaxBlockSize {
		return nil, false
	}
	spans := make([]ident.Span, len(m.Blocks))
	for i, block := range m.Blocks {
		if block.Party != l.seat.Panel.Seats[i].Party {
			return nil, false
		}
		spans[i] = ident.Span{Block: block, Offset: m.Offset, Count: uint32(n)}
	}
	return spans, true
}

// spendOf finds a spend, or starts one that has no batch yet.
func (ls *Lanes) spendOf(l *Lane, ticket wire.Ticket) *spend {
	s := l.spends[ticket]
	if s == nil {
		s = &spend{lane: l, ticket: ticket, startedAt: ls.Host.Now(), receipts: make([]*wire.Receipt, len(l.signers))}
		l.spends[ticket], ls.flying = s, append(ls.flying, s)
		l.orphans++
	}
	return s
}

// vet judges each request, and hashes every input of every share into the
// claim's digest (rule 8).
func (ls *Lanes) vet(s *spend) vetted {
	m, l := s.batch, s.lane
	n, width := len(m.Items), ls.Binding.Width(len(l.signers))
	entry := &journal.Entry{
		Coordinator: s.coordinator, Lane: l.ID(), Signers: l.parties, Items: make([]journal.Item, n),
		Nonces: ident.Span{Block: s.block.id, Offset: m.Offset, Count: uint32(n)},
	}
	s.verdicts, s.admitted = make([]wire.Verdict, n), make([]admitted, 0, n)
	reqs := slices.Grow(ls.gathering.reqs, n)
	for i := range m.Items {
		ls.digester.Add((*[sha256.Size]byte)(&entry.Items[i].MessageHash), m.Items[i].Message)
	}
	ls.digester.Flush()
	prints := ls.Book.Prints(ls.Warden, n, func(i int) (*wire.Subject, *ident.Digest) { return &m.Items[i].Subject, &entry.Items[i].MessageHash })
	text, novel := ls.claimHeader(s), 0
	for i := range m.Items {
		it := &m.Items[i]
		hash, digest, commitments := entry.Items[i].MessageHash, prints[i].Digest, m.Commitments[i*width:(i+1)*width]
		signer := s.signer(i)
		key, verdict, ok := ls.Warden.Vet(&it.Subject, ident.Key(signer.Key), digest, m.Tags[i])
		text = appendItem(text, it, digest, key, commitments)
		if ok {
			bid := requests.Bid{
				Sender: s.coordinator.Coordinator, Stamp: it.Stamp, Name: prints[i].Name(), Digest: digest,
				Ballot: it.Turn.Ballot(s.coordinator.Incarnation), Attempt: it.Attempt,
			}
			var admission requests.Admission
			if admission, verdict, ok = ls.Book.Admit(&bid, l.seat); ok {
				if earlier := admission.Follow(s.ticket); admission.First {
					novel++
				} else {
					ls.contest(s, earlier)
				}
				s.admitted = append(s.admitted, admitted{index: i, bid: bid, hash: hash, key: key})
				reqs = append(reqs, frost.Request{Key: signer.Key, Tweak: signer.Tweak, Message: it.Message, MessageHash: hash, Commitments: commitments})
			}
		}
		s.verdicts[i] = verdict
		entry.Items[i] = journal.Item{Subject: it.Subject, MessageHash: hash, Admitted: ok}
	}
	l.leaseOf(s.coordinator).earn(novel, l.BlockSize())
	s.claim, ls.scratch = sha256.Sum256(text), text
	entry.Claim = s.claim
	ls.gathering.reqs = reqs
	return vetted{s, entry, len(s.admitted)}
}

func (held *lease) earn(pairs, blockSize int) {
	held.earned = min(held.earned+pairs, maxLeaseBlocks*blockSize)
}

// claimHeader covers the binding, the signers (through the lane's ID), the
// ballots' owner and the serials.
func (ls *Lanes) claimHeader(s *spend) []byte {
	text := append(append(ls.scratch[:0], "oncesig spend v1"...), ls.Cluster.ID[:]...)
	text = append(append(text, byte(ls.Binding)), s.batch.Lane[:]...)
	text = append(text, s.coordinator.Incarnation[:]...)
	for _, block := range s.batch.Blocks {
		text = block.Append(text)
	}
	return binary.BigEndian.AppendUint32(text, s.batch.Offset)
}

// appendItem covers one request. Its digest covers the ID, key, path and message.
func appendItem(text []byte, it *wire.Item, digest ident.Digest, key *keys.Share, commitments []frost.Commitment) []byte {
	var public ident.Digest
	if key != nil {
		public = key.Public
	}
	text = append(append(append(text, digest[:]...), public[:]...), it.Client[:]...)
	text = binary.BigEndian.AppendUint32(text, it.Turn.Round)
	text = binary.BigEndian.AppendUint64(text, it.Turn.Serial)
	text = binary.BigEndian.AppendUint32(text, it.Attempt)
	for i := range commitments {
		text = append(append(text, commitments[i].D[:]...), commitments[i].E[:]...)
	}
	return text
}

// record sends this party's receipts, now that the claim is durable (rule 10).
func (ls *Lanes) record(s *spend, length uint64, err error) {
	now := ls.Host.Now()
	ls.diskDelay.Toward(now, float64(now-s.startedAt))
	if err != nil {
		ls.abort(s, wire.FaultJournal)
	}
	if s.over {
		return
	}
	s.recorded, s.length = true, length
	receipt := s.receipt()
	panel := &s.lane.seat.Panel
	for i := range panel.Seats {
		if i != s.lane.self {
			ls.Run.Issue(ls.Self, panel.Peer(i), receipt)
			ls.Host.Send(panel.Peer(i), receipt)
		}
	}
	ls.release(s)
}

func (s *spend) receipt() *wire.Receipt {
	granted := wire.NewBits(len(s.verdicts))
	for i := range s.admitted {
		granted.Set(s.admitted[i].index)
	}
	return &wire.Receipt{Ticket: s.ticket, Kind: wire.ClaimSpend, Panel: s.lane.ID(), Claim: s.claim, Granted: granted, JournalLength: s.length}
}

// Receipt takes another member's receipt, which the caller has authenticated.
func (ls *Lanes) Receipt(from ident.Peer, m *wire.Receipt) {
	l := ls.byID[m.Panel]
	if l == nil {
		return
	}
	i := l.seat.Panel.Index(from)
	if i < 0 || i == l.self || l.spends[m.Ticket] == nil && l.orphans >= maxOrphans {
		return
	}
	s := ls.spendOf(l, m.Ticket)
	if s.receipts[i] == nil {
		s.receipts[i] = m
		ls.release(s)
	}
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
	s.batch, s.children, s.admitted, s.round = nil, nil, nil, nil
}
