package wire

import (
	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// StubSize is too short to pass for a tag, and too long to guess by asking.
const StubSize = 6

// Stubs is the start of each party's tag on a request to sign, in the parties' order. A signature does not name its ID.
// So its signers store these beside it, by which any party can tell that the client asked for that message under that ID (rule 14).
type Stubs []byte

// AppendStubs cuts the stubs of so many parties from their tags.
func AppendStubs(dst []byte, tags *ident.Tags, parties int) Stubs {
	for p := range parties {
		dst = append(dst, tags[p][:StubSize]...)
	}
	return dst
}

// Of is one party's, or nil.
func (s Stubs) Of(p ident.Party) []byte {
	if end := int(p) * StubSize; p > 0 && end <= len(s) {
		return s[end-StubSize : end]
	}
	return nil
}

func (s *Stubs) fields(c *codec.Codec) {
	if c.Bytes((*[]byte)(s), ident.MaxParties*StubSize); c.Reading() && len(*s) == 0 {
		*s = nil
	}
}

// Order is who asked for a signature. Stubs is empty if that is not known.
type Order struct {
	Client ident.Client
	Stubs  Stubs
}

// Fields codes the order.
func (o *Order) Fields(c *codec.Codec) {
	if o.Stubs.fields(c); len(o.Stubs) > 0 {
		c.Fixed(o.Client[:])
	}
}

// Ordered is a request that one party says an ID's signature is of.
type Ordered struct {
	Source ident.Party
	Order
	Key         ident.Key
	Path        string
	MessageHash ident.Digest
}

func (o *Ordered) fields(c *codec.Codec) {
	codec.Uint(c, &o.Source)
	c.Require(o.Source >= 1 && o.Source <= ident.MaxParties)
	o.Fields(c)
	c.Fixed(o.Key[:])
	c.String(&o.Path, frost.MaxPath)
	c.Fixed(o.MessageHash[:])
}
