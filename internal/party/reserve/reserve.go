// Package reserve keeps the bulk of a party's nonces sealed on its disk. The
// disk is not believed: a chunk of blocks leaves only when enough of the other
// parties' seats have granted a claim on it (rules 5 and 6).
//
// A quarter of a party's pool is in its lanes, in RAM. With the default of five million, each of its
// 20 lanes holds two seconds of 30,000 signatures a second. The rest is the reserve, at 128 bytes of
// disk for each pair.
//
//   - When a party restarts, its 20 lanes are burned and drawn again. It keeps its reserve, and the
//     others move theirs to new panels.
//   - A party that is restored from an old disk keeps only the chunks that its peers confirm.
//   - When two parties restart together, the other five lose their reserves, and make new ones.
//   - While two or more are down, no reserve can be drawn, and the remaining lanes are refilled
//     directly.
//
// The files, in a party's data directory:
//
//   - reserve/deed (version 2; 1 is burned): the reserve's panel, and each chunk's secret. If lost or
//     damaged: the reserve is burned and refilled.
//   - reserve/* (version 1): one chunk's commitments. If lost or damaged: that chunk is burned.
//
// After a start, the owner counts a chunk as its own only once five seats report it unclaimed, and
// discards it when two report it claimed or when too few seats are left.
package reserve

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/peers/panels"
	"keelway.example/oncesig/internal/peers/presence"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
)

// Config is what a reserve is built from.
type Config struct {
	Host        host.Host
	Disk        host.Disk
	Box         *seal.Box
	Incarnation *safety.Incarnation
	Cluster     ident.Cluster
	Links       *presence.Links
	// BlockSize and ChunkBlocks give the shape of new chunks.
	BlockSize, ChunkBlocks int
	// Room is the size that the reserve may grow to.
	Room func() int64
}

// chunk is consecutive blocks that are stored, moved and drawn together.
type chunk struct {
	safety.Chunk
	confirmed bool // enough seats have said that it is unclaimed
}

func (c *chunk) pairs() int { return int(c.Blocks * c.BlockSize) }

func spansOf(chunks []*chunk) []ident.Span {
	spans := make([]ident.Span, len(chunks))
	for i, c := range chunks {
		spans[i] = c.Span()
	}
	return spans
}

// Reserve is one party's sealed nonces.
type Reserve struct {
	Config
	// Opener opens the reserve's panels. The party hands it their replies.
	Opener panels.Opener

	self      ident.Peer
	panel     ident.Panel // empty until the first is opened
	id        ident.PanelID
	chunks    []*chunk // oldest first
	nextIndex uint64
	unseated  ident.PartySet // seats that said they are gone

	claims    map[wire.Ticket]*claim
	lateDraws int
	survey    *survey
	moving    bool
	inMove    int // pairs
	making    *making
	writing   int // pairs
	surveyAt  time.Duration
	moveAt    time.Duration
	drawAt    time.Duration
	makeAt    time.Duration
	pause     time.Duration // after a failed draw

	saving, dirty bool
}

// Open reads the reserve from the disk. It blocks. Whatever cannot be read is burned.
func Open(cfg Config) *Reserve {
	r := &Reserve{Config: cfg, self: cfg.Incarnation.Self(), Opener: panels.Opener{Host: cfg.Host, Links: cfg.Links}, claims: map[wire.Ticket]*claim{}}
	r.load()
	// A restored or cloned disk would name new blocks as another incarnation already has,
	// and the seats would grant only one of each. A jump makes that rare.
	r.nextIndex += host.Uint64(cfg.Host) % (1 << 22)
	return r
}

// Tick keeps the panel whole and the list of chunks honest.
func (r *Reserve) Tick() {
	now := r.Host.Now()
	if r.dirty {
		r.save()
	}
	if r.moving {
		return
	}
	if now >= r.surveyAt && r.drawable() {
		r.startSurvey()
	}
	if now >= r.moveAt && len(r.claims) == 0 {
		r.considerMove()
	}
}

// reachable is the parties whose seats in the panel can be asked now.
func (r *Reserve) reachable() ident.PartySet {
	var set ident.PartySet
	for i, seat := range r.panel.Seats {
		if r.Links.Find(r.panel.Peer(i)).Alive(r.Host.Now()) {
			set = set.With(seat.Party)
		}
	}
	return set
}

// seated is the parties whose seats should grant a claim now.
func (r *Reserve) seated() ident.PartySet { return r.reachable() &^ r.unseated }

func (r *Reserve) drawable() bool { return r.seated().Len() >= r.Cluster.DrawQuorum() }

// Pairs counts the pairs on disk or on their way there.
func (r *Reserve) Pairs() int {
	s := r.Status()
	if r.making != nil {
		return s.Nonces + s.Unconfirmed + r.writing + int(r.making.started)*r.BlockSize
	}
	return s.Nonces + s.Unconfirmed + r.writing
}

// Status describes the reserve.
func (r *Reserve) Status() status.Reserve {
	s := status.Reserve{Witnesses: r.seated().Len(), Nonces: r.inMove}
	s.Whole = s.Witnesses == r.Cluster.Parties-1 && !r.moving && !r.saving && !r.dirty
	for _, c := range r.chunks {
		if c.confirmed {
			s.Nonces += c.pairs()
		} else {
			s.Unconfirmed += c.pairs()
		}
	}
	return s
}

// Saved reports that no claim is under way, and that the disk lists the chunks as they are.
func (r *Reserve) Saved() bool { return len(r.claims) == 0 && !r.saving && !r.dirty }

// Bytes is roughly the disk space in use.
func (r *Reserve) Bytes() int64 { return int64(r.Pairs()) * commitmentBytes }

// discard burns the chunks for which lost is true.
func (r *Reserve) discard(lost func(*chunk) bool, why string) {
	var gone []*chunk
	r.chunks = slices.DeleteFunc(r.chunks, func(c *chunk) bool {
		if lost(c) {
			gone = append(gone, c)
			return true
		}
		return false
	})
	if len(gone) > 0 {
		r.Host.Log().Info("discarded part of the reserve", "nonces", pairsOf(gone), "why", why)
		r.remove(gone)
		r.save()
	}
}

func pairsOf(chunks []*chunk) int {
	n := 0
	for _, c := range chunks {
		n += c.pairs()
	}
	return n
}

// Possible reports whether enough parties are up for a reserve to be kept.
func (r *Reserve) Possible() bool { return len(r.candidates().Seats) >= r.Cluster.DrawQuorum() }
