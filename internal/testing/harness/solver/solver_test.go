package solver_test

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// Package capture's tests give the solver real shares. These cover the cases
// that correct signing code cannot produce, and size.
type algebra struct {
	rng     *rand.Rand
	secrets map[solver.Unknown]curve.Scalar
	uses    []solver.Use
}

func newAlgebra() *algebra {
	return &algebra{rng: rand.New(rand.NewPCG(1, 2)), secrets: map[solver.Unknown]curve.Scalar{}}
}

func (a *algebra) scalar() curve.Scalar { return curve.ScalarOf(a.rng.Uint64()) }

// pair uses one nonce pair for each of the keys.
func (a *algebra) pair(sameFactor bool, keys ...int) {
	d, e, rho := a.scalar(), a.scalar(), a.scalar()
	nonce := solver.Nonce(d.Bytes())
	for _, key := range keys {
		u := solver.Use{Nonce: nonce, Unknown: solver.Unknown{Party: 1, Key: ident.Key{byte(key), byte(key >> 8)}}}
		if _, ok := a.secrets[u.Unknown]; !ok {
			a.secrets[u.Unknown] = a.scalar()
		}
		if !sameFactor {
			rho = a.scalar()
		}
		secret := a.secrets[u.Unknown]
		u.Rho, u.Weight = ec.Scalar(rho), ec.Scalar(a.scalar())
		z := u.Z.Edwards()
		z.MultiplyAdd(&rho, &e, &d).MultiplyAdd(u.Weight.Edwards(), &secret, z)
		a.uses = append(a.uses, u)
	}
}

func (a *algebra) public(u solver.Unknown) (curve.Eighth, bool) {
	var point [1]curve.Eighth
	curve.BaseMult(point[:], []curve.Scalar{a.secrets[u]})
	return point[0], true
}

func TestTwoSharesWithOneFactorSuffice(t *testing.T) {
	a := newAlgebra()
	a.pair(true, 0, 0)
	if got := solver.Solve(a.uses, a.public); len(got.Stolen) != 1 {
		t.Fatalf("got %+v", got)
	}
}

func TestWrongValueIsNotCalledStolen(t *testing.T) {
	a := newAlgebra()
	a.pair(false, 0, 0, 0)
	a.uses[1].Z = ec.Scalar(a.scalar())
	if got := solver.Solve(a.uses, a.public); len(got.Stolen) != 0 || got.Unconfirmed != 1 {
		t.Fatalf("got %+v", got)
	}
}

func TestOneSystemAcrossManyKeys(t *testing.T) {
	a := newAlgebra()
	const keys = 200
	for key := range 2 * keys {
		a.pair(false, key%keys, (key+1+a.rng.IntN(90))%keys, (key+100+a.rng.IntN(90))%keys)
	}
	if got := solver.Solve(a.uses, a.public); len(got.Stolen) != keys || got.CutShort {
		t.Fatalf("solved %d of %d", len(got.Stolen), keys)
	}
}
