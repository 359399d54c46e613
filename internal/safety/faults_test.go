package safety

import (
	"crypto/sha512"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/crypto/seal"
	"keelway.example/oncesig/internal/crypto/secp"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/testing/harness/solver"
)

// In these tests party 1's memory is cloned, and every clone is sent the same batch.

var (
	one        = curve.ScalarOf(1)
	someSecret = curve.ScalarOf(0x5ec2e7)
)

// inside reaches a field of a round, as a fault in the hardware can.
func inside[T any](r *frost.Round, field string) T {
	f := reflect.ValueOf(r).Elem().FieldByName(field)
	return *(*T)(f.Addr().UnsafePointer())
}

// clone is a copy of party 1 that has prepared a batch of one signature.
type clone struct {
	*Spend
	partner *Spend
	glitch  bool // its first pass over the last step leaves the key share out
}

func (c *clone) factors() [][]curve.Scalar { return inside[[][]curve.Scalar](c.round, "factors") }
func (c *clone) challenge() *curve.Scalar  { return &inside[[]curve.Scalar](c.round, "challenges")[0] }
func (c *clone) lambda() *curve.Scalar     { return &inside[[]curve.Scalar](c.round, "lambdas")[0] }

// commitTo gives the clone a wrong group commitment, and the challenge that follows from it.
func (c *clone) commitTo(r curve.Encoded) {
	inside[[]curve.Encoded](c.round, "group")[0] = r
	key := c.Signer(0).Key
	hash := sha512.Sum512(slices.Concat(r[:], key[:], c.inputs[0].message))
	*c.challenge() = curve.WideScalar(&hash)
}

// faults are each planted in one clone. The n-th clone to have one gets it n times over.
var faults = map[string]func(*clone){
	"group commitment": func(c *clone) {
		r, _ := c.round.GroupCommitment(0)
		r[0]++
		c.commitTo(r)
	},
	"binding factor": func(c *clone) {
		factors := c.factors()
		factors[0][0].Add(&factors[0][0], &one)
		var sum [1]curve.Eighth
		var r [1]curve.Encoded
		_, old := c.round.GroupCommitment(0)
		if err := curve.VarTimeCombine(sum[:], r[:], [][]curve.Eighth{{old}, {c.commitments(0)[0].E}}, [][]curve.Scalar{{one}}); err != nil {
			panic(err)
		}
		inside[[]curve.Eighth](c.round, "groupPoint")[0] = sum[0]
		c.commitTo(r[0])
	},
	"binding factor, once R is made": func(c *clone) { rho := &c.factors()[0][0]; rho.Add(rho, &one) },
	"challenge":                      func(c *clone) { c.challenge().Add(c.challenge(), &one) },
	"coefficient":                    func(c *clone) { c.lambda().Add(c.lambda(), &one) },
	"last step":                      func(c *clone) { c.glitch = true },
}

// scene is what all the clones have in common.
type scene struct {
	binding frost.Binding
	path    string
}

func eachScene(t *testing.T, run func(*testing.T, scene)) {
	for _, binding := range []frost.Binding{frost.FROST3, frost.RFC9591} {
		for _, path := range []string{"", "child"} {
			t.Run(fmt.Sprintf("%v, path %q", binding, path), func(t *testing.T) { run(t, scene{binding, path}) })
		}
	}
}

// clone starts one. Unless they are nil, it is sent the fingerprint own, and its partner the other.
func (sc scene) clone(own, other *frost.Fingerprint) *clone {
	var members [2]*Incarnation
	for i := range members {
		p := ident.Party(i + 1)
		members[i] = Clone(Config{Cluster: twoOfThree, Binding: sc.binding, Party: p, Secret: &seal.Key{}}, &seal.Key{1: byte(p)})
	}
	seats := seatAll(ident.KindLane, 0, members[:]...)
	blocks := []*Block{members[0].NewBlock(seats[0], 1), members[1].NewBlock(seats[1], 1)}
	var spends [2]*Spend
	for i, told := range []*frost.Fingerprint{own, other} {
		m := batchOf(blocks[0].id, blocks[1].id, 0, 1)
		key := keyOf(someSecret)
		if m.Items[0].Path = sc.path; sc.binding == frost.BIP445 {
			key.Point = &bitcoinKey
			m.Items[0].Key = ident.Key(bitcoinKey[:32])
		}
		m.Commitments, _ = sc.binding.Combine([][]frost.Commitment{blocks[0].Commit(), blocks[1].Commit()})
		if m.Fingerprint(sc.binding); told != nil {
			m.Fingerprints[0] = *told
		}
		spends[i] = preparedWith(members[i], seats[i], blocks[i], m, key)
	}
	return &clone{Spend: spends[0], partner: spends[1]}
}

