package backup

import (
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// standing is what a backup says of a run (rule 32). An export never takes back that a run is confirmed.
type standing uint8

const (
	unstated    standing = iota // an older release exported it, or no index lists it
	unconfirmed                 // or void
	confirmed                   // and each value beyond is a rank further behind
	mostJunior  = confirmed + standing(store.MaxRank)
)

// higher is the one of two standings that takes precedence.
func higher(a, b standing) standing {
	if min(a, b) >= confirmed {
		return min(a, b)
	}
	return max(a, b)
}

// updated is a standing after later news of it. A run's rank can get worse, when a restore brings it back behind a rival.
func updated(was, now standing) standing {
	if now >= confirmed {
		return now
	}
	return max(was, now)
}

func standingAt(party *store.Reader, id ident.Digest) standing {
	switch rank, is, known := party.Confirmed(id); {
	case is:
		return confirmed + standing(rank)
	case known:
		return unconfirmed
	}
	return unstated
}

// run is a sound transcript of a backup.
type run struct {
	id       ident.Digest
	standing standing
	keys     []service.KeyInfo
	made     bool    // by this epoch, and not handed over to it
	ending   *ending // if it is that
}

// rivals returns, for each label that has several keys, the runs that made them.
func rivals(runs []*run) map[store.Name][]*run {
	type holder struct {
		key ident.Key
		run *run
	}
	first, contested := map[store.Name]holder{}, map[store.Name][]*run{}
	for _, r := range runs {
		for _, key := range r.keys {
			name := store.Name{Group: key.Group, Label: key.Label}
			switch h, taken := first[name]; {
			case key.Label == "":
			case !taken:
				first[name] = holder{key.ID, r}
			case contested[name] != nil:
				contested[name] = append(contested[name], r)
			case h.key != key.ID:
				contested[name] = []*run{h.run, r}
			}
		}
	}
	return contested
}

func isConfirmed(r *run) bool { return r.standing >= confirmed }

// describe fills in Held and InDoubt. A key that was not confirmed, or may have lost its label to another, is given none.
func (r *Report) describe() {
	contested, best := map[*run]bool{}, map[store.Name]standing{}
	r.Held, r.InDoubt = nil, 0
	for name, runs := range rivals(r.runs) {
		if !slices.ContainsFunc(runs, isConfirmed) {
			r.InDoubt++
		}
		for _, x := range runs {
			contested[x], best[name] = true, higher(best[name], x.standing)
		}
	}
	for _, x := range r.runs {
		for _, key := range x.keys {
			behind := higher(x.standing, best[store.Name{Group: key.Group, Label: key.Label}]) != x.standing
			if x.standing == unconfirmed || x.standing == unstated && contested[x] || behind {
				key.Label = ""
			}
			r.Held = append(r.Held, key)
		}
	}
}

// settle takes it that the runs of some keys that clients know were confirmed, and that their rivals were not.
func (r *Report) settle(known []ident.Key) error {
	told, raised := map[ident.Key]bool{}, map[*run]bool{}
	for _, key := range known {
		told[key] = true
	}
	for _, x := range r.runs {
		if !isConfirmed(x) && slices.ContainsFunc(x.keys, func(key service.KeyInfo) bool { return told[key.ID] }) {
			x.standing, raised[x] = confirmed, true
		}
	}
	for _, key := range r.Held {
		delete(told, key.ID)
	}
	if i := slices.IndexFunc(known, func(key ident.Key) bool { return told[key] }); i >= 0 {
		r.Problems = append(r.Problems, fmt.Errorf("the backup lacks %d of the listed keys, such as %v, so the party is not taken to have every key; "+
			"restore a later backup, or take them off the list to give them up, which frees their labels", len(told), known[i]))
	}
	for name, runs := range rivals(r.runs) {
		winners := slices.DeleteFunc(slices.Clone(runs), func(x *run) bool { return !isConfirmed(x) })
		if len(winners) > 1 && slices.ContainsFunc(winners, func(x *run) bool { return raised[x] }) {
			return fmt.Errorf("by that list, label %q of group %q would have two keys; list only keys that clients were given", name.Label, name.Group)
		}
		for _, x := range runs {
			x.standing = max(x.standing, unconfirmed)
		}
	}
	r.describe()
	r.InDoubt = 0
	return nil
}

// with returns the IDs of the sound runs that have one of those standings, whatever their ranks.
func (r *Report) with(standings ...standing) (ids []ident.Digest) {
	for _, x := range r.runs {
		if slices.Contains(standings, min(x.standing, confirmed)) {
			ids = append(ids, x.id)
		}
	}
	return ids
}
