//go:build goexperiment.simd && amd64 && !go1.27

package curve

import "simd/archsimd"

// eightFloats is the AVX-512 back end on the field of vector.go.
type eightFloats struct{ eightLanes }

//go:norace
func (eightFloats) load(dst *wide, src *laneBytes) {
	in := src.pairs()
	w0, w1, w2, w3 := byWord(in[0], in[1], in[2], in[3])
	// Each limb is moved to the top of a word, where its last bit is a sign. A
	// negative limb has borrowed one from the next.
	k := constants
	top := w3.ShiftAllLeft(1)
	borrowed := top.AsInt64x8().ShiftAllRight(63).Mul(getInt(&k.nineteen))
	by21 := getInt(&k.spare[0]).AsUint64x8()
	borrowed = k.setLimb(dst, 0, w0.ShiftAllLeft(21), borrowed)
	borrowed = k.setLimb(dst, 1, w0.ShiftRight(by21).Or(w1.ShiftAllLeft(43)), borrowed)
	borrowed = k.setLimb(dst, 2, w1, borrowed)
	borrowed = k.setLimb(dst, 3, w2.ShiftAllLeft(22), borrowed)
	borrowed = k.setLimb(dst, 4, w2.ShiftRight(by21).Or(w3.ShiftAllLeft(43)), borrowed)
	k.setLimb(dst, 5, top, borrowed)
	archsimd.ClearAVXUpperBits()
}

func (k *factors) setLimb(dst *wide, i int, top words, borrowed integers) (borrows integers) {
	limb := top.AsInt64x8().ShiftRight(getCounts(&k.spare[i])).Sub(borrowed)
	dst[i] = limb.ConvertToFloat64().Mul(get8(&k.unit[i]))
	return top.AsInt64x8().ShiftAllRight(63)
}

// carry adds in to the lowest limb, reduces each limb to its width, and returns
// 19 times what is left over at bit 255.
//
//go:norace
func (k *factors) carry(n *[limbs]integers, in integers) integers {
	for i := range n {
		in = in.Add(n[i])
		n[i] = in.And(getInt(&k.mask[i]))
		in = in.ShiftRight(getCounts(&k.width[i]))
	}
	return in.ShiftAllLeft(4).Add(in).Add(in.Add(in))
}

//go:norace
func (eightFloats) store(dst *laneBytes, src *wide) {
	k := constants
	var n [limbs]integers
	for i := range n {
		n[i] = src[i].Mul(get8(&k.perUnit[i])).ConvertToInt64()
	}
	// After one round the value is within a few hundred of [0, 2^255). Adding 19
	// makes it carry if it is p or more; taking 19 away again leaves it below p.
	// If it is then negative, the last round adds p.
	var zero integers
	over := k.carry(&n, zero)
	over = k.carry(&n, over.Add(getInt(&k.nineteen)))
	over = k.carry(&n, over.Sub(getInt(&k.nineteen)))
	k.carry(&n, over)

	w0 := n[0].Or(n[1].ShiftAllLeft(43)).AsUint64x8()
	w1 := n[1].ShiftAllRight(21).Or(n[2].ShiftAllLeft(21)).AsUint64x8()
	w2 := n[3].Or(n[4].ShiftAllLeft(42)).AsUint64x8()
	w3 := n[4].ShiftAllRight(22).Or(n[5].ShiftAllLeft(21)).AsUint64x8()
	byLane(dst.pairs(), w0, w1, w2, w3)
	archsimd.ClearAVXUpperBits()
}
