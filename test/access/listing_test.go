package access

import (
	"testing"

	"keelway.example/oncesig/internal/ops/dev"
	"keelway.example/oncesig/internal/trust/policy"
)

// Five operators allow each group, but only three allow them all.
func TestAListingNeedsNotTheSamePartiesForEachGroup(t *testing.T) {
	c := start(t, dev.Plan{})
	groups := []string{"a", "b", "c"}
	for _, group := range groups {
		_, err := c.Client().CreateKeys(t.Context(), group, []string{"one", "two"}, nil)
		c.Must(err)
	}
	guest := c.as(c.guest(groups...), c.Coordinators[0])
	for i, use := range [][]string{{"a", "c"}, {"a", "b"}} {
		c.amend(c.Parties[2*i:2*i+2], func(r *policy.Rules) {
			listed, err := r.Find("guest")
			c.Must(err)
			listed.Use = use
		})
	}
	page, err := guest.ListKeys(t.Context(), "", "", 0)
	c.Must(err)
	if len(page.Keys) != 2*len(groups) {
		t.Errorf("it listed %+v", page.Keys)
	}
}
