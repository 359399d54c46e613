package admission

import (
	"fmt"
	"testing"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/trust/manifest/fixture"
)

func TestAllTokensLabelsStayWithinOneBound(t *testing.T) {
	const memory, fit = 1 << 20, 1 << 20 / labelsPart / labelCost
	c := fixture.Seeded(1)
	ctl := New(c.Manifest, c.Coordinators[0], Limits{Memory: memory}, false)
	ctl.SetBearers([]Bearer{{Token: "one", Client: c.Client}, {Token: "two", Client: c.Client}, {Token: "other", Client: fixture.Seeded(2).Client}})
	bearer := func(token string) *Caller {
		id, _ := ctl.identify("Bearer " + token)
		return id.Caller
	}
	one, two, other := bearer("one"), bearer("two"), bearer("other")
	one.Labels.Add(service.KeyInfo{ID: ident.Key{1}, Group: "a", Label: "bc"})
	if key, _ := two.Labels.Find(service.FindKey{Group: "a", Label: "bc"}); key != (ident.Key{1}) || one.Tagger != two.Tagger {
		t.Error("a client's tokens do not share its labels and its tagger")
	}
	_, leaked := other.Labels.Find(service.FindKey{Group: "a", Label: "bc"})
	if _, confused := one.Labels.Find(service.FindKey{Group: "ab", Label: "c"}); leaked || confused {
		t.Error("a key is found by another client, or under another name")
	}
	kept := 0
	for _, look := range []bool{false, true} {
		for _, who := range []*Caller{one, other} {
			for i := range 2 * fit {
				if label := fmt.Sprint(i); !look {
					who.Labels.Add(service.KeyInfo{Label: label})
				} else if _, found := who.Labels.Find(service.FindKey{Label: label}); found {
					kept++
				}
			}
		}
	}
	if kept > fit || kept < fit-1 {
		t.Errorf("%d labels are kept, where %d fit", kept, fit)
	}
}
