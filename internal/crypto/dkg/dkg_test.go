package dkg

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/decred/dcrd/dcrec/secp256k1/v4"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/seal"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var curves = []ec.Curve{ec.Ed25519, ec.Secp256k1}

func eachCurve(t *testing.T, test func(*testing.T, ec.Curve)) {
	t.Helper()
	for _, c := range curves {
		t.Run(c.String(), func(t *testing.T) { test(t, c) })
	}
}

func newMembers(t, n int) []*Member { return membersOn(ec.Ed25519, t, n) }

func membersOn(c ec.Curve, t, n int) (members []*Member) {
	r := &Roster{Cluster: ident.Cluster{ID: ident.ClusterID{1}, Threshold: t, Parties: n}}
	for p := range r.Cluster.Everyone().All() {
		root := seal.Key{byte(p)}
		identity := ed25519.NewKeyFromSeed(root[:])
		private := root.Derive("encryption")
		decryption := must(ecdh.X25519().NewPrivateKey(private[:]))
		r.Identities, r.Encryption = append(r.Identities, identity.Public().(ed25519.PublicKey)), append(r.Encryption, decryption.PublicKey())
		members = append(members, r.Member(p, identity, decryption, root))
	}
	*r = *NewRoster(r.Cluster, r.Identities, r.Encryption)
	r.Curve = c
	return members
}

func newRun(keys int) *Run {
	run := &Run{Group: "g"}
	for i := range keys {
		run.Labels = append(run.Labels, fmt.Sprint("key-", i))
	}
	return run
}

func dealAll(members []*Member, run *Run) (published [][]byte) {
	for _, m := range members {
		published = append(published, m.Publish(run, must(m.Deal(run, [32]byte{}))))
	}
	return published
}

func certified(tb testing.TB, members []*Member, run *Run) *Record {
	t, _, err := members[0].Check(run, dealAll(members, run))
	if err != nil {
		tb.Fatal(err)
	}
	rec := &Record{Transcript: t.Bytes}
	for _, m := range members {
		rec.Endorsements = append(rec.Endorsements, m.Endorse(Stored, t.ID))
	}
	return rec
}

// publicKey interpolates key i from some parties' shares, as only a test may.
func publicKey(c ec.Curve, keys [][]Key, i int, parties ident.PartySet) ident.Key {
	var secret ec.Scalar
	for p := range parties.All() {
		term, x := keys[p-1][i].Secret.Scalar(c), c.ScalarOf(uint32(p))
		for q := range parties.Without(p).All() {
			y := c.ScalarOf(uint32(q))
			c.Multiply(&term, &term, &y)
			c.Multiply(&term, &term, c.VarTimeInvert(&y, c.Subtract(&y, &y, &x)))
		}
		c.Add(&secret, &secret, &term)
	}
	point := timesBase(c, secret)
	if c == ec.Secp256k1 && point[0] != 2 {
		return ident.Key{}
	}
	return ident.Key(point[len(point)-32:])
}

// timesBase asks other libraries, and returns what [ec.Curve.AppendPoint] should.
func timesBase(c ec.Curve, s ec.Scalar) []byte {
	if c == ec.Secp256k1 {
		return secp256k1.PrivKeyFromBytes(c.AppendScalar(nil, &s)).PubKey().SerializeCompressed()
	}
	return new(edwards25519.Point).ScalarBaseMult(s.Edwards()).Bytes()
}

func TestAnyThresholdOfSharesAndNoFewerMakeTheKey(t *testing.T) {
	eachCurve(t, testAnyThresholdOfSharesAndNoFewerMakeTheKey)
}

func testAnyThresholdOfSharesAndNoFewerMakeTheKey(t *testing.T, on ec.Curve) {
	for _, shape := range [][2]int{{2, 3}, {4, 7}, {8, 9}} {
		members, run := membersOn(on, shape[0], shape[1]), newRun(2)
		published := dealAll(members, run)
		var keys [][]Key
		var first *Transcript
		for i, m := range members {
			transcript, own, err := m.Check(run, published)
			if err != nil {
				t.Fatal(err)
			}
			if keys = append(keys, own); first == nil {
				first = transcript
			}
			if transcript.ID != first.ID || own[1].Public != keys[0][1].Public || own[0].ID == own[1].ID {
				t.Fatalf("party %d disagrees with party 1, or has one key twice", i+1)
			}
			if !slices.Equal(must(m.Open(must(m.Parse(first.Bytes)))), own) {
				t.Errorf("party %d gets other shares from the stored transcript", i+1)
			}
			secret, encoded := own[1].Secret.Scalar(on), make([]curve.Encoded, len(members))
			public := must(first.VerificationShares(1))
			if err := on.Encode(encoded, public); err != nil || !bytes.Equal(on.AppendPoint(nil, &public[i], &encoded[i]), timesBase(on, secret)) {
				t.Errorf("verification share of party %d is wrong (%v)", i+1, err)
			}
			if bytes.Contains(first.Bytes, on.AppendScalar(nil, &secret)) {
				t.Error("a share is in the transcript in the clear")
			}
		}
		for set := ident.PartySet(2); set <= members[0].Cluster.Everyone(); set += 2 {
			if n := set.Len(); (n == shape[0] || n == shape[0]-1) && (publicKey(on, keys, 1, set) == keys[0][1].ID) != (n == shape[0]) {
				t.Errorf("%d-of-%d: wrong outcome for parties %v", shape[0], shape[1], set)
			}
		}
	}
}

