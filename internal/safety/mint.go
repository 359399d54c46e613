package safety

import (
	"crypto/hmac"
	"encoding/binary"
	"math"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
)

// MaxChunkBlocks is the most blocks in a chunk.
const MaxChunkBlocks = 1024

// mint derives nonces.
type mint struct {
	secret  seal.Key
	binding frost.Binding
	cell    ident.Cell
	stream  seal.Key // only ever moves on, so that an erased block stays erased
}

func (m *mint) fresh(into *seal.Key) {
	*into, m.stream = m.stream.Derive("output"), m.stream.Derive("next")
}

func (m *mint) serial(id ident.Block) []byte {
	return id.Append(binary.BigEndian.AppendUint16(nil, uint16(m.cell)))
}

// nonces derives a block's seed from its whole serial, so that two clones with
// one random stream cannot give one nonce two serials (rule 4).
func (m *mint) nonces(id ident.Block, fresh *seal.Key) *frost.Nonces {
	serial := m.serial(id)
	seed := frost.Seed(m.secret.Derive("nonce block", serial, fresh[:]))
	defer clear(seed[:])
	return m.binding.NewNonces(&seed, serial)
}

func commit(nonces *frost.Nonces, size int) []frost.Commitment {
	commitments := make([]frost.Commitment, size)
	clear(commitments) // touches fresh pages with a write first, as in codec.List
	nonces.Commit(commitments)
	return commitments
}

// Block is nonce pairs in RAM, which belong to one lane for good (rule 7).
type Block struct {
	id     ident.Block
	lane   ident.PanelID
	size   int
	nonces *frost.Nonces // nil once erased
}

// NewBlock makes a block that is born in a lane, whose ID is thus part of its serials.
func (in *Incarnation) NewBlock(lane *Seat, size int) *Block {
	var fresh seal.Key
	defer clear(fresh[:])
	in.mint.fresh(&fresh)
	id := ident.Block{Party: in.self.Party, Birth: lane.id, Index: lane.born}
	lane.born = max(lane.born, lane.born+1) // it never comes round again, and the seat is Full long before it sticks
	return &Block{id: id, lane: lane.id, size: size, nonces: in.mint.nonces(id, &fresh)}
}

// ID names the block.
func (b *Block) ID() ident.Block { return b.id }

// Commit computes the block's commitments. It suits a job, until Erase.
func (b *Block) Commit() []frost.Commitment { return commit(b.nonces, b.size) }

// Erase burns the pairs that are left.
func (b *Block) Erase() {
	if b.nonces != nil {
		b.nonces.Wipe()
		b.nonces = nil
	}
}

// Chunk is consecutive blocks of a reserve. It is plain data, to be sealed and
// stored, and nothing is lost by a wrong or an old one except nonces (rule 3).
type Chunk struct {
	First             ident.Block
	Blocks, BlockSize uint32
	// Fresh, with the party's secret, gives the nonces.
	Fresh seal.Key
	// Custody ties all the rest to the one panel in whose gift the chunk is. It is
	// issued at birth, and after that only for a move which a quorum has granted.
	Custody ident.Tag
}

// NewChunk makes a chunk that is born in a reserve's panel, from the given index
// on. It reports false if there are not so many serials.
func (in *Incarnation) NewChunk(c *Chunk, panel ident.PanelID, index uint64, blocks, blockSize uint32) bool {
	if blocks > MaxChunkBlocks || blockSize > ident.MaxBlockSize || index > math.MaxUint32-uint64(blocks) {
		return false
	}
	*c = Chunk{First: ident.Block{Party: in.self.Party, Birth: panel, Index: uint32(index)}, Blocks: blocks, BlockSize: blockSize}
	in.mint.fresh(&c.Fresh)
	c.Custody = in.mint.custody(c, panel)
	return true
}

func (m *mint) custody(c *Chunk, panel ident.PanelID) ident.Tag {
	shape := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, c.Blocks), c.BlockSize)
	tag := m.secret.Derive("custody", panel[:], m.serial(c.First), shape, c.Fresh[:])
	return ident.Tag(tag[:])
}

func (m *mint) inCustody(c *Chunk, panel ident.PanelID) bool {
	want := m.custody(c, panel)
	return hmac.Equal(want[:], c.Custody[:])
}

// Span is the chunk's serials.
func (c *Chunk) Span() ident.Span {
	return ident.Span{Block: c.First, Count: c.Blocks * ident.MaxBlockSize}
}

func (c *Chunk) block(i uint32) ident.Block {
	id := c.First
	id.Index += i
	return id
}

// CommitChunk computes the commitments of a chunk's block. It suits a job.
func (in *Incarnation) CommitChunk(c *Chunk, block uint32) []frost.Commitment {
	nonces := in.mint.nonces(c.block(block), &c.Fresh)
	defer nonces.Wipe()
	return commit(nonces, int(c.BlockSize))
}
