package manifest

import (
	"cmp"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// MaxFiles is more than [History.Files] ever has. It takes t operators to sign each.
const MaxFiles = 256

// maxSuccessors is how many of those may be of later epochs, beside a retirement.
const maxSuccessors = 15

// Editions names some manifests.
func Editions(files []*Manifest) []ident.Edition {
	editions := make([]ident.Edition, len(files))
	for i, m := range files {
		editions[i] = m.Edition()
	}
	return editions
}

// History is what has been seen of one epoch's signed revisions (rule 27). The highest
// wins, but a card or an epoch that any of them removes stays removed, as does a card that a
// successor removes. It is a value, and does not depend on the order in which the files were seen.
type History struct {
	revisions  []*Manifest // the winner, then each that removes something more
	successors []*Manifest // likewise, of the epochs that follow
	retirement *Manifest
}

// NewHistory starts from one signed revision.
func NewHistory(m *Manifest) History { return History{revisions: []*Manifest{m}} }

// Concerns reports whether a signed manifest is a revision of the epoch, or follows it.
func (h History) Concerns(m *Manifest) bool {
	return m.cluster == h.Latest().cluster || m.Follows(h.Latest()) == nil || m.Retires(h.Latest())
}

// With adds a signed manifest, and reports whether it is one to keep.
func (h History) With(m *Manifest) (_ History, kept bool) {
	switch {
	case m.cluster == h.Latest().cluster:
		h.revisions, kept = winnow(h.revisions, m, MaxFiles-maxSuccessors-2)
	case m.Retires(h.Latest()):
		if kept = h.retirement == nil; kept {
			h.retirement = m
		}
	case m.Follows(h.Latest()) == nil:
		h.successors, kept = winnow(h.successors, m, maxSuccessors)
	}
	return h, kept
}

// winnow adds m to some files, and keeps the winner and each that removes something more.
func winnow(files []*Manifest, m *Manifest, most int) (kept []*Manifest, changed bool) {
	all := append(slices.Clone(files), m)
	slices.SortStableFunc(all, func(a, b *Manifest) int {
		return cmp.Or(cmp.Compare(b.Epoch(), a.Epoch()), b.Edition().Compare(a.Edition()))
	})
	kept = all[:1:1]
	for _, lower := range all[1:] {
		if lower.removesMore(kept) && len(kept) < most {
			kept = append(kept, lower)
		}
	}
	return kept, !slices.Equal(kept, files)
}

func (m *Manifest) removesMore(than []*Manifest) bool {
	if m.Retired && !slices.ContainsFunc(than, func(other *Manifest) bool { return other.Retired }) {
		return true
	}
	return slices.ContainsFunc(m.Removed, func(card ident.Digest) bool {
		return !slices.ContainsFunc(than, func(other *Manifest) bool { return other.Removes(card) })
	})
}

// Latest is the winning revision, as it was signed.
func (h History) Latest() *Manifest { return h.revisions[0] }

// Revisions is the files from which [History.InForce] follows. The caller must not change it.
func (h History) Revisions() []*Manifest { return h.revisions }

// Retirement is a later epoch's manifest that stops this epoch's parties, or nil.
func (h History) Retirement() *Manifest { return h.retirement }

// Successor is the latest manifest seen of an epoch that follows this one, or nil.
func (h History) Successor() *Manifest {
	if len(h.successors) == 0 {
		return h.retirement
	}
	return h.successors[0]
}

// Files is the revisions, the successors, and the retirement if there is one.
func (h History) Files() []*Manifest {
	files := slices.Concat(h.revisions, h.successors)
	if h.retirement != nil {
		files = append(files, h.retirement)
	}
	return files
}

// InForce is the latest revision less all that its rivals and successors remove. It is
// for running and revising: if there are any of those, nobody has signed it.
func (h History) InForce() *Manifest {
	if len(h.revisions) == 1 && len(h.successors) == 0 {
		return h.Latest()
	}
	m := *h.Latest()
	m.Contents, m.signatures = m.clone(), signatures{}
	for _, other := range slices.Concat(h.revisions[1:], h.successors) {
		if m.Removed = sortedDigests(append(m.Removed, other.Removed...)); other.cluster == m.cluster && other.Retired && !m.Retired {
			m.Retired, m.Ending = true, other.Ending
		}
	}
	m.Coordinators = slices.DeleteFunc(m.Coordinators, func(c Card) bool { return m.Removes(c.Fingerprint()) })
	return &m
}
