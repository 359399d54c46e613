package frost

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"keelway.example/oncesig/internal/crypto/ec"
)

func (b Binding) pathAt(i int) string {
	if b == BIP445 {
		root := strings.Repeat("ab", 32)
		return []string{"", "tr", fmt.Sprint(i), fmt.Sprint("0/", i, "/tr"), "1/2/3/4/2147483647/tr:" + root}[i%5]
	}
	return []string{"", fmt.Sprint("customer-", i), strings.Repeat("é", MaxPath/2)}[i%3]
}

func TestChildrenSignBesideStoredKeys(t *testing.T) {
	for _, binding := range bindings {
		x := newBatch(binding, []uint8{2, 3, 5, 7}, 20)
		for i := range x.reqs {
			x.keys[i] = x.keys[i%4] // so that children share their parent's term
			child := must(binding.ChildOf(x.keys[i].id, binding.pathAt(i)))
			x.reqs[i].Key, x.reqs[i].Tweak = child.Key, child.Tweak
		}
		cands := x.candidates()
		for i := range cands {
			cands[i].Key, cands[i].Path = x.keys[i].id, binding.pathAt(i)
		}
		cands[1].Path, cands[4].Path, cands[7].KeyPoint = "another", "", x.keys[0].points[0]
		sigs, valid := binding.Finish(cands, [32]byte{})
		for i, req := range x.reqs {
			want := !slices.Contains([]int{1, 4, 7}, i)
			if valid[i] != want || want != binding.accepted(req.Key, req.Message, sigs[i]) {
				t.Errorf("%v: signature %d has valid=%t", binding, i, valid[i])
			}
		}
	}
}

// Under BIP 445 the paths meet all four pairs of negations.
func TestBlameJudgesAChildsShares(t *testing.T) {
	eachBinding(t, func(t *testing.T, b Binding) {
		signs := map[[2]bool]bool{}
		for i := range 20 {
			x := newBatch(b, []uint8{1, 2, 4, 6}, 1)
			child := must(b.ChildOf(x.keys[0].id, fmt.Sprint(i)))
			x.reqs[0].Key, x.reqs[0].Tweak = child.Key, child.Tweak
			round := must(b.Prepare(x.signers, x.reqs))
			signs[[2]bool{round.odd[0], child.Tweak.Negated}] = true
			shares, p := x.shares(round, 0), &x.keys[0].points
			shares[2][0] ^= 1
			bad, _, err := b.Blame(x.signers, x.reqs[0], slices.Concat(x.bySigner...), append(p[1:3:3], p[4], p[6]), shares)
			if err != nil || !slices.Equal(bad, []uint8{4}) {
				t.Errorf("child %d: blamed %v: %v", i, bad, err)
			}
		}
		if b == BIP445 && len(signs) != 4 {
			t.Errorf("only %v came up", signs)
		}
	})
}

func TestATweakCoversParentAndPath(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{})
	var from []Lineage
	for _, key := range []*dealtKey{deal(ec.Ed25519, rng), deal(ec.Ed25519, rng)} {
		for _, path := range []string{"a", "b", "ab", "a\x00"} {
			from = append(from, Lineage{Parent: key.id, Point: key.points[0], Path: path})
		}
	}
	seen := map[Tweak]bool{}
	for i, child := range must(FROST3.Derive(from)) {
		if alone := must(FROST3.ChildOf(from[i].Parent, from[i].Path)); !reflect.DeepEqual(alone, child) || seen[child.Tweak] {
			t.Errorf("lineage %d: the tweak repeats, or differs from the one derived alone", i)
		}
		seen[child.Tweak] = true
	}
}

func BenchmarkDerive(b *testing.B) {
	key, from := deal(ec.Ed25519, rand.NewChaCha8([32]byte{})), make([]Lineage, 128)
	for i := range from {
		from[i] = Lineage{Parent: key.id, Point: key.points[0], Path: fmt.Sprint("customer-", i)}
	}
	for b.Loop() {
		must(FROST3.Derive(from))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(from)), "ns/child")
}
