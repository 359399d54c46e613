//go:build goexperiment.simd && amd64 && !go1.27

package curve

import "math"

const (
	limbs = 6
	radix = 1 << 43 // ratio of the scales of neighbouring limbs
	wrap  = 19.0 * (1 << (43*limbs - 255))
)

// limbStart is the bit at which each limb starts, and then the field's size.
var limbStart = [limbs + 1]int{0, 43, 85, 128, 170, 213, 255}

// unit is the stored value of limb i's lowest bit.
func unit(i int) float64 { return math.Ldexp(1, limbStart[i]-43*(i+1)) }

// magic is the number whose last place is the unit of limb i+1, and stays so
// when anything smaller than a third of it is added.
func magic(i int) float64 { return 3 << 51 * unit(i+1) }

// columnStart is what the high half of a square's column i starts from. Instead of being
// subtracted again, a column's magic is carried into the next column, whose
// start cancels it. Only the last is subtracted.
func columnStart(i int) float64 {
	if i == 0 {
		return magic(0)
	}
	return magic(i) - magic(i-1)/radix
}

// pairEnd is added to the high half of a product's odd column. Both columns of a pair
// start from the even one's magic. This takes it away from the odd one, and with it
// what the even one's will carry into the same limb.
func pairEnd(pair int) float64 {
	end := -magic(2*pair) - magic(2*pair)/radix
	if pair == limbs/2-1 {
		return wrap * end
	}
	return end
}

// primeLimb is limb i of 2^255 - 19, in its units.
func primeLimb(i int) int64 {
	if i == 0 {
		return 1<<limbStart[1] - 19
	}
	return 1<<(limbStart[i+1]-limbStart[i]) - 1
}
