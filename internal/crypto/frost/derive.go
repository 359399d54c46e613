package frost

import (
	"cmp"
	"iter"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/crypto/bitcoin"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// MaxPath is the longest path of a derived key, in bytes.
const MaxPath = 128

// Tweak leads from a key to its child: negate it if Negated, and add Offset·B (rule 25). The
// Lagrange coefficients sum to one, so each signer does the same to its share.
type Tweak struct {
	Offset  ec.Scalar
	Negated bool // only under BIP 445
}

// apply returns what the tweak makes of a share, over that.
func (t *Tweak) apply(c ec.Curve, share *ec.Scalar) *ec.Scalar {
	return c.Add(share, negateIf(c, t.Negated, share), &t.Offset)
}

// negateIf works in place. Its condition is always public.
func negateIf(c ec.Curve, negated bool, s *ec.Scalar) *ec.Scalar {
	if negated {
		c.Negate(s, s)
	}
	return s
}

// Child is a derived key. Its Key is the identity if the path leads to none.
type Child struct {
	Key   curve.Encoded
	Tweak Tweak
	Via   []curve.Encoded // the keys on the way from the parent, if the path has several steps
}

// Lineage is what a child is derived from.
type Lineage struct {
	Parent curve.Encoded
	Point  curve.Eighth // the parent's, which the caller has checked
	Path   string       // 1 to MaxPath bytes
}

func tweak(h *curve.Hasher, dst *ec.Scalar, parent *curve.Encoded, path string) {
	if len(path) == 0 || len(path) > MaxPath {
		panic("frost: a path's length was not checked")
	}
	h.Add(dst.Edwards(), []byte("oncesig child key v1"), parent[:], []byte{byte(len(path))}, []byte(path))
}

// Derive returns the child of each lineage.
func (b Binding) Derive(from []Lineage) ([]Child, error) {
	if b == BIP445 {
		children, _, err := deriveTaproot(from)
		return children, err
	}
	work := getScratch()
	defer work.release()
	n := len(from)
	tweaks, points := resize(&work.scalars, n), rows(resize(&work.points, 2*n), 2)
	for i := range from {
		tweak(&work.hasher, &tweaks[i], &from[i].Parent, from[i].Path)
		points[1][i] = from[i].Point
	}
	work.hasher.Flush()
	ec.Ed25519.BaseMult(points[0], tweaks)
	if err := curve.Sum(points[0], points); err != nil {
		return nil, err
	}
	keys, children := make([]curve.Encoded, n), make([]Child, n)
	if err := curve.Encode(keys, points[0]); err != nil {
		return nil, err
	}
	for i := range children {
		children[i] = Child{Key: keys[i], Tweak: Tweak{Offset: tweaks[i]}}
	}
	return children, nil
}

// ChildOf derives one key from its parent's encoding, at several times the cost
// of [Binding.Derive]. The empty path gives the parent.
func (b Binding) ChildOf(parent curve.Encoded, path string) (Child, error) {
	child := Child{Key: parent}
	if path == "" {
		return child, nil
	}
	if b == BIP445 {
		if child = b.SignersOf([]Order{{Key: parent, Path: path}})[0]; child.Key.IsIdentity() {
			return Child{}, cmp.Or(b.CheckPath(path), curve.ErrInvalidPoint)
		}
		return child, nil
	}
	p, err := new(edwards25519.Point).SetBytes(parent[:])
	if err != nil {
		return Child{}, curve.ErrInvalidPoint
	}
	var h curve.Hasher
	tweak(&h, &child.Tweak.Offset, &parent, path)
	h.Flush()
	child.Key = curve.Encoded(p.Add(p, new(edwards25519.Point).ScalarBaseMult(child.Tweak.Offset.Edwards())).Bytes())
	return child, nil
}

// CheckPath refuses a path that the binding gives no meaning. Ed25519's paths are any text.
func (b Binding) CheckPath(path string) error {
	if b != BIP445 {
		return nil
	}
	_, err := bitcoin.ParsePath(path)
	return err
}

// Trunk is a path without the ending that makes it a Taproot output's. Stopping that key stops the output's script paths too.
func (b Binding) Trunk(path string) string {
	if b != BIP445 {
		return path
	}
	return bitcoin.Indexes(path)
}

// Above yields the paths whose freezes stop a path: the empty one, and each that it goes on from, and itself.
func (b Binding) Above(path string) iter.Seq[string] {
	return func(yield func(string) bool) {
		more := yield("")
		for end := 1; more && end <= len(path); end++ {
			if end == len(path) || b == BIP445 && path[end] == '/' {
				more = yield(path[:end])
			}
		}
	}
}
