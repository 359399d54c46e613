package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"log"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/trust/approval"
)

// batch is one spend, at its coordinator and at each member.
type batch struct {
	*cluster
	requests []request
	orders   []frost.Order
	members  [signers]member

	sums         []frost.Commitment
	forecast     *frost.Forecast
	fingerprints []frost.Fingerprint
	verified     []frost.Verified
}

type member struct {
	nonces   *frost.Nonces
	block    []frost.Commitment
	requests []frost.Request
	claim    ident.Digest
	round    *frost.Round
	shares   []frost.Share
}

func (b *batch) run(w *stopwatch) {
	each := func(stage func(seat int, m *member)) func() {
		return func() {
			for seat := range b.members {
				stage(seat, &b.members[seat])
			}
		}
	}
	n := len(b.orders)
	w.time("members: make nonces", blockSize, each(makeNonces))
	w.time("both: pack and unpack the leases", blockSize, each(func(_ int, m *member) { m.block = carry(m.block) }))
	w.time("coordinator: add up the commitments", n, b.combine)
	w.time("coordinator: group commitments and fingerprints", n, b.foresee)
	w.time("members: unpack, hash and check", n, each(b.examine))
	w.time("members: group commitments", n, each(func(_ int, m *member) { m.round = must(frost.FROST3.Prepare(lane, m.requests)) }))
	w.time("members: shares, twice, and their checks", n, each(b.sign))
	w.time("coordinator: add up and verify", n, b.finish)
}

func makeNonces(_ int, m *member) {
	var seed frost.Seed
	rand.Read(seed[:])
	m.nonces = frost.FROST3.NewNonces(&seed, nil)
	m.block = make([]frost.Commitment, blockSize)
	m.nonces.Commit(m.block)
}

// carry returns the commitments as they would arrive.
func carry(sent []frost.Commitment) []frost.Commitment {
	points := func(list []frost.Commitment) func(int) *curve.Eighth {
		return func(i int) *curve.Eighth { return [...]*curve.Eighth{&list[i/2].D, &list[i/2].E}[i%2] }
	}
	arrived := make([]frost.Commitment, len(sent))
	curve.Unpack(curve.Pack(nil, 2*len(sent), points(sent)), 2*len(sent), points(arrived))
	return arrived
}

func (b *batch) combine() {
	var bySigner [signers][]frost.Commitment
	for seat := range bySigner {
		bySigner[seat] = b.members[seat].block[:len(b.orders)]
	}
	b.sums = must(frost.FROST3.Combine(bySigner[:]))
}

func (b *batch) foresee() {
	for i := range b.orders {
		b.orders[i].Commitments = b.sums[i : i+1]
	}
	b.forecast = frost.FROST3.Forecast(lane, b.orders)
	b.fingerprints = b.forecast.Fingerprints()
}

// examine hashes each message (rule 17), request (rule 16) and name (rule 11), and then the claim (rule 8).
func (b *batch) examine(seat int, m *member) {
	sums := carry(b.sums)
	m.requests = make([]frost.Request, len(b.orders))
	for i := range m.requests {
		m.requests[i] = frost.Request{Key: b.orders[i].Key, Message: b.orders[i].Message, Commitments: sums[i : i+1]}
		b.digester.Add(&m.requests[i].MessageHash, b.orders[i].Message)
	}
	b.digester.Flush()
	digests := b.hashEach(func(text []byte, i int) []byte {
		return approval.AppendSign(text, ident.ClusterID{}, b.requests[i].id, ident.Key(b.orders[i].Key), b.orders[i].Path, m.requests[i].MessageHash)
	})
	b.hashEach(func(text []byte, i int) []byte { return append(text, b.requests[i].id.Name...) })
	if *derived {
		b.derive(m)
	}
	b.text = b.text[:0]
	for i, r := range b.requests {
		demand(b.tagKey.Verify(digests[i], r.tag), "a tag is wrong")
		for _, part := range [...][]byte{digests[i][:], r.key.shares[seat].Public[:], b.fingerprints[i][:], sums[i].D[:], sums[i].E[:]} {
			b.text = append(b.text, part...)
		}
	}
	m.claim = sha256.Sum256(b.text)
}

func (b *batch) hashEach(appendText func(text []byte, i int) []byte) [][sha256.Size]byte {
	digests := make([][sha256.Size]byte, len(b.orders))
	for i := range digests {
		b.text = appendText(b.text[:0], i)
		b.digester.Add(&digests[i], b.text)
	}
	b.digester.Flush()
	return digests
}

func (b *batch) derive(m *member) {
	from := make([]frost.Lineage, len(b.orders))
	for i, r := range b.requests {
		from[i] = frost.Lineage{Parent: r.key.id, Point: r.key.point, Path: b.orders[i].Path}
	}
	for i, child := range must(frost.FROST3.Derive(from)) {
		m.requests[i].Key = child.Key
		m.requests[i].Tweak = child.Tweak
	}
}

func (b *batch) sign(seat int, m *member) {
	n := len(b.orders)
	keyOf := func(i int) *frost.Bonded { return &b.requests[i].key.shares[seat] }
	pairs := make([]frost.Nonce, n)
	pass := func() []frost.Share {
		shares := make([]frost.Share, n)
		m.nonces.Pairs(pairs, 0)
		for i := range shares {
			shares[i] = m.round.Sign(i, lane[seat], &keyOf(i).Secret, &pairs[i])
		}
		return shares
	}
	demand(m.claim == b.members[0].claim, "the claims differ")
	m.shares = pass()
	demand(slices.Equal(m.shares, pass()), "two passes differ")
	demand(slices.Equal(m.round.Fingerprints(0, n), b.fingerprints), "a fingerprint differs")
	demand(!slices.Contains(frost.BondsHold(n, keyOf), false), "a bond is broken")
}

func (b *batch) finish() {
	replies := make([]frost.Reply, len(b.orders))
	shares := make([][signers]frost.Share, len(b.orders))
	for i := range replies {
		for seat := range b.members {
			shares[i][seat] = b.members[seat].shares[i]
		}
		replies[i] = frost.Reply{Order: i, KeyPoint: b.requests[i].key.point, Shares: shares[i][:]}
	}
	var entropy [32]byte
	rand.Read(entropy[:])
	b.verified = b.forecast.Finish(replies, entropy)
}

// audit is not timed.
func (b *batch) audit() {
	for i, v := range b.verified {
		signer := must(frost.FROST3.ChildOf(b.orders[i].Key, b.orders[i].Path))
		demand(ed25519.Verify(signer.Key[:], b.orders[i].Message, v.Signature[:]), "a signature is invalid")
	}
}

func demand(ok bool, otherwise string) {
	if !ok {
		log.Fatal(otherwise)
	}
}
