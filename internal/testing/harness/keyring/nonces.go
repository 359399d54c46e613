package keyring

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/party/lane"
	"keelway.example/oncesig/internal/protocol/codec"
	"keelway.example/oncesig/internal/protocol/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/leaks"
	"keelway.example/oncesig/internal/testing/harness/solver"
	"keelway.example/oncesig/internal/trust/secret"
)

// The party's packages export no way to reach a nonce, and should not. So this
// file repeats the deed's layout and the derivation of a pair, and checks its
// result against the commitment that the party's own code computes.

var errDerivation = errors.New("the party no longer derives nonces as the harness does")

// chunk is some blocks of a reserve.
type chunk struct {
	first        ident.Block
	blocks, size uint32
	fresh        lane.Fresh
}

func deedFields(chunks *[]chunk) func(*codec.Codec) {
	return func(c *codec.Codec) {
		wire.PanelFields(new(ident.Panel), c)
		codec.Uint(c, new(uint64))
		codec.List(c, chunks, wire.MaxSpans, func(ch *chunk, c *codec.Codec) {
			wire.BlockFields(&ch.first, c)
			codec.Uint(c, &ch.blocks)
			codec.Uint(c, &ch.size)
			c.Fixed(ch.fresh[:])
		})
	}
}

// Nonces returns the secrets behind a party's reserve: each chunk's random input,
// each block's seed and first pair, and the party's keys that protect them. Nonces
// that are born in a lane never leave its memory, so nobody outside can know them.
func Nonces(self *secret.Party, cell ident.Cell, dir string) (secrets []leaks.Secret, err error) {
	add := func(all ...[32]byte) {
		for _, bytes := range all {
			secrets = append(secrets, leaks.Secret{Bytes: bytes, Kind: leaks.Nonce})
		}
	}
	add(*self.Nonces(), *self.Sealing())
	deed, err := liveDisk{dir: dir}.Read("reserve/deed")
	if errors.Is(err, fs.ErrNotExist) {
		return secrets, nil
	}
	if err == nil {
		deed, err = seal.NewBox(self.Sealing(), self.Number, cell).Open(nil, "reserve deed v1", nil, deed)
	}
	var chunks []chunk
	if err == nil {
		err = codec.Decode(deed, deedFields(&chunks))
	}
	if err != nil {
		return secrets, err
	}
	mint := lane.Mint{Secret: self.Nonces(), Cell: cell}
	for _, ch := range chunks {
		add(ch.fresh)
		for id := ch.first; id.Index < ch.first.Index+ch.blocks; id.Index++ {
			seed, key, d, e := firstPair(mint, id, &ch.fresh)
			if add(seed, key, [32]byte(d.Bytes()), [32]byte(e.Bytes())); id == ch.first && !solver.Opens(d, mint.Commit(id, &ch.fresh, 1)[0].D) {
				return secrets, errDerivation
			}
		}
	}
	return secrets, nil
}

func firstPair(mint lane.Mint, id ident.Block, fresh *lane.Fresh) (seed, key [32]byte, d, e curve.Scalar) {
	serial := id.Append(binary.BigEndian.AppendUint16(nil, uint16(mint.Cell)))
	seed = mint.Secret.Derive("nonce block", serial, fresh[:])
	serialHash := sha256.Sum256(serial)
	key = sha256.Sum256(slices.Concat([]byte("oncesig nonces v1"), seed[:], serialHash[:]))
	scalar := func(which byte) curve.Scalar {
		return curve.ShortScalar(new(sha256.Sum256(slices.Concat(key[:], []byte{0, 0, 0, 0, which}))))
	}
	return seed, key, scalar('d'), scalar('e')
}
