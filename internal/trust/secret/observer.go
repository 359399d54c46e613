package secret

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
)

// Observer is the operator as a client, which every party lets look keys up and
// nothing else. Its key is the admin key in X25519 form (RFC 7748, section 4.1),
// so the manifest already lists it. It cannot be saved.
func (a *Admin) Observer() *Client {
	return &Client{approval: sync.OnceValue(func() *ecdh.PrivateKey {
		expanded := sha512.Sum512(a.Key().Seed())
		key, _ := ecdh.X25519().NewPrivateKey(expanded[:32]) // any 32 bytes will do
		return key
	})}
}

// ObserverKey is the public half of [Admin.Observer].
func ObserverKey(admin ed25519.PublicKey) (ClientKey, error) {
	point, err := new(edwards25519.Point).SetBytes(admin)
	if err != nil {
		return ClientKey{}, err
	}
	return ClientKey(point.BytesMontgomery()), nil
}

// Observers is the IDs by which an epoch's operators are known as clients.
func Observers(m *manifest.Manifest) (ids []ident.Client) {
	for _, card := range m.Parties {
		if key, err := ObserverKey(card.Admin); err == nil {
			ids = append(ids, key.ID())
		}
	}
	return ids
}
