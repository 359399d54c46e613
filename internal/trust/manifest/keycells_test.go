package manifest_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestAKeyCellIsDatedFromItsLastEntry(t *testing.T) {
	c := fixture.Seeded(1)
	for _, step := range []struct {
		cells []ident.Cell
		want  map[ident.Cell]uint64
	}{
		{[]ident.Cell{0, 1, 2}, map[ident.Cell]uint64{0: 1, 1: 2}},
		{[]ident.Cell{1, 2}, map[ident.Cell]uint64{1: 2, 2: 3}},
		{[]ident.Cell{0, 1, 2}, map[ident.Cell]uint64{0: 4, 1: 2}},
		{[]ident.Cell{0, 2}, map[ident.Cell]uint64{0: 4, 2: 5}},
	} {
		m := listCells(t, c, step.cells...)
		got := map[ident.Cell]uint64{}
		for number := range ident.Cell(3) {
			if since, is := m.KeyCell(number); is {
				got[number] = since
			}
		}
		if !maps.Equal(got, step.want) {
			t.Errorf("revision %d: got %v, want %v", m.Revision, got, step.want)
		}
	}
	backdated := bytes.Replace(c.Manifest.Bytes(), []byte("keys_since = 5"), []byte("keys_since = 1"), 1)
	if _, err := manifest.Parse(backdated); !errors.Is(err, manifest.ErrSignature) {
		t.Errorf("with a date changed: got %v", err)
	}
}

// listCells makes a revision, and reads it back from its file.
func listCells(t *testing.T, c *fixture.Cluster, numbers ...ident.Cell) *manifest.Manifest {
	t.Helper()
	var cells []manifest.Cell
	for _, number := range numbers {
		cell := manifest.Cell{Number: number}
		for p := range 7 {
			cell.Addresses = append(cell.Addresses, fmt.Sprintf("cell%d.invalid:%d", number, p+1))
		}
		cells = append(cells, cell)
	}
	if err := c.SetCells(cells...); err != nil {
		t.Fatal(err)
	}
	m, err := manifest.Parse(c.Manifest.Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestEveryCellIsDatedFromItsLastListing(t *testing.T) {
	c := fixture.Seeded(1)
	var revisions []*manifest.Manifest
	for _, step := range []struct {
		cells []ident.Cell
		want  uint64 // for cell 2
	}{
		{[]ident.Cell{0, 1, 2}, 2},
		{[]ident.Cell{0, 1, 2}, 2},
		{[]ident.Cell{0, 2}, 2},
		{[]ident.Cell{0, 1, 2}, 2},
		{[]ident.Cell{0, 1}, 0},
		{[]ident.Cell{0, 1, 2}, 7},
		{[]ident.Cell{0, 1, 2}, 7},
	} {
		m := listCells(t, c, step.cells...)
		if got, is := m.ListedSince(2); got != step.want || is != (got != 0) {
			t.Errorf("revision %d: got %d and %v, want %d", m.Revision, got, is, step.want)
		}
		for _, earlier := range revisions {
			if err := m.Revises(earlier); err != nil {
				t.Errorf("revision %d: %v", m.Revision, err)
			}
		}
		revisions = append(revisions, m)
	}
	backdated := revisions[6]
	backdated.Cell(2).Listed = 2
	if _, err := manifest.Parse(backdated.Bytes()); !errors.Is(err, manifest.ErrSignature) {
		t.Errorf("with a date changed: got %v", err)
	}
	for _, earlier := range revisions[4:6] {
		if backdated.Revises(earlier) == nil {
			t.Errorf("a false date may follow revision %d", earlier.Revision)
		}
	}
}
