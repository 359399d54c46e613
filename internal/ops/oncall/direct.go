package oncall

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/transport"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
	"keelway.example/oncesig/internal/trust/secret"
)

// Parties is an [Asker] that needs no coordinator. It asks each party at its own address, and gets no policies.
type Parties struct {
	Epoch *manifest.Manifest
	Admin *secret.Admin   // of an operator of that epoch
	Cells []manifest.Cell // where to look; a cell may be listed with several sets of addresses
}

// SignedState implements [Asker]. It fails only if no party answers.
func (p Parties) SignedState(ctx context.Context, request *pb.GetSignedStateRequest) (*pb.SignedState, error) {
	const wait = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var targets []transport.Target
	for _, cell := range p.Cells {
		for i, address := range cell.Addresses {
			if t := (transport.Target{Cell: cell.Number, Party: ident.Party(i + 1), Address: address}); !slices.Contains(targets, t) {
				targets = append(targets, t)
			}
		}
	}
	answers, errs := make([][][]byte, len(targets)), make([]error, len(targets))
	var asking sync.WaitGroup
	for i, t := range targets {
		asking.Go(func() { answers[i], errs[i] = transport.Inquire(ctx, p.Epoch, p.Admin.Key(), t, request.Challenge) })
	}
	asking.Wait()
	state := new(pb.SignedState)
	for i, frames := range answers {
		if errs[i] != nil || len(frames) == 0 {
			continue
		}
		state.Acknowledgements = append(state.Acknowledgements, &pb.PartyFile{Cell: uint32(targets[i].Cell), Party: uint32(targets[i].Party), Signed: frames[0]})
		for _, text := range frames[1:] {
			if !slices.Contains(state.Manifests, string(text)) {
				state.Manifests = append(state.Manifests, string(text))
			}
		}
	}
	if len(state.Acknowledgements) == 0 {
		return nil, errors.Join(fmt.Errorf("no party answers at its address in the manifest, such as %s", targets[0].Address), errs[0])
	}
	return state, nil
}

// PassOver tells the operator's own party, in each cell, that it signs for a further successor.
// It returns the answers, and leaves out a party that is not running.
func (p Parties) PassOver(ctx context.Context) (answers []*policy.Holding, _ error) {
	for _, cell := range p.Epoch.Cells {
		var fresh policy.Challenge
		rand.Read(fresh[:])
		own := transport.Target{Cell: cell.Number, Party: p.Admin.Party, Address: cell.Addresses[p.Admin.Party-1]}
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		frames, err := transport.Inquire(ctx, p.Epoch, p.Admin.Key(), own, append(fresh[:], policy.PassOver...))
		if cancel(); err != nil {
			continue
		}
		if len(frames) == 0 {
			return nil, fmt.Errorf("your party in cell %d cannot record it on its disk; stop that party for good", cell.Number)
		}
		held, err := policy.ParseHolding(p.Epoch, own.Cell, own.Party, fresh, frames[0])
		if err != nil {
			return nil, err
		}
		answers = append(answers, held)
	}
	return answers, nil
}
