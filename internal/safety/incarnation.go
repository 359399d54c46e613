// Package safety is all that "no nonce twice" rests on. It has no clock, disk,
// network or tuning. It believes its [Config], a [Key]'s bond, and which party
// an incarnation belongs to. Short of those, any order of calls, with any
// arguments, may waste nonces and cannot reuse one.
//
// Its types are the steps of the proof in docs/design/protocol.md:
//
//	Incarnation  has new seats and keys at every start          incarnation.go
//	Seat         grants each serial to one claim                seats.go, grants.go
//	Receipt      comes only from checking another seat's word   receipts.go
//	Chunk        names the one panel that may give it out       mint.go
//	Withdrawal   frees a chunk only on a quorum of receipts     withdrawal.go
//	Block        comes from the mint or a draw, with its lane   mint.go
//	Spend        covers every input, and alone reaches a nonce  spend.go, release.go
//
// Methods are steps of one machine, unless they say that they suit a job.
package safety

import (
	"crypto/rand"
	"fmt"
	"log/slog"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
)

// Config says whose incarnation it is.
type Config struct {
	Cluster ident.Cluster
	Binding frost.Binding
	Cell    ident.Cell
	Party   ident.Party
	// Secret is the party's key for nonces, which outlives its incarnations.
	Secret *seal.Key
}

// Incarnation is one life of a party's process. Nothing of it is ever stored.
type Incarnation struct {
	_        noCopy
	self     ident.Peer
	cluster  ident.Cluster
	binding  frost.Binding
	mint     mint
	channels *Channels
	seats    *Seats
}

// noCopy has go vet refuse a copy of the struct that holds it.
type noCopy struct{}

func (*noCopy) Lock()   {}
func (*noCopy) Unlock() {}

// Start makes an incarnation that has never existed before. It reads its own
// random bytes, so that no caller can bring an old one back with empty seats.
func Start(cfg Config) *Incarnation {
	var seed seal.Key
	defer clear(seed[:])
	rand.Read(seed[:])
	seed = cfg.Secret.Derive("incarnation", seed[:]) // rule 4
	return Clone(cfg, &seed)
}

// Clone makes the incarnation with the given seed. To call it twice is to clone
// a party's memory, so a test allows only the simulator and the harness to.
func Clone(cfg Config, seed *seal.Key) *Incarnation {
	in := &Incarnation{
		cluster: cfg.Cluster, binding: cfg.Binding, channels: NewChannels(seed),
		mint: mint{secret: *cfg.Secret, binding: cfg.Binding, cell: cfg.Cell, stream: seed.Derive("fresh bytes")},
	}
	in.self = ident.Peer{Cell: cfg.Cell, Party: cfg.Party, Incarnation: in.channels.Incarnation()}
	in.seats = NewSeats(in.self, cfg.Cluster)
	return in
}

// Self is the incarnation's public name.
func (in *Incarnation) Self() ident.Peer { return in.self }

// Seats is all its seats.
func (in *Incarnation) Seats() *Seats { return in.seats }

// Format prints the public name only.
func (in *Incarnation) Format(f fmt.State, _ rune) { _, _ = fmt.Fprint(f, in.self.Incarnation) }

// LogValue is the public name only.
func (in *Incarnation) LogValue() slog.Value { return slog.StringValue(in.self.Incarnation.String()) }

// sitsIn reports whether a seat is this incarnation's own, in a lane that has not ended.
func (in *Incarnation) sitsIn(lane *Seat) bool {
	return lane != nil && in.seats.byPanel[lane.id] == lane && lane.panel.Kind == ident.KindLane
}
