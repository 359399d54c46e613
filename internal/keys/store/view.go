package store

import (
	"cmp"
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/crypto/dkg"
)

// Query is all that a step will ask of a [View].
type Query struct {
	Keys    []ident.Key
	Names   []Name
	Runs    []ident.Digest
	Shares  bool           // of those runs too
	Sources []ident.Digest // runs of the last epoch
	Groups  []string       // whose keys to count
}

// NamesOf returns some labels of one group.
func NamesOf(group string, labels []string) []Name {
	names := make([]Name, len(labels))
	for i, label := range labels {
		names[i] = Name{group, label}
	}
	return names
}

// View answers a Query for all that the party has, in RAM or on disk. It is good only in the step that it is passed to.
type View struct {
	st *Store

	// What may be on disk only. With no index they are nil.
	keys   map[ident.Key]*Share
	names  map[Name]*Share
	runs   map[ident.Digest]wholeRun
	heirs  map[ident.Digest]*Run
	counts map[string]int
	unread []func(searcher) error
}

// Look passes done a view, or an error if the party did not look. It does so before it returns if RAM has every answer.
func (st *Store) Look(q Query, done func(*View, error)) {
	v := st.newView(q)
	if len(v.unread) == 0 {
		done(v, nil)
		return
	}
	st.search(&st.lookups, v.read, func(err error) {
		if err != nil {
			v = nil
		}
		done(v, err)
	})
}

// LookNow is Look for where it may block.
func (st *Store) LookNow(q Query) (*View, error) {
	v := st.newView(q)
	return v, v.read(searcher{st.segments})
}

func (st *Store) newView(q Query) *View {
	v := &View{st: st}
	if len(q.Groups) > 0 {
		recent := countByGroup(st.recent)
		v.counts = ask(v, q.Groups, func(group string) (int, bool) {
			return recent[group], len(st.segments) == 0
		}, func(x searcher, group string) (int, error) {
			indexed, err := x.countIn(group)
			return indexed + recent[group], err
		})
	}
	if len(st.segments) == 0 {
		return v
	}
	v.keys = ask(v, q.Keys, func(id ident.Key) (*Share, bool) { return nonNil(st.Cached(id)) }, searcher.share)
	v.names = ask(v, q.Names, func(name Name) (*Share, bool) {
		_, s := st.probeLabel(name)
		return nonNil(s)
	}, searcher.named)
	v.heirs = ask(v, q.Sources, func(id ident.Digest) (*Run, bool) { return nonNil(st.heirs[id]) }, searcher.heir)
	v.runs = ask(v, q.Runs, func(id ident.Digest) (wholeRun, bool) {
		r := st.byID[id]
		if r == nil {
			return wholeRun{}, st.locks[id] != nil // a lock ends when its run comes
		}
		return wholeRun{r, r.shares}, !q.Shares || len(r.shares) == r.Keys
	}, func(x searcher, id ident.Digest) (w wholeRun, err error) {
		w.Run, err = x.run(id)
		if err == nil && w.Run != nil && q.Shares {
			w.shares, err = x.shares(w.Position)
		}
		return w, err
	})
	return v
}

func nonNil[T any](p *T) (*T, bool) { return p, p != nil }

// ask answers what it can from RAM, which may have dropped it by the time that the rest is read.
func ask[Q comparable, A any](v *View, questions []Q, inRAM func(Q) (A, bool), onDisk func(searcher, Q) (A, error)) map[Q]A {
	answers := make(map[Q]A, len(questions))
	var rest []Q
	for _, q := range questions {
		if a, ok := inRAM(q); ok {
			answers[q] = a
		} else {
			rest = append(rest, q)
		}
	}
	if len(rest) > 0 {
		v.unread = append(v.unread, func(x searcher) (err error) {
			for i := 0; i < len(rest) && err == nil; i++ {
				answers[rest[i]], err = onDisk(x, rest[i])
			}
			return err
		})
	}
	return answers
}

func (v *View) read(x searcher) error {
	for _, read := range v.unread {
		if err := read(x); err != nil {
			return err
		}
	}
	return nil
}

// answer never lets a question that was not asked pass for one that found nothing.
func answer[Q comparable, A any](answers map[Q]A, q Q) A {
	a, asked := answers[q]
	if !asked && answers != nil {
		panic(fmt.Sprintf("store: a %T was not in the query", q))
	}
	return a
}

// Find returns the party's share of a key, or nil.
func (v *View) Find(id ident.Key) *Share { return cmp.Or(v.st.find(id), answer(v.keys, id)) }

// Named returns a share that describes the key with a label, or nil. Its run may be unconfirmed. It is not for signing.
func (v *View) Named(group, label string) *Share {
	name := Name{group, label}
	_, s := v.st.probeLabel(name)
	if s != nil && s.run.Standing() == Void {
		return nil
	}
	return cmp.Or(s, answer(v.names, name))
}

// Run returns the run with an ID, or nil.
func (v *View) Run(id ident.Digest) *Run {
	return cmp.Or(v.st.byID[id], v.st.current(answer(v.runs, id).Run))
}

// Shares returns those of a run.
func (v *View) Shares(r *Run) []Share {
	if len(r.shares) == r.Keys {
		return r.shares
	}
	return answer(v.runs, r.ID).shares[:r.Keys]
}

// Heir returns a run that has inherited the keys of one of the last epoch, or nil.
func (v *View) Heir(source ident.Digest) *Run {
	return cmp.Or(v.st.heirs[source], v.st.current(answer(v.heirs, source)))
}

// CountIn is the number of keys that a group had when the query was made, void ones too. One with two sharings counts twice.
func (v *View) CountIn(group string) int { return answer(v.counts, group) }

func countByGroup(runs []*Run) map[string]int {
	counts := map[string]int{}
	for _, r := range runs {
		counts[r.Group] += r.Keys
	}
	return counts
}

// Taken reports whether any label of t has a lock or a key, so that the party must not begin to store it.
func (v *View) Taken(t *dkg.Transcript) bool {
	return slices.ContainsFunc(t.Labels, func(label string) bool {
		return v.st.locked[Name{t.Group, label}] != nil || v.Holder(t.Group, label) != nil
	})
}

// AddLock is [Store.AddLock] for labels that dormant runs may have.
func (v *View) AddLock(l *Lock) {
	v.st.AddLock(l)
	for _, label := range l.Transcript.Labels {
		if s := v.Named(l.Transcript.Group, label); s != nil && !slices.Contains(v.st.RunOf(s).supplanters, l) {
			r := v.st.RunOf(s)
			r.supplanters = append(r.supplanters, l)
		}
	}
}

// Holder is Named, but passes over a dormant run.
func (v *View) Holder(group, label string) *Share {
	s := v.Named(group, label)
	if s == nil || !v.st.RunOf(s).Dormant() {
		return s
	}
	var next *Share
	if c := v.st.contests[s.Name()]; c != nil {
		for _, rival := range c.shares {
			if !rival.run.Dormant() && rival.run.Standing() != Void && (next == nil || precedence(rival, next) < 0) {
				next = rival
			}
		}
	}
	return next
}
