package solver_test

import (
	"fmt"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// Both parties hold the whole key here, which is G's logarithm, and party 1 uses one pair for every path.
func TestTaprootSharesAreThoseOfAnotherDerivation(t *testing.T) {
	const b, c = frost.BIP445, ec.Secp256k1
	public := make([]curve.Eighth, 1)
	c.BaseMult(public, []ec.Scalar{c.ScalarOf(1)})
	key, secret := ident.Key(public[0][:32]), frost.NewKeyShare([32]byte{31: 1})
	blocks := []*frost.Nonces{b.NewNonces(&frost.Seed{1}, nil), b.NewNonces(&frost.Seed{2}, nil)}
	own := [][]frost.Commitment{make([]frost.Commitment, 1), make([]frost.Commitment, 1)}
	blocks[0].Commit(own[0])
	blocks[1].Commit(own[1])
	sums, _ := b.Combine(own)

	var uses []solver.Use
	for i := range 32 {
		path := []string{"", "tr", fmt.Sprint(i, "/7"), fmt.Sprint(i, "/0/1/tr"), fmt.Sprint(i, "/tr:", strings.Repeat("5", 64))}[i%5]
		in := solver.Inputs{Binding: b, Signers: 1<<1 | 1<<2, Key: key, Path: path, Message: []byte{byte(i)}, Commitments: sums}
		child, _ := b.ChildOf(curve.Encoded(key), path)
		round, err := b.Prepare([]uint8{1, 2}, []frost.Request{{Key: child.Key, Tweak: child.Tweak, Message: in.Message, Commitments: sums}})
		if err != nil {
			t.Fatal(err)
		}
		shares := []frost.Share{round.Sign(0, 1, &secret, new(blocks[0].Pair(0))), round.Sign(0, 2, &secret, new(blocks[1].Pair(0)))}
		eq, err := in.Equation(1, shares[0])
		if err != nil || !eq.Holds(own[0][0], public[0]) || eq.Holds(own[1][0], public[0]) {
			t.Errorf("%q: the share's equation is wrong: %v", path, err)
		}
		uses = append(uses, solver.Use{Equation: eq})

		r, _ := round.GroupCommitment(0)
		z, _ := b.Sum(shares)
		signature := append(r[:], z[:]...)
		if !solver.Verify(b, key, path, in.Message, signature) || solver.Verify(b, key, "9", in.Message, signature) {
			t.Errorf("%q: the signature is misjudged", path)
		}
	}
	got := solver.Solve(uses, func(solver.Unknown) (curve.Eighth, bool) { return public[0], true })
	if len(got.Stolen) != 1 || got.Stolen[0].Secret != secret.Bytes() {
		t.Errorf("got %+v", got)
	}
}
