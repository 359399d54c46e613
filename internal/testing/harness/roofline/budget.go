// Package roofline says what a signature must cost on this machine: the work that the
// protocol requires, counted here, times unit costs that are measured on the spot. It is
// the limit of the best methods that we know, and no proof.
package roofline

import (
	"math"
	"time"
)

// A signature takes four of seven parties.
const signers, others = 4, 3

// Bytes for one signature of a 250-byte message. A point travels as 40 bytes.
const (
	message, point, tag, name = 250.0, 40.0, 16.0, 14.0

	toSigner   = message + name + 2*tag + 2*point + 32 // the request with its fingerprint and commitments, and later the sum
	fromSigner = 2*point + 32 + point/signers          // a leased nonce and the share; one signer adds the key
	toOther    = name + 32 + 64 + tag                  // the result
	withCaller = message + 32 + 20 + 7*tag + 68        // the call and its answer

	// NodeBytes pass between nodes.
	NodeBytes = signers*(toSigner+fromSigner) + others*toOther

	storedByAll, storedBySigner = 84.0, message + 32
	// DiskBytes are stored by all seven parties together.
	DiskBytes = (signers+others)*storedByAll + signers*storedBySigner
)

// Field is the vector operations in each step of the curve's arithmetic, counted in its machine
// code without loads and stores. The two look-ups in tables are estimates.
type Field struct {
	Name                             string
	lanes                            float64
	multiply, double, add, addAffine float64
	chord, rows                      float64 // an addition in affine coordinates, and the rows of the base table
	scan, pick                       float64
	// The operations for one block of a hash, where many at once beat the library; or zero.
	sha256, sha512 float64
}

var (
	avx512Integers = Field{
		Name: "AVX-512", lanes: 8, multiply: 124, double: 774, add: 1022, addAffine: 903,
		chord: 748, rows: 32, scan: 90, pick: 60, sha256: 138, sha512: 344,
	}
	// avx512Floats is for Intel's CPUs, on which a multiplication of words counts as three operations.
	avx512Floats = Field{
		Name: "AVX-512", lanes: 8, multiply: 148, double: 924, add: 1220, addAffine: 1078,
		chord: 893, rows: 32, scan: 108, pick: 72, sha256: 138, sha512: 344,
	}
	avx2 = Field{
		Name: "AVX2", lanes: 4, multiply: 154, double: 966, add: 1268, addAffine: 1120,
		chord: 929, rows: 37, scan: 126, pick: 60,
	}
)

// nonces is two multiples of the base point, with a table's entry for each row. The last is added on the Edwards curve.
func (f Field) nonces() float64 {
	return 2 * (f.rows*f.scan + (f.rows-2)*f.chord + f.addAffine + 11*f.multiply)
}

// commitment is D + bE in windows of five bits, with the three points checked, cleared and encoded.
func (f Field) commitment() float64 {
	table, ladder := 16*(f.addAffine+2*f.multiply), 250*f.double+51*(f.add+f.pick)
	return table + ladder + 9*f.double + 28*f.multiply
}

// check is one signature's part of summing commitments and verifying a batch of n. Each R has a
// scalar of 128 bits and each distinct key one of 253, and the cheaper method is used.
func (f Field) check(n float64) float64 {
	keys := distinctKeys(n)
	bits := 128*n + 253*keys
	least := bits/4*(f.add+f.pick) + (n+keys)*7*(f.addAffine+2*f.multiply) // Straus
	for width := 4.0; width <= 9; width++ {
		buckets := 253 / width * math.Exp2(width)
		least = min(least, bits/width*(f.addAffine+2*f.pick)+buckets*(f.add+2*f.multiply)) // Pippenger
	}
	doublings := 252 * f.lanes * f.double
	return (least+doublings)/n + 6*f.addAffine + 3*f.double + 51*f.multiply
}

// distinctKeys is how many of 60,000 keys a batch names, if Zipf's law picks them.
func distinctKeys(n float64) (expected float64) {
	const keys = 60_000
	harmonic := math.Log(keys) + 0.5772
	for rank := range keys {
		expected -= math.Expm1(n * math.Log1p(-1/(harmonic*float64(rank+1))))
	}
	return expected
}

// Line is what one resource costs for each signature, in V.
type Line struct {
	Resource                   string
	Signer, Other, Coordinator float64
}

// Parties is the cost to all seven.
func (l Line) Parties() float64 { return signers*l.Signer + others*l.Other }

// Cluster is the cost to all nodes.
func (l Line) Cluster() float64 { return l.Parties() + l.Coordinator }

// Budget is the roofline at one rate.
type Budget struct {
	Batch float64 // requests from one coordinator
	Group float64 // requests for which a party wakes, syncs and sends receipts once
	Wakes float64 // of all nodes, for each signature
	Lines []Line
}

// gathering is how long requests may wait for company, of seven coordinators' share of the rate.
const gathering = 15 * time.Millisecond

// At works out the budget for so many signatures a second.
func (u *Units) At(rate float64) Budget {
	arriving := rate * gathering.Seconds()
	n, group := min(max(arriving/7, 1), 512), min(max(arriving, 1), 512)
	f, op := u.Field, u.VectorOp/u.Field.lanes
	sha256, sha512 := u.SHA256Block, u.SHA512Block
	if f.sha256 > 0 {
		sha256, sha512 = f.sha256*u.VectorOp, f.sha512*u.VectorOp
	}
	scalar := 40 * u.Cycle
	inverse, unpack := 265*scalar, 20*f.multiply*op
	// Each end pays for one sealing, and for half of a send and receive.
	link, datagram, stored := u.SealByte+u.PacketByte/2, u.SmallSeal+u.SmallPacket/2, u.SealByte+u.AppendByte
	wakes := Line{"wakes", 2 / group, 1 / group, 2 / n}
	return Budget{Batch: n, Group: group, Wakes: wakes.Cluster(), Lines: []Line{
		{"curve: nonces", f.nonces()*op + f.rows*inverse/1024, 0, 0},
		{"curve: group commitment", f.commitment()*op + 2*inverse/group, 0, f.commitment()*op + 2*inverse/n},
		{"curve: sums and verifying", 0, 0, f.check(n)*op + 2*inverse/n},
		{"curve: unpacking, scalars", 2*unpack + 8*scalar + inverse/n, 0, 9*unpack + 3*scalar + inverse/n},
		{"hashes and tags", 5*sha512 + 21*sha256, 4 * sha256, 5*sha512 + 8*sha256},
		{"tables of keys and names", 3 * u.CacheMiss, 2 * u.CacheMiss, 2 * u.CacheMiss},
		{"links: bytes", (toSigner + fromSigner) * link, toOther * link, (NodeBytes + withCaller) * link},
		{"links: calls for a batch", 2*datagram/n + 6*datagram/group, datagram / n, 12 * datagram / n},
		{"disk: bytes", (storedByAll + storedBySigner) * stored, storedByAll * stored, 0},
		{"disk: journal syncs", u.Sync / group, 0, 0},
		{wakes.Resource, wakes.Signer * u.Wake, wakes.Other * u.Wake, wakes.Coordinator * u.Wake},
	}}
}

// Total adds up the lines.
func (b Budget) Total() Line {
	total := Line{Resource: "all"}
	for _, l := range b.Lines {
		total.Signer, total.Other, total.Coordinator = total.Signer+l.Signer, total.Other+l.Other, total.Coordinator+l.Coordinator
	}
	return total
}
