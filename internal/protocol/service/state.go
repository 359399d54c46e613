package service

import (
	"context"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/mark"
	"keelway.example/oncesig/internal/trust/policy"
)

// Acknowledgement is what [policy.Holding.Acknowledge] returned at one party.
type Acknowledgement struct {
	Cell   ident.Cell
	Party  ident.Party
	Signed []byte
}

// SignedState is the parties' answers to a command's challenge, and the files
// that the coordinator has of their epoch (rule 27).
type SignedState struct {
	Acknowledgements []Acknowledgement
	Policies         []*policy.Signed
	Revisions        []*manifest.Manifest
}

// Poller puts a challenge to the parties of an epoch, in every cell.
type Poller interface {
	Poll(ctx context.Context, epoch ident.ClusterID, fresh policy.Challenge) (SignedState, error)
	// Relay has the parties witness the marks of a client's own job store, and returns those that they hold of it, unchecked (rule 40).
	Relay(ctx context.Context, store mark.Store, marks []mark.Signed) ([]mark.Tagged, error)
}
