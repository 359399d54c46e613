package keyring

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/safety"
	"keelway.example/oncesig/internal/testing/harness/leaks"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/trust/secret"
)

// The party's packages export no way to reach a nonce, and should not. So this
// file repeats the deed's layout and the derivation of a pair, and checks its
// result against the commitment that the party's own code computes.

var errDerivation = errors.New("the party no longer derives nonces as the harness does")

func deedFields(chunks *[]safety.Chunk) func(*codec.Codec) {
	return func(c *codec.Codec) {
		wire.PanelFields(new(ident.Panel), c)
		codec.Uint(c, new(uint64))
		codec.List(c, chunks, wire.MaxSpans, func(ch *safety.Chunk, c *codec.Codec) {
			wire.BlockFields(&ch.First, c)
			codec.Uint(c, &ch.Blocks)
			codec.Uint(c, &ch.BlockSize)
			c.Fixed(ch.Fresh[:])
			c.Fixed(ch.Custody[:])
		})
	}
}

// Nonces returns the secrets behind a party's reserve: each chunk's random input,
// each block's seed and first pair, and the party's keys that protect them. Nonces
// that are born in a lane never leave its memory, so nobody outside can know them.
func Nonces(b frost.Binding, self *secret.Party, cell ident.Cell, dir string) (secrets []leaks.Secret, err error) {
	add := func(all ...[32]byte) {
		for _, bytes := range all {
			secrets = append(secrets, leaks.Secret{Bytes: bytes, Kind: leaks.Nonce})
		}
	}
	add(*self.Nonces(), *self.Sealing())
	deed, err := fs.ReadFile(os.DirFS(dir), "reserve/deed")
	if errors.Is(err, fs.ErrNotExist) {
		return secrets, nil
	}
	if err == nil {
		deed, err = seal.NewBox(self.Sealing(), self.Number, cell).Open(nil, "reserve deed v2", nil, deed)
	}
	var chunks []safety.Chunk
	if err == nil {
		err = codec.Decode(deed, deedFields(&chunks))
	}
	if err != nil {
		return secrets, err
	}
	mint := safety.Start(safety.Config{Secret: self.Nonces(), Cell: cell, Binding: b})
	c := b.Curve()
	for _, ch := range chunks {
		add(ch.Fresh)
		for id := ch.First; id.Index < ch.First.Index+ch.Blocks; id.Index++ {
			seed, key, d, e := firstPair(c, self.Nonces(), cell, id, &ch.Fresh)
			if add(seed, key, c.Bytes(&d), c.Bytes(&e)); id == ch.First && !solver.Opens(c, d, mint.CommitChunk(&safety.Chunk{First: id, BlockSize: 1, Fresh: ch.Fresh}, 0)[0].D) {
				return secrets, errDerivation
			}
		}
	}
	return secrets, nil
}

func firstPair(c ec.Curve, nonces *seal.Key, cell ident.Cell, id ident.Block, fresh *seal.Key) (seed, key [32]byte, d, e ec.Scalar) {
	serial := id.Append(binary.BigEndian.AppendUint16(nil, uint16(cell)))
	seed = nonces.Derive("nonce block", serial, fresh[:])
	serialHash := sha256.Sum256(serial)
	key = sha256.Sum256(slices.Concat([]byte("oncesig nonces v1"), seed[:], serialHash[:]))
	scalar := func(which byte) ec.Scalar {
		return c.Uniform(new(sha256.Sum256(slices.Concat(key[:], []byte{0, 0, 0, 0, which}))))
	}
	return seed, key, scalar('d'), scalar('e')
}
