package client

import (
	"context"
	"errors"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// Derive returns the ID of an Ed25519 key's child at a path. It calls nobody. A path is
// 1 to 128 bytes of text, as a label is. The parent must be a key that CreateKeys
// made: a child has no children that the cluster can sign with.
//
// It refuses a path from which other programs might derive another child: one with a
// character that Unicode 15.0 lacks, or with over 30 combining marks in a row.
// SignDerived and Result.Valid still take such a path.
func (k KeyID) Derive(path string) (KeyID, error) { return Ed25519.Derive(k, path) }

// Derive is [KeyID.Derive] for a key on either curve. A path on [Secp256k1] is as in docs/use/bitcoin.md.
func (c Curve) Derive(parent KeyID, path string) (KeyID, error) {
	child, err := c.child(parent, path)
	if err != nil {
		return KeyID{}, err
	}
	if err := pb.CheckAddress(path); err != nil {
		return KeyID{}, invalid("path", err)
	}
	return child, nil
}

func (c Curve) child(parent KeyID, path string) (KeyID, error) {
	path = pb.Label(path)
	if no := c.checkPath(path); no != nil {
		return KeyID{}, no
	}
	child, err := service.SigningKey(c.binding(), ident.Key(parent), path)
	if err != nil {
		return KeyID{}, invalid("key", errors.New("not "+[...]string{"an Ed25519", "a secp256k1"}[c]+" public key"))
	}
	return KeyID(child), nil
}

func (c Curve) checkPath(path string) *Refusal {
	if err := c.binding().CheckPath(path); err != nil {
		return invalid("path", err)
	}
	return checkPath(path)
}

func checkPath(path string) *Refusal {
	if no := service.CheckPath(path); no != nil {
		return invalid("path", errors.New(no.Message))
	}
	return nil
}

// SignDerived is Sign with the parent's child at a path. The signature verifies
// under c.Curve().Derive(parent, path).
func (c *Client) SignDerived(ctx context.Context, id RequestID, parent KeyID, path string, message []byte) ([]byte, error) {
	if path == "" { // which would sign with the parent
		return nil, checkPath(path)
	}
	return c.SignRequest(ctx, Request{ID: id, Key: parent, Path: path, Message: message})
}