func shift(c ec.Curve, x *Ciphertext, by ec.Scalar) {
	var s ec.Scalar
	c.SetBytes(&s, (*[32]byte)(x))
	*x = c.Bytes(c.Add(&s, &s, &by))
}

func TestBadDealingNamesItsDealer(t *testing.T) { eachCurve(t, testBadDealingNamesItsDealer) }

func testBadDealingNamesItsDealer(t *testing.T, on ec.Curve) {
	members, run := membersOn(on, 4, 7), newRun(3)
	honest := dealAll(members, run)
	other := must(members[1].Deal(run, [32]byte{}))
	one := on.ScalarOf(1)
	minusOne := *on.Negate(new(ec.Scalar), &one)
	oversized := [32]byte(bytes.Repeat([]byte{0xff}, 32))
	identity := must(curve.Decode(curve.Encoded{1}))
	for name, c := range map[string]struct {
		lie  func(d *Dealing)
		want error
	}{
		"an extra commitment":   {func(d *Dealing) { d.Commitments = append(d.Commitments, d.Commitments[1]) }, ErrShape},
		"a missing commitment":  {func(d *Dealing) { d.Commitments = d.Commitments[:3] }, ErrShape},
		"a short row":           {func(d *Dealing) { d.Commitments[2] = d.Commitments[2][:2] }, ErrShape},
		"a missing recipient":   {func(d *Dealing) { d.Shares = d.Shares[:6] }, ErrShape},
		"an identity":           {func(d *Dealing) { d.Commitments[3][1] = identity }, ErrIdentity},
		"a point off the curve": {func(d *Dealing) { d.Commitments[2][1][0] ^= 1 }, curve.ErrInvalidPoint},
		"a wrong commitment":    {func(d *Dealing) { d.Commitments[2][1] = other.Commitments[2][1] }, ErrShare},
		"a rogue constant term": {func(d *Dealing) { d.Commitments[0][2] = other.Commitments[0][2] }, ErrProof},
		"another's dealing":     {func(d *Dealing) { *d = *other }, ErrProof},
		"a missing proof":       {func(d *Dealing) { d.Proofs = d.Proofs[1:] }, ErrShape},
		"an oversized proof":    {func(d *Dealing) { d.Proofs[2].Z = oversized }, ErrProof},
		"another key's proof":   {func(d *Dealing) { d.Commitments[0][1], d.Proofs[1] = d.Commitments[0][0], d.Proofs[0] }, ErrProof},
		"proofs that are right only in sum": {func(d *Dealing) {
			shift(on, (*Ciphertext)(&d.Proofs[0].Z), one)
			shift(on, (*Ciphertext)(&d.Proofs[1].Z), minusOne)
		}, ErrProof},
		"a wrong share":       {func(d *Dealing) { shift(on, &d.Shares[0][2], one) }, ErrShare},
		"an oversized share":  {func(d *Dealing) { d.Shares[5][0] = oversized }, ErrShare},
		"swapped recipients":  {func(d *Dealing) { d.Shares[0], d.Shares[1] = d.Shares[1], d.Shares[0] }, ErrShare},
		"another's ephemeral": {func(d *Dealing) { d.Ephemeral = other.Ephemeral }, ErrShare},
		"a weak ephemeral":    {func(d *Dealing) { d.Ephemeral = [32]byte{} }, nil},
		"errors that cancel": {func(d *Dealing) {
			shift(on, &d.Shares[0][0], one)
			shift(on, &d.Shares[0][1], minusOne)
		}, ErrShare},
	} {
		d := must(members[4].Deal(run, [32]byte{}))
		c.lie(d)
		published := slices.Clone(honest)
		published[4] = members[4].Publish(run, d)
		_, _, err := members[0].Check(run, published)
		if bad, ok := errors.AsType[*DealerError](err); !ok || bad.Dealer != 5 || c.want != nil && !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want dealer 5 and %v", name, err, c.want)
		}
	}
}

