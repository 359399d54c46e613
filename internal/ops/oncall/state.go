package oncall

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// ErrUnconfirmed means that too few parties have signed that the files shown are their latest.
var ErrUnconfirmed = errors.New("too few parties have confirmed which files are the latest")

const (
	// confirmWait lets a file that is spreading just now reach the coordinator.
	confirmWait = 3 * time.Second
	pollEvery   = 200 * time.Millisecond
)

// Asker passes a challenge to the parties, as a client of some coordinator does. It is not trusted.
type Asker interface {
	SignedState(context.Context, *pb.GetSignedStateRequest) (*pb.SignedState, error)
}

// Question is what a command wants to know of one epoch.
type Question struct {
	Epoch *manifest.Manifest
	// Policies asks for them too, which takes an operator's admin key.
	Policies bool
	// Successor is given if that key is of a successor.
	Successor *manifest.Manifest
}

// State is the latest that any of t parties shows, in signed answers to a fresh challenge (rule 27).
type State struct {
	History  manifest.History
	Policies []*policy.Signed // of each operator who has one
	// Held is what each party that answered has synced.
	Held map[ident.Cell]map[ident.Party]*policy.Holding
}

// Latest asks until t parties of one cell have answered, or a few seconds have passed.
func Latest(ctx context.Context, c Asker, q Question) (*State, error) {
	for deadline := time.Now().Add(confirmWait); ; time.Sleep(pollEvery) {
		var fresh policy.Challenge
		rand.Read(fresh[:])
		id := q.Epoch.Cluster().ID
		request := &pb.GetSignedStateRequest{Epoch: id[:], Challenge: fresh[:], Policies: q.Policies}
		if q.Successor != nil {
			request.Successor = string(q.Successor.Bytes())
		}
		reply, err := c.SignedState(ctx, request)
		if err != nil {
			return nil, err
		}
		state, err := q.judge(fresh, reply)
		if err == nil || time.Now().After(deadline) {
			return state, err
		}
	}
}

// judge passes over whatever in a reply is not signed as it should be.
func (q Question) judge(fresh policy.Challenge, reply *pb.SignedState) (*State, error) {
	s := &State{Held: map[ident.Cell]map[ident.Party]*policy.Holding{}}
	var shown policy.Holding
	for _, text := range reply.Manifests {
		if m, err := manifest.Parse([]byte(text)); err == nil && m.Cluster() == q.Epoch.Cluster() {
			if shown.Manifests = append(shown.Manifests, m.Edition()); len(shown.Manifests) == 1 {
				s.History = manifest.NewHistory(m)
			}
			s.History, _ = s.History.With(m)
		}
	}
	if len(shown.Manifests) == 0 {
		return nil, fmt.Errorf("%w: no manifest of this cluster was shown", ErrUnconfirmed)
	}
	for _, file := range reply.Policies {
		if signed, err := policy.Parse(q.Epoch, ident.Party(file.Party), file.Signed); err == nil {
			s.Policies = policy.Latest(append(s.Policies, signed))
		}
	}
	for _, signed := range s.Policies {
		shown.Policies[signed.Party()] = signed.Edition()
	}
	confirmers, most := map[ident.Cell]ident.PartySet{}, 0
	for _, a := range reply.Acknowledgements {
		cell, party := ident.Cell(a.Cell), ident.Party(a.Party)
		held, err := policy.ParseHolding(q.Epoch, cell, party, fresh, a.Signed)
		if err != nil {
			continue
		}
		if s.Held[cell] == nil {
			s.Held[cell] = map[ident.Party]*policy.Holding{}
		}
		// An answer that names a file which nobody shows does not count, and stops no other from counting.
		if s.Held[cell][party] = held; q.covers(&shown, held) && s.History.Latest().Cell(cell) != nil {
			confirmers[cell] = confirmers[cell].With(party)
			most = max(most, confirmers[cell].Len())
		}
	}
	if need := q.Epoch.Threshold; most < need {
		return nil, fmt.Errorf("%w: %d have, and it takes %d of one cell; bring more parties up, or ask another coordinator", ErrUnconfirmed, most, need)
	}
	return s, nil
}

func (q Question) covers(shown, held *policy.Holding) bool {
	for p := range q.Epoch.Cluster().Everyone().All() {
		if q.Policies && held.Policies[p].Compare(shown.Policies[p]) > 0 {
			return false
		}
	}
	return !slices.ContainsFunc(held.Manifests, func(e ident.Edition) bool { return !slices.Contains(shown.Manifests, e) })
}

// Any reports whether the answer of some party, of any cell, passes a test.
func (s *State) Any(test func(*policy.Holding) bool) bool {
	for _, cell := range s.Held {
		if slices.ContainsFunc(slices.Collect(maps.Values(cell)), test) {
			return true
		}
	}
	return false
}

// Makers counts the answers that pass a test, in the cell that makes keys.
func (s *State) Makers(test func(*policy.Holding) bool) (count int) {
	for _, held := range s.Held[s.History.Latest().Cells[0].Number] {
		if test(held) {
			count++
		}
	}
	return count
}
