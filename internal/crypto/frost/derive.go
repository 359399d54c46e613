package frost

import (
	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/crypto/curve"
)

// MaxPath is the longest path of a derived key, in bytes.
const MaxPath = 128

// Child is a derived key: its parent plus Tweak·B (rule 25). The Lagrange
// coefficients sum to one, so each signer adds the whole tweak to its share.
type Child struct {
	Key   curve.Encoded
	Tweak curve.Scalar
}

// Lineage is what a child is derived from.
type Lineage struct {
	Parent curve.Encoded
	Point  curve.Eighth // the parent's, which the caller has checked
	Path   string       // 1 to MaxPath bytes
}

func tweak(h *curve.Hasher, dst *curve.Scalar, parent *curve.Encoded, path string) {
	if len(path) == 0 || len(path) > MaxPath {
		panic("frost: a path's length was not checked")
	}
	h.Add(dst, []byte("oncesig child key v1"), parent[:], []byte{byte(len(path))}, []byte(path))
}

// Derive returns the child of each lineage.
func Derive(from []Lineage) ([]Child, error) {
	work := getScratch()
	defer work.release()
	n := len(from)
	tweaks, points := resize(&work.scalars, n), rows(resize(&work.points, 2*n), 2)
	for i := range from {
		tweak(&work.hasher, &tweaks[i], &from[i].Parent, from[i].Path)
		points[1][i] = from[i].Point
	}
	work.hasher.Flush()
	curve.BaseMult(points[0], tweaks)
	if err := curve.Sum(points[0], points); err != nil {
		return nil, err
	}
	keys, children := make([]curve.Encoded, n), make([]Child, n)
	if err := curve.Encode(keys, points[0]); err != nil {
		return nil, err
	}
	for i := range children {
		children[i] = Child{Key: keys[i], Tweak: tweaks[i]}
	}
	return children, nil
}

// ChildOf derives one key from its parent's encoding, at several times the cost
// of [Derive]. The empty path gives the parent.
func (b Binding) ChildOf(parent curve.Encoded, path string) (Child, error) {
	child := Child{Key: parent}
	if path == "" {
		return child, nil
	}
	p, err := new(edwards25519.Point).SetBytes(parent[:])
	if err != nil {
		return Child{}, curve.ErrInvalidPoint
	}
	var h curve.Hasher
	tweak(&h, &child.Tweak, &parent, path)
	h.Flush()
	child.Key = curve.Encoded(p.Add(p, new(edwards25519.Point).ScalarBaseMult(&child.Tweak)).Bytes())
	return child, nil
}
