package backup

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
	"keelway.example/oncesig/internal/protocol/service"
)

// holding is a confirmed key that was made for some label.
type holding struct {
	key  ident.Key
	rank store.Rank
}

// holdings is the confirmed keys of each label.
type holdings map[store.Name][]holding

func (h holdings) add(keys []service.KeyInfo, rank store.Rank) {
	for _, key := range keys {
		if key.Label != "" {
			name := store.Name{Group: key.Group, Label: key.Label}
			h[name] = append(h[name], holding{key.ID, rank})
		}
	}
}

// behind is the best rank that puts some keys behind every other key of their labels.
func (h holdings) behind(keys []service.KeyInfo) (rank store.Rank) {
	for _, key := range keys {
		for _, other := range h[store.Name{Group: key.Group, Label: key.Label}] {
			if other.key != key.ID {
				rank = max(rank, min(other.rank+1, store.MaxRank))
			}
		}
	}
	return rank
}

// addConfirmed lists the backup's confirmed runs that a party does not confirm yet. Each goes
// behind the rivals that the party does confirm, so a restore takes no label from those (rule 32).
func (r *Report) addConfirmed(to *store.Standings, files *store.Files) {
	own := files.Ranks()
	added := slices.DeleteFunc(slices.Clone(r.runs), func(x *run) bool {
		_, had := own[x.id]
		return had || !isConfirmed(x)
	})
	if len(added) == 0 {
		return
	}
	ahead := r.holdingsOf(own, files)
	slices.SortStableFunc(added, func(a, b *run) int { return cmp.Compare(a.standing, b.standing) })
	for _, x := range added {
		stated := store.Rank(x.standing - confirmed)
		rank := max(stated, ahead.behind(x.keys))
		to.Add(x.id, rank)
		if rank > stated { // the backup's own juniors must stay behind it
			ahead.add(x.keys, rank)
		}
	}
}

// holdingsOf returns the keys of some runs, from the backup or else from the party's disk. A run that both lack has none.
func (r *Report) holdingsOf(ranks map[ident.Digest]store.Rank, files *store.Files) holdings {
	inBackup := map[ident.Digest]*run{}
	for _, x := range r.runs {
		inBackup[x.id] = x
	}
	h := holdings{}
	for id, rank := range ranks {
		if x := inBackup[id]; x != nil {
			h.add(x.keys, rank)
			continue
		}
		rec, err := files.Read(id)
		if err != nil {
			continue
		}
		if got, err := files.Recover(rec); err == nil {
			h.add(got.Keys(), rank)
		}
	}
	return h
}
