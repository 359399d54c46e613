package lane

import (
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/safety"
)

// Block is a block of nonces, as a lane's stock.
type Block struct {
	nonces      *safety.Block
	commitments []frost.Commitment
	left        int    // pairs not yet claimed
	number      uint64 // within its lease
	holds       int    // spends under way
	retired     bool
}

// NewBlock pairs nonces with their commitments.
func NewBlock(nonces *safety.Block, commitments []frost.Commitment) *Block {
	return &Block{nonces: nonces, commitments: commitments, left: len(commitments)}
}

// tidy erases the block once nothing more can be claimed or released from it.
func (b *Block) tidy() {
	if b.retired && b.holds == 0 {
		b.nonces.Erase()
		b.commitments = nil
	}
}
