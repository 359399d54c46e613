package frost

import (
	"slices"
	"testing"
)

func TestVerifyingAloneAndTogetherAgree(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		x := newBatch(b, lane, 5)
		signatures, _ := b.Finish(x.candidates(), [32]byte{})
		var all []Signed
		for i, req := range x.reqs {
			all = append(all, Signed{Key: req.Key, Message: req.Message, Signature: signatures[i]})
		}
		all[1].Path = "0"
		all[2].Signature[40]++
		all[3].Key = all[0].Key

		want := []bool{true, false, false, false, true}
		if got := b.VerifyAll(all); !slices.Equal(got, want) {
			t.Errorf("together: got %v, want %v", got, want)
		}
		for i, s := range all {
			if got := b.Verify(s.Key, s.Path, s.Message, s.Signature); got != want[i] {
				t.Errorf("signature %d alone: got %t", i, got)
			}
		}
	})
}
