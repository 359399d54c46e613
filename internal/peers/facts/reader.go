package facts

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
)

const (
	pause = 100 * time.Millisecond // after a call that was refused, or that found nothing new
	// A peer has firstWait to answer, and twice as long after each time that it has not.
	firstWait, longestWait = time.Second, time.Minute

	// All of a reader's links share one pace, since they may share one thin line with signing.
	byteTime  = time.Second / (64 << 10)
	burst     = 8 << 10 * byteTime
	callBytes = 400 // of a call and its reply, without records
)

// Reader follows its peers' logs of freezes. It reads the names of their records first, and asks one peer at a
// time for those that it lacks, so a record crosses one link however many peers have it. Its methods are steps.
type Reader struct {
	Host host.Host
	// Has reports whether the record with that name would add nothing.
	Has func(name string) bool
	// Take passes done nil, in a step, once it has all that some records say.
	Take func(records [][]byte, done func(error))
	// Hurried is for a reader that somebody waits for. Only the records that are on their way then count against its pace.
	Hurried bool
	// MayCopy, if set, reports whether it may ask for records yet.
	MayCopy func() bool
	// Passed, if set, hears of each place up to which it has all of a log.
	Passed func(peer ident.Peer, place ident.Edition)

	links     []*link // in the order of their turns
	paidUntil time.Duration
}

// link has at most one call under way.
type link struct {
	ident.Peer
	head  ident.Edition
	level bool // its whole log has been had

	cursor, pageEnd ident.Edition
	wanted          [][]byte // the names between those that are yet to be copied
	last            bool     // the log ended with that page

	call        *wire.FreezeCall
	taking      bool
	wait, askAt time.Duration
}

// Listed takes the end of a peer's log. If that peer is new, the log is read from a place onwards.
func (r *Reader) Listed(peer ident.Peer, head, from ident.Edition) {
	l := r.find(peer)
	if l == nil {
		l = &link{Peer: peer, cursor: from, pageEnd: from}
		r.links = append(r.links, l)
	}
	l.head = head
	l.level = l.level || !l.behind()
	r.Advance()
}

func (l *link) behind() bool { return l.head.Version != 0 && l.head != l.cursor }

// Level reports whether the reader has had all of a peer's log, as it was at some time since their link came up.
func (r *Reader) Level(peer ident.Peer) bool {
	l := r.find(peer)
	return l != nil && l.level
}

// Restart reads every log from its start again.
func (r *Reader) Restart() {
	for i, l := range r.links { // anew, so that nothing that is under way moves a cursor
		r.links[i] = &link{Peer: l.Peer, head: l.head, level: l.head.Version == 0}
	}
}

// LinkDown forgets a peer.
func (r *Reader) LinkDown(peer ident.Peer) {
	r.links = slices.DeleteFunc(r.links, func(l *link) bool { return l.Peer == peer })
}

func (r *Reader) find(peer ident.Peer) *link {
	if i := slices.IndexFunc(r.links, func(l *link) bool { return l.Peer == peer }); i >= 0 {
		return r.links[i]
	}
	return nil
}

// Advance makes the calls that the pace allows. It should be called a few times a second, or more. A link that has called goes last.
func (r *Reader) Advance() {
	now := r.Host.Now()
	for i := 0; i < len(r.links); {
		l := r.links[i]
		if l.taking || now < l.askAt || !r.prepare(l) || r.cost(l.call) > 0 && r.paidUntil > now+burst {
			i++
			continue
		}
		r.links = append(slices.Delete(r.links, i, i+1), l)
		r.charge(r.cost(l.call))
		l.wait = min(max(2*l.wait, firstWait), longestWait)
		l.askAt = now + l.wait
		r.Host.Send(l.Peer, l.call)
	}
}

func (r *Reader) charge(bytes int) {
	r.paidUntil = max(r.paidUntil, r.Host.Now()) + time.Duration(bytes)*byteTime
}

// cost includes the reply until that comes, or every peer would be asked for the same records at once.
func (r *Reader) cost(call *wire.FreezeCall) (bytes int) {
	if call.Step == wire.FreezeCopy {
		bytes = wire.FewRecordsBytes
	}
	return bytes + r.price(nil)
}

// price is for a call and the records that it gave. It is at most an honest reply's, so that a liar cannot use up the others' turns.
func (r *Reader) price(records [][]byte) (bytes int) {
	if r.Hurried {
		return 0
	}
	for _, record := range records {
		bytes += len(record)
	}
	return callBytes + min(bytes, wire.FewRecordsBytes+freeze.MaxBytes)
}

// prepare reports whether a link has a call to make. An unanswered one keeps its ticket, so that a late answer counts.
func (r *Reader) prepare(l *link) bool {
	if l.wait > 0 {
		return true
	}
	switch r.sift(l); {
	case len(l.wanted) > 0 && (r.MayCopy == nil || r.MayCopy()):
		l.call = &wire.FreezeCall{Step: wire.FreezeCopy, After: l.cursor, Records: slices.Clone(l.wanted[:min(len(l.wanted), wire.MaxFreezeRecords)])}
	case len(l.wanted) == 0 && l.behind():
		l.call = &wire.FreezeCall{Step: wire.FreezeNames, After: l.cursor, Waiting: r.Hurried && !l.level}
	default:
		return false
	}
	l.call.Ticket = host.NewTicket(r.Host)
	return true
}

// sift passes over the first names whose records have come, and ends the page after the last.
func (r *Reader) sift(l *link) {
	for len(l.wanted) > 0 && r.Has(string(l.wanted[0])) {
		l.wanted = l.wanted[1:]
	}
	if len(l.wanted) > 0 {
		return
	}
	l.level = l.level || l.last
	if l.cursor != l.pageEnd {
		if l.cursor = l.pageEnd; r.Passed != nil {
			r.Passed(l.Peer, l.cursor)
		}
	}
}

// Receive reports whether a reply was to one of its calls.
func (r *Reader) Receive(from ident.Peer, m *wire.FreezeReply) bool {
	l := r.find(from)
	if l == nil || l.wait == 0 || l.call.Ticket != m.Ticket {
		return false
	}
	l.wait, l.askAt = 0, 0
	r.charge(r.price(m.Records) - r.cost(l.call))
	switch {
	case m.Verdict != wire.FreezeDone:
		l.askAt = r.Host.Now() + pause
	case l.call.Step == wire.FreezeNames:
		l.wanted = slices.DeleteFunc(slices.Clone(m.Records), func(name []byte) bool { return r.Has(string(name)) })
		l.pageEnd, l.last = m.Last, !m.More
		if r.sift(l); len(m.Records) == 0 { // its listing is out of date
			l.askAt = r.Host.Now() + pause
		}
	default:
		r.take(l, m.Records)
	}
	r.Advance()
	return true
}

// take keeps the others waiting for their turns, or they would be asked for the same records.
func (r *Reader) take(l *link, records [][]byte) {
	l.taking = true
	r.charge(wire.FewRecordsBytes)
	r.Take(records, func(err error) {
		l.taking = false
		r.charge(-wire.FewRecordsBytes)
		given := map[string]bool{}
		for _, record := range records {
			given[wire.RecordName(record)] = true
		}
		wanted := len(l.wanted)
		l.wanted = slices.DeleteFunc(l.wanted, func(name []byte) bool { return given[string(name)] })
		if err != nil || len(l.wanted) == wanted { // its log may have been rewritten
			l.wanted, l.pageEnd, l.last, l.askAt = nil, l.cursor, false, r.Host.Now()+firstWait
		}
		r.Advance()
	})
}
