package frost

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
)

var (
	lane = []uint8{1, 3, 4, 7}

	identity = curve.Eighth{32: 1}
	offCurve = curve.Eighth{0: 1, 32: 1}
	// unreduced is the identity with p in place of x = 0.
	unreduced = curve.Eighth(must(hex.DecodeString("ed" + strings.Repeat("ff", 30) + "7f01" + strings.Repeat("00", 31))))
	// orderFour is (sqrt(-1), 0).
	orderFour = curve.Eighth(must(hex.DecodeString(
		"b0a00e4a271beec478e42fad0618432fa7d7fb3d99004d2b0bdfc14f8024832b" + strings.Repeat("00", 32))))
	badPoints = []curve.Eighth{identity, orderFour, offCurve, unreduced, {}}
)

// addTorsion changes a point's wire form and not the point.
func addTorsion(p *curve.Eighth) {
	out := []curve.Eighth{*p}
	*p = must(out, curve.Sum(out, [][]curve.Eighth{out, {orderFour}}))[0]
}

func wantError(t *testing.T, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("got error %v, want %v", got, want)
	}
}

func wantPanic(t *testing.T, what string, f func()) {
	t.Helper()
	defer func() {
		if recover() == nil {
			t.Errorf("%s did not panic", what)
		}
	}()
	f()
}

func TestPrepareRefusesBadSigners(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		x := newBatch(b, lane, 1)
		for _, signers := range [][]uint8{nil, {1}, {0, 1, 2, 3}, {1, 3, 3, 7}, {1, 4, 3, 7}} {
			_, err := b.Prepare(signers, x.reqs)
			wantError(t, err, ErrSigners)
		}
		x.reqs[0].Commitments = append(x.reqs[0].Commitments, x.bySigner[0][0])
		_, err := b.Prepare(lane, x.reqs)
		wantError(t, err, ErrCount)
	})
	_, err := Binding(0).Prepare(lane, nil)
	wantError(t, err, ErrBinding)
}

func TestBadCommitmentsAreRefused(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		x := newBatch(b, lane, 11)
		for k, bad := range badPoints {
			signer, i := k%len(lane), 10-k
			for _, p := range []*curve.Eighth{&x.bySigner[signer][i].D, &x.bySigner[signer][i].E} {
				good := *p
				*p = bad
				_, err := b.Combine(x.bySigner)
				if culprit, ok := errors.AsType[*CulpritError](err); !ok || culprit.Index != signer {
					t.Errorf("Combine with %x from signer %d: %v", bad, signer, err)
				}
				*p = good
			}
			for _, p := range []*curve.Eighth{&x.reqs[i].Commitments[0].D, &x.reqs[i].Commitments[0].E} {
				good := *p
				*p = bad
				if _, err := b.Prepare(lane, x.reqs); !errors.Is(err, ErrIdentity) && !errors.Is(err, curve.ErrInvalidPoint) {
					t.Errorf("Prepare with %x: %v", bad, err)
				}
				*p = good
			}
		}
	})
}

func TestCancellingSumsAreRefused(t *testing.T) {
	one, two := curve.ScalarOf(1), curve.ScalarOf(2)
	p, minusP, q := baseMult(one), baseMult(*new(curve.Scalar).Negate(&one)), baseMult(two)
	_, err := FROST3.Combine([][]Commitment{{{q, p}}, {{q, minusP}}})
	wantError(t, err, ErrIdentity)
}

func TestSmallOrderPartChangesNothing(t *testing.T) {
	for _, b := range []Binding{RFC9591, FROST3} {
		x := newBatch(b, lane, 3)
		want, _ := FROST3.Finish(x.candidates(), [32]byte{})
		addTorsion(&x.reqs[0].Commitments[0].D)
		addTorsion(&x.reqs[1].Commitments[0].E)
		if err := must(b.Prepare(lane, x.reqs)).CheckOwn(0, lane[0], &x.bySigner[0][0]); err != nil {
			t.Error(err)
		}
		cands := x.candidates()
		addTorsion(&cands[2].R)
		addTorsion(&cands[2].KeyPoint)
		if got, valid := FROST3.Finish(cands, [32]byte{}); !slices.Equal(got, want) || slices.Contains(valid, false) {
			t.Errorf("got %x, valid %v, want %x", got, valid, want)
		}
	}
}

