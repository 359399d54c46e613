package dkg

import (
	"slices"

	"keelway.example/oncesig/internal/crypto/bitcoin"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// makeTaprootSafe moves each of a sum's keys to an output key that commits to no script, as BIP 445
// demands. The last dealer could otherwise have hidden one in it, and spend the key's coins alone.
//
// It adds G to the key until that and its BIP 86 output key are both even, which takes four tries
// on average. Every party finds the same offset, and adds it to everyone's ciphertexts.
func (s *Sharing) makeTaprootSafe() error {
	const c = ec.Secp256k1
	keys := s.Commitments[0]
	left := span(0, len(keys))
	for tries := uint32(0); len(left) > 0; tries++ {
		added := c.ScalarOf(tries)
		offsets := slices.Repeat([]ec.Scalar{added}, len(left))
		inner, err := moved(pick(keys, left), offsets)
		if err != nil {
			return err
		}
		for j := range left {
			c.Add(&offsets[j], &added, new(c.Uniform(new(bitcoin.TapTweak.Sum(inner[j][:32])))))
		}
		outer, err := moved(pick(keys, left), offsets)
		if err != nil {
			return err
		}
		var still []int
		for j, i := range left {
			if c.Odd(&inner[j]) || c.Odd(&outer[j]) || inner[j].IsIdentity() {
				still = append(still, i)
				continue
			}
			keys[i] = outer[j]
			for _, row := range s.Shares {
				sum := []ec.Scalar{offsets[j]}
				if err := addTo(c, sum, row[i:i+1]); err != nil {
					return err
				}
				row[i] = c.Bytes(&sum[0])
			}
		}
		left = still
	}
	return nil
}

// moved returns each point plus its offset times G.
func moved(points []curve.Eighth, offsets []ec.Scalar) ([]curve.Eighth, error) {
	out := make([]curve.Eighth, len(points))
	ec.Secp256k1.BaseMult(out, offsets)
	return out, ec.Secp256k1.Sum(out, [][]curve.Eighth{out, points})
}
