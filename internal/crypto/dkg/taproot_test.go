package dkg

import (
	"errors"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/secp"
)

// A key that is the BIP 86 output of a point can be opened to no script, whatever a dealer hid in that point.
func TestEveryNewKeyCommitsToNoScript(t *testing.T) {
	members, run := membersOn(ec.Secp256k1, 2, 3), newRun(40)
	_, keys, err := members[0].Check(run, dealAll(members, run))
	if err != nil {
		t.Fatal(err)
	}
	var constants [][]curve.Eighth
	for _, m := range members {
		constants = append(constants, must(m.Deal(run, [32]byte{})).Commitments[0])
	}
	inner := constants[0]
	if err := ec.Secp256k1.Sum(inner, constants); err != nil {
		t.Fatal(err)
	}
	const mostTries = 60
	found := make([]bool, len(keys))
	for range mostTries {
		for i := range keys {
			output := must(frost.BIP445.ChildOf(curve.Encoded(inner[i][:32]), "tr"))
			found[i] = found[i] || ident.Key(output.Key) == keys[i].ID && !output.Tweak.Negated
		}
		inner = must(moved(inner, slices.Repeat([]ec.Scalar{ec.Secp256k1.ScalarOf(1)}, len(inner))))
	}
	if i := slices.Index(found, false); i >= 0 {
		t.Errorf("key %d is not the even output of a point near the dealings' sum", i)
	}
}

func TestNoShareOfAnOddKeyIsOpened(t *testing.T) {
	const c = ec.Secp256k1
	members, run := membersOn(c, 2, 3), newRun(1)
	transcript := must(members[0].Parse(certified(t, members, run).Transcript))
	for !c.Odd(&transcript.Commitments[0][0]) { // the shares stay right
		transcript.Commitments[0] = must(moved(transcript.Commitments[0], []ec.Scalar{c.ScalarOf(1)}))
		shift(c, &transcript.Shares[0][0], c.ScalarOf(1))
	}
	if _, err := members[0].Open(transcript); !errors.Is(err, ErrKey) {
		t.Errorf("got %v", err)
	}
}

func TestAProofCoversTheSignsOfItsPoints(t *testing.T) {
	points := make([]curve.Eighth, 2)
	ec.Secp256k1.BaseMult(points, []ec.Scalar{ec.Secp256k1.ScalarOf(1), ec.Secp256k1.ScalarOf(2)})
	seen := map[ec.Scalar]bool{}
	for _, i := range []int{0, 1, 0, 1} {
		secp.Negate(&points[i])
		seen[must(challenges(ec.Secp256k1, nil, 1, points))[0]] = true
	}
	if len(seen) != 4 {
		t.Errorf("four pairs of points have %d challenges", len(seen))
	}
}

func TestKeysStayOnTheirCurve(t *testing.T) {
	h := handoverOn(t, ec.Secp256k1, 1)
	_, exported := h.old[1].Export(&Export{From: h.old[0].Roster, To: h.next[0].Roster}, nil, [32]byte{})
	_, handed := h.old[1].Bequeath(newMembers(4, 7)[0].Roster, h.run, h.shares(2), [32]byte{})
	imported := h.old[0].checkSigned(h.run, 1, h.dealing(2, h.shares(2)), [32]byte{})
	for name, err := range map[string]error{"export": exported, "handover": handed, "import": imported} {
		if !errors.Is(err, ErrCurve) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
