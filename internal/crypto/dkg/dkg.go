// Package dkg is dealerless key generation: Pedersen's protocol with proofs of
// possession, for many independent keys at once (rules 19 and 20).
//
// Each party calls [Member.Deal], and then [Member.Check] on all n dealings,
// which sums them into a [Transcript]. A transcript that all n have endorsed is
// all that a party needs, beside its own secret, to get its shares with
// [Member.Open].
//
// A handover to the next epoch is such a run too, in which t old parties call
// [Member.Bequeath] and each new one [Member.Inherit] (rule 22). So is an import, in
// which outsiders call [Holder.Deal] and each party [Member.CheckLot] (rule 35).
//
// The package does no I/O and reads no randomness. Its functions are safe for
// concurrent use.
//
// Transcript versions 5 to 8 are versions 1 to 4 with one more part at the end. In a run that makes
// keys, that part is the manifest's revision. In a handover, it lists the keys that get no label. In
// the transcript that ends a handover, it lists the labels that are held back. Version 9 is a run that
// imports keys.
package dkg

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"slices"
	"sync"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/seal"
)

// MaxKeys is the most keys that one run makes. At n = 9, all its dealings still
// fit in one message.
const MaxKeys = 1000

// Reasons for refusing a dealing or a transcript.
var (
	ErrShape     = errors.New("wrong number of commitments, shares or proofs")
	ErrSignature = errors.New("a signature is missing or wrong")
	ErrProof     = errors.New("a proof of possession is wrong")
	ErrShare     = errors.New("a share does not match its commitments")
	ErrIdentity  = errors.New("a commitment is the identity")
	ErrCurve     = errors.New("keys on secp256k1 can be made and handed to a successor on that curve, but not imported or exported")
)

// DealerError names the party whose dealing is bad. Unless it wraps
// [ErrSignature], which the carrier can cause too, that party signed the fault.
type DealerError struct {
	Dealer ident.Party
	Err    error
}

func (e *DealerError) Error() string { return fmt.Sprintf("dealing of party %d: %v", e.Dealer, e.Err) }

// Unwrap returns the fault.
func (e *DealerError) Unwrap() error { return e.Err }

// Roster is the public side of a cluster. Party p is at index p-1.
type Roster struct {
	Cluster    ident.Cluster
	Curve      ec.Curve // of its keys; identities are always Ed25519's
	Identities []ed25519.PublicKey
	Encryption []*ecdh.PublicKey

	points func() []curve.Eighth // of Identities; nil if one has none
}

// NewRoster returns the roster for Ed25519 with these keys, which must not change afterwards.
func NewRoster(c ident.Cluster, identities []ed25519.PublicKey, encryption []*ecdh.PublicKey) *Roster {
	return &Roster{
		Cluster: c, Identities: identities, Encryption: encryption,
		points: sync.OnceValue(func() []curve.Eighth { return decodeAll(identities) }),
	}
}

// Member is one party with its secrets.
type Member struct {
	*Roster
	party      ident.Party
	identity   ed25519.PrivateKey
	decryption *ecdh.PrivateKey
	prf        seal.Key
}

// Member returns party p, whose polynomials are derived under prf.
func (r *Roster) Member(p ident.Party, identity ed25519.PrivateKey, decryption *ecdh.PrivateKey, prf seal.Key) *Member {
	return &Member{Roster: r, party: p, identity: identity, decryption: decryption, prf: prf}
}

// Format keeps the secrets out of logs.
func (m *Member) Format(f fmt.State, _ rune) { _, _ = fmt.Fprintf(f, "party %d", m.party) }

// Run says which keys are being made, and for whom.
type Run struct {
	Serial uint64 // chosen at random by the coordinator; in an import, the start of the import's ID
	Client ident.Client
	Group  string
	Labels []string
	// Revision is that of the manifest under which the keys are made. The transcript
	// has it, and the dealings do not.
	Revision uint64
	Handover
	// Imported is the key for each label, if outsiders deal them.
	Imported []ident.Key
	source   source
}

func (r *Run) fields(c *codec.Codec) {
	codec.Uint(c, &r.Serial)
	c.Fixed(r.Client[:])
	c.String(&r.Group, ident.MaxName)
	codec.List(c, &r.Labels, MaxKeys, func(s *string, c *codec.Codec) { c.String(s, ident.MaxName) })
	c.Require(len(r.Labels) > 0)
}

// context is what everything in a run is bound to.
func (r *Roster) context(run *Run) ident.Digest {
	if run.Imports() {
		return r.hash("imported", run.source.dealt[:])
	}
	if run.Dealers != 0 {
		return r.hash("handover", codec.Append(nil, func(c *codec.Codec) {
			run.fields(c)
			if run.Handover.fields(c); len(run.Unlabelled) > 0 {
				PositionFields(c, &run.Unlabelled, MaxKeys)
			}
		}))
	}
	return r.hash("run", codec.Append(nil, run.fields))
}

// dealersOf lists the parties that deal in a run. Outsiders are numbered from 1.
func (r *Roster) dealersOf(run *Run) []ident.Party {
	if run.Imports() {
		return slices.Collect(ident.Cluster{Parties: run.source.holders}.Everyone().All())
	}
	return slices.Collect(cmp.Or(run.Dealers, r.Cluster.Everyone()).All())
}

// hash is domain-separated by cluster and purpose. Only the last part may vary
// in length.
func (r *Roster) hash(purpose string, parts ...[]byte) (d ident.Digest) {
	h := r.hasher(purpose)
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(d[:0])
	return d
}

func (r *Roster) hasher(purpose string) hash.Hash {
	h := sha256.New()
	h.Write([]byte("oncesig dkg v1 " + purpose + "\x00"))
	h.Write(r.Cluster.ID[:])
	return h
}

// expand returns n secret scalars, each a PRF of key and its position.
func expand(c ec.Curve, key seal.Key, n int) []ec.Scalar {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err)
	}
	stream := make([]byte, 32*n)
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream, stream)
	out := make([]ec.Scalar, n)
	for i := range out {
		out[i] = c.Uniform((*[32]byte)(stream[32*i:]))
	}
	clear(stream)
	return out
}

// pads returns the one-time pads under which a dealer sends a recipient its
// shares: one for each key of the run. Either side passes its own private key
// and the other's public key.
func pads(c ec.Curve, own *ecdh.PrivateKey, other *ecdh.PublicKey, context ident.Digest, dealer, recipient ident.Party,
	ephemeral [32]byte, keys int,
) ([]ec.Scalar, error) {
	shared, err := own.ECDH(other)
	if err != nil {
		return nil, fmt.Errorf("share encryption: %w", err)
	}
	defer clear(shared)
	return padsFrom(c, (*seal.Key)(shared), context, dealer, recipient, ephemeral, keys), nil
}

func padsFrom(c ec.Curve, shared *seal.Key, context ident.Digest, dealer, recipient ident.Party, ephemeral [32]byte, keys int) []ec.Scalar {
	key := shared.Derive("dkg pads", context[:], []byte{byte(dealer), byte(recipient)}, ephemeral[:])
	return expand(c, key, keys)
}