func TestCheckOwn(t *testing.T) {
	x := newBatch(RFC9591, lane, 2)
	round := must(RFC9591.Prepare(lane, x.reqs))
	own, other := x.bySigner[1][1], x.bySigner[1][0]
	wantError(t, round.CheckOwn(1, 3, &own), nil)
	wantError(t, round.CheckOwn(1, 4, &own), ErrNotOwn)
	wantError(t, round.CheckOwn(1, 2, &own), ErrNotOwn)
	wantError(t, round.CheckOwn(1, 3, &Commitment{own.D, other.E}), ErrNotOwn)
	wantError(t, round.CheckOwn(1, 3, &Commitment{other.D, own.E}), ErrNotOwn)
}

func TestThreeSignersAreTooFew(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		if _, valid := b.Finish(newBatch(b, lane[:3], 1).candidates(), [32]byte{}); valid[0] {
			t.Error("three shares made a signature")
		}
	})
}

func TestBindingFactorCoversEveryInput(t *testing.T) {
	changes := map[string]func(*batch){
		"key":     func(x *batch) { x.reqs[0].Key = x.reqs[1].Key },
		"message": func(x *batch) { x.reqs[0].Message, x.reqs[0].MessageHash = nil, sha256.Sum256(nil) },
		"signers": func(x *batch) { x.signers = []uint8{1, 3, 4, 6} },
		"D":       func(x *batch) { x.reqs[0].Commitments[0].D = x.bySigner[0][1].D },
		"E":       func(x *batch) { x.reqs[0].Commitments[0].E = x.bySigner[0][1].E },
	}
	eachBinding(t, func(t *testing.T, b Binding) {
		for name, change := range changes {
			x := newBatch(b, lane, 2)
			before := *must(b.Prepare(x.signers, x.reqs)).factor(0, 1)
			change(x)
			if before == *must(b.Prepare(x.signers, x.reqs)).factor(0, 1) {
				t.Errorf("the factor ignores %s", name)
			}
		}
	})
}

func TestNoncesAreWiped(t *testing.T) {
	x := newBatch(FROST3, lane, 1)
	round, key, nonce := must(FROST3.Prepare(lane, x.reqs)), &x.keys[0].shares[1], x.nonces[0].Pair(0)
	wantPanic(t, "signing as an outsider", func() { round.Sign(0, 2, key, &nonce) })
	round.Sign(0, 1, key, &nonce)
	x.nonces[0].Wipe()
	if nonce != (Nonce{}) || *x.nonces[0] != (Nonces{}) {
		t.Error("secrets are left behind")
	}
	wantPanic(t, "signing twice", func() { round.Sign(0, 1, key, &nonce) })
	wantPanic(t, "using a wiped block", func() { x.nonces[0].Pair(0) })
	wantPanic(t, "using a wiped block for many pairs", func() { x.nonces[0].Pairs(make([]Nonce, 9), 0) })
}

func TestPairsAreThoseOfPair(t *testing.T) {
	block := FROST3.NewNonces(&Seed{1}, nil)
	for _, n := range []int{0, 1, 2, 3, 8, 9, 43, 300} {
		pairs := make([]Nonce, n)
		block.Pairs(pairs, 3*n)
		for i := range pairs {
			if pairs[i] != block.Pair(3*n+i) {
				t.Fatalf("pair %d of %d differs", i, n)
			}
		}
	}
}

