package keys

import (
	"fmt"
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/wire"
)

// The heir is the cell that would make keys if this one left the manifest. A run
// starts, and its keys are confirmed, only while t parties are in step with their
// twins there. So the heir knows every label, and the two never both make keys.

// noteListed records that a twin has one of this party's runs.
func (k *Holder) noteListed(s *source, id ident.Digest) {
	if s.peer.Cell == k.self.Cell {
		return
	}
	r := k.byID[id]
	if r == nil {
		return
	}
	if missing := r.position + 1 - len(s.holds); missing > 0 {
		s.holds = append(s.holds, make([]bool, missing)...)
	}
	s.holds[r.position] = true
	r.copied = r.copied || len(k.cells) > 1 && s.peer.Cell == k.cells[1]
}

// secured reports whether a run is on the party's disk, and is or has been seen in the heir.
func (k *Holder) secured(r *run) bool {
	return k.onDisk(r) && slices.Contains(k.cells, k.self.Cell) && (len(k.cells) == 1 || k.self.Cell == k.cells[1] || r.copied)
}

// inStep reports whether the twin has the runs, and neither has nor expects a
// label that this party lacks.
func (k *Holder) inStep(s *source, runs []*run) bool {
	return s.heard && s.read >= s.total && !s.imminent &&
		!slices.ContainsFunc(s.wanted, func(w wish) bool { return k.byID[w.ID] == nil && k.locks[w.ID] == nil }) &&
		!slices.ContainsFunc(runs, func(r *run) bool { return r.position >= len(s.holds) || !s.holds[r.position] })
}

// dealReply begins the answer to a Deal, for labels whose keys are from those runs.
func (k *Holder) dealReply(known []ident.Key, runs []*run) wire.RunReply {
	if len(k.cells) == 1 || slices.ContainsFunc(k.sources, func(s *source) bool { return s.peer.Cell == k.cells[1] && k.inStep(s, runs) }) {
		return wire.RunReply{Keys: known}
	}
	return wire.RunReply{Keys: known, Verdict: wire.KeyAlone, Detail: fmt.Sprintf(
		"cell %d must copy each new key, and is down, behind or on another revision of the manifest; mend that, or remove the cell", k.cells[1])}
}
