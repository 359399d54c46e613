// Package reminder lets a coordinator give back the freezes that every party has lost (rule 36).
//
// Parties that all go back to older disks or to an old backup cannot tell what they lack. So a coordinator copies their
// records, which carry their own certificates, and hands them to each party that links up. It decides nothing by them.
// It reads the names of a party's records first, so that only those that one side lacks cross the link.
package reminder

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/freeze"
	"keelway.example/oncesig/internal/trust/manifest"
)

const (
	pause = 100 * time.Millisecond // after a call that failed, or that reached the end of a log
	// A party has firstWait to answer, and twice as long after each time that it has not.
	firstWait, longestWait = 2 * time.Second, time.Minute

	// All of a cell's links share one pace, since they may share one thin line with signing.
	byteTime  = time.Second / (64 << 10)
	burst     = 8 << 10 * byteTime
	callBytes = 400 // of a call and its reply, without records

	// mostLooks keeps a log that never stops growing from putting off what its party is owed.
	mostLooks = 8
)

// Reminder serves the parties of one cell. Its methods are steps.
type Reminder struct {
	host      host.Host
	cluster   ident.Cluster
	memo      *Memo
	latest    func() *manifest.Manifest
	links     []*link // in the order of their turns
	paidUntil time.Duration
}

// link has at most one call under way.
type link struct {
	ident.Peer
	recalls uint64
	head    ident.Edition

	counted  bool          // owed has been worked out
	owed     []namedRecord // what is left of the memo's records at that time
	compared ident.Edition // no record up to here is owed
	looks    int           // times that this has reached the log's end since records were last sent

	cursor, pageEnd ident.Edition
	wanted          [][]byte // the names between those that are yet to be copied

	call        *wire.FreezeCall
	checking    bool
	wait, askAt time.Duration
}

// New returns a reminder with no links. latest is the furthest manifest that is known. With no memo, it does nothing.
func New(h host.Host, cluster ident.Cluster, memo *Memo, latest func() *manifest.Manifest) *Reminder {
	return &Reminder{host: h, cluster: cluster, memo: memo, latest: latest}
}

// LinkUp begins to hand a party the records.
func (r *Reminder) LinkUp(peer ident.Peer) {
	if r.memo == nil || r.find(peer) != nil {
		return
	}
	l := &link{Peer: peer}
	r.links = append(r.links, l)
	r.begin(l)
}

func (r *Reminder) begin(l *link) {
	records, _ := r.memo.Records()
	*l = link{Peer: l.Peer, head: l.head, recalls: l.recalls}
	if l.counted = len(records) == 0; l.counted {
		return
	}
	l.checking, l.recalls = true, r.memo.recalls.Load()
	var owed []namedRecord
	r.host.Work(host.Refill, func() { owed = r.memo.inForce() }, func() {
		l.checking, l.counted, l.owed = false, true, owed
		r.advance()
	})
}

// LinkDown forgets a party.
func (r *Reminder) LinkDown(peer ident.Peer) {
	r.links = slices.DeleteFunc(r.links, func(l *link) bool { return l.Peer == peer })
}

func (r *Reminder) find(peer ident.Peer) *link {
	if i := slices.IndexFunc(r.links, func(l *link) bool { return l.Peer == peer }); i >= 0 {
		return r.links[i]
	}
	return nil
}

// Done reports whether any t parties include one that has taken the records.
func (r *Reminder) Done() bool {
	var told, untold ident.PartySet
	for _, l := range r.links {
		if l.counted && len(l.owed) == 0 {
			told = told.With(l.Party)
		} else {
			untold = untold.With(l.Party)
		}
	}
	return r.memo == nil || r.cluster.Parties-(told&^untold).Len() < r.cluster.Threshold
}

// Withholds reports whether a key was last known to be frozen, and some lane may not know it.
func (r *Reminder) Withholds(key ident.Key, path string) bool {
	return !r.Done() && r.memo.stops(key, path)
}

// Tick should be called a few times a second, or more.
func (r *Reminder) Tick() {
	for _, l := range r.links {
		if !l.checking && l.recalls != r.memo.recalls.Load() { // its file has come late
			r.begin(l)
		}
	}
	r.advance()
}

// Listed takes the end of a party's log, which is then copied.
func (r *Reminder) Listed(from ident.Peer, head ident.Edition) {
	if l := r.find(from); l != nil {
		l.head = head
		r.advance()
	}
}