func TestNoncesDependOnSeedSerialAndOffset(t *testing.T) {
	seen := map[ec.Scalar]bool{}
	for _, seed := range []Seed{{}, {31: 1}} {
		for _, serial := range []string{"", "\x00", "a"} {
			for _, offset := range []int{0, 1, 1 << 8, 1 << 16, 1 << 24} {
				pair := FROST3.NewNonces(&seed, []byte(serial)).Pair(offset)
				seen[pair.d], seen[pair.e] = true, true
			}
		}
	}
	if want := 2 * 3 * 5 * 2; len(seen) != want {
		t.Errorf("%d distinct nonces, want %d", len(seen), want)
	}
}

func TestSecretsAreRedacted(t *testing.T) {
	seed := Seed{1, 2, 3}
	block := FROST3.NewNonces(&seed, nil)
	key, nonce := NewKeyShare([32]byte{7}), block.Pair(0)
	var out bytes.Buffer
	slog.New(slog.NewJSONHandler(&out, nil)).Info("", "a", seed, "b", &seed, "c", block, "d", key, "e", nonce)
	for _, verb := range []string{"%v", "%+v", "%#v", "%x", "%d", "%s"} {
		fmt.Fprintf(&out, strings.Repeat(verb, 5), seed, &seed, block, key, nonce)
	}
	if got := strings.Count(out.String(), redactedText); got != 7*5 {
		t.Errorf("%d values redacted in %s", got, &out)
	}
}

// unreduce adds the group order to a share.
func unreduce(share *Share) {
	carry := 1
	for i, b := range new(curve.Scalar).Negate(new(curve.ScalarOf(1))).Bytes() {
		carry += int(share[i]) + int(b)
		share[i], carry = byte(carry), carry>>8
	}
}

func TestSumRefusesUnreducedAndEmpty(t *testing.T) {
	shares := []Share{{1}, {2}}
	unreduce(&shares[1])
	for _, bad := range [][]Share{shares, nil} {
		if _, ok := FROST3.Sum(bad); ok {
			t.Errorf("Sum accepted %x", bad)
		}
	}
}

func TestFinishFindsExactlyTheBadOnes(t *testing.T) {
	one := curve.ScalarOf(1)
	spoilers := []func(*Candidate){
		func(c *Candidate) { c.Z[0] ^= 1 },
		func(c *Candidate) { unreduce(&c.Z) },
		func(c *Candidate) { c.Message = nil },
		func(c *Candidate) { c.R = c.KeyPoint },
		func(c *Candidate) { c.Key[31] ^= 0x80 },
		func(c *Candidate) { c.KeyPoint = offCurve },
		func(c *Candidate) { c.R = unreduced },
		// The rest satisfy the equation. First, under a key of the sender's choosing.
		func(c *Candidate) { c.KeyPoint, c.R, c.Z = identity, baseMult(one), Share{1} },
		func(c *Candidate) { c.Key, c.KeyPoint, c.R, c.Z = encode(identity), orderFour, baseMult(one), Share{1} },
		func(c *Candidate) {
			c.Key, c.KeyPoint, c.R = encode(baseMult(one)), baseMult(one), identity
			z := curve.WideScalar(new(hash(new(encode(identity))[:], c.Key[:], c.Message)))
			c.Z = Share(z.Bytes())
		},
	}
	good := newBatch(FROST3, lane, 21).candidates()
	for _, stride := range []int{1, 2, 7, 20} {
		for first := range spoilers {
			cands := slices.Clone(good)
			for i := 0; i < len(cands); i += stride {
				spoilers[(first+i)%len(spoilers)](&cands[i])
			}
			sigs, valid := FROST3.Finish(cands, [32]byte{byte(first)})
			for i, c := range cands {
				if valid[i] != (i%stride != 0) || valid[i] != (sigs[i] != Signature{}) ||
					valid[i] && !ed25519.Verify(c.Key[:], c.Message, sigs[i][:]) {
					t.Errorf("stride %d, spoiler %d: candidate %d has valid=%t", stride, first, i, valid[i])
				}
			}
		}
	}
}

