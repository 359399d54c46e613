// Package credential is how a client tells a coordinator who it is. That only
// decides whose share a call takes: parties check its tags for themselves (rule 16).
//
// Behind a balancer a client cannot know which coordinator a call will reach, so
// a credential is good at all of them, and whoever receives one can pass it on
// as the balancer did. It can do no more: a credential covers one call, and a
// coordinator honours it once. On a stream, each batch has a proof of its own.
package credential

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/approval"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/secret"
)

// Scheme is the first word of the Authorization header.
const Scheme = "Client"

// A credential is, in unpadded URL-safe base64:
//
//	client's public key (32) | subject (32) | Unix seconds (8) | random (8)
//	and for each coordinator: its number (2) | a tag on all but the public key (8)
//
// Numbers are big-endian. A tag can be guessed only by asking, so 8 bytes are
// enough, and a manifest's most coordinators then fit in one header.
const (
	keySize   = len(secret.ClientKey{})
	claimSize = len(Subject{}) + 8 + 8
	markSize  = 8
	entrySize = 2 + markSize
	// nameSize is that of a credential in hex that covers no call: the public key
	// and a whole tag, for one coordinator.
	nameSize = keySize + len(ident.Tag{})
)

// Why a credential is refused.
var (
	ErrWrong    = errors.New("the client credential is not valid at this coordinator; check that the client's manifest is this cluster's")
	ErrUnlisted = errors.New("the client's manifest does not list this coordinator; get the latest")
)

var encoding = base64.RawURLEncoding

// Maker is a client's side. It is safe for concurrent use.
type Maker struct {
	cluster ident.ClusterID
	public  secret.ClientKey
	numbers []uint16
	keys    map[uint16]*approval.Key
}

// NewMaker agrees on a key with each coordinator of the manifest. Credentials are
// bound to the first epoch, so that a client which is behind can learn the latest.
func NewMaker(m *manifest.Manifest, client *approval.Tagger) *Maker {
	client = client.For(m.Origin())
	k := &Maker{cluster: m.Origin().Cluster().ID, public: client.Public(), keys: map[uint16]*approval.Key{}}
	for i := range m.Coordinators {
		card := &m.Coordinators[i]
		k.numbers, k.keys[card.Number] = append(k.numbers, card.Number), client.KeyFor(card)
	}
	return k
}

// Header returns the Authorization header for one try of one call.
func (k *Maker) Header(subject Subject, now time.Time) string {
	raw := make([]byte, 0, keySize+claimSize+entrySize*len(k.numbers))
	raw = binary.BigEndian.AppendUint64(append(append(raw, k.public[:]...), subject[:]...), uint64(now.Unix()))
	raw = raw[:keySize+claimSize]
	rand.Read(raw[len(raw)-8:])
	digest := claimDigest(k.cluster, raw[keySize:])
	for _, number := range k.numbers {
		tag := k.keys[number].Tag(digest)
		raw = append(binary.BigEndian.AppendUint16(raw, number), tag[:markSize]...)
	}
	return Scheme + " " + encoding.EncodeToString(raw)
}

// Stream returns the client's side of a stream, or nil if the coordinator is not listed.
func (k *Maker) Stream(coordinator uint16, challenge []byte) *Stream {
	if key := k.keys[coordinator]; key != nil {
		return NewStream(k.cluster, key, challenge)
	}
	return nil
}

func claimDigest(cluster ident.ClusterID, claim []byte) ident.Digest {
	return approval.Other(cluster, "call credential", claim)
}

// Claim is a credential as one coordinator reads it. Nothing in it counts until Valid.
type Claim struct {
	Client secret.ClientKey
	// Subject is the call that it covers, or nil for a credential that only names
	// its client. Anyone who has seen one of those can send it.
	Subject *Subject
	Made    time.Time

	digest ident.Digest
	mark   []byte
}

// Parse reads what follows the scheme.
func Parse(cluster ident.ClusterID, coordinator uint16, text string) (Claim, error) {
	if len(text) == 2*nameSize {
		raw, err := hex.DecodeString(text)
		if err != nil {
			return Claim{}, ErrWrong
		}
		return Claim{Client: secret.ClientKey(raw), digest: nameDigest(cluster), mark: raw[keySize:]}, nil
	}
	raw, err := encoding.DecodeString(text)
	if err != nil || len(raw) < keySize+claimSize || (len(raw)-keySize-claimSize)%entrySize != 0 {
		return Claim{}, ErrWrong
	}
	claim := raw[keySize:][:claimSize]
	for entries := raw[keySize+claimSize:]; len(entries) > 0; entries = entries[entrySize:] {
		if binary.BigEndian.Uint16(entries) == coordinator {
			return Claim{
				Client: secret.ClientKey(raw), Subject: (*Subject)(claim),
				Made:   time.Unix(int64(binary.BigEndian.Uint64(claim[len(Subject{}):])), 0),
				digest: claimDigest(cluster, claim), mark: entries[2:entrySize],
			}, nil
		}
	}
	return Claim{}, ErrUnlisted
}

// Valid reports whether the client made the claim, given the key that the coordinator shares with it.
func (c *Claim) Valid(key *approval.Key) bool {
	tag := key.Tag(c.digest)
	return subtle.ConstantTimeCompare(tag[:len(c.mark)], c.mark) == 1
}

// Make returns a credential that only names its client to one coordinator. Calls
// that bear it wait with strangers.
func Make(cluster ident.ClusterID, client *approval.Tagger, coordinator *manifest.Card) string {
	public, tag := client.Public(), client.KeyFor(coordinator).Tag(nameDigest(cluster))
	return hex.EncodeToString(append(public[:], tag[:]...))
}

func nameDigest(cluster ident.ClusterID) ident.Digest {
	return approval.Other(cluster, "credential", nil)
}
