package backup

import (
	"cmp"
	"context"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/keys/store"
)

// A restore takes no label from a key that the party has confirmed (rule 32). After a clash, its clients and its
// peers know that key by the label. So a run that the party has confirmed keeps its rank, and a rival goes behind it.

// ranksOn returns the ranks on a party's disk of the backup's confirmed runs that are new to it, and have rivals.
func (r *Report) ranksOn(ctx context.Context, party Holding) (map[ident.Digest]store.Rank, error) {
	runs, err := r.contestedWith(ctx, party)
	if err != nil || len(runs) == 0 {
		return nil, err
	}
	own := map[ident.Digest]store.Rank{}
	ranks := map[ident.Digest]store.Rank{}
	var olds, news []*run
	c := party.cursor()
	for _, x := range runs {
		recorded := unstated
		if c.Find(x.id[:]) {
			recorded = takeOwned(c).standing
		}
		if recorded >= confirmed {
			own[x.id] = recorded.rank()
			olds = append(olds, x)
		} else if isConfirmed(x) {
			ranks[x.id] = x.rank()
			news = append(news, x)
		}
	}
	if len(news) == 0 || len(own) == 0 {
		return ranks, c.Err()
	}
	ahead := map[*run][]*run{}
	for _, runs := range rivals(slices.Concat(olds, news)) {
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
	return ranks, c.Err()
}

// contestedWith returns the runs that share a label, among the backup's and those that a party has confirmed and can read.
// Each has the standing that the backup gives it.
func (r *Report) contestedWith(ctx context.Context, party Holding) ([]*run, error) {
	beyond := 0
	err := r.join(party, func(w *row, own *owned) error {
		if own == nil || own.standing < confirmed || w != nil && w.sound {
			return nil
		}
		x, err := r.in.fetchKeys(own.id, cmp.Or(w, &row{}).standing)
		if err == nil {
			r.census.addOwn(x)
			beyond++
		}
		return ctx.Err()
	})
	if err != nil || beyond == 0 {
		return r.contested, err
	}
	return r.readContested(ctx)
}

// rank is that of a confirmed run.
func (s standing) rank() store.Rank { return store.Rank(s - confirmed) }
func (x *run) rank() store.Rank     { return x.standing.rank() }
