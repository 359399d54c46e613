package dkg

import (
	"errors"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/curve"
	"keelway.example/oncesig/internal/crypto/ec"
	"keelway.example/oncesig/internal/crypto/seal"
)

// outsiders are three holders who have dealt four keys.
type outsiders struct {
	members   []*Member
	lot       *Lot
	weighted  [][]curve.Scalar
	published [][]byte
}

func newOutsiders() *outsiders {
	o := &outsiders{members: newMembers(4, 7)}
	o.lot = &Lot{Group: "g", Labels: newRun(4).Labels, Holders: []string{"ann", "bob", "cat"}}
	whole := make([]curve.Scalar, len(o.lot.Labels))
	for i := range o.lot.Holders {
		o.weighted = append(o.weighted, ec.Edwards(expand(ec.Ed25519, seal.Key{byte(i)}, len(whole))))
		for k := range whole {
			whole[k].Add(&whole[k], &o.weighted[i][k])
		}
	}
	for k := range whole {
		o.lot.Keys = append(o.lot.Keys, ident.Key(new(edwards25519.Point).ScalarBaseMult(&whole[k]).Bytes()))
	}
	o.dealAll()
	return o
}

func (o *outsiders) dealAll() {
	o.published = make([][]byte, len(o.lot.Holders))
	for i := range o.published {
		o.deal(i, func(*Dealing) {})
	}
}

// deal has a holder sign whatever lie makes of its dealing.
func (o *outsiders) deal(i int, lie func(*Dealing)) {
	h := o.members[0].Holder(o.lot, i, o.weighted[i])
	d := must(h.Deal([32]byte{}))
	lie(d)
	o.published[i] = h.Publish(d)
}

// tamper changes a dealing after it was signed.
func (o *outsiders) tamper(i int, change func(*Dealing)) {
	d := must(o.members[0].readDealing(len(o.lot.Keys), o.published[i]))
	change(d)
	o.published[i] = codec.Append(nil, d.fields)
}

func (o *outsiders) check(p ident.Party, positions ...int) (*Transcript, []Key, error) {
	run := &Run{Group: o.lot.Group, Labels: pick(o.lot.Labels, positions), Imported: pick(o.lot.Keys, positions), Revision: 3}
	return o.members[p-1].CheckLot(run, o.lot, o.published, make([][]byte, len(o.members)))
}

func TestAnImportKeepsItsKeysWhicheverOfThemAreNew(t *testing.T) {
	o := newOutsiders()
	for _, positions := range [][]int{{0, 1, 2, 3}, {1, 3}} {
		var keys [][]Key
		for _, m := range o.members {
			made, own, err := o.check(m.party, positions...)
			if err != nil {
				t.Fatal(err)
			}
			read := must(m.Parse(made.Bytes))
			if !slices.Equal(must(m.Open(read)), own) || !read.Makes() || read.Revision != 3 {
				t.Fatalf("party %d gets other keys back from the transcript", m.party)
			}
			keys = append(keys, own)
		}
		for i, position := range positions {
			four := ident.PartySet(0).With(2).With(3).With(5).With(7)
			if publicKey(ec.Ed25519, keys, i, four) != o.lot.Keys[position] || publicKey(ec.Ed25519, keys, i, four.Without(7)) == o.lot.Keys[position] {
				t.Errorf("it does not take exactly four parties to make key %d", position)
			}
		}
	}
}

