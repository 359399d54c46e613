package desk

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/protocol/service"
)

// holdings is how many confirmed runs each party has recorded. That falls only if it restarts on a lost or older disk.
type holdings struct {
	latest, most [ident.MaxParties + 1]uint64
	beating      [ident.MaxParties + 1]ident.Peer
}

// raiseRuns takes a count that came with an answer, so that no key is shown before it is counted.
func (d *Desk) raiseRuns(p ident.Party, runs uint64) {
	d.latest[p], d.most[p] = max(d.latest[p], runs), max(d.most[p], runs)
}

// NoteRuns takes the count in a party's heartbeat.
func (d *Desk) NoteRuns(from ident.Peer, runs uint64) {
	if d.beating[from.Party] != from {
		d.beating[from.Party], d.latest[from.Party] = from, 0
	}
	d.raiseRuns(from.Party, runs)
	forgetful := d.forgetful()
	if forgetful.Len() < d.cluster.Threshold || d.linked() != d.cluster.Everyone() {
		return
	}
	var theirs, anyones uint64
	for p := range d.cluster.Everyone().All() {
		if anyones = max(anyones, d.latest[p]); forgetful.Has(p) {
			theirs = max(theirs, d.latest[p])
		}
	}
	if theirs == anyones { // nobody has more to give them, so it is no use waiting
		d.most = d.latest
	}
}

// Runs is how many confirmed runs t of the linked parties have.
func (d *Desk) Runs() uint64 {
	var counts [ident.MaxParties + 1]uint64
	for p := range d.linked().All() {
		counts[p] = d.latest[p]
	}
	return d.attested(counts)
}

// attested is the most that t parties' counts reach.
func (d *Desk) attested(counts [ident.MaxParties + 1]uint64) uint64 {
	slices.Sort(counts[:])
	return counts[len(counts)-d.cluster.Threshold]
}

// forgetful is the linked parties that have fewer runs than they had, or than t parties had, for the desk may not have
// heard each at its most. Fewer than t can merely lag behind t others.
func (d *Desk) forgetful() (parties ident.PartySet) {
	attested := d.attested(d.most)
	for p := range d.linked().All() {
		if d.latest[p] < max(d.most[p], attested) {
			parties = parties.With(p)
		}
	}
	return parties
}

// Doubt is a refusal while t parties have lost keys that another may have, and otherwise nil. They cannot
// tell that themselves, so it takes the place of their word that a key is unknown, or that a list is whole (rule 31).
func (d *Desk) Doubt() *service.Refusal {
	forgetful := d.forgetful()
	if forgetful.Len() < d.cluster.Threshold {
		return nil
	}
	if away := d.away(); away != 0 {
		return refuse(service.Retry, "parties %v have fewer keys than they had, and %v, which may have the rest, cannot be reached; start every party", forgetful, away)
	}
	return refuse(service.Retry, "parties %v have fewer keys than they had, and have yet to copy them from the others", forgetful)
}

// DoubtAboutID is Doubt for a call about a request ID. Parties that lack its key can neither sign it nor
// show that it has no signature, and that lasts for as long as those that have the key are away.
func (d *Desk) DoubtAboutID() *service.Refusal {
	refusal := d.Doubt()
	if refusal != nil && d.away() != 0 {
		return inDoubt(refusal, d.away())
	}
	return refusal
}

func inDoubt(refusal *service.Refusal, unheard ident.PartySet) *service.Refusal {
	refusal.InDoubt = true
	refusal.Unheard = unheard
	return refusal
}

func (d *Desk) away() ident.PartySet { return d.cluster.Everyone() &^ d.linked() }
