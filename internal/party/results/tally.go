package results

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Keys is a store's secrets besides its box. They must outlive restarts.
type Keys struct {
	// Names keys the names of copies, so that nobody can choose where they fall in an index.
	Names seal.Key
	// Peers is the key that the party shares with each other party, and with nobody else.
	Peers map[ident.Party]seal.Key
}

type keys struct {
	names cipher.Block
	peers [ident.MaxParties + 1]cipher.Block
}

func newKeys(secrets Keys) (k keys) {
	block := func(key seal.Key) cipher.Block {
		b, err := aes.NewCipher(key[:])
		if err != nil {
			panic(err) // any 32 bytes are a key
		}
		return b
	}
	k.names = block(secrets.Names)
	for peer, key := range secrets.Peers {
		k.peers[peer] = block(key)
	}
	return k
}

// tally counts a part's rows, and sums their marks for each peer. The writer keeps it up, so
// that two parties can see that they have the same rows without reading any.
type tally struct {
	rows uint64
	sums [ident.MaxParties + 1]uint64
}

func (t *tally) fields(c *codec.Codec) {
	c.Uint64(&t.rows)
	for peer := 1; peer <= ident.MaxParties; peer++ {
		c.Uint64(&t.sums[peer])
	}
}

// Marker computes the terms of a [wire.Summary]. It suits one job at a time.
type Marker struct {
	keys *keys
	hash [sha256.Size]byte
	mark [aes.BlockSize]byte
}

// Marker returns a new one. Jobs may call it.
func (s *Store) Marker() *Marker { return &Marker{keys: &s.keys} }

// Mark is a row's term in the summaries that the party exchanges with a peer.
func (m *Marker) Mark(peer ident.Party, r wire.Row) uint64 {
	m.take(&r)
	return m.under(m.keys.peers[peer])
}

func (m *Marker) add(t *tally, r wire.Row) {
	m.take(&r)
	t.rows++
	for peer, key := range m.keys.peers {
		if key != nil {
			t.sums[peer] += m.under(key)
		}
	}
}

func (m *Marker) take(r *wire.Row) {
	var text [len(r.Name) + len(r.Request) + len(r.Signature)]byte
	n := copy(text[:], r.Name[:])
	n += copy(text[n:], r.Request[:])
	copy(text[n:], r.Signature[:])
	m.hash = sha256.Sum256(text[:])
}

func (m *Marker) under(key cipher.Block) uint64 {
	key.Encrypt(m.mark[:], m.hash[:aes.BlockSize])
	return binary.LittleEndian.Uint64(m.mark[:])
}
