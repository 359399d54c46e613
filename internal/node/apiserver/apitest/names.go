package apitest

import (
	"bytes"
	"cmp"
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
	holder    ident.Try
	latest    *[64]byte // what the holder's shares add up to
	result    *[64]byte // published
	cancelled bool
}

// try is what a coordinator keeps until a try is concluded.
type try struct {
	call      *service.Call
	signature *[64]byte
	abandoned bool
}

// Serve answers a call as a coordinator and its parties would. Each try gets a signature of its
// own, which is published once it is taken. The test fails if an ID ever has two published.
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
	if stored, ok := c.Published(call.ID.String()); ok && stored == call.Signature {
		confirm(call)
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
	case call.Op == service.Lookup && n != nil && n.latest != nil:
		call.Key, call.Path, call.Message = n.key, n.path, n.message
	case call.Op == service.Lookup, call.Op == service.Match && n == nil:
		return service.NotFound
	case c.secrets[call.Key] == nil:
		return service.UnknownKey
	case call.Op == service.HandOver && !ed25519.Verify(call.Key[:], call.Message, call.Signature[:]):
		return service.Invalid
	case n == nil && call.ID.Stamp != c.stamp:
		return service.OutcomeUnknown
	case n == nil:
		n = &name{key: call.Key, path: call.Path, message: call.Message}
		c.names[call.ID] = n
	case n.key != call.Key || n.path != call.Path || !bytes.Equal(n.message, call.Message):
		return service.Conflict
	}
	switch call.Op {
	case service.Sign:
		return c.sign(n, call)
	case service.HandOver:
		c.publish(call.ID, new(call.Signature))
		return ""
	case service.Cancel:
		if n.cancelled = true; n.latest == nil {
			return service.NeverSigned
		}
	}
	if n.latest == nil {
		return service.NotFound
	}
	return c.recall(n, call)
}

func (c *Cluster) sign(n *name, call *service.Call) service.Code {
	own := call.Try.Call != 0 && call.Try.Call == n.holder.Call
	switch {
	case c.tries[call.Try] != nil && c.tries[call.Try].abandoned:
		return service.Retry
	case n.result != nil:
		return c.recall(n, call)
	case n.cancelled:
		return service.Cancelled
	case own && call.Try.Number <= n.holder.Number:
		return service.Retry
	case !own && n.latest != nil:
		return c.recall(n, call)
	}
	call.Signature = signAfresh(c.secrets[call.Key], call.Message)
	if n.holder, n.latest = call.Try, new(call.Signature); call.Try.Call == 0 {
		n.result = n.latest
	} else {
		c.tries[call.Try], call.Offer = &try{call: call, signature: n.latest}, true
	}
	return ""
}

// recall answers with the result, which it rebuilds if need be, as a takeover does.
func (c *Cluster) recall(n *name, call *service.Call) service.Code {
	n.result = cmp.Or(n.result, n.latest)
	call.Signature = *n.result
	return ""
}

func confirm(call *service.Call) {
	if call.Offer {
		call.Keeper.Synced(call)
	}
	if call.Keeper != nil {
		call.Keeper.Stored(call)
	}
}

func (c *Cluster) publish(id ident.RequestID, signature *[64]byte) {
	n := c.names[id]
	if n.result != nil && *n.result != *signature {
		c.t.Errorf("%v has two signatures", id)
	}
	n.result, n.latest = signature, signature
}

func (c *Cluster) conclude(taken, abandoned []ident.Try) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, which := range abandoned {
		c.tries[which] = &try{abandoned: true}
	}
	for _, which := range taken {
		if t := c.tries[which]; t != nil && !t.abandoned {
			c.publish(t.call.ID, t.signature)
			confirm(t.call)
		}
	}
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