func keyOf(secret curve.Scalar) Key {
	share := frost.NewKeyShare([32]byte(secret.Bytes()))
	return Key{Secret: &share, Point: &somePoints.D, Public: new(ident.Digest), Bond: new(frost.NewBond(&share, ident.Digest{}))}
}

// lastStep is the clone's own, glitch and all.
func (c *clone) lastStep() func(*frost.Round, int, uint8, *frost.KeyShare, *frost.Nonce) frost.Share {
	glitch := c.glitch
	return func(r *frost.Round, i int, self uint8, key *frost.KeyShare, nonce *frost.Nonce) frost.Share {
		if glitch {
			glitch, key = false, new(frost.KeyShare)
		}
		return r.Sign(i, self, key, nonce)
	}
}

func (c *clone) released() []frost.Share {
	defer func() { sign = (*frost.Round).Sign }()
	sign = c.lastStep()
	return sharesOf(c.Spend, receiptOf(c.partner, c.in))
}

// unchecked is what the clone would release if it believed its own work.
func (c *clone) unchecked() []frost.Share {
	return []frost.Share{c.lastStep()(c.round, 0, 1, &c.inputs[0].share.Secret, new(c.block.nonces.Pair(0)))}
}

// stolen reports whether the solver gets party 1's key share, for a thief who knows just what each fault did.
func stolen(t *testing.T, clones []*clone, shares func(*clone) []frost.Share) (ok bool, distinct int) {
	var uses []solver.Use
	seen := map[frost.Share]bool{}
	for _, c := range clones {
		for _, share := range shares(c) {
			eq, tweak := solver.Equation{Rho: ec.Scalar(c.factors()[0][0])}, curve.Scalar(c.Signer(0).Tweak.Offset)
			z, weight := eq.Z.Edwards(), eq.Weight.Edwards()
			if _, err := z.SetCanonicalBytes(share[:]); err != nil {
				t.Fatal(err)
			}
			weight.Multiply(c.challenge(), c.lambda())
			if z.Subtract(z, tweak.Multiply(&tweak, weight)); c.glitch {
				eq.Weight = ec.Scalar{}
			}
			uses, seen[share] = append(uses, solver.Use{Unknown: solver.Unknown{Party: 1}, Equation: eq}), true
		}
	}
	var public [1]curve.Eighth
	curve.BaseMult(public[:], []curve.Scalar{someSecret})
	return len(solver.Solve(uses, func(solver.Unknown) (curve.Eighth, bool) { return public[0], true }).Stolen) > 0, len(seen)
}

func TestAFaultInOneCloneReleasesNoSecondShare(t *testing.T) {
	eachScene(t, func(t *testing.T, sc scene) {
		for name, plant := range faults {
			faulty := func(times int, own, other *frost.Fingerprint) *clone {
				c := sc.clone(own, other)
				for range times {
					plant(c)
				}
				return c
			}
			// A wrong binding factor brings in a second unknown, the nonce e. The key share then takes
			// a third share, or a wrong challenge too.
			copies, leaks := 2, name != "binding factor, once R is made"
			if name == "binding factor" {
				copies = 3
			}
			foreseen := func(times int) *frost.Fingerprint { return &faulty(times, nil, nil).round.Fingerprints(0, 1)[0] }
			for coordinator, start := range map[string]func(int) *clone{
				"is honest":                         func(i int) *clone { return faulty(i, nil, nil) },
				"foresees the fault":                func(i int) *clone { return faulty(i, foreseen(1), foreseen(1)) },
				"tells each clone what it will get": func(i int) *clone { return faulty(i, foreseen(i), nil) },
			} {
				clones := make([]*clone, copies)
				for i := range clones {
					clones[i] = start(i)
				}
				if ok, distinct := stolen(t, clones, (*clone).unchecked); ok != leaks || distinct != copies {
					t.Errorf("%s: with no check there are %d shares, and stolen = %t", name, distinct, ok)
				}
				if ok, distinct := stolen(t, clones, (*clone).released); ok || distinct != 1 {
					t.Errorf("%s, and a coordinator that %s: %d shares were released, and stolen = %t", name, coordinator, distinct, ok)
				}
			}
		}
	})
}

var bitcoinKey, _ = secp.Lift(curve.Encoded{31: 1})

