package frost

import (
	"keelway.example/oncesig/internal/crypto/bitcoin"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/secp"
)

// BIP 445 leaves the tweaks' sum out of the shares, for whoever aggregates them to add. Here each share
// has its part of it, so that anyone can add shares up without knowing the key. The signature is the same.

const bitcoinCurve = ec.Secp256k1

// tweaked is BIP 445's Tweak Context: the point is what the tweak makes of the parent.
type tweaked struct {
	point curve.Eighth
	Tweak
}

func (t *tweaked) makeEven() {
	if bitcoinCurve.MakeEven(&t.point) {
		t.Negated = !t.Negated
		bitcoinCurve.Negate(&t.Offset, &t.Offset)
	}
}

// applyTweaks is ApplyTweak for each context, once those for x-only tweaks have been made even.
// Where that fails, which no hash is known to bring about, the point becomes the identity.
func applyTweaks(contexts []*tweaked, tweaks [][32]byte) error {
	n := len(contexts)
	offsets, inRange := make([]ec.Scalar, n), make([]bool, n)
	points := rows(make([]curve.Eighth, 2*n), 2)
	for i, t := range contexts {
		inRange[i] = bitcoinCurve.SetBytes(&offsets[i], &tweaks[i])
		points[1][i] = t.point
	}
	bitcoinCurve.BaseMult(points[0], offsets)
	err := bitcoinCurve.Sum(points[0], points)
	for i, t := range contexts {
		bitcoinCurve.Add(&t.Offset, &t.Offset, &offsets[i])
		if t.point = points[0][i]; !inRange[i] {
			t.point = curve.Eighth{32: 1}
		}
	}
	return err
}

// deriveTaproot follows the paths side by side, a step at a time. It also returns each child's even point.
func deriveTaproot(from []Lineage) ([]Child, []curve.Eighth, error) {
	children, contexts, paths := make([]Child, len(from)), make([]tweaked, len(from)), make([]bitcoin.Path, len(from))
	for i := range from {
		var err error
		contexts[i].point = from[i].Point
		if paths[i], err = bitcoin.ParsePath(from[i].Path); err != nil || bitcoinCurve.Odd(&from[i].Point) {
			contexts[i].point = curve.Eighth{32: 1}
		}
	}
	for step := 0; ; step++ {
		var moving []*tweaked
		var tweaks [][32]byte
		for i := range contexts {
			t, path := &contexts[i], &paths[i]
			if step >= path.Steps() || t.point.IsIdentity() {
				continue
			}
			x := curve.Encoded(t.point[:32])
			if step > 0 {
				children[i].Via = append(children[i].Via, x)
			}
			if path.XOnly(step) {
				t.makeEven()
			}
			moving, tweaks = append(moving, t), append(tweaks, path.Tweak(step, x, bitcoinCurve.Odd(&t.point)))
		}
		if moving == nil {
			break
		}
		if err := applyTweaks(moving, tweaks); err != nil {
			return nil, nil, err
		}
	}
	points, keys := make([]curve.Eighth, len(from)), make([]curve.Encoded, len(from))
	for i := range contexts {
		contexts[i].makeEven()
		points[i] = contexts[i].point
	}
	err := bitcoinCurve.Encode(keys, points)
	for i := range children {
		children[i].Key, children[i].Tweak = keys[i], contexts[i].Tweak
	}
	return children, points, err
}

// liftAndDerive is deriveTaproot for lineages that lack their points.
func liftAndDerive(from []Lineage) ([]Child, []curve.Eighth) {
	for i := range from {
		if i > 0 && from[i].Parent == from[i-1].Parent {
			from[i].Point = from[i-1].Point
		} else {
			from[i].Point, _ = secp.Lift(from[i].Parent) // or else the identity
		}
	}
	children, points, err := deriveTaproot(from)
	if err != nil {
		panic(err) // the points are our own
	}
	return children, points
}

func taprootSigners(orders []Order) []Child {
	signers := make([]Child, len(orders))
	var from []Lineage
	var derived []int
	for i, o := range orders {
		if signers[i].Key = o.Key; o.Path != "" {
			from, derived = append(from, Lineage{Parent: o.Key, Path: o.Path}), append(derived, i)
		}
	}
	children, _ := liftAndDerive(from)
	for j, i := range derived {
		signers[i] = children[j]
	}
	return signers
}

// verifyTaproot is BIP 340's Verify, for each signature by itself.
func verifyTaproot(signed []Signed) []bool {
	n := len(signed)
	from := make([]Lineage, n)
	for i, s := range signed {
		from[i] = Lineage{Parent: s.Key, Path: s.Path}
	}
	signers, keys := liftAndDerive(from)
	valid, responses, challenges := make([]bool, n), make([]ec.Scalar, n), make([]ec.Scalar, n)
	for i, s := range signed {
		valid[i] = bitcoinCurve.SetBytes(&responses[i], (*[32]byte)(s.Signature[32:])) && !keys[i].IsIdentity()
		BIP445.challenge(nil, &challenges[i], (*curve.Encoded)(s.Signature[:32]), &signers[i].Key, s.Message)
		bitcoinCurve.Negate(&challenges[i], &challenges[i])
	}
	r, encoded := make([]curve.Eighth, n), make([]curve.Encoded, n)
	bitcoinCurve.BaseMult(r, responses)
	if err := bitcoinCurve.VarTimeCombine(r, encoded, [][]curve.Eighth{r, keys}, [][]ec.Scalar{challenges}); err != nil {
		panic(err)
	}
	for i, s := range signed {
		valid[i] = valid[i] && !r[i].IsIdentity() && !bitcoinCurve.Odd(&r[i]) && encoded[i] == curve.Encoded(s.Signature[:32])
	}
	return valid
}
