//go:build goexperiment.simd && amd64 && !go1.27

package curve

import "simd/archsimd"

// archsimd is an experiment, and each release of Go renames some of it. These are
// the names of Go 1.26. A later release gets the portable code.

// shiftCounts is what a signed vector is shifted by.
type shiftCounts = archsimd.Int64x8

func lowHalvesOf(a, b quadWords) quadWords  { return a.Select128FromPair(0, 2, b) }
func highHalvesOf(a, b quadWords) quadWords { return a.Select128FromPair(1, 3, b) }

// residue is what x has beyond the nearest multiple of 2^-bits.
func residue(x vector, bits uint8) vector { return x.RoundToEvenScaledResidue(bits) }
