// Package mark is what a job store's transactions leave behind, so that the parties can witness them (rule 40).
//
// Each transaction stores a mark, and fails unless the store has all the marks that its gateway knows. So a
// copy of the store that has a mark also has its writer's earlier ones, and those that its transaction found.
package mark

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/crypto/seal"
)

// MaxFound is the most marks that one may name.
const MaxFound = 16

// Writer is the random name of one connection slot, in one run of a gateway. It has one transaction at a time.
type Writer [16]byte

// Mark is one try of a transaction. A writer's numbers rise, and none is tried twice.
type Mark struct {
	Writer Writer
	Number uint64
	// Time is the store's, in microseconds. It only says whether the mark is older than a loss that the store's owner has accepted.
	Time int64
}

func (m *Mark) fields(c *codec.Codec) {
	c.Fixed(m.Writer[:])
	codec.Uint(c, &m.Number)
	codec.Uint(c, &m.Time)
}

func (m Mark) reaches(other Mark) bool { return m.Writer == other.Writer && m.Number >= other.Number }

// Signed is a gateway's word that a transaction has committed.
type Signed struct {
	Mark
	// Found are some of the marks that the transaction found in the store.
	Found     []Mark
	Signature [ed25519.SignatureSize]byte
}

// Fields codes the mark.
func (s *Signed) Fields(c *codec.Codec) {
	s.body(c)
	c.Fixed(s.Signature[:])
}

func (s *Signed) body(c *codec.Codec) {
	s.fields(c)
	codec.List(c, &s.Found, MaxFound, (*Mark).fields)
}

func (s *Signed) statement() []byte { return codec.Append([]byte("oncesig job mark v1\x00"), s.body) }

// Implies reports whether every copy of the store that has s has m, so that whoever keeps s need not keep m.
func (s *Signed) Implies(m Mark) bool {
	for _, found := range s.Found {
		if found.reaches(m) {
			return true
		}
	}
	return s.reaches(m)
}

// Store is a store's public key, which is its name at the parties.
type Store [ed25519.PublicKeySize]byte

// Made reports whether one of the store's gateways signed the mark.
func (st Store) Made(s *Signed) bool { return ed25519.Verify(st[:], s.statement(), s.Signature[:]) }

// Key signs a store's marks, so that no party or other coordinator can invent one, or have one dropped.
type Key struct{ private ed25519.PrivateKey }

// NewKey derives the key from a store's identity, which every copy of it has, however old.
func NewKey(identity string) Key {
	seed := sha256.Sum256([]byte("oncesig job mark key\x00" + identity))
	return Key{ed25519.NewKeyFromSeed(seed[:])}
}

// Store is the key's public half.
func (k Key) Store() Store { return Store(k.private[ed25519.SeedSize:]) }

// Sign names the first MaxFound of the marks that were found.
func (k Key) Sign(m Mark, found []Mark) Signed {
	s := Signed{Mark: m, Found: found[:min(len(found), MaxFound)]}
	copy(s.Signature[:], ed25519.Sign(k.private, s.statement()))
	return s
}

// Format hides the key from package fmt.
func (Key) Format(f fmt.State, verb rune) { seal.Key{}.Format(f, verb) }
