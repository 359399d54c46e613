package e2e

import (
	"errors"
	"slices"
	"testing"

	"keelway.example/oncesig/client"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/testing/testcluster"
)

// Each cell has two parties up, and only one operator has both.
func TestAnUnknownKeyIsRefusedWithDifferentPartiesDownInEachCell(t *testing.T) {
	c := start(t, testcluster.Options{Plan: dev.Plan{Threshold: 2, Parties: 3, Cells: 2}})
	c.Kill(c.Parties[2], c.Parties[3])
	missing, err := client.ParseKeyID("5866666666666666666666666666666666666666666666666666666666666666")
	c.Must(err)
	for cell := range ident.Cell(2) {
		api := c.Client(c.Coordinators[cell])
		id := c.idIn(cell, api)
		_, byLabel := api.FindKey(t.Context(), "", "no such label")
		_, byID := api.GetKey(t.Context(), missing)
		_, signing := api.Sign(t.Context(), id, missing, []byte("m"))
		for _, err := range []error{byLabel, byID, signing} {
			if !errors.Is(err, client.ErrUnknownKey) {
				t.Errorf("in cell %d: %v", cell, err)
			}
		}
		page, err := api.ListKeys(t.Context(), "", "", 0)
		if c.Must(err); !slices.Equal(page.Keys, c.Keys) {
			t.Errorf("cell %d lists %v", cell, page.Keys)
		}
		c.signsAlike(c.idIn(cell, api), c.Keys[0], api)
	}
}
