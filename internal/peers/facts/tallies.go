package facts

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
	"keelway.example/oncesig/internal/trust/manifest"
)

// A coordinator cannot give keys back, nor more freezes than it has room for. So it also keeps each operator's highest
// tally of those, from any cell. A party that is shown t which it falls short of knows that the cluster has lost some.

// Remedy is the way out for an epoch whose parties fall short of some tallies.
func Remedy(epoch *manifest.Manifest) string {
	repeat := ""
	if epoch.Source() != nil {
		repeat = "repeat `oncesig succession run` while the last epoch runs, "
	}
	return repeat + "restore the latest backup, or failing that give them up by deleting the coordinators' notes (docs/runbook.md#keys-lost)"
}

// Tallied is the tallies of one epoch.
type Tallied struct {
	Epoch   ident.ClusterID
	Tallies wire.Tallies
	// Succeeded is from a note of release 0.7.0 or before, which did not keep the successor's manifest.
	Succeeded bool

	// astray is the present tallies of keys of parties that fall short of those. They may have others, which a successor must have too.
	astray wire.Tallies
	rises  uint64 // of the tallies of keys
}

// Comparison changes whenever an epoch's parties must be shown the tallies again.
type Comparison struct {
	recalls, sourceRises uint64
	Blind                bool // there may be a note that has yet to be read
}

// of needs the lock.
func (m *Memo) of(epoch ident.ClusterID) *Tallied {
	i, found := slices.BinarySearchFunc(m.tallied, epoch, func(t Tallied, id ident.ClusterID) int { return bytes.Compare(t.Epoch[:], id[:]) })
	if !found {
		m.tallied = slices.Insert(m.tallied, i, Tallied{Epoch: epoch})
	}
	return &m.tallied[i]
}

// Tallied returns those of every epoch, which must not be changed.
func (m *Memo) Tallied() []Tallied {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.tallied)
}

// RecallTallies merges in what [Memo.Tallied] once returned. It displaces none, since no party has been shown these.
func (m *Memo) RecallTallies(read Tallied) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.of(read.Epoch)
	e.Succeeded = e.Succeeded || read.Succeeded
	for _, t := range read.Tallies {
		if t.Count > 0 && !slices.Contains(e.Tallies, t) && len(e.Tallies) < wire.MaxTallies/2 {
			e.Tallies = append(slices.Clip(e.Tallies), t)
			m.recalls++
		}
	}
}

// Comparison is the present one for an epoch.
func (m *Memo) Comparison(epoch *manifest.Manifest) Comparison {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := Comparison{recalls: m.recalls, Blind: m.Blind.Load()}
	if source := epoch.Source(); source != nil {
		c.sourceRises = m.of(source.Cluster().ID).rises
	}
	return c
}

// Noted is what an epoch's parties are to be shown.
func (m *Memo) Noted(epoch *manifest.Manifest) wire.Noted {
	m.mu.Lock()
	defer m.mu.Unlock()
	noted := wire.Noted{Blind: m.Blind.Load(), Tallies: slices.Clone(m.of(epoch.Cluster().ID).Tallies)}
	if source := epoch.Source(); source != nil {
		e := m.of(source.Cluster().ID)
		noted.Tallies = slices.Concat(noted.Tallies, e.Tallies, e.astray)
	}
	return noted
}

// Raise takes a tally in the place of its operator's lower ones. Its party must have met those of some comparison.
// Those of the keys in the cell that makes them stand apart, since only its own can show a restored party that a note is from before.
// For that reason too, an unsure one never takes the place of a sure one.
func (m *Memo) Raise(epoch ident.ClusterID, maker ident.Cell, t wire.Tally, met Comparison) (risen bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.of(epoch)
	alike := func(held wire.Tally) bool {
		return held.Of == t.Of && held.Party == t.Party && (t.Of != wire.OfKeys || (held.Cell == maker) == (t.Cell == maker))
	}
	order := func(held wire.Tally) int {
		return cmp.Or(cmp.Compare(held.Count, t.Count), cmp.Compare(held.Keys, t.Keys))
	}
	stands := func(held wire.Tally) bool {
		return alike(held) && (t.Unsure || !held.Unsure) && (order(held) > 0 || order(held) == 0 && held.Signature != wire.Tally{}.Signature)
	}
	yields := func(held wire.Tally) bool { return alike(held) && (held.Unsure || !t.Unsure) && order(held) <= 0 }
	if met.recalls != m.recalls || t.Count == 0 || max(t.Count, t.Keys) > math.MaxInt64 || slices.ContainsFunc(e.Tallies, stands) { // TOML holds no more
		return false
	}
	e.Tallies = append(slices.DeleteFunc(slices.Clone(e.Tallies), yields), t)
	if t.Of == wire.OfKeys {
		e.rises++
	}
	m.announce()
	return true
}

// Stray takes the tally of keys of a party that has not met those of a comparison. With many, t parties have not.
func (m *Memo) Stray(epoch ident.ClusterID, t wire.Tally, many bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.of(epoch)
	alike := func(held wire.Tally) bool { return held.Party == t.Party }
	stands := func(held wire.Tally) bool {
		return alike(held) && (held == t || held.Cell != t.Cell && held.Count >= t.Count)
	}
	if slices.ContainsFunc(e.astray, stands) {
		return
	}
	if e.astray = append(slices.DeleteFunc(slices.Clone(e.astray), alike), t); many { // fewer prove nothing, and may only be copying
		e.rises++
	}
}

// Counted notes that t parties of a cell have given their tallies.
func (m *Memo) Counted(cell ident.Cell) { m.counted.Store(cell, true) }

// Uncounted reports whether a cell of the epoch whose keys one took is in reach, and has yet to be.
func (m *Memo) Uncounted(epoch *manifest.Manifest) bool {
	return epoch.Source() != nil && slices.ContainsFunc(epoch.Source().Cells, func(c manifest.Cell) bool {
		_, counted := m.counted.Load(c.Number)
		return !counted && m.progressOf(c.Number) != away
	})
}

// LostSuccessor reports whether an epoch is known to have a successor whose manifest nobody has.
func (m *Memo) LostSuccessor(epoch ident.ClusterID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.of(epoch).Succeeded && m.successor(epoch) == nil
}
