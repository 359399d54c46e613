package safety

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/protocol/wire"
)

var otherPoints = commit(new(mint).nonces(ident.Block{Index: 1}, new(seal.Key)), 1)[0]

// cloneShares is what one memory clone of party 1 releases for a child key, if its
// caller gives it key and makes a mistake just before Prepare.
func cloneShares(key Key, mistake func(*wire.Spend)) []frost.Share {
	in, partner := incarnate(1, 0), incarnate(2, 0)
	seats := seatAll(ident.KindLane, 0, in, partner)
	block, other := in.NewBlock(seats[0], callerBlockSize), partner.NewBlock(seats[1], callerBlockSize)
	batch := func() *wire.Spend {
		m := batchOf(block.id, other.id, 0, 1)
		m.Items[0].Path = "child"
		m.Fingerprint(frost.FROST3)
		return m
	}
	m := batch()
	s := in.Claim(seats[0], block, ident.Peer{}, m, func(int) Key { return key })
	_ = s.Examine() // Release says if it failed
	s.Admit([]int{0})
	mistake(m)
	job, done := Prepare(s)
	job()
	_ = done()
	return sharesOf(s, receiptOf(prepared(partner, seats[1], other, batch()), in))
}

func TestABatchThatChangesAfterItsClaimGivesTheSameShare(t *testing.T) {
	want := cloneShares(someKey, func(*wire.Spend) {})
	key := someKey
	for what, mistake := range map[string]func(*wire.Spend){
		"message":     func(m *wire.Spend) { m.Items[0].Message[0]++ },
		"path":        func(m *wire.Spend) { m.Items[0].Path = "" },
		"commitments": func(m *wire.Spend) { m.Commitments[0] = otherPoints },
		"fingerprint": func(m *wire.Spend) { m.Fingerprints[0][0]++ },
		"key share":   func(*wire.Spend) { *key.Secret = frost.NewKeyShare([32]byte(one.Bytes())) },
	} {
		key.Secret = new(frost.KeyShare)
		if got := cloneShares(key, mistake); len(got) != 1 || !slices.Equal(got, want) {
			t.Errorf("a change of its %s changed the share", what)
		}
	}
}

func TestAClaimCoversTheChildThatSigns(t *testing.T) {
	key := someKey
	key.Point = &otherPoints.D
	if cloneShares(key, func(*wire.Spend) {}) != nil {
		t.Error("a share was released for another child than its witness derived")
	}
	var digests [2]ident.Digest
	for i, key := range []Key{someKey, key} {
		in := incarnate(1, 0)
		lane := seatAll(ident.KindLane, 0, in, incarnate(2, 0))[0]
		block := in.NewBlock(lane, callerBlockSize)
		m := batchOf(block.id, ident.Block{Party: 2}, 0, 1)
		m.Items[0].Path = "child"
		digests[i] = preparedWith(in, lane, block, m, key).Digest()
	}
	if digests[0] == digests[1] {
		t.Error("two children have one claim")
	}
}

// Otherwise a witness could grant some serials and vouch for others, again and again.
func TestAClaimCoversTheSerialsThatWereGranted(t *testing.T) {
	var digests [2]ident.Digest
	for i := range digests {
		in := incarnate(1, 0)
		lane := seatAll(ident.KindLane, 0, in, incarnate(2, 0))[0]
		block := in.NewBlock(lane, callerBlockSize)
		m := batchOf(block.id, ident.Block{Party: 2}, 0, 1)
		s := in.Claim(lane, block, ident.Peer{}, m, func(int) Key { return someKey })
		m.Blocks[1].Index += uint32(i)
		_ = s.Examine() // there is no derived key
		digests[i] = s.Digest()
	}
	if digests[0] != digests[1] {
		t.Error("the digest followed a change to the batch")
	}
}
