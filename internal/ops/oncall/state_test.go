package oncall

import (
	"errors"
	"slices"
	"strings"
	"testing"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

var fresh = policy.Challenge{1}

// moment is the signed files of a cluster at one time.
type moment struct{ *fixture.Cluster }

// moments returns a cluster before and after some operators revoke its client.
func moments(t *testing.T, revokers ident.Party) (before, after moment) {
	before, after = moment{fixture.Seeded(1)}, moment{fixture.Seeded(1)}
	for p := range revokers {
		if err := after.Amend(p+1, func(r *policy.Rules) { r.Clients = nil }); err != nil {
			t.Fatal(err)
		}
	}
	return before, after
}

func (m moment) answers(challenge policy.Challenge, cell ident.Cell, parties ...ident.Party) (signed []*pb.PartyFile) {
	held := policy.Holding{Manifests: []ident.Edition{m.Manifest.Edition()}}
	for _, s := range m.Policies {
		held.Policies[s.Party()] = s.Edition()
	}
	for _, p := range parties {
		signed = append(signed, &pb.PartyFile{Cell: uint32(cell), Party: uint32(p), Signed: held.Acknowledge(m.Parties[p-1], cell, challenge)})
	}
	return signed
}

// shown is the judgement of a coordinator's reply that has this moment's files.
func (m moment) shown(answers ...[]*pb.PartyFile) (*State, error) {
	reply := &pb.SignedState{Acknowledgements: slices.Concat(answers...), Manifests: []string{string(m.Manifest.Bytes())}}
	for _, s := range m.Policies {
		reply.Policies = append(reply.Policies, &pb.PartyFile{Party: uint32(s.Party()), Signed: s.Bytes()})
	}
	return Question{Epoch: m.Manifest, Policies: true}.judge(fresh, reply)
}

func revoked(s *policy.Signed) bool { return len(s.Rules().Clients) == 0 }

func TestACoordinatorCannotPassOldFilesOffAsTheLatest(t *testing.T) {
	before, after := moments(t, 7)
	revised := moment{fixture.Seeded(1)}
	if err := revised.Revise(func(c *manifest.Contents) { c.Coordinators = nil }); err != nil {
		t.Fatal(err)
	}
	three := before.answers(fresh, 0, 5, 6, 7)
	for name, more := range map[string][]*pb.PartyFile{
		"three parties":             nil,
		"one party twice":           before.answers(fresh, 0, 7),
		"answers to an earlier one": before.answers(policy.Challenge{2}, 0, 1, 2, 3, 4),
		"a policy held back":        after.answers(fresh, 0, 1, 2, 3, 4),
		"a revision held back":      revised.answers(fresh, 0, 1, 2, 3, 4),
		"a cell that is not listed": before.answers(fresh, 9, 1, 2, 3, 4),
		"another cluster's parties": moment{fixture.Seeded(2)}.answers(fresh, 0, 1, 2, 3, 4),
	} {
		if _, err := before.shown(three, more); !errors.Is(err, ErrUnconfirmed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if s, err := after.shown(three, after.answers(fresh, 0, 1)); err != nil || !revoked(s.Policies[6]) {
		t.Errorf("with one of four up to date: %v", err)
	}
	if _, err := before.shown(before.answers(fresh, 0, 1, 2, 3, 4), after.answers(fresh, 0, 5, 6, 7)); err != nil {
		t.Errorf("three parties that name files which nobody has stopped the command: %v", err)
	}
}

func TestARevocationsCountIsWhatItPrints(t *testing.T) {
	before, four := moments(t, 4)
	_, three := moments(t, 3)
	_, seven := moments(t, 7)
	all := []ident.Party{1, 2, 3, 4, 5, 6, 7}
	for want, c := range map[string]struct {
		files      moment
		answers    []*pb.PartyFile
		withstands int
	}{
		"7 of 7 parties hold":         {seven, four.answers(fresh, 0, all...), 3},
		"party 7 has not answered":    {four, four.answers(fresh, 0, all[:6]...), 2},
		"4 of 7 parties hold":         {four, append(four.answers(fresh, 0, all[:4]...), three.answers(fresh, 0, all[4:]...)...), 0},
		"0 of 7 parties hold":         {four, before.answers(fresh, 0, all...), -1},
		"policies of 3 operators":     {three, three.answers(fresh, 0, all...), -1},
		"cell 0: 7 of 7 parties hold": {four, append(four.answers(fresh, 0, all...), before.answers(fresh, 1, 1, 2, 3)...), 3},
		"cell 1: 0 of 7 parties hold": {four, append(four.answers(fresh, 0, all...), before.answers(fresh, 1, 1, 2, 3, 4)...), -1},
	} {
		s, err := c.files.shown(c.answers)
		if err != nil {
			t.Fatalf("%s: %v", want, err)
		}
		if r := s.Revocation(revoked); r.Withstands() != c.withstands || !strings.Contains(r.String(), want) {
			t.Errorf("want %q and %d, and got %d:\n%v", want, c.withstands, r.Withstands(), r)
		}
	}
}
