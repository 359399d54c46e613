package apitest

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/approval"
)

// name is what the parties keep for one request ID (rules 11 to 13).
type name struct {
	key       ident.Key
	path      string
	message   []byte
	result    *[64]byte
	cancelled bool
}

// Serve answers a call as a coordinator and its parties would.
func (c *Cluster) Serve(call *service.Call) {
	id := c.Manifest.Cluster().ID
	digest := approval.Sign(id, call.ID, call.Key, call.Path, call.MessageHash)
	switch call.Op {
	case service.Lookup, service.Match:
		digest = approval.Lookup(id, call.ID)
	case service.Cancel:
		digest = approval.Cancel(digest)
	}
	if call.Refusal = c.approved(service.Approval{Client: call.Client, Tags: call.Tags}, digest); call.Refusal == nil {
		if code := c.decide(call); code != "" {
			call.Refusal = no(code)
		}
	}
	call.Caller.Answer(call)
	if call.Keeper != nil && call.Refusal == nil {
		call.Keeper.Stored(call)
	}
}

// Published returns an ID's signature, if the parties have stored one.
func (c *Cluster) Published(id string) (signature [64]byte, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	parsed, _ := ident.ParseRequestID(id) // no name has the zero ID
	if n := c.names[parsed]; n != nil && n.result != nil {
		return *n.result, true
	}
	return signature, false
}

// decide returns the code of a refusal, or sets the signature.
func (c *Cluster) decide(call *service.Call) service.Code {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.names[call.ID]
	switch {
	case call.Op == service.Lookup && n != nil && n.result != nil:
		call.Key, call.Path, call.Message = n.key, n.path, n.message
	case call.Op == service.Lookup, call.Op == service.Match && n == nil:
		return service.NotFound
	case c.secrets[call.Key] == nil:
		return service.UnknownKey
	case n == nil && call.ID.Stamp != c.stamp:
		return service.OutcomeUnknown
	case n == nil:
		n = &name{key: call.Key, path: call.Path, message: call.Message}
		c.names[call.ID] = n
	case n.key != call.Key || n.path != call.Path || !bytes.Equal(n.message, call.Message):
		return service.Conflict
	}
	switch n.cancelled = n.cancelled || call.Op == service.Cancel; {
	case n.result != nil:
	case call.Op == service.Cancel:
		return service.NeverSigned
	case call.Op != service.Sign:
		return service.NotFound
	case n.cancelled:
		return service.Cancelled
	default:
		n.result = new(signAfresh(c.secrets[call.Key], call.Message))
	}
	call.Signature = *n.result
	return ""
}

// signAfresh signs with a random nonce, so that no two signatures are alike.
func signAfresh(key ed25519.PrivateKey, message []byte) (signature [64]byte) {
	var random [64]byte
	rand.Read(random[:])
	expanded := sha512.Sum512(key.Seed())
	// These fail only on input of another length.
	secret, _ := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])
	nonce, _ := edwards25519.NewScalar().SetUniformBytes(random[:])
	r := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	digest := sha512.Sum512(slices.Concat(r, key[32:], message))
	challenge, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	return [64]byte(append(r, secret.MultiplyAdd(challenge, secret, nonce).Bytes()...))
}