func TestAnImportRefusesWhatItsHoldersDidNotDeal(t *testing.T) {
	orderFour := must(new(edwards25519.Point).SetBytes(make([]byte, 32)))
	for name, c := range map[string]struct {
		spoil   func(*outsiders)
		want    error
		holder  string
		private bool // only the party can tell
	}{
		"another group":   {spoil: func(o *outsiders) { o.lot.Group = "h" }, want: ErrSignature, holder: "ann"},
		"another label":   {spoil: func(o *outsiders) { o.lot.Labels[3] = "x" }, want: ErrSignature, holder: "ann"},
		"another key":     {spoil: func(o *outsiders) { o.lot.Keys[3][0]++ }, want: ErrSignature, holder: "ann"},
		"another cluster": {spoil: func(o *outsiders) { o.members[0].Cluster.ID[0]++ }, want: ErrSignature, holder: "ann"},
		"other holders":   {spoil: func(o *outsiders) { o.lot.Holders[2] = "eve" }, want: ErrSignature, holder: "ann"},
		"a repeat":        {spoil: func(o *outsiders) { o.published[2] = o.published[0] }, want: ErrSignature, holder: "cat"},
		"a changed share": {
			spoil: func(o *outsiders) { o.tamper(1, func(d *Dealing) { d.Shares[0][0][0] ^= 1 }) }, want: ErrSignature, holder: "bob",
		},
		"no signatures": {
			spoil: func(o *outsiders) { o.tamper(1, func(d *Dealing) { d.Proofs = nil }) }, want: ErrShape, holder: "bob",
		},
		"a constant term that the holder does not know": {
			spoil: func(o *outsiders) { o.deal(1, func(d *Dealing) { d.Commitments[0][2] = d.Commitments[1][0] }) }, want: ErrSignature, holder: "bob",
		},
		"a lower threshold": {
			spoil: func(o *outsiders) { o.deal(1, func(d *Dealing) { d.Commitments = d.Commitments[:3] }) }, want: ErrShape, holder: "bob",
		},
		"garbage for one party": {
			spoil: func(o *outsiders) { o.deal(2, func(d *Dealing) { d.Shares[6][3][0] ^= 1 }) }, want: ErrShare, holder: "cat", private: true,
		},
		"a wrong share": {want: ErrKey, spoil: func(o *outsiders) {
			o.weighted[1][3] = curve.ScalarOf(5)
			o.dealAll()
		}},
		"a key with a part of small order": {want: ErrKey, spoil: func(o *outsiders) {
			key := must(new(edwards25519.Point).SetBytes(o.lot.Keys[0][:]))
			o.lot.Keys[0] = ident.Key(key.Add(key, orderFour).Bytes())
			o.dealAll()
		}},
		"one key twice": {want: ErrLot, spoil: func(o *outsiders) {
			o.lot.Keys[1] = o.lot.Keys[0]
			for _, shares := range o.weighted {
				shares[1] = shares[0]
			}
			o.dealAll()
		}},
		"whole keys": {want: ErrLot, spoil: func(o *outsiders) {
			o.lot.Holders = o.lot.Holders[:1]
			for k := range o.lot.Keys {
				o.lot.Keys[k] = ident.Key(new(edwards25519.Point).ScalarBaseMult(&o.weighted[0][k]).Bytes())
			}
			o.dealAll()
		}},
	} {
		o := newOutsiders()
		c.spoil(o)
		_, _, err := o.check(7, 0)
		_, public := o.members[0].VetLot(o.lot, o.published, [32]byte{})
		for _, got := range []error{err, public} {
			var named string
			if bad, ok := errors.AsType[*HolderError](got); ok {
				named = bad.Holder
			}
			if !errors.Is(got, c.want) || named != c.holder {
				t.Errorf("%s: got %v", name, got)
			}
			if c.private {
				break
			}
		}
	}
}

// Otherwise two signatures would share a nonce, and give the share away.
func TestAHolderWithRepeatingRandomBytesRepeatsNoSecret(t *testing.T) {
	o := newOutsiders()
	read := func() *Dealing { return must(o.members[0].readDealing(len(o.lot.Keys), o.published[0])) }
	first := read()
	o.deal(0, func(d *Dealing) { d.Shares[0][0][0] ^= 1 })
	if read().Proofs[0].R == first.Proofs[0].R {
		t.Error("two dealings are signed with one nonce")
	}
	o.weighted[0][1] = curve.ScalarOf(5)
	o.dealAll()
	if read().Commitments[1][0] == first.Commitments[1][0] {
		t.Error("a polynomial does not depend on the holder's secrets")
	}
}
