package reserve

import (
	"time"

	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/protocol/wire"
)

// writePause follows a chunk that could not be written.
const writePause = 5 * time.Second

// making is a chunk whose blocks are being generated, one job each, so that no
// job holds a core for long.
type making struct {
	chunk             *chunk
	commitments       [][]frost.Commitment
	started, finished uint32
}

// CanMake reports whether Make may be called.
func (r *Reserve) CanMake() bool {
	return !r.moving && r.drawable() && r.Host.Now() >= r.makeAt && (r.Unfinished() || r.Fits()) &&
		len(r.chunks) < wire.MaxSpans-64 && r.writing < 8*r.ChunkBlocks*r.BlockSize
}

// Fits reports whether the disk has room for another chunk.
func (r *Reserve) Fits() bool {
	return r.Bytes()+int64(r.ChunkBlocks*r.BlockSize)*commitmentBytes <= r.Room()
}

// Unfinished reports whether a chunk has been started and needs more calls of Make.
func (r *Reserve) Unfinished() bool { return r.making != nil }

// Make generates one more block in the background, and then calls done.
func (r *Reserve) Make(done func()) {
	if r.making == nil {
		c := &chunk{confirmed: true}
		if !r.Incarnation.NewChunk(&c.Chunk, r.id, r.nextIndex, uint32(r.ChunkBlocks), uint32(r.BlockSize)) {
			r.makeAt = r.Host.Now() + writePause // a move is due, which brings new serials
			r.Host.After(0, done)
			return
		}
		r.nextIndex += uint64(c.Blocks)
		r.making = &making{chunk: c, commitments: make([][]frost.Commitment, c.Blocks)}
	}
	m, i, in := r.making, r.making.started, r.Incarnation
	if m.started++; m.started == m.chunk.Blocks {
		r.making = nil
		r.writing += m.chunk.pairs()
	}
	r.Host.Work(host.Background, func() {
		m.commitments[i] = in.CommitChunk(&m.chunk.Chunk, i)
	}, func() {
		if m.finished++; m.finished == m.chunk.Blocks {
			r.write(m)
		}
		done()
	})
}
