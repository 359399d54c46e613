package wire

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/frost"
)

// mixedSpend has n requests from a few clients, stamps and keys, some of which share a hash.
func mixedSpend(n int, seed uint64) *Spend {
	r := rand.New(rand.NewPCG(seed, 0))
	few := func() byte { return byte(r.IntN(3)) }
	m := &Spend{Commitments: make([]frost.Commitment, n)}
	frost.FROST3.NewNonces(&frost.Seed{byte(seed)}, nil).Commit(m.Commitments)
	for range n {
		s := Subject{
			Client: ident.Client{few(), 5: few()}, Stamp: ident.PanelID{few()}, Key: ident.Key{few(), 9: few()},
			Name: fmt.Sprint("job-", r.IntN(200)), Path: []string{"", "a", "b"}[few()],
		}
		m.Items = append(m.Items, Item{Subject: s, Message: []byte{1}})
	}
	return m
}

func TestCompactListsComeBack(t *testing.T) {
	for seed, n := range []int{1, 2, 3, 4, 5, 7, 8, 9, 64, 301, MaxBatch} {
		m := mixedSpend(n, uint64(seed))
		if got, err := Decode(Append(nil, m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("a batch of %d came back changed: %v", n, err)
		}
	}
}

func TestKeysComeBackPackedOrNot(t *testing.T) {
	m := new(Shares)
	for _, c := range mixedSpend(2*fewestPacked, 1).Commitments {
		m.Keys = append(m.Keys, c.D)
		encoded := Append(nil, m)
		if got, err := Decode(encoded); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%d keys came back changed: %v", len(m.Keys), err)
		}
		if _, err := Decode(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("%d keys were read from too few bytes", len(m.Keys))
		}
	}
}

func TestARequestTakesLittleBesidesItsMessage(t *testing.T) {
	const n, most = 100, 158 // 80 of commitments, 32 of key, 16 of tag, 16 of fingerprint
	m := mixedSpend(n, 1)
	m.Tags, m.Fingerprints = make([]ident.Tag, n), make([]frost.Fingerprint, n)
	for i := range m.Items {
		m.Items[i] = Item{Subject: Subject{Name: fmt.Sprint("payment-", 10000+i), Key: ident.Key{byte(i)}}, Turn: Turn{Serial: 1 << 20}}
	}
	if size := len(Append(nil, m)); size > n*most {
		t.Errorf("each takes %d bytes", size/n)
	}
}

func TestALengthTellsOneClientNothingOfAnother(t *testing.T) {
	size := func(guess Subject) int {
		victim := Subject{Client: ident.Client{1}, Name: "secret", Key: ident.Key{1}}
		guess.Client = ident.Client{2}
		return len(Append(nil, &Spend{Items: []Item{{Subject: victim}, {Subject: guess}}}))
	}
	if right, wrong := size(Subject{Name: "secret", Key: ident.Key{1}}), size(Subject{Name: "public", Key: ident.Key{2}}); right != wrong {
		t.Errorf("a right guess takes %d bytes, and a wrong one %d", right, wrong)
	}
}

func TestPointsOfSecp256k1ComeBackWhole(t *testing.T) {
	for _, n := range []int{1, 7, 8, 9, ident.MaxBlockSize} {
		m := &Leased{Commitments: make([]frost.Commitment, n)}
		frost.BIP445.NewNonces(&frost.Seed{}, nil).Commit(m.Commitments)
		encoded := Append(nil, m)
		if got, err := Decode(encoded); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("a block of %d came back changed: %v", n, err)
		}
		if _, err := Decode(encoded[:len(encoded)-1]); err == nil {
			t.Errorf("a block of %d was read from too few bytes", n)
		}
	}
}
