package results

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/party/results/sethash"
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
	marks [ident.MaxParties + 1]cipher.Block
	sums  [ident.MaxParties + 1]*sethash.Key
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
		k.marks[peer] = block(key.Derive("marks"))
		k.sums[peer] = sethash.NewKey(key.Derive("sums"))
	}
	return k
}

// tally counts a section's rows, and hashes the set of them for each peer. The writer keeps
// it up, so that two parties can see that they have the same rows without reading any.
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

func (t *tally) add(k *keys, r wire.Row) {
	text := rowText(&r)
	member := sethash.NewMember(&text)
	t.rows++
	for peer, key := range &k.sums {
		if key != nil {
			t.sums[peer] = sethash.Union(t.sums[peer], key.Hash(&member))
		}
	}
}

const rowBytes = len(wire.Row{}.Name) + len(wire.Row{}.Request) + len(wire.Row{}.Signature)

func rowText(r *wire.Row) (text [rowBytes]byte) {
	n := copy(text[:], r.Name[:])
	n += copy(text[n:], r.Request[:])
	copy(text[n:], r.Signature[:])
	return text
}

// Marker computes short stand-ins for rows. It suits one job at a time.
type Marker struct {
	keys *keys
	mark [sha256.Size]byte
}

// Marker returns a new one. Jobs may call it.
func (s *Store) Marker() *Marker { return &Marker{keys: &s.keys} }

// Mark is the same at the party and a peer, and nobody else can foresee it.
func (m *Marker) Mark(peer ident.Party, r wire.Row) uint64 {
	text := rowText(&r)
	m.mark = sha256.Sum256(text[:])
	m.keys.marks[peer].Encrypt(m.mark[:], m.mark[:])
	return binary.LittleEndian.Uint64(m.mark[:])
}
