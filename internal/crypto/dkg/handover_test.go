package dkg

import (
	"errors"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/frost"
)

// handover is two keys on their way from parties 2, 3 and 5 of five to a 4-of-7 successor.
type handover struct {
	old, next []*Member
	source    *Record
	run       *Run
}

func newHandover(tb testing.TB, keys int) *handover { return handoverOn(tb, ec.Ed25519, keys) }

func handoverOn(tb testing.TB, c ec.Curve, keys int) *handover {
	h := &handover{old: membersOn(c, 3, 5), next: membersOn(c, 4, 7), run: newRun(keys)}
	h.next[0].Cluster.ID[0]++
	h.source = certified(tb, h.old, newRun(keys))
	h.run.Handover = Handover{Dealers: 1<<2 | 1<<3 | 1<<5, Sources: []ident.Digest{h.old[0].Identify(h.source.Transcript)}}
	return h
}

func (h *handover) shares(p ident.Party) (shares []frost.KeyShare) {
	for _, key := range must(h.old[p-1].Open(must(h.old[0].Parse(h.source.Transcript)))) {
		shares = append(shares, key.Secret)
	}
	return shares
}

func (h *handover) dealing(p ident.Party, shares []frost.KeyShare) *Dealing {
	return must(h.old[p-1].Bequeath(h.next[0].Roster, h.run, shares, [32]byte{}))
}

// inherit lets party 1 check the dealings, with d in place of party 3's.
func (h *handover) inherit(d *Dealing) ([]Key, error) {
	var published [][]byte
	for p := range h.run.Dealers.All() {
		own := h.dealing(p, h.shares(p))
		if p == 3 && d != nil {
			own = d
		}
		published = append(published, h.old[p-1].PublishTo(h.next[0].Roster, h.run, own))
	}
	_, keys, err := h.next[0].Inherit(h.old[0].Roster, 0, h.run.Handover, []Record{*h.source}, published)
	return keys, err
}

func TestALyingOldDealerIsNamed(t *testing.T) { eachCurve(t, testALyingOldDealerIsNamed) }

