package freezes

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

const (
	cursorsName    = "policies/freezes.cursors"
	cursorsVersion = 3 // 2 added fileSize and compacted, and 3 coordinators
	maxCursors     = 1 << 17
	saveEvery      = time.Second

	// A peer has firstWait to give a page, and twice as long after each that it has not.
	firstWait, longestWait = time.Second, 16 * time.Second
)

// fetching follows the log of each peer and twin, a page at a time. None waits for another, so a liar costs only its own answer (rule 27).
type fetching struct {
	sources []*source
	// level has each party whose whole log this one has had since it started.
	level      map[ident.Peer]bool
	levelPeers int // of its own cell

	cursors         []cursor
	unsaved, saving bool
	saveAfter       time.Duration
}

// source is a linked party that has listed its log, or sent keys.
type source struct {
	ident.Peer
	head, cursor ident.Edition
	listed       bool
	ahead        bool   // it is a twin that had more when it first listed its log
	level        bool   // its whole log was had over this link
	vouched      uint64 // the revision under which it has since said that it missed nothing
	informs      bool   // it has vouched, or was level while both cells were listed
	revision     uint64 // the latest that it lists
	held         held

	ticket      wire.Ticket // of the page that is asked for
	taking      bool        // that page is in the intake
	wait, askAt time.Duration
}

// cursor is the place in another node's log up to which this one has everything. It is saved once that is synced.
type cursor struct {
	party ident.Peer
	place ident.Edition
}

// CaughtUp reports whether the party may sign. It must have all that t-1 peers have listed
// since it started. In a new cell those have nothing, so it also waits for a twin that is ahead.
func (k *Keeper) CaughtUp() bool { return k.levelWithPeers() && k.lost() == nil }

func (k *Keeper) levelWithPeers() bool {
	return k.levelPeers >= k.cfg.Cluster.Threshold-1 && !slices.ContainsFunc(k.sources, func(s *source) bool { return s.ahead }) && k.passedOver() == nil && k.unsure() == nil
}

// Hindrance says why the party has not caught up.
func (k *Keeper) Hindrance() error { return cmp.Or(k.unsure(), k.passedOver(), k.lost(), errBehind) }

func (k *Keeper) lost() error {
	if k.cfg.Lost == nil {
		return nil
	}
	return k.cfg.Lost(k.Table.Weight())
}

// LinkDown forgets a peer.
func (k *Keeper) LinkDown(peer ident.Peer) {
	delete(k.carried, peer)
	k.reader.LinkDown(peer)
	k.sources = slices.DeleteFunc(k.sources, func(s *source) bool { return s.Peer == peer })
}

func (k *Keeper) source(peer ident.Peer) *source {
	if i := slices.IndexFunc(k.sources, func(s *source) bool { return s.Peer == peer }); i >= 0 {
		return k.sources[i]
	}
	return nil
}

func (k *Keeper) follow(peer ident.Peer) *source {
	s := k.source(peer)
	if s == nil {
		s = &source{Peer: peer, cursor: *k.cursor(peer)}
		k.sources = append(k.sources, s)
	}
	return s
}

func (k *Keeper) cursor(peer ident.Peer) *ident.Edition {
	i := slices.IndexFunc(k.cursors, func(c cursor) bool { return c.party == peer.Identity() })
	if i < 0 {
		i = len(k.cursors)
		k.cursors = append(k.cursors, cursor{party: peer.Identity()})
	}
	return &k.cursors[i].place
}

func (k *Keeper) takeListing(from ident.Peer, m *wire.Listing) {
	if !from.IsParty() {
		k.followEpochs()
		k.reader.Listed(from, m.Freezes, *k.cursor(from))
		return
	}
	s := k.follow(from)
	if !s.listed {
		s.listed = true
		s.ahead = from.Cell != k.cfg.Self.Cell && !k.level[from.Identity()] && m.FreezeWeight > k.Table.Weight()
	}
	for _, edition := range m.Has.Manifests {
		s.revision = max(s.revision, edition.Version)
	}
	s.head = m.Freezes
	if s.head.Version == 0 {
		s.cursor = s.head
	}
	if s.cursor == s.head {
		k.noteLevel(s)
	}
	k.fetch(s)
}

func (k *Keeper) noteLevel(s *source) {
	s.ahead, s.level = false, true
	if !k.level[s.Identity()] && s.Cell == k.cfg.Self.Cell && s.Party != k.cfg.Self.Party {
		k.levelPeers++
	}
	k.level[s.Identity()] = true
}