// Two shares that differ only in the nonces' sign, or only in the key share's, add up to something that gives the key share away.
func TestAWrongSignInOneCloneReleasesNoSecondShare(t *testing.T) {
	flip := func(sign *bool) { *sign = !*sign }
	for name, plant := range map[string]func(*clone){
		"the nonces'":     func(c *clone) { flip(&inside[[]bool](c.round, "odd")[0]) },
		"the key share's": func(c *clone) { flip(&inside[[]frost.Tweak](c.round, "tweaks")[0].Negated) },
	} {
		for index := range 12 { // each sign starts either way
			sc := scene{frost.BIP445, fmt.Sprint(index, "/tr")}
			sound, faulty := sc.clone(nil, nil), sc.clone(nil, nil)
			plant(faulty)
			if slices.Equal(sound.unchecked(), faulty.unchecked()) {
				t.Fatalf("%s sign does not enter the share", name)
			}
			if len(sound.released()) != 1 || faulty.released() != nil {
				t.Errorf("with %s sign wrong for %s, the sound clone was silent or the other was not", name, sc.path)
			}
		}
	}
}

// The solver's equation follows the published schemes by itself, and knows of no fingerprint.
func TestAMemberUsesNoValueOfTheCoordinators(t *testing.T) {
	eachScene(t, func(t *testing.T, sc scene) {
		c := sc.clone(nil, nil)
		in := solver.Inputs{
			Binding: sc.binding, Signers: ident.PartySet(0).With(1).With(2), Key: someID, Path: sc.path,
			Message: c.inputs[0].message, Commitments: c.commitments(0),
		}
		var public [1]curve.Eighth
		curve.BaseMult(public[:], []curve.Scalar{someSecret})
		shares := c.released()
		if len(shares) != 1 {
			t.Fatal("an honest batch gave no share")
		}
		if eq, err := in.Equation(1, shares[0]); err != nil || !eq.Holds(c.block.Commit()[0], public[0]) {
			t.Errorf("the share is not the one that the inputs give: %v", err)
		}
		for _, lie := range []frost.Fingerprint{{}, {1}} {
			if sc.clone(&lie, &lie).released() != nil {
				t.Errorf("a share was released for the fingerprint %x", lie)
			}
		}
	})
}

func TestAKeyShareSignsOnlyForTheVerificationSharesThatItWasCheckedAgainst(t *testing.T) {
	another := keyOf(one)
	*another.Bond = frost.NewBond(another.Secret, ident.Digest{1})
	for name, key := range map[string]Key{"a wiped share": {Secret: new(frost.KeyShare), Bond: keyOf(someSecret).Bond}, "another key's share": another} {
		key.Point, key.Public = someKey.Point, someKey.Public
		if cloneShares(key, func(*wire.Spend) {}) != nil {
			t.Errorf("%s signed", name)
		}
	}
	if cloneShares(keyOf(someSecret), func(*wire.Spend) {}) == nil {
		t.Error("the right share did not sign")
	}
}

func TestABatchNeedsAFingerprintForEachItem(t *testing.T) {
	in := incarnate(1, 0)
	lane := seatAll(ident.KindLane, 0, in, incarnate(2, 0))[0]
	for n, fits := range []bool{false, true, false} {
		m := batchOf(ident.Block{Party: 1}, ident.Block{Party: 2}, 0, 1)
		if m.Fingerprints = make([]frost.Fingerprint, n); (in.Spans(lane, m) != nil) != fits {
			t.Errorf("with %d fingerprints, fits = %t", n, !fits)
		}
	}
}

func TestADamagedKeyShareNeverMeetsANonce(t *testing.T) {
	c := scene{binding: frost.FROST3}.clone(nil, nil)
	c.inputs[0].share.Secret = frost.NewKeyShare([32]byte(one.Bytes()))
	defer func() { sign = (*frost.Round).Sign }()
	sign = func(*frost.Round, int, uint8, *frost.KeyShare, *frost.Nonce) frost.Share {
		t.Error("a share was computed from it")
		return frost.Share{}
	}
	if len(sharesOf(c.Spend, receiptOf(c.partner, c.in))) > 0 {
		t.Error("a share was released")
	}
}

// Both passes then agree on a wrong share.
func TestAKeyShareThatChangesInUseReleasesNothing(t *testing.T) {
	c := scene{binding: frost.FROST3}.clone(nil, nil)
	defer func() { sign = (*frost.Round).Sign }()
	sign = func(r *frost.Round, i int, self uint8, key *frost.KeyShare, nonce *frost.Nonce) frost.Share {
		*key = frost.NewKeyShare([32]byte(one.Bytes()))
		return r.Sign(i, self, key, nonce)
	}
	if len(sharesOf(c.Spend, receiptOf(c.partner, c.in))) > 0 {
		t.Error("a share was released")
	}
}
