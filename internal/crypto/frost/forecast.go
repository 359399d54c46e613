package frost

import (
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

// Order is a signature as a coordinator knows it. None of it need be valid.
type Order struct {
	Key         curve.Encoded
	Path        string // of Key's child, if that signs
	Message     []byte
	MessageHash [32]byte // the SHA-256 of Message
	Commitments []Commitment
}

// Forecast is a coordinator's own working of all that is public in a batch. It gives
// the fingerprints that the batch carries, and later each signature's group commitment.
// It keeps the orders, and does not change once made.
type Forecast struct {
	round  *Round
	orders []Order
	places []int // of each order in the round, counting from 1; zero if no signer would sign
}

// Forecast works out a batch. An order that no signer would sign spoils no other.
func (b Binding) Forecast(signers []uint8, orders []Order) *Forecast {
	f := &Forecast{orders: orders, places: make([]int, len(orders))}
	reqs := make([]Request, 0, len(orders))
	for i, signer := range b.SignersOf(orders) {
		if signer.Key.IsIdentity() {
			continue
		}
		o := &orders[i]
		reqs = append(reqs, Request{Key: signer.Key, Tweak: signer.Tweak, Message: o.Message, MessageHash: o.MessageHash, Commitments: o.Commitments})
		f.places[i] = len(reqs)
	}
	var err error
	f.round, err = b.Prepare(signers, reqs)
	if err != nil { // the signers or the commitments are bad, and each signer will find that too
		f.round = &Round{binding: b}
		clear(f.places)
	}
	return f
}

// SignersOf returns the key that each order's signature verifies under, or the identity if there is none.
func (b Binding) SignersOf(orders []Order) []Child {
	if b == BIP445 {
		return taprootSigners(orders)
	}
	work := getScratch()
	defer work.release()
	signers := make([]Child, len(orders))
	tweaks := resize(&work.scalars, len(orders))
	var derived []int
	var keys []curve.Encoded
	for i := range orders {
		switch o := &orders[i]; {
		case o.Path == "":
			signers[i].Key = o.Key
		case len(o.Path) > MaxPath:
			signers[i].Key = curve.Encoded{1}
		default:
			tweak(&work.hasher, &tweaks[len(keys)], &o.Key, o.Path)
			keys = append(keys, o.Key)
			derived = append(derived, i)
		}
	}
	if derived == nil {
		return signers
	}
	work.hasher.Flush()
	curve.VarTimeShift(keys, ec.Edwards(tweaks[:len(keys)]))
	for j, i := range derived {
		signers[i] = Child{Key: keys[j], Tweak: Tweak{Offset: tweaks[j]}}
	}
	return signers
}

// Fingerprints returns what the signers should compute for each order, or zero if none would sign it.
func (f *Forecast) Fingerprints() []Fingerprint {
	byPlace := f.round.Fingerprints(0, len(f.round.challenges))
	prints := make([]Fingerprint, len(f.orders))
	for i, place := range f.places {
		if place != 0 {
			prints[i] = byPlace[place-1]
		}
	}
	return prints
}

// Reply is what the signers gave for one order. None of it is trusted.
type Reply struct {
	Order    int
	KeyPoint curve.Eighth // of the order's key, and not its child
	Shares   []Share
}

// Verified is a signature that every verifier accepts, if Valid. Otherwise it is zero.
type Verified struct {
	Valid     bool
	Signature Signature
	Key       curve.Encoded // that it verifies under
	R         curve.Eighth
}

// Finish adds up each reply's shares, and verifies the signatures as a batch. It trusts nothing that
// was worked out earlier, since memory may have failed meanwhile. The entropy must be unknown to the signers.
func (f *Forecast) Finish(replies []Reply, entropy [32]byte) []Verified {
	cands := make([]Candidate, len(replies)) // a zero one is invalid
	for j := range replies {
		r := &replies[j]
		o, place := &f.orders[r.Order], f.places[r.Order]
		if z, canonical := f.round.binding.Sum(r.Shares); canonical && place != 0 {
			cands[j] = Candidate{Key: o.Key, Path: o.Path, Message: o.Message, KeyPoint: r.KeyPoint, R: f.round.groupPoint[place-1], Z: z}
		}
	}
	verified := make([]Verified, len(replies))
	f.round.binding.verify(cands, entropy, func(j int, v Verified) { verified[j] = v })
	return verified
}
