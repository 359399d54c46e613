package frost

import "keelway.example/oncesig/internal/crypto/curve"

// AppendScalars appends every public scalar that enters a share of n signatures, from
// the first on. All signers compute the same, so they can catch a fault by comparing them.
func (r *Round) AppendScalars(dst []byte, first, n int) []byte {
	for i := range r.lambdas {
		dst = append(dst, r.lambdas[i].Bytes()...)
	}
	for i := first; i < first+n; i++ {
		dst = append(dst, r.challenges[i].Bytes()...)
		for k := range r.factors {
			dst = append(dst, r.factors[k][i].Bytes()...)
		}
		if tweak := r.tweak(i); tweak != (curve.Scalar{}) {
			dst = append(dst, tweak.Bytes()...)
		}
	}
	return dst
}
