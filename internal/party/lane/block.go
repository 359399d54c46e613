package lane

import (
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/safety"
)

// Block is a block of nonces, as a lane's stock.
type Block struct {
	Nonces      *safety.Block
	Commitments []frost.Commitment

	left    int    // pairs not yet claimed
	number  uint64 // within its lease
	holds   int    // spends under way
	retired bool
}

// NewBlock pairs nonces with their commitments.
func NewBlock(nonces *safety.Block, commitments []frost.Commitment) *Block {
	return &Block{Nonces: nonces, Commitments: commitments, left: len(commitments)}
}

// LetGo ends one spend's use of the block.
func (b *Block) LetGo() {
	b.holds--
	b.tidy()
}

// tidy erases the block once nothing more can be claimed or released from it.
func (b *Block) tidy() {
	if b.retired && b.holds == 0 {
		b.Nonces.Erase()
		b.Commitments = nil
	}
}
