// Package presence keeps track of which peers are there and how far away.
// What it says steers traffic and raises alarms; no safety rule rests on it.
package presence

import (
	"encoding/binary"
	"slices"
	"time"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/ident"
	"keelway.example/oncesig/internal/status"
	"keelway.example/oncesig/internal/wire"
)

const (
	// Period is the time between beats.
	Period = 50 * time.Millisecond
	// silence is the lag at which a peer counts as gone.
	silence = 600 * time.Millisecond
)

// Link is a connection to one incarnation.
type Link struct {
	Peer      ident.Peer
	Since     time.Duration // when it came up
	Beat      wire.Beat     // the newest received
	RoundTrip time.Duration
	Down      bool

	beatAt  time.Duration
	heardAt time.Duration
}

// Heard reports whether a beat has arrived.
func (l *Link) Heard() bool { return l.Beat.Sent != 0 }

// Lag is how overdue the peer is, in either direction.
func (l *Link) Lag(now time.Duration) time.Duration {
	inbound := now - l.heardAt - Period
	outbound := now - l.Beat.Echo - l.RoundTrip - 2*Period
	return max(0, inbound, outbound)
}

// Alive reports whether messages are getting through both ways. A nil link is not.
func (l *Link) Alive(now time.Duration) bool {
	return l != nil && !l.Down && l.Beat.Echo != 0 && l.Lag(now) < silence
}

// RunOf shortens an incarnation for wire.Reach.
func RunOf(i ident.Incarnation) uint32 { return binary.BigEndian.Uint32(i[:]) }

// Links is a process's links within one cell, oldest first.
type Links struct {
	host   host.Host
	list   []*Link
	byPeer map[ident.Peer]*Link
}

// NewLinks returns an empty set.
func NewLinks(h host.Host) *Links { return &Links{host: h, byPeer: map[ident.Peer]*Link{}} }

// All is the links, oldest first. The caller must not change the slice.
func (ls *Links) All() []*Link { return ls.list }

// Find returns the link to peer, or nil.
func (ls *Links) Find(peer ident.Peer) *Link { return ls.byPeer[peer] }

// Up adds a link.
func (ls *Links) Up(peer ident.Peer) *Link {
	ls.Down(peer)
	now := ls.host.Now()
	l := &Link{Peer: peer, Since: now, heardAt: now}
	ls.list, ls.byPeer[peer] = append(ls.list, l), l
	return l
}

// Down removes a link.
func (ls *Links) Down(peer ident.Peer) {
	if l := ls.byPeer[peer]; l != nil {
		l.Down = true
		delete(ls.byPeer, peer)
		ls.list = slices.DeleteFunc(slices.Clone(ls.list), func(o *Link) bool { return o == l })
	}
}

// Hear notes a message, and returns its link or nil.
func (ls *Links) Hear(from ident.Peer) *Link {
	l := ls.byPeer[from]
	if l != nil {
		l.heardAt = ls.host.Now()
	}
	return l
}

// Take records a beat, and reports false if a newer one had overtaken it.
func (ls *Links) Take(l *Link, b *wire.Beat) bool {
	now := ls.host.Now()
	if b.Sent <= l.Beat.Sent || b.Echo > now+1 {
		return false
	}
	if b.Echo > l.Beat.Echo {
		sample := max(0, now-b.Echo-min(b.Held, now))
		if l.Beat.Echo == 0 {
			l.RoundTrip = min(sample, silence)
		} else {
			// The cap keeps one pause from passing for a long distance.
			l.RoundTrip += (min(sample, 2*l.RoundTrip+Period) - l.RoundTrip) / 4
		}
	}
	l.Beat, l.beatAt = *b, now
	return true
}

// Send fills in b's clock fields and sends it.
func (ls *Links) Send(l *Link, b *wire.Beat) {
	now := ls.host.Now()
	b.Sent, b.Echo, b.Held = now+1, l.Beat.Sent, now-l.beatAt // zero means "none yet"
	ls.host.Send(l.Peer, b)
}

// Best returns a live link to the party, or nil. Among clones it prefers one
// that is ready, then the one known longest.
func (ls *Links) Best(p ident.Party) *Link {
	var best *Link
	now := ls.host.Now()
	for _, l := range ls.list {
		if l.Peer.Party == p && l.Alive(now) && (best == nil || l.Beat.Ready && !best.Beat.Ready) {
			best = l
		}
	}
	return best
}

// Replaced reports whether a party's incarnation is out of reach while another
// answers for the party. It has then most likely ended.
func (ls *Links) Replaced(peer ident.Peer) bool {
	return !ls.byPeer[peer].Alive(ls.host.Now()) && ls.Best(peer.Party) != nil
}

// Status describes the links to parties.
func (ls *Links) Status() []status.Link {
	var out []status.Link
	for _, l := range ls.list {
		if l.Peer.IsParty() {
			out = append(out, status.Link{
				Party: int(l.Peer.Party), Incarnation: l.Peer.Incarnation.String(),
				Alive: l.Alive(ls.host.Now()), RoundTripMS: l.RoundTrip.Seconds() * 1000,
			})
		}
	}
	slices.SortStableFunc(out, func(a, b status.Link) int { return a.Party - b.Party })
	return out
}