// advance makes the calls that the pace allows. A link that has called goes last.
func (r *Reminder) advance() {
	now := r.host.Now()
	for i := 0; i < len(r.links) && r.paidUntil <= now+burst; {
		l := r.links[i]
		if l.checking || now < l.askAt || !r.prepare(l) {
			i++
			continue
		}
		r.links = append(slices.Delete(r.links, i, i+1), l)
		r.charge(callBytes + size(l.call.Records) + expected(l.call))
		l.wait = min(max(2*l.wait, firstWait), longestWait)
		l.askAt = now + l.wait
		r.host.Send(l.Peer, l.call)
	}
}

func (r *Reminder) charge(bytes int) {
	r.paidUntil = max(r.paidUntil, r.host.Now()) + time.Duration(bytes)*byteTime
}

// expected is charged for a reply until it comes, or every party would be asked for the same records at once.
func expected(call *wire.FreezeCall) (bytes int) {
	if call.Step == wire.FreezeCopy {
		return wire.FewRecordsBytes
	}
	return 0
}

// size is at most an honest message's, so that a liar cannot use up the others' turns.
func size(records [][]byte) (bytes int) {
	for _, record := range records {
		bytes += len(record)
	}
	return min(bytes, wire.FewRecordsBytes+freeze.MaxBytes)
}

// prepare reports whether a link has a call to make. An unanswered one keeps its ticket, so that a late answer counts.
func (r *Reminder) prepare(l *link) bool {
	if l.call != nil {
		return true
	}
	if l.wanted = slices.DeleteFunc(l.wanted, r.memo.has); len(l.wanted) == 0 {
		l.cursor = l.pageEnd
	}
	switch {
	case len(l.owed) > 0 && (l.looks == 0 || l.looks < mostLooks && l.goesBeyond(l.compared)):
		l.call = &wire.FreezeCall{Step: wire.FreezeNames, After: l.compared}
	case len(l.owed) > 0:
		var records [][]byte
		for _, record := range l.owed[:min(len(l.owed), wire.MaxFreezeRecords)] {
			records = append(records, record.encoded)
		}
		l.call = &wire.FreezeCall{Step: wire.FreezeRemind, Records: wire.FirstFewRecords(records)}
	case len(l.wanted) > 0:
		l.call = &wire.FreezeCall{Step: wire.FreezeCopy, After: l.cursor, Records: slices.Clone(l.wanted)}
	case l.goesBeyond(l.cursor):
		l.call = &wire.FreezeCall{Step: wire.FreezeNames, After: l.cursor}
	default:
		return false
	}
	l.call.Ticket = host.NewTicket(r.host)
	return true
}

func (l *link) goesBeyond(place ident.Edition) bool { return l.head.Version != 0 && l.head != place }

// Receive reports whether a reply was to one of its calls.
func (r *Reminder) Receive(from ident.Peer, m *wire.FreezeReply) bool {
	l := r.find(from)
	if l == nil || l.call == nil || l.call.Ticket != m.Ticket {
		return false
	}
	call := l.call
	l.call, l.wait, l.askAt = nil, 0, 0
	r.charge(size(m.Records) - expected(call))
	switch {
	case m.Verdict != wire.FreezeDone:
		l.askAt = r.host.Now() + pause
	case call.Step == wire.FreezeRemind:
		l.owed, l.looks = slices.Delete(l.owed, 0, len(call.Records)), 0
	case call.Step == wire.FreezeNames:
		r.takeNames(l, call.After, m)
	default:
		r.takeRecords(l, m.Records)
	}
	r.advance()
	return true
}

func (r *Reminder) takeNames(l *link, after ident.Edition, page *wire.FreezeReply) {
	held := map[string]bool{}
	for _, name := range page.Records {
		held[string(name)] = true
	}
	l.owed = slices.DeleteFunc(l.owed, func(record namedRecord) bool { return held[record.name] })
	if l.compared = page.Last; !page.More {
		l.looks++
	}
	if after == l.cursor {
		l.wanted, l.pageEnd = slices.Clone(page.Records), page.Last
	}
	if len(page.Records) == 0 && len(l.owed) == 0 { // its listing is out of date
		l.askAt = r.host.Now() + pause
	}
}

func (r *Reminder) takeRecords(l *link, records [][]byte) {
	l.checking = true
	latest, given := r.latest(), map[string]bool{}
	var err error
	r.host.Work(host.Refill, func() {
		err = r.memo.Add(records, latest)
		for _, record := range records {
			given[wire.RecordName(record)] = true
		}
	}, func() {
		l.checking = false
		l.wanted = slices.DeleteFunc(l.wanted, func(name []byte) bool { return given[string(name)] })
		if err != nil || len(records) == 0 { // its log may have been rewritten
			l.wanted, l.pageEnd, l.askAt = nil, l.cursor, r.host.Now()+firstWait
		}
		r.advance()
	})
}