func TestFinishSeesErrorsThatCancel(t *testing.T) {
	cands := newBatch(FROST3, lane, 2).candidates()
	minusOne := new(curve.Scalar).Negate(new(curve.ScalarOf(1)))
	cands[0].Z, _ = FROST3.Sum([]Share{cands[0].Z, {1}})
	cands[1].Z, _ = FROST3.Sum([]Share{cands[1].Z, Share(minusOne.Bytes())})
	if _, valid := FROST3.Finish(cands, [32]byte{}); slices.Contains(valid, true) {
		t.Errorf("valid = %v", valid)
	}
}

// Equations with one key share a term, which must not let one vouch for another.
func TestFinishWithRepeatedKeys(t *testing.T) {
	x := newBatch(FROST3, lane, 30)
	for i := range x.reqs {
		x.keys[i], x.reqs[i].Key = x.keys[i%3], x.keys[i%3].id
	}
	good := x.candidates()
	addTorsion(&good[1].KeyPoint)
	minusOne := Share(new(curve.Scalar).Negate(new(curve.ScalarOf(1))).Bytes())
	for _, bad := range [][]int{nil, {0}, {29}, {1, 4}, {0, 3, 14, 17}} {
		cands := slices.Clone(good)
		for k, i := range bad { // errors that would cancel, but for the weights
			cands[i].Z, _ = FROST3.Sum([]Share{cands[i].Z, []Share{{1}, minusOne}[k%2]})
		}
		sigs, valid := FROST3.Finish(cands, [32]byte{})
		for i, c := range cands {
			if valid[i] == slices.Contains(bad, i) || valid[i] != ed25519.Verify(c.Key[:], c.Message, sigs[i][:]) {
				t.Errorf("with %v spoilt, candidate %d has valid=%t", bad, i, valid[i])
			}
		}
	}
}

func TestBlame(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		x := newBatch(b, lane, 1)
		round := must(b.Prepare(lane, x.reqs))
		own, shares := slices.Concat(x.bySigner...), x.shares(round, 0)
		var verification []curve.Eighth
		for _, id := range lane {
			verification = append(verification, x.keys[0].points[id])
		}
		check := func(want []uint8, wantErr error) {
			t.Helper()
			bad, r, err := b.Blame(lane, x.reqs[0], own, verification, shares)
			wantError(t, err, wantErr)
			if !slices.Equal(bad, want) || err == nil && r != round.group[0] {
				t.Errorf("blamed %v with R %x, want %v", bad, r, want)
			}
		}
		check(nil, nil)
		shares[1][5] ^= 1
		check([]uint8{3}, nil)
		shares[3] = Share(bytes.Repeat([]byte{0xff}, 32))
		if b != BIP445 {
			shares[3] = x.share(round, 0, 3)
			unreduce(&shares[3])
		}
		check([]uint8{3, 7}, nil)
		own[0] = own[1]
		check(nil, ErrMismatch)
		shares = shares[:3]
		check(nil, ErrCount)
	})
}

func FuzzParseBinding(f *testing.F) {
	for _, seed := range []string{"frost3", " RFC9591\r\n", "", "binding(3)"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, name string) {
		var b Binding
		if err := b.UnmarshalText([]byte(name)); err != nil {
			wantError(t, err, ErrBinding)
		} else if text := must(b.MarshalText()); !strings.EqualFold(string(text), strings.TrimSpace(name)) {
			t.Errorf("%q read as %s", name, text)
		}
	})
}

// FuzzFinish patches the untrusted fields of a good candidate.
func FuzzFinish(f *testing.F) {
	good := newBatch(FROST3, lane, 3).candidates()
	f.Add([]byte{}, []byte{}, []byte{})
	f.Add(orderFour[:], good[0].R[:], []byte{1})
	f.Fuzz(func(t *testing.T, key, r, z []byte) {
		cands := slices.Clone(good)
		c := &cands[1]
		copy(c.KeyPoint[:], key)
		copy(c.R[:], r)
		copy(c.Z[:], z)
		sigs, valid := FROST3.Finish(cands, [32]byte{})
		if !valid[0] || !valid[2] || valid[1] && !ed25519.Verify(c.Key[:], c.Message, sigs[1][:]) {
			t.Errorf("valid = %v", valid)
		}
	})
}
