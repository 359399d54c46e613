package frost

import (
	"math/bits"
	"testing"
)

func checkSigns(t *testing.T, x *batch) {
	t.Helper()
	sigs, valid := x.binding.Finish(x.candidates(), [32]byte{})
	for i, req := range x.reqs {
		if !valid[i] || !x.binding.accepted(req.Key, req.Message, sigs[i]) {
			t.Fatalf("signers %v, signature %d of %d: valid=%t, %x", x.signers, i, len(sigs), valid[i], sigs[i])
		}
	}
}

func TestEverySetOfFourSigns(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		for set := range uint8(1 << 7) {
			if bits.OnesCount8(set) != 4 {
				continue
			}
			var signers []uint8
			for rest := set; rest != 0; rest &= rest - 1 {
				signers = append(signers, uint8(bits.TrailingZeros8(rest))+1)
			}
			checkSigns(t, newBatch(b, signers, 2))
		}
	})
}

func TestBatchSizes(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		for _, n := range []int{0, 1, 3, 7, 8, 9, 17, 70} {
			checkSigns(t, newBatch(b, []uint8{1, 3, 4, 7}, n))
		}
	})
}
