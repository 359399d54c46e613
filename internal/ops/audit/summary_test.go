package audit

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"testing"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/journal"
)

func FuzzSummary(f *testing.F) {
	g := summarizeGroup(&journal.Group{Entries: []*journal.Entry{{Items: make([]journal.Item, 2)}}, Releases: make([]journal.Release, 1)}, ident.Digest{}, 1)
	f.Add(codec.Append(nil, g.fields))
	f.Fuzz(func(t *testing.T, data []byte) {
		var framed bytes.Buffer
		out := bufio.NewWriter(&framed)
		_ = writeFrame(out, data)
		_ = out.Flush()
		_, _ = readSummary(bytes.NewReader(data), func(*group, int64) {})
		if _, err := readSummary(&framed, func(*group, int64) {}); err == nil {
			t.Error("a summary without its end was read")
		}
	})
}

func TestPlacesAgreeWithASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var p places
		var set [50]bool
		for range 12 {
			after := random.Uint64N(45)
			s := stretch{after, after + random.Uint64N(5)}
			p = p.with(s)
			for place := s.after + 1; place <= s.upTo; place++ {
				set[place] = true
			}
		}
		for place, want := range set {
			if p.has(uint64(place)) != want {
				t.Fatalf("%v is wrong about %d", p, place)
			}
		}
	}
}
