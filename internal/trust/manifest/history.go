package manifest

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
)

// MaxFiles bounds [History.Files]. It takes t operators to sign each.
const MaxFiles = 256

// Editions names some manifests.
func Editions(files []*Manifest) []ident.Edition {
	editions := make([]ident.Edition, len(files))
	for i, m := range files {
		editions[i] = m.Edition()
	}
	return editions
}

// History is what has been seen of one epoch's signed revisions (rule 27). The highest
// wins, but a card or an epoch that any of them removes stays removed. It is a value,
// and what it comes to does not depend on the order in which the files were seen.
type History struct {
	revisions  []*Manifest // the winner, then each that removes something more
	retirement *Manifest
}

// NewHistory starts from one signed revision.
func NewHistory(m *Manifest) History { return History{revisions: []*Manifest{m}} }

// Concerns reports whether a signed manifest is a revision of the epoch, or retires it.
func (h History) Concerns(m *Manifest) bool {
	return m.cluster == h.Latest().cluster || m.Retires(h.Latest())
}

// With adds a signed manifest, and reports whether it is one to keep.
func (h History) With(m *Manifest) (_ History, kept bool) {
	if m.cluster != h.Latest().cluster {
		if kept = h.retirement == nil && m.Retires(h.Latest()); kept {
			h.retirement = m
		}
		return h, kept
	}
	all := append(slices.Clone(h.revisions), m)
	slices.SortStableFunc(all, func(a, b *Manifest) int { return b.Edition().Compare(a.Edition()) })
	revisions := all[:1:1]
	for _, lower := range all[1:] {
		if lower.removesMore(revisions) && len(revisions) < MaxFiles-1 {
			revisions = append(revisions, lower)
		}
	}
	kept, h.revisions = !slices.Equal(revisions, h.revisions), revisions
	return h, kept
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

// Files is the revisions, and the retirement if there is one.
func (h History) Files() []*Manifest {
	if h.retirement == nil {
		return h.revisions
	}
	return append(slices.Clone(h.revisions), h.retirement)
}

// InForce is the latest revision less all that its rivals remove. It is for running
// and revising: if there are such rivals, nobody has signed it.
func (h History) InForce() *Manifest {
	if len(h.revisions) == 1 {
		return h.Latest()
	}
	m := *h.Latest()
	m.Contents, m.signatures = m.clone(), signatures{}
	for _, rival := range h.revisions[1:] {
		if m.Removed = sortedDigests(append(m.Removed, rival.Removed...)); rival.Retired && !m.Retired {
			m.Retired, m.Ending = true, rival.Ending
		}
	}
	m.Coordinators = slices.DeleteFunc(m.Coordinators, func(c Card) bool { return m.Removes(c.Fingerprint()) })
	return &m
}
