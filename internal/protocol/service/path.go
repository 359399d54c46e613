package service

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
)

// CheckPath refuses text that cannot be a derived key's path.
func CheckPath(path string) *Refusal { return checkText(path, frost.MaxPath) }

// SigningKey is the key that a request's signature verifies under: key itself, or
// with a path its child. It fails if key is not a point.
func SigningKey(b frost.Binding, key ident.Key, path string) (ident.Key, error) {
	child, err := b.ChildOf(curve.Encoded(key), path)
	return ident.Key(child.Key), err
}