func (k *Keeper) fetch(s *source) {
	wanted := s.listed && s.cursor != s.head || s.held.len() > 0
	if wanted && !s.taking && k.cfg.Host.Now() >= s.askAt {
		k.ask(s)
	}
}

func (k *Keeper) ask(s *source) {
	s.held.ask()
	s.ticket = host.NewTicket(k.cfg.Host)
	s.wait = min(max(2*s.wait, firstWait), longestWait)
	s.askAt = k.cfg.Host.Now() + s.wait
	k.cfg.Host.Send(s.Peer, &wire.FreezeCall{Ticket: s.ticket, Step: wire.FreezeFetch, After: s.cursor})
}

func (k *Keeper) takePage(from ident.Peer, page *wire.FreezeReply) {
	s := k.source(from)
	if s == nil || s.ticket == 0 || s.ticket != page.Ticket || page.Verdict != wire.FreezeDone {
		return
	}
	s.ticket = 0
	s.taking = true
	k.take(page.Records, func(err error) {
		s.taking = false
		if err != nil || k.source(from) != s {
			return
		}
		s.cursor = page.Last
		s.wait = 0
		s.askAt = 0
		*k.cursor(from) = page.Last
		k.unsaved = true
		if page.More {
			k.ask(s)
			return
		}
		if k.noteLevel(s); len(k.unwritten) > 0 {
			s.askAt = k.cfg.Host.Now() + firstWait
			return
		}
		s.held.release()
	})
}

// savedCursors spare a party that restarts from reading every log again. They count
// only if its own log still has every record that it had when they were saved.
type savedCursors struct {
	end
	fileSize  int64 // with any torn write after that end
	compacted end   // of a log with the same effect, which may have taken that one's place
	cursors   []cursor
}

func (s *savedCursors) fields(c *codec.Codec) { s.fieldsOf(cursorsVersion, c) }

func (s *savedCursors) fieldsOf(version int, c *codec.Codec) {
	s.head.Fields(c)
	codec.Uint(c, &s.records)
	if version > 1 {
		codec.Uint(c, &s.fileSize)
		s.compacted.head.Fields(c)
		codec.Uint(c, &s.compacted.records)
	}
	codec.List(c, &s.cursors, maxCursors, func(at *cursor, c *codec.Codec) {
		codec.Uint(c, &at.party.Cell)
		if codec.Uint(c, &at.party.Party); version > 2 {
			codec.Uint(c, &at.party.Coordinator)
		}
		at.place.Fields(c)
	})
}

func cursorsKind(version int) string { return fmt.Sprint("freeze cursors v", version) }

func (k *Keeper) loadCursors() savedCursors {
	sealed, _ := k.cfg.Disk.Read(cursorsName) // nothing does not open
	return openCursors(k.cfg.Box, sealed)
}

func openCursors(box *seal.Box, sealed []byte) (saved savedCursors) {
	for version := 1; version <= cursorsVersion; version++ {
		plain, err := box.Open(nil, cursorsKind(version), nil, sealed)
		if err == nil && codec.Decode(plain, func(c *codec.Codec) { saved.fieldsOf(version, c) }) == nil {
			return saved
		}
	}
	return savedCursors{}
}

func (k *Keeper) saveCursors() {
	if !k.unsaved || k.saving || k.remains != nil || len(k.unwritten) > 0 || !k.CaughtUp() || k.cfg.Host.Now() < k.saveAfter {
		return
	}
	k.unsaved = false
	k.saving = true
	saved, synced := savedCursors{end: k.log.end, cursors: slices.Clone(k.cursors)}, k.log
	k.cfg.Host.Work(host.IO, func() {
		_ = k.writeCursors(saved, synced) // the last ones still hold
	}, func() {
		k.saving = false
		k.saveAfter = k.cfg.Host.Now() + saveEvery
	})
}

// writeCursors blocks. Its caller has set k.saving.
func (k *Keeper) writeCursors(saved savedCursors, synced log) error {
	saved.fileSize, _ = synced.fileSize() // zero excuses nothing
	return k.cfg.Disk.Replace(cursorsName, k.cfg.Box.Seal(nil, cursorsKind(cursorsVersion), nil, codec.Append(nil, saved.fields)))
}
