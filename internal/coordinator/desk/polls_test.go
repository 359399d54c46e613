package desk

import (
	"slices"
	"testing"

	"keelway.example/oncesig/internal/protocol/service"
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
	got := mergePages([]*wire.KeyAnswer{page(true, "a", "b", "c"), page(true, "a", "c", "d"), page(false, "c", "d")}, 2, 3)
	if !slices.Equal(got.Keys, []service.KeyInfo{{Label: "a"}, {Label: "c"}}) || must(wire.ParseCursor(got.Next)).Label != "c" {
		t.Errorf("got %v", got)
	}
	got = mergePages([]*wire.KeyAnswer{page(false, "a", "b"), page(false, "b", "c"), page(false, "a", "c")}, 2, 2)
	if len(got.Keys) != 2 || must(wire.ParseCursor(got.Next)).Label != "b" {
		t.Errorf("got %v", got)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
