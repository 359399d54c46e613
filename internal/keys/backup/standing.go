package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/host/spill"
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

// contest is the runs that share a label with another key, which are the only ones that stay in memory.
type contest struct {
	contested []*run
	rivalled  map[ident.Digest]bool
	best      map[store.Name]standing
}

// describe fills in the rest of the contest, and InDoubt.
func (r *Report) describe() {
	r.rivalled = map[ident.Digest]bool{}
	r.best = map[store.Name]standing{}
	r.InDoubt = 0
	for name, runs := range rivals(r.contested) {
		if !slices.ContainsFunc(runs, isConfirmed) {
			r.InDoubt++
		}
		for _, x := range runs {
			r.rivalled[x.id] = true
			r.best[name] = higher(r.best[name], x.standing)
		}
	}
}

// labelled is false for a key that was not confirmed, or may have lost its label to another.
func (r *Report) labelled(x *run, key service.KeyInfo) bool {
	if x.standing == unconfirmed || x.standing == unstated && r.rivalled[x.id] {
		return false
	}
	return higher(x.standing, r.best[store.Name{Group: key.Group, Label: key.Label}]) == x.standing
}

// settle takes it that the runs of some keys that clients know were confirmed, and that their rivals were not.
func (r *Report) settle(ctx context.Context, known *KeyList) error {
	if err := r.raise(ctx, known); err != nil {
		return err
	}
	raised := map[*run]bool{}
	for _, x := range r.contested {
		raised[x] = x.standing != *r.standing(x.at)
		x.standing = *r.standing(x.at)
	}
	for name, runs := range rivals(r.contested) {
		winners := slices.DeleteFunc(slices.Clone(runs), func(x *run) bool { return !isConfirmed(x) })
		if len(winners) > 1 && slices.ContainsFunc(winners, func(x *run) bool { return raised[x] }) {
			return fmt.Errorf("by that list, label %q of group %q would have two keys; list only keys that clients were given", name.Label, name.Group)
		}
		for _, x := range runs {
			x.standing = max(x.standing, unconfirmed)
			*r.standing(x.at) = x.standing
		}
	}
	r.describe()
	r.InDoubt = 0
	return nil
}

// raise confirms the runs that have one of those keys. Any that the backup lacks are a problem.
func (r *Report) raise(ctx context.Context, known *KeyList) error {
	var held spill.Sorter // of keys and places
	defer held.Close()
	err := r.reread(ctx, workers(), everywhere, func(x *run) error {
		for _, key := range x.keys {
			held.Add(x.at.append(key.ID[:]))
		}
		return nil
	})
	if err != nil {
		return err
	}
	c := held.Cursor()
	var last, example *ident.Key
	lacking := 0
	for key := range known.All() {
		if last != nil && *last == key.ID {
			continue
		}
		last = &key.ID
		if !c.Find(key.ID[:]) {
			lacking++
			example = cmp.Or(example, last)
		}
		for ; c.Find(key.ID[:]); c.Next() {
			s := r.standing(placeAt(c.Record()[len(key.ID):]))
			*s = max(*s, confirmed)
		}
	}
	if err := cmp.Or(known.Err(), held.Err()); err != nil {
		return err
	}
	if lacking > 0 {
		r.Problems = append(r.Problems, fmt.Errorf("the backup lacks %d of the listed keys, such as %v, so the party is not taken to have every key; "+
			"restore a later backup, or take them off the list to give them up, which frees their labels", lacking, *example))
	}
	return nil
}
