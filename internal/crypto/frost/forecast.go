package frost

import "keelway.example/oncesig/internal/crypto/curve"

// Order is a signature as a coordinator knows it. None of it need be valid.
type Order struct {
	Key         curve.Encoded
	Path        string // of Key's child, if that signs
	Message     []byte
	MessageHash [32]byte // the SHA-256 of Message
	Commitments []Commitment
}

// Forecast is a coordinator's own working of all that is public in a batch. It gives
// the fingerprints that the batch carries, and later verifies the signatures, so that
// no group commitment, challenge or child is computed twice. It does not change once made.
type Forecast struct {
	round  *Round
	orders []foreseen
}

// foreseen is what a forecast keeps of an order.
type foreseen struct {
	key, signer curve.Encoded // they differ if a child signs
	place       int           // in the round, counting from 1; zero if no signer would sign
}

// Forecast works out a batch. An order that no signer would sign spoils no other.
func (b Binding) Forecast(signers []uint8, orders []Order) *Forecast {
	f := &Forecast{orders: make([]foreseen, len(orders))}
	reqs := make([]Request, 0, len(orders))
	for i, signer := range SignersOf(orders) {
		if signer.Key.IsIdentity() {
			continue
		}
		o := &orders[i]
		reqs = append(reqs, Request{Key: signer.Key, Tweak: signer.Tweak, Message: o.Message, MessageHash: o.MessageHash, Commitments: o.Commitments})
		f.orders[i] = foreseen{key: o.Key, signer: signer.Key, place: len(reqs)}
	}
	var err error
	f.round, err = b.Prepare(signers, reqs)
	if err != nil { // the signers or the commitments are bad, and each signer will find that too
		f.round = new(Round)
		clear(f.orders)
	}
	return f
}

// SignersOf returns the key that each order's signature verifies under, or the identity if there is none.
func SignersOf(orders []Order) []Child {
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
	curve.VarTimeShift(keys, tweaks[:len(keys)])
	for j, i := range derived {
		signers[i] = Child{Key: keys[j], Tweak: tweaks[j]}
	}
	return signers
}

// Fingerprints returns what the signers should compute for each order, or zero if none would sign it.
func (f *Forecast) Fingerprints() []Fingerprint {
	byPlace := f.round.Fingerprints(0, len(f.round.challenges))
	prints := make([]Fingerprint, len(f.orders))
	for i := range f.orders {
		if place := f.orders[i].place; place != 0 {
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

// Verified is a signature that every Ed25519 verifier accepts, if Valid. Otherwise it is zero.
type Verified struct {
	Valid     bool
	Signature Signature
	Key       curve.Encoded // that it verifies under
	R         curve.Eighth
}

// Finish adds up each reply's shares, and verifies the signatures as a batch.
// The entropy must be unknown to the signers.
func (f *Forecast) Finish(replies []Reply, entropy [32]byte) []Verified {
	work := getScratch()
	defer work.release()
	points := resize(&work.points, len(replies))
	for j := range replies {
		points[j] = replies[j].KeyPoint
	}
	keys := encodeOrIdentity(points)
	batch := newEquations(work)
	for j := range replies {
		o := &f.orders[replies[j].Order]
		z, canonical := sum(replies[j].Shares)
		if o.place == 0 || !canonical || keys[j] != o.key || keys[j].IsIdentity() {
			continue
		}
		i := o.place - 1
		batch.add(equation{
			owner: j, key: &o.key, keyPoint: &replies[j].KeyPoint, r: &f.round.groupPoint[i],
			c: f.round.challenges[i], z: z, sum: Share(z.Bytes()),
		}, f.round.tweak(i))
	}
	verified := make([]Verified, len(replies))
	batch.verify(entropy, func(e *equation) {
		o := &f.orders[replies[e.owner].Order]
		verified[e.owner] = Verified{Valid: true, Signature: join(&f.round.group[o.place-1], &e.sum), Key: o.signer, R: *e.r}
	})
	return verified
}
