package policy_test

import (
	"fmt"
	"slices"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
	"keelway.example/oncesig/internal/trust/policy"
)

func TestChangesListWhatDiffersAndNothingElse(t *testing.T) {
	c := fixture.Seeded(1)
	amend := func(edit func(*policy.Rules)) *policy.Signed {
		if err := c.Amend(1, edit); err != nil {
			t.Fatal(err)
		}
		return c.Policies[0]
	}
	earlier := amend(func(r *policy.Rules) { r.Disabled = []ident.Key{{1}, {2}} })
	later := amend(func(r *policy.Rules) {
		r.Disabled = []ident.Key{{2}, {3}}
		r.Clients[0].Create = nil
	})
	client := later.Rules().Clients[0]
	entry := fmt.Sprintf("client = {name = '%s', key = '%x', use = ['*']", client.Name, client.Key[:])
	dropped, added := later.Changes(earlier)
	if !slices.Equal(dropped, []policy.Entry{{Client: client.Key.ID(), Text: entry + ", create = ['*']}"}}) ||
		!slices.Equal(added, []policy.Entry{{Client: client.Key.ID(), Text: entry + "}"}}) {
		t.Errorf("dropped %v, added %v", dropped, added)
	}
	for _, c := range []struct {
		of, beyond *policy.Signed
		want       []ident.Key
	}{{later, earlier, []ident.Key{{3}}}, {earlier, later, []ident.Key{{1}}}, {later, nil, []ident.Key{{2}, {3}}}, {nil, later, nil}} {
		if got := slices.Collect(c.of.DisabledBeyond(c.beyond)); !slices.Equal(got, c.want) {
			t.Errorf("it disables %v more, not %v", got, c.want)
		}
	}
	if dropped, added := later.Changes(nil); len(dropped) != 0 || len(added) != 1 {
		t.Errorf("a first policy drops %v, and adds %v", dropped, added)
	}
}
