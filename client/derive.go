package client

import (
	"context"
	"errors"

	pb "keelway.example/oncesig/api/oncesig/v1"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/protocol/service"
)

// Derive returns the ID of a key's child at a path. It calls nobody. An ID does not show its curve, so c must be
// the cluster's. A path is 1 to 128 bytes of text, as a label is, and on [Secp256k1] as in docs/use/bitcoin.md.
// The parent must be a key that CreateKeys made: a child has no children that the cluster can sign with.
//
// It refuses a path from which other programs might derive another child: one with a
// character that Unicode 15.0 lacks, or with over 30 combining marks in a row.
// SignDerived and Result.Valid still take such a path.
func (c Curve) Derive(parent KeyID, path string) (KeyID, error) {
	child, err := c.child(parent, path)
	if err != nil {
		return KeyID{}, err
	}
	// Half of Bitcoin's keys are points of Ed25519's curve, but only one in sixteen is in its subgroup.
	if c == Ed25519 {
		if _, err := curve.Decode(curve.Encoded(parent)); err != nil || parent == (KeyID{1}) {
			return KeyID{}, invalid("key", errors.New("not an Ed25519 public key; a Bitcoin key needs client.Secp256k1.Derive"))
		}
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
