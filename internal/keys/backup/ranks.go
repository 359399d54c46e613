package backup

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
)

// A restore takes no label from a key that the party has confirmed (rule 32). After a clash, its clients and its
// peers know that key by the label. So a run that the party has confirmed keeps its rank, and a rival goes behind it.

// ranksOn returns the rank that each of a backup's confirmed runs is to have on a party's disk.
func (r *Report) ranksOn(files *store.Files) map[ident.Digest]store.Rank {
	own := files.Ranks()
	ranks := map[ident.Digest]store.Rank{}
	var news []*run
	for _, x := range r.runs {
		if rank, ok := own[x.id]; ok {
			ranks[x.id] = rank
		} else if isConfirmed(x) {
			ranks[x.id] = x.rank()
			news = append(news, x)
		}
	}
	if len(news) == 0 || len(own) == 0 {
		return ranks
	}
	ahead := map[*run][]*run{}
	for _, runs := range rivals(slices.Concat(r.ownRuns(files, own), news)) {
		for _, x := range runs {
			ahead[x] = append(ahead[x], runs...)
		}
	}
	slices.SortStableFunc(news, func(a, b *run) int { return cmp.Compare(a.standing, b.standing) })
	for _, x := range news {
		for _, rival := range ahead[x] {
			rank, held := own[rival.id]
			switch {
			case held && rival.standing > x.standing && rank > x.rank():
				continue // both say that it is the junior, as when two damaged copies are restored in turn
			case !held && rival.standing >= x.standing:
				continue
			case !held: // the backup's own order holds, however far back its first has gone
				rank = ranks[rival.id]
			}
			ranks[x.id] = max(ranks[x.id], min(rank+1, store.MaxRank))
		}
	}
	return ranks
}

// ownRuns returns the runs that a party has confirmed and can read, each with the standing that the backup gives it.
func (r *Report) ownRuns(files *store.Files, own map[ident.Digest]store.Rank) (runs []*run) {
	sound := map[ident.Digest]*run{}
	for _, x := range r.runs {
		sound[x.id] = x
	}
	for id := range own {
		if sound[id] != nil {
			runs = append(runs, sound[id])
			continue
		}
		rec, err := files.Read(id)
		if err != nil {
			continue
		}
		if got, err := files.Recover(rec); err == nil {
			runs = append(runs, &run{id: id, standing: r.standings[id], keys: got.Keys()})
		}
	}
	return runs
}

// rank is that of a confirmed run.
func (x *run) rank() store.Rank { return store.Rank(x.standing - confirmed) }
