package lane

import (
	"encoding/binary"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/ident"
)

// Fresh is the random input to a block's seed. With the party's secret it gives
// the block's nonces, so it is secret too.
type Fresh = seal.Key

// Mint derives blocks of nonces. It is safe in jobs.
type Mint struct {
	Secret *seal.Key
	Cell   ident.Cell
}

// nonces derives a block's seed from its whole serial, so that two clones with
// one random stream cannot give one nonce two serials (rule 4).
func (m Mint) nonces(id ident.Block, fresh *Fresh) *frost.Nonces {
	serial := id.Append(binary.BigEndian.AppendUint16(nil, uint16(m.Cell)))
	seed := frost.Seed(m.Secret.Derive("nonce block", serial, fresh[:]))
	defer clear(seed[:])
	return frost.NewNonces(&seed, serial)
}

// Commit computes the commitments of a block of the given size.
func (m Mint) Commit(id ident.Block, fresh *Fresh, size int) []frost.Commitment {
	nonces := m.nonces(id, fresh)
	defer nonces.Wipe()
	commitments := make([]frost.Commitment, size)
	clear(commitments) // touches fresh pages with a write first, as in codec.List
	nonces.Commit(commitments)
	return commitments
}

// Block makes a block for a lane. The caller must have generated it for that
// lane, or hold the receipts of a draw into that lane (rule 7).
func (m Mint) Block(id ident.Block, fresh *Fresh, commitments []frost.Commitment) *Block {
	return &Block{id: id, nonces: m.nonces(id, fresh), commitments: commitments, size: len(commitments), left: len(commitments)}
}

// Block is nonce pairs in a lane's RAM. Only release can reach them.
type Block struct {
	id          ident.Block
	nonces      *frost.Nonces
	commitments []frost.Commitment
	size        int
	left        int    // pairs not yet claimed
	number      uint64 // within its lease
	holds       int    // spends under way
	retired     bool
}

// tidy erases the block once nothing more can be claimed or released from it.
func (b *Block) tidy() {
	if b.retired && b.holds == 0 {
		b.nonces.Wipe()
		b.commitments = nil
	}
}
