package curve

import (
	"crypto/ecdh"
	"crypto/subtle"
	"errors"
)

// ErrSmallOrder means that a public key gives a shared secret of zero, whatever the private key.
var ErrSmallOrder = errors.New("an X25519 key has small order")

// Agree sets shared[i] to what [ecdh.PrivateKey.ECDH] gives for an X25519 key and public[i], in constant time.
func Agree(shared [][32]byte, private *ecdh.PrivateKey, public [][32]byte) error {
	sameLength(len(shared), len(public))
	if min(len(public), fastest.lanes) < 3 { // the standard library's assembly is then quicker
		return agreeInTurn(shared, private, public)
	}
	scalar := private.Bytes()
	defer clear(scalar)
	return backendFor(len(public)).agree(shared, (*[32]byte)(scalar), public)
}

func agreeInTurn(shared [][32]byte, private *ecdh.PrivateKey, public [][32]byte) error {
	for i := range public {
		other, err := ecdh.X25519().NewPublicKey(public[i][:])
		if err != nil {
			return err
		}
		secret, err := private.ECDH(other)
		if err != nil {
			return ErrSmallOrder
		}
		shared[i] = [32]byte(secret)
		clear(secret)
	}
	return nil
}

// ladder is the state of Montgomery's ladder, with the names of RFC 7748, section 5.
type ladder[E any, P element[E]] struct {
	x1, a24        E
	x2, z2, x3, z3 E
	a, b, c, d, t  E
	swap           E // zero or one
}

// step adds the two points, and doubles the one that swap names. The sum is the same either way round,
// so a choice does for the RFC's exchange. That is made by multiplying, which takes constant time on every back end.
func (l *ladder[E, P]) step() {
	P(&l.a).Butterfly(&l.b, &l.x2, &l.z2)
	P(&l.c).Butterfly(&l.d, &l.x3, &l.z3)
	da := P(&l.x2).Multiply(&l.d, &l.a)
	cb := P(&l.z2).Multiply(&l.c, &l.b)
	l.choose(&l.a, &l.c)
	l.choose(&l.b, &l.d)
	P(&l.x3).Butterfly(&l.z3, da, cb)
	aa := P(&l.a).Square(&l.a)
	P(&l.z3).Square(&l.z3)
	bb := P(&l.b).Square(&l.b)
	P(&l.x3).Square(&l.x3)
	e := P(&l.c).Subtract(aa, bb)
	P(&l.t).Multiply(e, &l.a24)
	P(&l.z3).Multiply(&l.z3, &l.x1)
	P(&l.x2).Multiply(aa, bb)
	P(&l.t).Add(&l.t, aa)
	P(&l.z2).Multiply(e, &l.t)
}

// choose sets v to other if swap is one.
func (l *ladder[E, P]) choose(v, other *E) {
	P(&l.t).Subtract(v, other)
	P(&l.t).Multiply(&l.t, &l.swap)
	P(v).Subtract(v, &l.t)
}

// agree clamps the scalar in place.
func (e *engine[E, P]) agree(shared [][32]byte, scalar *[32]byte, public [][32]byte) error {
	scalar[0] &= 248
	scalar[31] = scalar[31]&127 | 64
	w := e.worker()
	defer e.workers.Put(w)
	for items := range (span{0, len(public)}).pieces(w.size.lanes) {
		w.climb(shared[items.lo:items.hi], scalar, public[items.lo:items.hi])
	}
	var zero [32]byte
	for i := range shared {
		if subtle.ConstantTimeCompare(shared[i][:], zero[:]) == 1 {
			return ErrSmallOrder
		}
	}
	return nil
}

// climb takes a public key in each lane. The lanes share an inversion, so one of small order makes every result zero.
func (w *worker[E, P]) climb(shared [][32]byte, scalar *[32]byte, public [][32]byte) {
	l := &w.ladder
	for lane := range w.size.lanes {
		w.xs[lane] = public[min(lane, len(public)-1)]
		w.xs[lane][31] &= 127
	}
	w.load(&l.x1, &w.xs)
	w.constant(&l.a24, [32]byte{0x41, 0xdb, 0x01})
	w.set(&l.x2, &w.one)
	w.set(&l.z2, &w.zero)
	w.set(&l.x3, &l.x1)
	w.set(&l.z3, &w.one)
	var last byte
	for i := 254; i >= 0; i-- {
		bit := scalar[i/8] >> (i % 8) & 1
		w.constant(&l.swap, [32]byte{bit ^ last})
		last = bit
		l.step()
	}
	w.invert(&l.z2) // the last bit is zero, so no exchange is left
	w.store(&w.xs, P(&l.x2).Multiply(&l.x2, &l.z2))
	copy(shared, w.xs[:])
	w.xs = laneBytes{}
	*l = ladder[E, P]{}
}
