package mark

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
)

// Store is a store's public key, which is its name at the parties.
type Store [ed25519.PublicKeySize]byte

// Made reports whether one of the store's gateways signed the mark.
func (st Store) Made(s *Signed) bool { return ed25519.Verify(st[:], s.statement(), s.Signature[:]) }

// Password shows one run of one party that a coordinator has a store's key, so that it need not check each of that one's marks.
type Password [ed25519.SignatureSize]byte

func passwordOf(party ident.Peer) []byte {
	return fmt.Appendf(nil, "oncesig job store password v1\x00%d %d %x", party.Cell, party.Party, party.Incarnation[:])
}

// Opens reports whether that is the store's password for the party.
func (st Store) Opens(party ident.Peer, p *Password) bool {
	return ed25519.Verify(st[:], passwordOf(party), p[:])
}

// Key signs a store's marks, so that no party or other coordinator can invent one, or have one dropped.
type Key struct {
	private ed25519.PrivateKey
	tagging [sha256.Size]byte
}

// NewKey derives the key from a store's identity, which every copy of it has, however old.
func NewKey(identity string) *Key {
	seed := sha256.Sum256([]byte("oncesig job mark key\x00" + identity))
	return &Key{ed25519.NewKeyFromSeed(seed[:]), sha256.Sum256([]byte("oncesig job mark tags\x00" + identity))}
}

// Store is the key's public half.
func (k *Key) Store() Store { return Store(k.private[ed25519.SeedSize:]) }

// Password is for that party's eyes only.
func (k *Key) Password(party ident.Peer) Password {
	return Password(ed25519.Sign(k.private, passwordOf(party)))
}

func (k *Key) tag(m *Mark) Tag {
	mac := hmac.New(sha256.New, k.tagging[:])
	mac.Write(codec.Append(nil, m.fields))
	return Tag(mac.Sum(nil))
}

// Made reports whether one of the store's gateways tagged the mark.
func (k *Key) Made(t *Tagged) bool {
	tag := k.tag(&t.Mark)
	return hmac.Equal(tag[:], t.Tag[:])
}

// Sign names the first MaxFound of the marks that were found.
func (k *Key) Sign(m Mark, found []Mark) Signed {
	s := Signed{Tagged: Tagged{m, k.tag(&m)}, Found: found[:min(len(found), MaxFound)]}
	copy(s.Signature[:], ed25519.Sign(k.private, s.statement()))
	return s
}

// Format hides the key from package fmt.
func (Key) Format(f fmt.State, verb rune) { seal.Key{}.Format(f, verb) }
