package store

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// compare orders two positions as wire.KeyEntry.Compare orders their entries.
func (t *Table) compare(a, b uint32) int {
	x, y := t.at(a), t.at(b)
	if x.group != y.group {
		return strings.Compare(t.Group(x), t.Group(y))
	}
	if c := bytes.Compare(t.label(x), t.label(y)); c != 0 {
		return c
	}
	return bytes.Compare(x.id[:], y.id[:])
}

// ExtendOrder merges the positions from len(order) up to count into order.
func (t *Table) ExtendOrder(order []uint32, count uint32) []uint32 {
	var added []uint32
	for position := uint32(len(order)); position < count; position++ {
		added = append(added, position)
	}
	if len(added) == 0 {
		return order
	}
	slices.SortFunc(added, t.compare)
	merged := make([]uint32, 0, count)
	for _, position := range added {
		i, _ := slices.BinarySearchFunc(order, position, t.compare)
		merged, order = append(append(merged, order[:i]...), position), order[i:]
	}
	return append(merged, order...)
}

// Page lists the confirmed keys that have labels and pass show, given an order from ExtendOrder.
func (t *Table) Page(order []uint32, r service.ListKeys, after wire.KeyEntry, show func(*Share) bool) (a wire.KeyAnswer) {
	start := sort.Search(len(order), func(i int) bool {
		e := t.Entry(t.at(order[i]))
		return e.Group >= r.Group && e.Compare(after) > 0
	})
	for _, position := range order[start:] {
		s := t.at(position)
		switch {
		case r.Group != "" && t.Group(s) != r.Group:
			return a
		case s.labelSize == 0 || t.RunOf(s).Standing() != Confirmed || !show(s) || t.Find(s.id) != s:
		case t.RunOf(s).Rank() > 0 && t.Shown(s).Label == "":
		case len(a.Keys) == r.PageSize():
			a.More = true
			return a
		default:
			a.Keys = append(a.Keys, t.Entry(s))
		}
	}
	return a
}
