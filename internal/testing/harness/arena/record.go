package arena

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/capture"
	"keelway.example/oncesig/internal/testing/harness/watch"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Counts is what a record holds besides shares.
type Counts struct {
	// Signatures and Invalid count what clients were returned.
	Signatures, Invalid int
	// Unapproved counts shares that were released for something no client asked
	// for, and Denied the requests that parties turned down as unapproved.
	Unapproved, Denied int
	// DrawsRefused counts the witnesses' answers that refused a draw of the victim.
	DrawsRefused int
	// Contested counts the batches that a memory clone was willing to sign with
	// nonces that another batch named too, and SpendsRefused those among them
	// that a sound witness refused.
	Contested, SpendsRefused int
	// Accused is the dealers whose dealings a sound party has refused.
	Accused ident.PartySet
}

// Record sees every message as it is sent. It is safe for concurrent use.
type Record struct {
	watch *watch.Watch

	mu       sync.Mutex
	counts   Counts
	garbled  error
	liars    ident.PartySet
	cloned   ident.PartySet // their host reports their traffic, copy by copy
	approved map[approval]bool
	spends   map[spendKey][]*wire.Spend
	contests map[wire.Ticket]*contest
	surveys  [ident.MaxParties + 1]*wire.Survey
	overhear func(issuer, recipient ident.Peer, m *wire.Receipt)
}

type approval struct {
	name    string
	key     ident.Key
	message string
}

type spendKey struct {
	party  capture.Process
	ticket wire.Ticket
}

// contest is the fate of one batch.
type contest struct {
	nonces           ident.Span // of a memory clone that it was sent to
	willing, refused bool
}

func newRecord(m *manifest.Manifest) *Record {
	return &Record{
		watch: watch.New(m, nil), approved: map[approval]bool{},
		spends: map[spendKey][]*wire.Spend{}, contests: map[wire.Ticket]*contest{},
	}
}

func (r *Record) edit(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(r)
}

// Sent implements links.Observer.
func (r *Record) Sent(from, to ident.Peer, message []byte) {
	m, err := wire.Decode(slices.Clone(message))
	r.mu.Lock()
	cloned, overhear := r.cloned.Has(from.Party) || r.cloned.Has(to.Party), r.overhear
	if err != nil {
		r.garbled = fmt.Errorf("a message from %v: %w", from, err)
	}
	r.mu.Unlock()
	if receipt, ok := m.(*wire.Receipt); ok && overhear != nil {
		overhear(from, to, receipt)
	}
	if err == nil && !cloned {
		r.see(capture.Process{Peer: from}, capture.Process{Peer: to}, m)
	}
}

// Delivered implements links.Observer.
func (*Record) Delivered(_, _ ident.Peer, _ []byte) {}

func (r *Record) see(from, to capture.Process, message wire.Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.liars.Has(from.Party) {
		return
	}
	r.watch.Capture.Observe(from, to, message)
	switch m := message.(type) {
	case *wire.Survey:
		r.surveys[from.Party] = m
	case *wire.Spend:
		key := spendKey{to, m.Ticket}
		r.spends[key] = append(r.spends[key], m)
		if i := slices.IndexFunc(m.Blocks, func(b ident.Block) bool { return b.Party == to.Party }); i >= 0 && r.cloned.Has(to.Party) {
			r.contest(m.Ticket).nonces = ident.Span{Block: m.Blocks[i], Offset: m.Offset}
		}
	case *wire.Receipt:
		if m.Kind == wire.ClaimSpend && r.cloned.Has(from.Party) {
			r.contest(m.Ticket).willing = true
		}
		if m.Kind == wire.ClaimDraw && !m.Granted.Has(0) && to.Party == Victim {
			r.counts.DrawsRefused++
		}
	case *wire.Shares:
		if m.Fault == wire.FaultNonces && !r.cloned.Has(from.Party) {
			r.contest(m.Ticket).refused = true
		}
		r.checkApproval(r.spends[spendKey{from, m.Ticket}], m.Verdicts)
	case *wire.RunReply:
		var dealer ident.Party
		if _, rest, ok := strings.Cut(m.Detail, "dealing of party "); ok {
			_, _ = fmt.Sscanf(rest, "%d", &dealer) // party 0 is no liar either
			r.counts.Accused = r.counts.Accused.With(dealer)
		}
	}
}

func (r *Record) contest(ticket wire.Ticket) *contest {
	if r.contests[ticket] == nil {
		r.contests[ticket] = &contest{}
	}
	return r.contests[ticket]
}

// checkApproval takes all the batches that a party was sent under one ticket.
func (r *Record) checkApproval(spends []*wire.Spend, verdicts []wire.Verdict) {
	for i, verdict := range verdicts {
		approved := func(m *wire.Spend) bool {
			return i < len(m.Items) && r.approved[approval{m.Items[i].Name, m.Items[i].Key, string(m.Items[i].Message)}]
		}
		if verdict == wire.Denied {
			r.counts.Denied++
		}
		if verdict == wire.Released && !slices.ContainsFunc(spends, approved) {
			r.counts.Unapproved++
		}
	}
}

// Counts is the count so far.
func (r *Record) Counts() Counts {
	r.mu.Lock()
	defer r.mu.Unlock()
	counts, named := r.counts, map[ident.Span]int{}
	for _, c := range r.contests {
		named[c.nonces]++
	}
	for _, c := range r.contests {
		if c.willing && named[c.nonces] > 1 {
			if counts.Contested++; c.refused {
				counts.SpendsRefused++
			}
		}
	}
	return counts
}

// Judge runs the reuse check and the solver, once every process has ended.
func (r *Record) Judge() (*capture.Verdict, error) {
	verdict, err := capture.Judge(r.watch.Public, r.watch.Capture)
	return verdict, errors.Join(err, r.garbled)
}
