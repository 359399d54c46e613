package succession

import (
	"maps"

	"keelway.example/oncesig/internal/keys/store"
)

// All the dealers of a key must say the same of whether it keeps its label. After a clash, one may hold two confirmed
// keys in no order, where the others hold one before the other. It has no ground to choose, so it follows them. It never
// yields a label to a key that it holds as unconfirmed or junior, for t-1 liars could then move any label that has a void key.

// tiedLabels returns the labels for which a run and a rival are both confirmed, in equal rank, and before any other.
func (p *Party) tiedLabels(r *store.Run) map[string]bool {
	if !r.Contested() || r.Standing() != store.Confirmed {
		return nil
	}
	own := maps.Collect(r.Names())
	tied := map[string]bool{}
	seen := map[*store.Run]bool{}
	for rival := range p.Store.Rivals(r) {
		if seen[rival] || rival.Standing() != store.Confirmed || rival.Rank() != r.Rank() {
			continue
		}
		seen[rival] = true
		for name, key := range rival.Names() {
			if other, shared := own[name]; name.Label != "" && shared && other != key {
				tied[name.Label] = p.Store.Winner(name).Rank() == r.Rank()
			}
		}
	}
	return tied
}
