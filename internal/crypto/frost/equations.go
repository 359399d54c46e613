package frost

import (
	"crypto/sha256"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// equation is w·R + w·c·A = w·z·B for one signature, where w is a random weight.
// For a child, A is the parent, z is less c·offset and c has the tweak's sign, so that all of a parent's
// children share one term.
type equation struct {
	owner       int // the caller's number for it
	key         *curve.Encoded
	keyPoint, r *curve.Eighth
	sum         Share     // the signature's second half
	w, c, z     ec.Scalar // c and z are multiplied by w once weighed
}

// equations is a batch of signatures to verify.
type equations struct {
	*scratch
	curve ec.Curve
}

func newEquations(c ec.Curve, work *scratch) equations {
	work.list = work.list[:0]
	return equations{work, c}
}

// add takes an equation that lacks its weight, and the tweak of its child or zero.
func (b equations) add(e equation, tweak Tweak) {
	if tweak != (Tweak{}) {
		b.curve.Subtract(&e.z, &e.z, b.curve.Multiply(&tweak.Offset, &tweak.Offset, &e.c))
		negateIf(b.curve, tweak.Negated, &e.c)
	}
	b.list = append(b.list, e)
}

// verify calls accept for each true equation.
func (b equations) verify(entropy [32]byte, accept func(*equation)) {
	b.weigh(entropy)
	b.sift(b.list, false, accept)
	clear(b.list)
}

// weigh hashes the equations into the weights, which keeps the check sound even
// if the entropy repeats.
func (b equations) weigh(entropy [32]byte) {
	text := append(b.text[:0], "oncesig batch verification v1"...)
	text = append(text, entropy[:]...)
	for j := range b.list {
		text = b.curve.AppendScalar(text, &b.list[j].c) // covers R, key and message
		text = append(text, b.list[j].sum[:]...)
	}
	b.text = text
	weights := resize(&b.scalars, len(b.list))
	b.curve.Weights(weights, sha256.Sum256(text))
	for j := range b.list {
		e := &b.list[j]
		e.w = weights[j]
		b.curve.Multiply(&e.c, &e.c, &e.w)
		b.curve.Multiply(&e.z, &e.z, &e.w)
	}
}

// hold reports whether some equations hold in sum. Those with one key share its
// term, which is two thirds of an equation's cost.
func (b equations) hold(some []equation) bool {
	var sum ec.Scalar
	scalars := resize(&b.scalars, 2*len(some))[:0]
	points := resize(&b.points, 2*len(some))[:0]
	clear(b.terms)
	for j := range some {
		e := &some[j]
		b.curve.Add(&sum, &sum, &e.z)
		if at, seen := b.terms[*e.key]; seen {
			b.curve.Add(&scalars[at], &scalars[at], &e.c)
			continue
		}
		b.terms[*e.key] = len(scalars)
		scalars = append(scalars, e.c)
		points = append(points, *e.keyPoint)
	}
	for j := range some {
		scalars = append(scalars, some[j].w)
		points = append(points, *some[j].r)
	}
	ok, err := b.curve.VarTimeCheck(b.curve.Negate(&sum, &sum), scalars, points)
	return ok && err == nil
}

// sift calls accept for each true one of some equations, halving lists that fail,
// and reports whether all were true. A list that is known to fail is not tested.
func (b equations) sift(some []equation, fails bool, accept func(*equation)) bool {
	if len(some) == 0 || !fails && b.hold(some) {
		for j := range some {
			accept(&some[j])
		}
		return true
	}
	if half := len(some) / 2; half > 0 {
		leftHolds := b.sift(some[:half], false, accept)
		b.sift(some[half:], leftHolds, accept)
	}
	return false
}
