package store

import (
	"slices"
	"strings"

	"keelway.example/oncesig/internal/host"
	"keelway.example/oncesig/internal/keys/index"
	"keelway.example/oncesig/internal/protocol/wire"
)

// order is the shares of the table's first so many runs, in the order of listings. It is the running job's alone.
type order struct {
	runs   int
	shares []*Share
}

func compareShares(a, b *Share) int { return a.Entry().Compare(b.Entry()) }

func (o *order) extend(runs [][]Share) {
	var added []*Share
	for _, shares := range runs {
		for i := range shares {
			added = append(added, &shares[i])
		}
	}
	if len(added) == 0 {
		return
	}
	slices.SortFunc(added, compareShares)
	rest := o.shares
	o.shares = make([]*Share, 0, len(rest)+len(added))
	for _, s := range added {
		i, _ := slices.BinarySearchFunc(rest, s, compareShares)
		o.shares = append(append(o.shares, rest[:i]...), s)
		rest = rest[i:]
	}
	o.shares = append(o.shares, rest...)
}

// PageRequest asks for confirmed keys that have labels.
type PageRequest struct {
	After wire.KeyEntry
	Size  int
	// Next returns the first group to list that is not before some group, or one before which there is no such group. It is called in a job.
	Next func(group string) (_ string, more bool)
}

// Page passes done a page of a listing. It reads nothing of the groups that it skips. Calls must take turns.
func (st *Store) Page(r PageRequest, done func(wire.KeyAnswer, error)) {
	o := st.order
	var added [][]Share
	for ; o.runs < len(st.whole); o.runs++ {
		added = append(added, st.whole[o.runs].shares)
	}
	x, release := st.pin()
	p := &pager{table: st.Table, scanner: x.Scan(), unsettled: map[int]*Run{}}
	for _, r := range st.Unsettled() {
		p.unsettled[r.Position] = r
	}
	var a wire.KeyAnswer
	var err error
	class := host.IO
	if len(st.segments) == 0 {
		class = host.Refill
	}
	st.host.Work(class, func() {
		defer p.scanner.Close()
		o.extend(added)
		p.inTable = o.shares
		a, err = p.page(r)
	}, func() {
		done(a, st.unread(err))
		release()
	})
}

// pager walks the labels of the table and of the index together. Where both have a key, the table's counts.
type pager struct {
	table     *Table
	inTable   []*Share
	scanner   *index.Scanner
	unsettled map[int]*Run
}

func (p *pager) page(r PageRequest) (a wire.KeyAnswer, err error) {
	group, more := r.Next(r.After.Group)
	from := r.After
	if group != from.Group {
		from = wire.KeyEntry{Group: group}
	}
	err = p.seek(from)
	for more && err == nil {
		var s *Share
		s, err = p.take()
		if s == nil || err != nil {
			break
		}
		group, more = r.Next(s.group)
		switch {
		case !more:
		case group != s.group:
			err = p.seek(wire.KeyEntry{Group: group})
		case s.Entry().Compare(r.After) <= 0 || !p.listed(s):
		case len(a.Keys) == r.Size:
			a.More = true
			return a, nil
		default:
			a.Keys = append(a.Keys, s.Entry())
		}
	}
	return a, err
}

func (p *pager) seek(to wire.KeyEntry) error {
	i, _ := slices.BinarySearchFunc(p.inTable, to, func(s *Share, to wire.KeyEntry) int { return s.Entry().Compare(to) })
	p.inTable = p.inTable[i:]
	if group, past := strings.CutSuffix(to.Group, "\x00"); past { // in the index, that byte ends a group
		to.Group = group + "\x01"
	}
	return p.scanner.Seek(appendName(nil, Name{to.Group, to.Label}))
}

// take returns the next share, or nil at the end.
func (p *pager) take() (*Share, error) {
	var indexed *Share
	if key, value := p.scanner.Row(); key != nil && key[0] == rowLabel {
		indexed = decodeLabel(key, value)
	}
	s := indexed
	if len(p.inTable) > 0 && (indexed == nil || compareShares(p.inTable[0], indexed) <= 0) {
		s = p.inTable[0]
		p.inTable = p.inTable[1:]
	}
	if indexed != nil && compareShares(s, indexed) == 0 {
		return s, p.scanner.Next()
	}
	return s, nil
}

func (p *pager) listed(s *Share) bool {
	if s.run == nil {
		r := p.unsettled[s.Position()]
		return r == nil || r.Standing() == Confirmed
	}
	used := p.table.find(s.id) // nil if it has left the table since
	return s.run.Standing() == Confirmed && (used == nil || used.position == s.position) && p.table.Shown(s).Label != ""
}
