package dkg

import (
	"errors"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/frost"
	"keelway.example/oncesig/internal/protocol/ident"
)

// handover is two keys on their way from parties 2, 3 and 5 of five to a 4-of-7 successor.
type handover struct {
	old, next []*Member
	source    *Record
	run       *Run
}

func newHandover(tb testing.TB, keys int) *handover {
	h := &handover{old: newMembers(3, 5), next: newMembers(4, 7), run: newRun(keys)}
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
	_, keys, err := h.next[0].Inherit(h.old[0].Roster, 0, h.run.Dealers, []Record{*h.source}, published)
	return keys, err
}

func TestALyingOldDealerIsNamed(t *testing.T) {
	h := newHandover(t, 2)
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
		"a share of its own make": {h.dealing(3, []frost.KeyShare{swapped[1], frost.NewKeyShare(new(curve.ScalarOf(1)))}), ErrConstant},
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
	if _, _, inherited := h.next[0].Inherit(h.old[0].Roster, 0, h.run.Dealers, []Record{*h.source}, nil); !errors.Is(err, ErrSources) || !errors.Is(inherited, ErrSources) {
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
