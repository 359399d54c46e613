package frost

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func pathAt(i int) string {
	return []string{"", fmt.Sprint("customer-", i), strings.Repeat("é", MaxPath/2)}[i%3]
}

func TestChildrenSignBesideStoredKeys(t *testing.T) {
	for _, binding := range []Binding{RFC9591, FROST3} {
		x := newBatch(binding, []uint8{2, 3, 5, 7}, 20)
		for i := range x.reqs {
			x.keys[i] = x.keys[i%4] // so that children share their parent's term
			child := must(FROST3.ChildOf(x.keys[i].id, pathAt(i)))
			x.reqs[i].Key, x.reqs[i].Tweak = child.Key, child.Tweak
		}
		cands := x.candidates()
		for i := range cands {
			cands[i].Key, cands[i].Path = x.keys[i].id, pathAt(i)
		}
		cands[1].Path, cands[4].Path, cands[7].KeyPoint = "another", "", x.keys[0].points[0]
		sigs, valid := Finish(cands, [32]byte{})
		for i, req := range x.reqs {
			want := !slices.Contains([]int{1, 4, 7}, i)
			if valid[i] != want || want != ed25519.Verify(req.Key[:], req.Message, sigs[i][:]) {
				t.Errorf("%v: signature %d has valid=%t", binding, i, valid[i])
			}
		}
	}
}

func TestBlameJudgesAChildsShares(t *testing.T) {
	x := newBatch(FROST3, []uint8{1, 2, 4, 6}, 1)
	child := must(FROST3.ChildOf(x.keys[0].id, "alice"))
	x.reqs[0].Key, x.reqs[0].Tweak = child.Key, child.Tweak
	shares, p := x.shares(must(FROST3.Prepare(x.signers, x.reqs)), 0), &x.keys[0].points
	shares[2][0] ^= 1
	own := []Commitment{x.bySigner[0][0], x.bySigner[1][0], x.bySigner[2][0], x.bySigner[3][0]}
	bad, _, err := FROST3.Blame(x.signers, x.reqs[0], own, append(p[1:3:3], p[4], p[6]), shares)
	if err != nil || !slices.Equal(bad, []uint8{4}) {
		t.Errorf("blamed %v: %v", bad, err)
	}
}

func TestATweakCoversParentAndPath(t *testing.T) {
	rng := rand.NewChaCha8([32]byte{})
	var from []Lineage
	for _, key := range []*dealtKey{deal(rng), deal(rng)} {
		for _, path := range []string{"a", "b", "ab", "a\x00"} {
			from = append(from, Lineage{Parent: key.id, Point: key.points[0], Path: path})
		}
	}
	seen := map[string]bool{}
	for i, child := range must(Derive(from)) {
		if alone := must(FROST3.ChildOf(from[i].Parent, from[i].Path)); alone != child || seen[string(child.Tweak.Bytes())] {
			t.Errorf("lineage %d: the tweak repeats, or differs from the one derived alone", i)
		}
		seen[string(child.Tweak.Bytes())] = true
	}
}

func BenchmarkDerive(b *testing.B) {
	key, from := deal(rand.NewChaCha8([32]byte{})), make([]Lineage, 128)
	for i := range from {
		from[i] = Lineage{Parent: key.id, Point: key.points[0], Path: fmt.Sprint("customer-", i)}
	}
	for b.Loop() {
		must(Derive(from))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(from)), "ns/child")
}
