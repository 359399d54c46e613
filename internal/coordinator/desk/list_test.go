package desk

import (
	"strings"
	"testing"

	"keelway.example/oncesig/internal/protocol/wire"
)

func TestPagesThatDifferAreMergedWithoutGaps(t *testing.T) {
	page := func(more bool, labels ...string) *wire.KeyAnswer {
		a := &wire.KeyAnswer{More: more}
		for _, label := range labels {
			a.Keys = append(a.Keys, wire.KeyEntry{Label: label})
		}
		return a
	}
	for name, c := range map[string]struct {
		pages      []*wire.KeyAnswer
		want, next string // no keys and no cursor mean a refusal
	}{
		"as far as two reach":       {[]*wire.KeyAnswer{page(true, "a", "b", "c"), page(true, "a", "c", "d"), page(false, "c", "e")}, "ac", "c"},
		"up to the limit":           {[]*wire.KeyAnswer{page(false, "a", "b", "d"), page(false, "b", "c", "d"), page(false, "a", "c")}, "abc", "c"},
		"one invents a key":         {[]*wire.KeyAnswer{page(false, "a", "b"), page(false, "b"), page(false, "b")}, "b", ""},
		"one cuts its page short":   {[]*wire.KeyAnswer{page(true, "a"), page(false, "a", "b"), page(false, "a", "b")}, "ab", ""},
		"one of two hides a key":    {[]*wire.KeyAnswer{page(false, "a", "c"), page(false, "a", "b", "c")}, "a", "a"},
		"one of two hides the last": {[]*wire.KeyAnswer{page(false), page(false, "a")}, "", ""},
		"one of two says nothing":   {[]*wire.KeyAnswer{page(true), page(false)}, "", ""},
	} {
		got, decided := mergePages(c.pages, wire.KeyEntry{}, 2, 3)
		var labels strings.Builder
		for _, key := range got.Keys {
			labels.WriteString(key.Label)
		}
		if decided != (c.want != "") || labels.String() != c.want || must(wire.ParseCursor(got.Next)).Label != c.next {
			t.Errorf("%s: got %v, %t", name, got, decided)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
