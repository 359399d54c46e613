//go:build goexperiment.simd && amd64 && !go1.27

package curve

import (
	"math"
	"simd/archsimd"

	"github.com/klauspost/cpuid/v2"
)

// Arithmetic modulo 2^255 - 19 on four or eight lanes, in floating point, because
// archsimd has no widening integer multiplication.
//
// An element is six signed limbs. Limb i is a multiple of 2^ceil(42.5·i), and
// is stored divided by 2^(43·(i+1)). With that scale a carry is a fractional
// part, the high half of a product is in the next limb's units, and a product
// that passes 2^255 comes back multiplied by 19·2^3.
//
// A limb is tight if it is no more than half of the next limb's unit. Products
// and loaded values are tight; sums are not reduced. Every operation is exact
// as long as a product's operands are at most a and b times tight, with
// a·b <= 12. TestLimbBounds proves it. No value is ever subnormal or
// infinite, the cases in which these instructions take longer.
//
// The operations themselves are generated, for each width, by gen.
//
// Every function that the engine calls ends by clearing the upper halves of the
// vector registers, or the SSE instructions of ordinary Go code would stall. For
// the same reason vector code takes its constants from memory, has no scalar
// floating point and no variable shift count, and is kept from the race detector.

// vectorBackends returns those that this CPU can run, narrowest first.
func vectorBackends() (found []choice) {
	// On AMD's CPUs with AVX-512 a multiplication of words is one step, and on
	// Intel's three. One pass of eight integers then beats one of four floats.
	integer := archsimd.X86.AVX512() && archsimd.X86.AVX512VBMI2()
	quick := integer && cpuid.CPU.VendorID == cpuid.AMD
	if archsimd.X86.AVX2() && archsimd.X86.FMA() {
		found = append(found, choice{newEngine[quad](fourLanes{}), "avx2", quadLanes, quick})
	}
	if archsimd.X86.AVX512() {
		found = append(found, choice{newEngine[wide](eightFloats{}), "avx512", maxLanes, quick})
	}
	if integer {
		found = append(found, choice{newEngine[dense](eightIntegers{}), "avx512-integer", maxLanes, !quick})
	}
	return found
}

// factors holds the constants of limbs.go in every lane.
type factors struct {
	start, rounder, unit, perUnit, whole [limbs][maxLanes]float64
	width, spare, mask, loadBias         [limbs][maxLanes]int64
	storeBias, prime                     [limbs][maxLanes]int64
	nineteen, signBit, toSign            [maxLanes]int64
	wrap, unstart, up, down, wrappedDown [maxLanes]float64
	pairStart, pairEnd                   [limbs / 2][maxLanes]float64
	fence                                uint32 // loaded to order other loads
}

func spread[T int64 | float64](x T) [maxLanes]T { return [...]T{x, x, x, x, x, x, x, x} }

// constants is on the heap, where it is aligned.
var constants = newFactors()

//go:noinline
func newFactors() *factors {
	k := &factors{
		nineteen: spread[int64](19), signBit: spread[int64](math.MinInt64), toSign: spread[int64](63),
		wrap: spread(wrap), unstart: spread(-wrap * magic(limbs-1)),
		up: spread[float64](radix), down: spread(1.0 / radix), wrappedDown: spread(wrap / radix),
	}
	for pair := range k.pairStart {
		k.pairStart[pair] = spread(magic(2 * pair))
		k.pairEnd[pair] = spread(pairEnd(pair))
	}
	for i := range k.start {
		k.start[i], k.rounder[i] = spread(columnStart(i)), spread(magic(i)*radix)
		k.unit[i], k.perUnit[i], k.whole[i] = spread(unit(i)), spread(1/unit(i)), spread(magic(i-1))
		width := int64(limbStart[i+1] - limbStart[i])
		k.width[i], k.spare[i], k.mask[i] = spread(width), spread(64-width), spread[int64](1<<width-1)
		k.prime[i] = spread(primeLimb(i))
		whole := int64(math.Float64bits(magic(i - 1)))
		k.loadBias[i], k.storeBias[i] = spread(whole-1<<(width-1)), spread(8*primeLimb(i)-whole)
	}
	return k
}
