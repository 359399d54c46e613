//go:build goexperiment.simd && amd64 && go1.27 && !go1.28

package curve

import "simd/archsimd"

// The contents of archsimd_go126.go, by the names of Go 1.27.

type shiftCounts = archsimd.Uint64x8

func lowHalvesOf(a, b quadWords) quadWords  { return a.ConcatPermute128Scalars(0, 2, b) }
func highHalvesOf(a, b quadWords) quadWords { return a.ConcatPermute128Scalars(1, 3, b) }

func residue(x vector, bits uint8) vector { return x.RoundScaledResidue(bits) }
