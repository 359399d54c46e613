package desk

import (
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// holdings is what each party has now.
type holdings struct {
	latest    seen.Cell
	speaking  [ident.MaxParties + 1]ident.Peer
	owed      seen.Counts // the runs that some cell had when that incarnation was first heard
	debts     map[ident.Peer]*debt
	merges    uint64 // of the note, that the debts allow for
	succeeded bool   // this process has the manifest of a successor
}

// NoteCounts takes the counts in a party's heartbeat or answer, so that no key is shown before it is counted.
func (d *Desk) NoteCounts(from ident.Peer, runs, freezes uint64) {
	if p := from.Party; d.speaking[p] != from {
		d.speaking[p], d.owed[p] = from, d.Seen.Runs(d.cluster.Threshold)
		d.latest.Runs[p], d.latest.Freezes[p] = 0, 0
	}
	if x := d.debts[from]; x != nil && x.denied && runs > d.latest.Runs[from.Party] {
		x.denied = false
		d.askForLandmarks(from, x)
	}
	d.latest.Raise(from.Party, runs, freezes)
	d.Seen.Raise(from, runs, freezes)
}

// NoteSuccessor is for a signed successor, which this process passes on to the parties.
func (d *Desk) NoteSuccessor() {
	d.succeeded = true
	d.Seen.NoteSuccessor()
}

// Runs is how many confirmed runs t of the linked parties have.
func (d *Desk) Runs() uint64 {
	var counts seen.Counts
	for p := range d.linked().All() {
		counts[p] = d.latest.Runs[p]
	}
	return counts.Attested(d.cluster.Threshold)
}

// Losers is those among t or more parties that have lost keys, and freezes, which t had and none of them has.
func (d *Desk) Losers(among ident.PartySet) (ofKeys, ofFreezes ident.PartySet) {
	if among.Len() < d.cluster.Threshold {
		return 0, 0
	}
	losers := func(latest, most seen.Counts) (parties ident.PartySet) {
		attested := most.Attested(d.cluster.Threshold)
		for p := range among.All() {
			if latest[p] >= attested {
				return 0
			}
			if latest[p] < most[p] {
				parties = parties.With(p)
			}
		}
		return parties
	}
	most := d.Seen.Of(d.cell)
	return losers(d.latest.Runs, most.Runs) | d.madeUp(among), losers(d.latest.Freezes, most.Freezes)
}

// Holdings judges the parties that are ready.
func (d *Desk) Holdings(ready ident.PartySet) wire.Holdings {
	switch _, ofFreezes := d.Losers(ready); {
	case ready.Len() < d.cluster.Threshold || d.Seen.Blind():
		return wire.Unjudged
	case (d.forgetful() & ready).Len() >= d.cluster.Threshold:
		return wire.KeysLost
	case ofFreezes != 0:
		return wire.FreezesLost
	}
	return wire.NothingLost
}

// madeUp is those among some parties that have as many runs as they had and lack a landmark, if there are t.
func (d *Desk) madeUp(among ident.PartySet) (parties ident.PartySet) {
	_, lacking := d.debtors()
	for p := range (among & lacking).All() {
		if d.latest.Runs[p] >= d.owed[p] {
			parties = parties.With(p)
		}
	}
	if parties.Len() < d.cluster.Threshold {
		return 0
	}
	return parties
}

// forgetful is the linked parties that owe a landmark, or have fewer runs than they had, or than t parties had, for the desk may not have
// heard each at its most. Fewer than t can merely lag behind t others.
func (d *Desk) forgetful() (parties ident.PartySet) {
	parties, _ = d.debtors()
	most := d.Seen.Of(d.cell).Runs
	attested := most.Attested(d.cluster.Threshold)
	for p := range d.linked().All() {
		if d.latest.Runs[p] < max(most[p], attested, d.owed[p]) {
			parties = parties.With(p)
		}
	}
	return parties
}

// Doubt is a refusal while t parties have lost keys, and otherwise nil. They cannot tell that themselves, so it
// takes the place of their word that a key is unknown, that a list is whole, or that a label is free (rule 31).
func (d *Desk) Doubt() *service.Refusal {
	blind := d.Seen.Blind()
	d.followNote()
	switch forgetful, away := d.forgetful(), d.away(); {
	case blind:
		return refuse(service.Retry, "this coordinator cannot read its note of the keys; its owner must mount that disk, or set keys_note to a file that it can write")
	case d.successorForgotten():
		return refuse(service.Retry, "the parties have forgotten that their epoch has a successor, which may have more keys; "+
			"install the successor's manifest on this coordinator (docs/runbook.md#keys-lost)")
	case forgetful.Len() < d.cluster.Threshold:
		return nil
	case away != 0:
		return refuse(service.Retry, "parties %v have fewer keys than the cluster had, and %v, which may have the rest, cannot be reached; start every party", forgetful, away)
	default:
		return refuse(service.Retry, "parties %v have fewer keys than the cluster had; "+
			"unless they are copying them, restore the latest backup (docs/runbook.md#keys-lost)", forgetful)
	}
}

func (d *Desk) successorForgotten() bool { return !d.succeeded && d.Seen.Succeeded() }

// doubtAboutLabels is Doubt for the answers to a Deal. A run that has yet to be confirmed again keeps its labels meanwhile.
func (d *Desk) doubtAboutLabels(replies []*wire.RunReply) *service.Refusal {
	var held seen.Counts
	for i, m := range replies {
		held[i+1] = m.HeldRuns
	}
	owing, _ := d.debtors()
	if t := d.cluster.Threshold; held.Attested(t) >= d.Seen.Runs(t) && owing.Len() < t && !d.successorForgotten() && !d.Seen.Blind() {
		return nil
	}
	return d.Doubt()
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