func TestDealingsCountOnlyInTheirOwnRunAndPlace(t *testing.T) {
	members, run := newMembers(4, 7), newRun(2)
	for name, change := range map[string]func(r *Run, published [][]byte){
		"serial":  func(r *Run, _ [][]byte) { r.Serial++ },
		"group":   func(r *Run, _ [][]byte) { r.Group = "other" },
		"labels":  func(r *Run, _ [][]byte) { r.Labels = []string{r.Labels[1], r.Labels[0]} },
		"order":   func(_ *Run, p [][]byte) { p[1], p[2] = p[2], p[1] },
		"repeat":  func(_ *Run, p [][]byte) { p[1] = p[2] },
		"a bit":   func(_ *Run, p [][]byte) { p[3][40] ^= 1 },
		"nothing": func(_ *Run, p [][]byte) { p[3] = nil },
	} {
		r, published := *run, dealAll(members, run)
		change(&r, published)
		if _, _, err := members[0].Check(&r, published); !errors.Is(err, ErrSignature) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if _, _, err := members[0].Check(run, dealAll(members, run)[:4]); !errors.Is(err, ErrShape) {
		t.Errorf("four dealings: got %v", err)
	}
}

func TestClonesWithOneRandomStreamShareNoSecretAcrossRuns(t *testing.T) {
	m, a, b := newMembers(4, 7)[0], newRun(1), newRun(1)
	b.Labels[0] = "another"
	x := must(m.Deal(a, [32]byte{}))
	for _, y := range []*Dealing{must(m.Deal(b, [32]byte{})), must(m.Deal(a, [32]byte{1}))} {
		if x.Proofs[0].R == y.Proofs[0].R || x.Proofs[0].R == x.Commitments[0][0] || x.Ephemeral == y.Ephemeral || x.Commitments[0][0] == y.Commitments[0][0] {
			t.Error("two different dealings have a secret in common")
		}
	}
}

// A dealer may add a point of small order to any Eighth. That must change no key.
func TestSmallOrderPartsChangeNothing(t *testing.T) {
	members, run := newMembers(4, 7), newRun(1)
	published := dealAll(members, run)
	_, want, _ := members[0].Check(run, published)
	var orderTwo curve.Eighth // (0, -1)
	copy(orderTwo[32:], append(append([]byte{0xec}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f))
	d := must(members[2].Deal(run, [32]byte{}))
	for _, row := range d.Commitments {
		if err := curve.Sum(row, [][]curve.Eighth{row, {orderTwo}}); err != nil {
			t.Fatal(err)
		}
	}
	published[2] = members[2].Publish(run, d)
	_, got, err := members[0].Check(run, published)
	if err != nil || got[0].Point == want[0].Point || got[0].ID != want[0].ID || got[0].Public != want[0].Public {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

func TestCertificateNeedsEveryParty(t *testing.T) {
	members := newMembers(4, 7)
	roster, good := members[0].Roster, certified(t, members, newRun(1))
	id := must(roster.Verify(Stored, good)).ID
	for name, forge := range map[string]func(*Record){
		"six signatures":    func(r *Record) { r.Endorsements = r.Endorsements[:6] },
		"one party twice":   func(r *Record) { r.Endorsements[6] = r.Endorsements[5] },
		"the wrong kind":    func(r *Record) { r.Endorsements[2] = members[2].Endorse(Checked, id) },
		"another label":     func(r *Record) { r.Transcript = bytes.Replace(r.Transcript, []byte("key-0"), []byte("key-1"), 1) },
		"another's signing": func(r *Record) { r.Transcript = certified(t, members, newRun(2)).Transcript },
	} {
		rec := &Record{Endorsements: slices.Clone(good.Endorsements), Transcript: good.Transcript}
		forge(rec)
		if _, err := roster.Verify(Stored, rec); !errors.Is(err, ErrSignature) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	foreign := *roster
	foreign.Cluster.ID[1] = 1
	if _, err := foreign.Verify(Stored, good); !errors.Is(err, ErrSignature) {
		t.Errorf("another cluster: got %v", err)
	}
}

func FuzzTranscript(f *testing.F) {
	members := newMembers(2, 3)
	good := certified(f, members, newRun(1))
	want := must(members[0].Open(must(members[0].Parse(good.Transcript))))
	f.Add(good.Transcript)
	f.Fuzz(func(t *testing.T, b []byte) {
		transcript, err := members[0].Parse(b)
		if err != nil {
			return
		}
		if keys, err := members[0].Open(transcript); err == nil && keys[0].Secret != want[0].Secret {
			t.Fatal("an altered transcript gave another share")
		}
		if _, err := members[0].Verify(Stored, &Record{good.Endorsements, b}); (err == nil) != bytes.Equal(b, good.Transcript) {
			t.Fatalf("Verify: %v", err)
		}
	})
}

// FuzzDealing signs whatever it is given, as a broken party would.
func FuzzDealing(f *testing.F) {
	members, run := newMembers(2, 3), newRun(1)
	published := dealAll(members, run)
	f.Add(codec.Append(nil, must(members[2].Deal(run, [32]byte{})).fields))
	f.Fuzz(func(t *testing.T, body []byte) {
		digest := members[2].dealingDigest(members[2].context(run), 3, body)
		signed := slices.Concat(body, ed25519.Sign(members[2].identity, digest[:]))
		_, _, err := members[0].Check(run, [][]byte{published[0], published[1], signed})
		if bad, ok := errors.AsType[*DealerError](err); err != nil && (!ok || bad.Dealer != 3) {
			t.Fatalf("the dealer is not named: %v", err)
		}
	})
}
