package main

import (
	crand "crypto/rand"
	"crypto/sha256"
	"math/rand/v2"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/trust/approval"
)

const (
	blockSize = ident.MaxBlockSize
	signers   = 4
)

var lane = []uint8{1, 2, 3, 4}

// key is from a trusted dealer.
type key struct {
	id     curve.Encoded
	point  curve.Eighth
	shares [signers]frost.Bonded
}

func deal() *key {
	var values [1 + signers]curve.Scalar
	for range signers {
		var wide [64]byte
		crand.Read(wide[:])
		coefficient := curve.WideScalar(&wide)
		for x := range values {
			values[x].MultiplyAdd(&values[x], new(curve.ScalarOf(uint64(x))), &coefficient)
		}
	}
	var point [1]curve.Eighth
	var id [1]curve.Encoded
	curve.BaseMult(point[:], values[:1])
	must(0, curve.Encode(id[:], point[:]))
	k := &key{id: id[0], point: point[0]}
	for s := range k.shares {
		share := &k.shares[s]
		share.Secret = frost.NewKeyShare([32]byte(values[1+s].Bytes()))
		share.Bond = frost.NewBond(&share.Secret, share.Public)
	}
	return k
}

// request is as it comes from the door.
type request struct {
	id  ident.RequestID
	key *key
	tag ident.Tag
}

// cluster is what outlasts a batch.
type cluster struct {
	keys     map[uint64]*key // by rank
	ranks    *rand.Zipf
	tagKey   *approval.Key
	digester curve.Digester
	text     []byte
}

func newCluster() *cluster {
	return &cluster{
		keys:   map[uint64]*key{},
		ranks:  rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.0001, 1, uint64(*keyCount-1)),
		tagKey: approval.NewKey(seal.Key{1}),
	}
}

func (c *cluster) newBatch() *batch {
	b := &batch{cluster: c}
	for range *batchSize {
		rank := c.ranks.Uint64()
		if c.keys[rank] == nil {
			c.keys[rank] = deal()
		}
		r := request{id: ident.RequestID{Name: crand.Text()}, key: c.keys[rank]}
		o := frost.Order{Key: r.key.id, Message: make([]byte, *messageSize)}
		crand.Read(o.Message)
		o.MessageHash = sha256.Sum256(o.Message)
		if *derived {
			o.Path = crand.Text()
		}
		r.tag = c.tagKey.Tag(approval.Sign(ident.ClusterID{}, r.id, ident.Key(o.Key), o.Path, o.MessageHash))
		b.requests = append(b.requests, r)
		b.orders = append(b.orders, o)
	}
	return b
}
