package client

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
)

// ErrNotPureEd25519 means that a crypto.Signer was asked for Ed25519ph or Ed25519ctx.
var ErrNotPureEd25519 = errors.New("oncesig signs plain Ed25519 only: no hash and no context")

// Signer adapts an Ed25519 key for crypto/x509, crypto/tls, SSH and the like. That
// interface has no place for a request ID, so each Sign makes a new one, and
// signing a message twice gives two valid signatures. Where a job must have only
// one, use Client.Sign.
func (c *Client) Signer(key KeyID) crypto.Signer { return signer{c, key} }

type signer struct {
	client *Client
	key    KeyID
}

func (s signer) Public() crypto.PublicKey { return s.key.PublicKey() }

func (s signer) Sign(_ io.Reader, message []byte, opts crypto.SignerOpts) ([]byte, error) {
	if o, ok := opts.(*ed25519.Options); opts != nil && opts.HashFunc() != 0 || ok && o.Context != "" {
		return nil, ErrNotPureEd25519
	}
	if on := s.client.Curve(); on != Ed25519 {
		return nil, Ed25519.refuse(on)
	}
	_, signature, err := s.client.SignFresh(context.Background(), Request{Key: s.key, Message: message}, nil)
	return signature, err
}
