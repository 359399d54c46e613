package frost

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/curve"
)

// A client chooses the key and the path, and its request shares a batch with those of others.
func TestABadOrderSpoilsNoOtherFingerprint(t *testing.T) {
	commitments := make([]Commitment, 2)
	NewNonces(&Seed{}, nil).Commit(commitments)
	var key [1]curve.Encoded
	if err := curve.Encode(key[:], []curve.Eighth{commitments[0].D}); err != nil {
		t.Fatal(err)
	}
	for _, b := range []Binding{FROST3, RFC9591} {
		good := Order{Key: key[0], Path: "child", Commitments: commitments[:b.Width(2)]}
		want := b.Fingerprints([]uint8{1, 2}, []Order{good})[0]
		for name, bad := range map[string]Order{
			"the identity":        {Key: curve.Encoded{1}},
			"a child of no point": {Key: curve.Encoded{2}, Path: "child"},
			"a long path":         {Key: key[0], Path: strings.Repeat("p", MaxPath+1)},
		} {
			bad.Commitments = good.Commitments
			if got := b.Fingerprints([]uint8{1, 2}, []Order{bad, good}); got[0] != (Fingerprint{}) || got[1] != want || want == (Fingerprint{}) {
				t.Errorf("%v: with %s the fingerprints are %x, and alone %x", b, name, got, want)
			}
		}
	}
}
