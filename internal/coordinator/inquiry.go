package coordinator

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/ballot"
	"keelway.example/oncesig/internal/coordinator/timing"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// inquiry is one question about one request, put to some parties.
type inquiry struct {
	request  *request
	purpose  wire.Purpose
	turn     wire.Turn
	disputes bool
	waiting  ident.PartySet
	answered ident.PartySet
	findings ballot.Findings
	until    time.Duration
	checking bool // a signature is being verified
	over     bool
	// judge is called after each finding, and with last set when no more will
	// come. It reports whether it has moved the request on.
	judge func(q *inquiry, last bool) bool
}

// sentInquiry is the questions of one message.
type sentInquiry struct {
	peer      ident.Peer
	inquiries []*inquiry
}

type sentAt struct {
	ticket wire.Ticket
	at     time.Duration
}

type inquiries struct {
	outgoing []*sentInquiry // one for each peer
	sent     map[wire.Ticket]*sentInquiry
	tickets  []sentAt // oldest first
	list     []*inquiry
	open     int
}

func (is *inquiries) unsent() bool { return len(is.outgoing) > 0 }

// ask starts an inquiry. Questions to one party travel together.
func (c *Coordinator) ask(r *request, purpose wire.Purpose, peers []ident.Peer, judge func(*inquiry, bool) bool) {
	is, now := &c.inquiries, c.host.Now()
	q := &inquiry{request: r, purpose: purpose, turn: r.ballot.Turn, disputes: r.disputes && purpose == wire.Takeover, until: now, judge: judge}
	for _, peer := range peers {
		link := c.links.Find(peer)
		if !link.Alive(now) {
			continue
		}
		q.waiting, q.until = q.waiting.With(peer.Party), max(q.until, now+min(link.RoundTrip, timing.LongestTrip)+timing.Straggler)
		i := slices.IndexFunc(is.outgoing, func(s *sentInquiry) bool { return s.peer == peer })
		if i < 0 {
			i, is.outgoing = len(is.outgoing), append(is.outgoing, &sentInquiry{peer: peer})
		}
		is.outgoing[i].inquiries = append(is.outgoing[i].inquiries, q)
	}
	is.list = append(is.list, q)
	is.open++
}

// everyone is one live incarnation of each party.
func (c *Coordinator) everyone() []ident.Peer {
	return slices.AppendSeq(make([]ident.Peer, 0, c.cluster.Parties), c.links.Live(c.cluster.Everyone()))
}

func (c *Coordinator) sendInquiries() {
	is := &c.inquiries
	for _, out := range is.outgoing {
		for group := range slices.Chunk(out.inquiries, wire.MaxQuestions) {
			m := &wire.Inquiry{Ticket: host.NewTicket(c.host), Questions: make([]wire.Question, len(group))}
			for i, q := range group {
				call := q.request.call
				m.Questions[i] = wire.Question{
					Subject: q.request.subject(), Purpose: q.purpose, MessageHash: call.MessageHash,
					Turn: q.turn, Tag: call.Tags[out.peer.Party-1],
				}
				if q.disputes {
					m.Questions[i].Disputes, m.Questions[i].Message = true, call.Message
				}
			}
			is.sent[m.Ticket] = &sentInquiry{peer: out.peer, inquiries: group}
			is.tickets = append(is.tickets, sentAt{m.Ticket, c.host.Now()})
			c.host.Send(out.peer, m)
		}
	}
	is.outgoing = nil
}

func (c *Coordinator) takeFindings(from ident.Peer, m *wire.Findings) {
	sent := c.inquiries.sent[m.Ticket]
	if sent == nil || sent.peer != from {
		return
	}
	if len(m.Findings) == 0 {
		for _, q := range sent.inquiries {
			q.waiting = q.waiting.Without(from.Party)
			c.consider(q)
		}
	}
	for i := range m.Findings {
		f := &m.Findings[i]
		if int(f.Index) >= len(sent.inquiries) || f.Verdict == wire.Unread || !sent.inquiries[f.Index].waiting.Has(from.Party) {
			continue
		}
		q := sent.inquiries[f.Index]
		q.findings[from.Party], q.answered, q.waiting = f, q.answered.With(from.Party), q.waiting.Without(from.Party)
		q.request.object(from.Party, f.Verdict)
		if f.Verdict == wire.Closed && q.request.stamp != nil {
			c.noteClosed(q.request.stamp, from)
		}
		c.consider(q)
	}
}

func (c *Coordinator) consider(q *inquiry) {
	if q.over || q.checking {
		return
	}
	last := q.waiting == 0 || c.host.Now() >= q.until
	if q.request.answered || q.judge(q, last) {
		q.over = true
		c.inquiries.open--
	}
}

func (c *Coordinator) expireInquiries(now time.Duration) {
	is := &c.inquiries
	list := is.list
	is.list = nil
	for _, q := range list {
		if now >= q.until {
			c.consider(q)
		}
		if !q.over {
			is.list = append(is.list, q)
		}
	}
	for len(is.tickets) > 0 && now-is.tickets[0].at > timing.ContestedDeadline {
		delete(is.sent, is.tickets[0].ticket)
		is.tickets = is.tickets[1:]
	}
}

// with is the parties whose finding has the verdict.
func (q *inquiry) with(verdict wire.Verdict) ident.PartySet { return q.findings.With(verdict) }
