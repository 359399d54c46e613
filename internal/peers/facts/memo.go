// Package facts makes what any running node knows hold everywhere (rule 41).
//
// Parties that all go back to older disks, or to an old backup, cannot tell what they lack, and the parties of
// two epochs have no link. But every coordinator is linked to them all, and each fact carries its own signatures.
// So a coordinator keeps one [Memo] for the whole chain of epochs. Its [Teller] for each cell fills that from the
// parties, and lists it to them. A party serves a link only once it has what the link first listed, so no path
// that answers needs to look for itself, and a coordinator that lies holds up only its own calls.
package facts

import (
	"slices"
	"sync"
	"sync/atomic"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/trust/manifest"
	"keelway.example/oncesig/internal/trust/policy"
)

// Memo is all that a coordinator knows. The zero value is empty. It is safe for concurrent use, and never waits for a disk.
type Memo struct {
	// Changed, if set, is called when it has gained something.
	Changed func()
	// Blind is set while there may be a note that has yet to be read into it.
	Blind atomic.Bool

	counted sync.Map   // by cell
	adding  sync.Mutex // for those that add freezes
	freezes atomic.Pointer[freezes]

	mu           sync.Mutex
	files        []Files
	filesVersion uint64
	tallied      []Tallied // by epoch
	recalls      uint64    // of tallies that it lacked
	cells        map[ident.Cell]progress
}

// Files is the signed files of one epoch (rule 27).
type Files struct {
	History  manifest.History
	Policies [ident.MaxParties + 1]*policy.Signed // by party; nil if none is known
}

// Epoch is the ID of their epoch.
func (f *Files) Epoch() ident.ClusterID { return f.History.Latest().Cluster().ID }

func (m *Memo) announce() {
	if m.Changed != nil {
		m.Changed()
	}
}

// Files returns those of every epoch, and a number that changes with them.
func (m *Memo) Files() (_ []Files, version uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.files), m.filesVersion
}

// Successor is the furthest manifest that is known to follow an epoch, or nil.
func (m *Memo) Successor(epoch ident.ClusterID) *manifest.Manifest {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.successor(epoch)
}

func (m *Memo) successor(epoch ident.ClusterID) *manifest.Manifest {
	if i := slices.IndexFunc(m.files, func(f Files) bool { return f.Epoch() == epoch }); i >= 0 {
		return m.files[i].History.Successor()
	}
	return nil
}

// AddFiles merges in some of an epoch's signed files. The first manifest is one of its revisions.
func (m *Memo) AddFiles(manifests []*manifest.Manifest, policies []*policy.Signed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	i := slices.IndexFunc(m.files, func(f Files) bool { return f.Epoch() == manifests[0].Cluster().ID })
	gained := i < 0
	if gained {
		i, m.files = len(m.files), append(m.files, Files{History: manifest.NewHistory(manifests[0])})
	}
	f := &m.files[i]
	for _, file := range manifests {
		var kept bool
		f.History, kept = f.History.With(file)
		gained = gained || kept
	}
	for _, s := range policies {
		if held := f.Policies[s.Party()]; held == nil || s.Edition().Compare(held.Edition()) > 0 {
			f.Policies[s.Party()], gained = s, true
		}
	}
	if gained {
		m.filesVersion++
		m.announce()
	}
}