func testALyingOldDealerIsNamed(t *testing.T, on ec.Curve) {
	h := handoverOn(t, on, 2)
	if keys, err := h.inherit(nil); err != nil || keys[1].ID != must(h.old[0].Open(must(h.old[0].Parse(h.source.Transcript))))[1].ID {
		t.Fatalf("with honest dealers: %v", err)
	}
	edited := func(edit func(*Dealing)) *Dealing {
		d := h.dealing(3, h.shares(3))
		edit(d)
		return d
	}
	higher := *h.next[0].Roster
	higher.Cluster.Threshold++
	swapped := h.shares(3)
	slices.Reverse(swapped)
	for name, c := range map[string]struct {
		dealing *Dealing
		want    error
	}{
		"another party's share":   {h.dealing(3, h.shares(4)), ErrConstant},
		"another key's share":     {h.dealing(3, swapped), ErrConstant},
		"a share of its own make": {h.dealing(3, []frost.KeyShare{swapped[1], frost.NewKeyShare([32]byte{1})}), ErrConstant},
		"a higher threshold":      {must(h.old[2].Bequeath(&higher, h.run, h.shares(3), [32]byte{})), ErrShape},
		"a lower threshold":       {edited(func(d *Dealing) { d.Commitments = d.Commitments[:3] }), ErrShape},
		"a wrong ciphertext":      {edited(func(d *Dealing) { d.Shares[0][1][0] ^= 1 }), ErrShare},
	} {
		_, err := h.inherit(c.dealing)
		if bad, ok := errors.AsType[*DealerError](err); !ok || bad.Dealer != 3 || !errors.Is(err, c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOnlyCertifiedKeysAreInherited(t *testing.T) {
	h := newHandover(t, 2)
	h.source.Endorsements[4] = h.source.Endorsements[3]
	if _, err := h.inherit(nil); !errors.Is(err, ErrSignature) {
		t.Errorf("got %v", err)
	}
}

func TestFewerThanTheThresholdHandOverNothing(t *testing.T) {
	h := newHandover(t, 2)
	h.run.Dealers = h.run.Dealers.Without(5)
	_, err := h.old[1].Bequeath(h.next[0].Roster, h.run, h.shares(2), [32]byte{})
	if _, _, inherited := h.next[0].Inherit(h.old[0].Roster, 0, h.run.Handover, []Record{*h.source}, nil); !errors.Is(err, ErrSources) || !errors.Is(inherited, ErrSources) {
		t.Errorf("got %v and %v", err, inherited)
	}
}

// A memory clone has the same random bytes. Two dealings on one polynomial would
// give away the difference of their constant terms, and so the share.
func TestAPolynomialServesOneKeyOneDealerSetAndOneSuccessor(t *testing.T) {
	h := newHandover(t, 2)
	points, ephemerals := map[curve.Eighth]bool{}, map[[32]byte]bool{}
	for name, change := range map[string]func(*Roster, *Run){
		"nothing":   func(*Roster, *Run) {},
		"dealers":   func(_ *Roster, r *Run) { r.Dealers = r.Dealers.Without(5).With(4) },
		"keys":      func(_ *Roster, r *Run) { r.Sources = []ident.Digest{{1}} },
		"successor": func(to *Roster, _ *Run) { to.Cluster.ID[1]++ },
	} {
		to, run := *h.next[0].Roster, *h.run
		change(&to, &run)
		d := must(h.old[2].Bequeath(&to, &run, h.shares(3), [32]byte{}))
		for _, p := range slices.Concat(d.Commitments[1:]...) {
			if points[p] || ephemerals[d.Ephemeral] {
				t.Fatalf("changing %s repeats a coefficient or a pad", name)
			}
			points[p] = true
		}
		ephemerals[d.Ephemeral] = true
	}
}

// knowledge is linear equations in the unknown coefficients, in echelon form. The
// last entry of a row is its value.
type knowledge [][]curve.Scalar

// reduce takes from a row all that the equations say of it, and returns its first unknown, or -1.
func (k knowledge) reduce(row []curve.Scalar) int {
	lead := func(row []curve.Scalar) int {
		return slices.IndexFunc(row[:len(row)-1], func(s curve.Scalar) bool { return s.Equal(new(curve.Scalar)) == 0 })
	}
	for _, known := range k {
		var factor curve.Scalar
		factor.Negate(factor.Multiply(&row[lead(known)], factor.Invert(&known[lead(known)])))
		for i := range row {
			row[i].MultiplyAdd(&factor, &known[i], &row[i])
		}
	}
	return lead(row)
}

// A thief has the secrets of some old and some new parties, and all that was sent
// or stored. It learns the old shares, the whole of what those parties dealt, and
// what every dealer sent those new parties. Exact algebra on that gives the key
// only if t of the secrets are of one epoch.
func TestAThiefNeedsTheThresholdInOneEpoch(t *testing.T) {
	const threshold, unknowns = 4, 4 + 4*3 // the old polynomial, and each dealer's upper coefficients
	old, next := newMembers(threshold, 7), newMembers(threshold, 7)
	next[0].Cluster.ID[0]++
	h := &handover{old: old, next: next, source: certified(t, old, newRun(1)), run: newRun(1)}
	h.run.Handover = Handover{Dealers: 0b11110, Sources: []ident.Digest{{1}}}
	powers := func(row []curve.Scalar, first curve.Scalar, x ident.Party) {
		for i := range row {
			row[i] = first
			first.Multiply(&first, new(curve.ScalarOf(uint64(x))))
		}
	}
	var ofOld, ofNew [8][][]curve.Scalar
	for p := range old[0].Cluster.Everyone().All() {
		row := make([]curve.Scalar, unknowns+1)
		powers(row[:threshold], curve.ScalarOf(1), p)
		row[unknowns] = curve.Scalar(h.shares(p)[0].Scalar(ec.Ed25519))
		ofOld[p] = append(ofOld[p], row)
	}
	for dealer := range h.run.Dealers.All() {
		d := h.dealing(dealer, h.shares(dealer))
		for p := range next[0].Cluster.Everyone().All() {
			row := make([]curve.Scalar, unknowns+1)
			powers(row[:threshold], curve.Scalar(weight(ec.Ed25519, h.run.Dealers, dealer)), dealer)
			powers(row[1+3*dealer:][:3], curve.ScalarOf(uint64(p)), p)
			value := row[unknowns:]
			if err := errors.Join(addTo(ec.Ed25519, ec.FromEdwards(value), d.Shares[p-1]), next[p-1].unpad(ec.FromEdwards(value), span(0, 1), next[0].context(h.run), dealer, d.Ephemeral)); err != nil {
				t.Fatal(err)
			}
			ofOld[dealer], ofNew[p] = append(ofOld[dealer], row), append(ofNew[p], row)
		}
	}
	key := must(old[0].Open(must(old[0].Parse(h.source.Transcript))))[0].ID
	for _, c := range []struct{ old, next ident.PartySet }{
		{0b1110, 0b1110}, {0b1110, 0b11100000}, {0b11100000, 0b1110}, {0b10010100, 0b1011000}, {0b11110000, 0}, {0, 0b10101010}, {0b10, 0b11110},
	} {
		var known knowledge
		for p := range old[0].Cluster.Everyone().All() {
			var rows [][]curve.Scalar
			if c.old.Has(p) {
				rows = ofOld[p]
			}
			if c.next.Has(p) {
				rows = slices.Concat(rows, ofNew[p])
			}
			for _, row := range rows {
				if row = slices.Clone(row); known.reduce(row) >= 0 {
					known = append(known, row)
				}
			}
		}
		secret := make([]curve.Scalar, unknowns+1)
		secret[0] = curve.ScalarOf(1)
		solved := known.reduce(secret) < 0
		point, got := make([]curve.Eighth, 1), make([]curve.Encoded, 1)
		curve.BaseMult(point, []curve.Scalar{*secret[unknowns].Negate(&secret[unknowns])})
		if want := max(c.old.Len(), c.next.Len()) >= threshold; curve.Encode(got, point) != nil || solved != want || (ident.Key(got[0]) == key) != want {
			t.Errorf("old %v and new %v: solved %t, want %t", c.old, c.next, solved, want)
		}
	}
}
