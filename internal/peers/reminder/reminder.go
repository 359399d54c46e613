// Package reminder lets a coordinator give back the freezes that every party has lost (rule 36).
//
// Parties that all go back to older disks or to an old backup cannot tell what they lack. So a coordinator copies their
// records, which carry their own certificates, and hands them to each party that links up. It decides nothing by them.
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
)

// Reminder serves the parties of one cell. Its methods are steps.
type Reminder struct {
	host    host.Host
	cluster ident.Cluster
	memo    *Memo
	latest  func() *manifest.Manifest
	links   []*link
}

// link has at most one call under way.
type link struct {
	ident.Peer
	owed         [][]byte // what is left of the memo's records at the time that it came up
	recalls      uint64
	head, cursor ident.Edition

	ticket      wire.Ticket
	sent        int // of the records that are owed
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
	r.begin(l)
	r.links = append(r.links, l)
	r.advance(l)
}

func (r *Reminder) begin(l *link) {
	l.recalls, l.ticket, l.askAt = r.memo.recalls.Load(), 0, 0
	l.owed, _ = r.memo.Records()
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
		if len(l.owed) == 0 {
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
		if l.recalls != r.memo.recalls.Load() { // its file has come late
			r.begin(l)
		}
		r.advance(l)
	}
}

// Listed takes the end of a party's log, which is then copied.
func (r *Reminder) Listed(from ident.Peer, head ident.Edition) {
	if l := r.find(from); l != nil {
		l.head = head
		r.advance(l)
	}
}

func (r *Reminder) advance(l *link) {
	if l.checking || r.host.Now() < l.askAt || len(l.owed) == 0 && (l.head.Version == 0 || l.head == l.cursor) {
		return
	}
	m := &wire.FreezeCall{Ticket: host.NewTicket(r.host), Step: wire.FreezeCopy, After: l.cursor}
	if len(l.owed) > 0 {
		m.Step, m.Records = wire.FreezeRemind, firstPage(l.owed)
	}
	l.ticket, l.sent = m.Ticket, len(m.Records)
	l.wait = min(max(2*l.wait, firstWait), longestWait)
	l.askAt = r.host.Now() + l.wait
	r.host.Send(l.Peer, m)
}

func firstPage(records [][]byte) [][]byte {
	count := 0
	for bytes := 0; count < min(len(records), wire.MaxFreezeRecords) && bytes < freeze.MaxBytes; count++ {
		bytes += len(records[count])
	}
	return records[:count]
}

// Receive reports whether a reply was to one of its calls.
func (r *Reminder) Receive(from ident.Peer, m *wire.FreezeReply) bool {
	l := r.find(from)
	if l == nil || l.ticket == 0 || l.ticket != m.Ticket {
		return false
	}
	l.ticket, l.wait = 0, 0
	switch {
	case m.Verdict != wire.FreezeDone:
		r.resume(l, pause)
	case l.sent > 0:
		if l.owed = l.owed[l.sent:]; len(l.owed) == 0 {
			l.owed = nil // the memo may have dropped them
		}
		r.resume(l, 0)
	default:
		r.takePage(l, m)
	}
	return true
}

func (r *Reminder) resume(l *link, after time.Duration) {
	if l.askAt = r.host.Now() + after; r.find(l.Peer) == l {
		r.advance(l)
	}
}

func (r *Reminder) takePage(l *link, page *wire.FreezeReply) {
	l.checking = true
	latest := r.latest()
	var err error
	r.host.Work(host.Refill, func() { err = r.memo.Add(page.Records, latest) }, func() {
		l.checking = false
		switch {
		case err != nil:
			r.resume(l, firstWait)
		case page.More:
			l.cursor = page.Last
			r.resume(l, host.Phase)
		default:
			l.cursor = page.Last
			r.resume(l, pause)
		}
	})
}
