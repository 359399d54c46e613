package requests

import (
	"crypto/sha256"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/party/check"
	"keelway.example/oncesig/internal/party/names"
	"keelway.example/oncesig/internal/protocol/wire"
)

// A signature is given once two signers have synced it, and its coordinator tells the other seats a little later. If that
// dies meanwhile, perhaps with most of the signers, the rest tell them in its place (rule 30).
const (
	// newsWithin is how long after a signature was chosen a coordinator that still runs has told everyone.
	newsWithin = 400 * time.Millisecond
	// The members of a lane take turns, so that a seat mostly has the result when the next one tells it, and verifies it once.
	spreadFrom, spreadTurn = 600 * time.Millisecond, 150 * time.Millisecond
	// spreadPerTick is some 5,000 signatures a second, by weight.
	spreadPerTick = 256
	// maxUntold bounds the bytes of one coordinator's batches that wait for either. The oldest are dropped.
	maxUntold = 16 << 20
	// maxSpreadToVerify bounds the weight of one party's signatures that wait for a core.
	maxSpreadToVerify = 4096
)

// spreading is the signatures that only their signers may have.
type spreading struct {
	list      []*untold // oldest first
	bytes     map[uint16]int64
	verifying [ident.MaxParties + 1]int
}

type untold struct {
	batch    *names.Batch // nil once it is dropped
	proposal *names.Proposal
	rows     wire.Bits // that have yet to be sent
	at       time.Duration
}

// weight is one, and one more for each KiB of the message (rule 33).
func weight(c *wire.Chosen) int { return 1 + len(c.Message)>>10 }

// awaitNews keeps the chosen rows of a proposal until their coordinator has had time to tell the other seats.
func (b *Book) awaitNews(batch *names.Batch, p *names.Proposal, chosen wire.Bits) {
	s, sender := &b.spreading, batch.Sender().Coordinator
	s.list = append(s.list, &untold{batch, p, chosen, b.Host.Now()})
	s.bytes[sender] += batch.Weight()
	for i := 0; s.bytes[sender] > maxUntold; i++ {
		if u := s.list[i]; u.batch != nil && u.batch.Sender().Coordinator == sender {
			s.drop(u)
		}
	}
}

func (s *spreading) drop(u *untold) {
	s.bytes[u.batch.Sender().Coordinator] -= u.batch.Weight()
	*u = untold{}
}

// spread sends the news of coordinators that have gone.
func (b *Book) spread() {
	s, room := &b.spreading, spreadPerTick
	for _, u := range s.list {
		switch {
		case u.batch == nil:
		case b.HeardAt(u.batch.Sender()) > u.at+newsWithin:
			s.drop(u)
		case room > 0 && !b.Alive(u.batch.Sender()) && b.Host.Now() > u.at+spreadFrom+b.turnIn(u.batch.Lane):
			if room -= b.sendUntold(u, room); u.rows.Len() == 0 {
				s.drop(u)
			}
		}
	}
	s.list = slices.DeleteFunc(s.list, func(u *untold) bool { return u.batch == nil })
}

func (b *Book) turnIn(lane *ident.Panel) time.Duration {
	return spreadTurn * time.Duration(slices.IndexFunc(lane.Seats, func(s ident.Seat) bool { return s.Party == b.Self }))
}

// sendUntold sends some rows to the seats that did not sign them, and returns their weight.
func (b *Book) sendUntold(u *untold, most int) (sent int) {
	var peers [ident.MaxParties + 1]ident.Peer
	var lists [ident.MaxParties + 1][]wire.Chosen
	for row := 0; row < len(u.proposal.Sums) && sent < most; row++ {
		if !u.rows.Has(row) {
			continue
		}
		u.rows.Clear(row)
		chosen, stamp := u.batch.Chosen(u.proposal, row)
		sent += weight(&chosen)
		for _, peer := range b.others(stamp) {
			if u.batch.Lane.Index(peer) < 0 {
				peers[peer.Party], lists[peer.Party] = peer, append(lists[peer.Party], chosen)
			}
		}
	}
	for party, all := range lists {
		for list := range slices.Chunk(all, wire.MaxQuestions) {
			b.Host.Send(peers[party], &wire.Spread{List: list})
		}
	}
	return sent
}

// Spread takes the signatures that another seat sends in their coordinator's place, if they are valid and their clients asked for them.
func (b *Book) Spread(from ident.Peer, m *wire.Spread) {
	n := 0 // of all, since any that is kept keeps the message in memory
	for i := range m.List {
		n += weight(&m.List[i])
	}
	list := slices.DeleteFunc(m.List, func(c wire.Chosen) bool {
		s := b.seat(c.Stamp)
		return s == nil || s.Panel.Index(from) < 0 || s.Settled(b.Checker.Name(c.Name))
	})
	verifying := &b.spreading.verifying[from.Party]
	if len(list) == 0 || *verifying >= maxSpreadToVerify {
		return
	}
	*verifying += n
	var checked *check.Checked
	var outcomes *names.Outcomes
	b.Host.Work(host.Background, func() {
		list = slices.DeleteFunc(list, func(c wire.Chosen) bool { return !b.Binding.Verify(c.Key, c.Path, c.Message, c.Signature) })
		valid := make([]wire.Outcome, len(list))
		for i, c := range list {
			valid[i] = wire.Outcome{Subject: c.Subject, MessageHash: sha256.Sum256(c.Message), Signature: c.Signature}
		}
		checked = b.Checker.Check(make([]check.Row, len(list)), func(i int) check.Request {
			return check.Request{Subject: &valid[i].Subject, Deed: check.Store, MessageHash: &valid[i].MessageHash, Stub: list[i].Stubs.Of(b.Self)}
		})
		outcomes = names.NewOutcomes(valid, checked.Rows)
	}, func() {
		checked.Load(func() {
			*verifying -= n
			checked.Confirm()
			outcomes.Store(from.Coordinator, b.seat, b.keeping(from.Coordinator, len(list)))
			b.wake()
		})
	})
}
