package frost

import "testing"

// Signers that all took a binding factor from a neighbour in the batch would
// still make valid signatures, so only a comparison shows it.
func TestABatchLendsItsSignaturesNothing(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		x := newBatch(b, []uint8{1, 3, 4, 7}, 19)
		together := must(b.Prepare(x.signers, x.reqs))
		for i := range x.reqs {
			alone, nonce := must(b.Prepare(x.signers, x.reqs[i:i+1])), x.nonces[0].Pair(i)
			if alone.Sign(0, 1, &x.keys[i].shares[1], &nonce) != x.share(together, i, 0) {
				t.Errorf("share %d depends on its batch", i)
			}
		}
	})
}
