package safety

import (
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
)

// ledger is the naive twin of grants: it lists every serial that was claimed.
type ledger map[ident.Span]bool

func (l ledger) add(s ident.Span) (free bool) {
	free = s.Count > 0
	for i := range s.Count {
		one := ident.Span{Block: s.Block, Offset: (s.Offset + i) % ident.MaxBlockSize}
		one.Block.Index += (s.Offset + i) / ident.MaxBlockSize
		free = free && !l[one]
		l[one] = true
	}
	return free
}

func checkAgainstLedger(t *testing.T, script []byte) {
	t.Helper()
	g, twin := grants{}, ledger{}
	for ; len(script) >= 3; script = script[3:] {
		// Offsets lie near the end of a block, so that spans run on into the next.
		s := ident.Span{
			Block:  ident.Block{Party: ident.Party(script[0] & 1), Birth: ident.PanelID{script[0] & 2}, Index: uint32(script[0] >> 2 & 1)},
			Offset: uint32(script[1]%64) + uint32(script[1]>>7)*(ident.MaxBlockSize-64), Count: uint32(script[2] % 12),
		}
		forecast := g.free(s)
		if got, want := g.add(s), twin.add(s); got != want || forecast != want {
			t.Fatalf("%+v: free said %v and add %v, but the ledger %v", s, forecast, got, want)
		}
	}
}

func TestGrantsAgreeWithALedger(t *testing.T) {
	stream, script := rand.NewChaCha8([32]byte{}), make([]byte, 450)
	for range 500 {
		_, _ = stream.Read(script)
		checkAgainstLedger(t, script)
	}
}

func FuzzGrants(f *testing.F) {
	f.Add([]byte{0, 191, 5, 4, 2, 3, 4, 4, 1, 0, 190, 0})
	f.Fuzz(checkAgainstLedger)
}

func TestCompactionForgetsNoGrant(t *testing.T) {
	g := grants{}
	sparse := func(i uint32) ident.Span { return ident.Span{Offset: 2 * i, Count: 1} }
	for i := range uint32(maxIntervals + 500) {
		if !g.add(sparse(i)) {
			t.Fatalf("claim %d was refused", i)
		}
	}
	for i := range uint32(maxIntervals + 500) {
		if g.free(sparse(i)) {
			t.Fatalf("claim %d was forgotten", i)
		}
	}
	if n := len(g[line{}]); n > maxIntervals {
		t.Errorf("%d intervals are kept", n)
	}
}

func TestAFullSeatRefusesNewLinesAndKeepsOldOnes(t *testing.T) {
	g := grants{}
	on := func(line int, offset uint32) ident.Span {
		return ident.Span{Block: ident.Block{Birth: ident.PanelID{byte(line), byte(line >> 8)}}, Offset: offset, Count: 1}
	}
	for i := range maxLines {
		g.add(on(i, 0))
	}
	if g.add(on(maxLines, 0)) || len(g) != maxLines || g.add(on(0, 0)) || !g.add(on(0, 1)) {
		t.Errorf("a seat with %d lines granted the wrong claims", len(g))
	}
}

func TestScatteredClaimsCannotFillASeatsMemory(t *testing.T) {
	const limit = 1 << 18 // intervals, which take 4 MiB
	g, kept := grants{}, 0
	for i := range maxLines {
		s := ident.Span{Block: ident.Block{Birth: ident.PanelID{byte(i), byte(i >> 8)}}, Count: 1}
		for ; s.Offset < 2*maxIntervals; s.Offset += 2 {
			if !g.add(s) {
				t.Fatalf("%+v was refused", s)
			}
		}
		for s.Offset = 0; s.Offset < 2*maxIntervals; s.Offset += 2 * 61 {
			if g.free(s) {
				t.Fatalf("%+v was forgotten", s)
			}
		}
		if kept += len(g[lineOf(s)]); kept > limit {
			t.Fatalf("%d lines hold %d intervals", i+1, kept)
		}
	}
}

// Blocks 0 and 2 are spent, 1 is leased to an idle coordinator, and the rest to a dishonest one.
func TestScatteredClaimsBurnOnlyTheirOwnBlocks(t *testing.T) {
	g := grants{}
	block := func(index uint32) ident.Span {
		return ident.Span{Block: ident.Block{Index: index}, Count: ident.MaxBlockSize}
	}
	g.add(block(0))
	g.add(block(2))
	for i := range uint32(2 * maxIntervals) {
		g.add(ident.Span{Block: ident.Block{Index: 3}, Offset: 2 * i, Count: 1})
	}
	if !g.free(block(1)) {
		t.Error("claims in 16 blocks burned another")
	}
}
