package desk

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/peers/facts"
	"keelway.example/oncesig/internal/protocol/service"
	"keelway.example/oncesig/internal/protocol/wire"
)

// Each party that links up is shown the tallies that have been kept, until it meets them (rule 41).

// A party is asked again after up to four times talliesPause, or after talliesWait if it has not answered.
const talliesPause, talliesWait = 250 * time.Millisecond, 2 * time.Second

const maxEarly = 8

// countWait bounds the wait for an earlier epoch's first tallies, since that must not be able to stop its successor.
const countWait = 3 * time.Second

type comparing struct {
	comparison facts.Comparison
	showings   wire.Ticket          // numbers each debt; the tickets of other questions are random
	debts      map[ident.Peer]*debt // of each linked party
	counted    ident.PartySet       // have answered once
	began      time.Duration
}

// debt is how a party stands with the tallies of one comparison.
type debt struct {
	ticket wire.Ticket
	noted  wire.Noted
	asked  int // how often
	owes   [wire.TallyKinds]bool
	// early is the answers that have overtaken its first to that question, which they would otherwise be doubted for.
	early    []*wire.KeyAnswer
	answered bool
	mark     uint64 // of its own tallies, as last taken
	runs     uint64 // the most that it has counted
}

func (d *Desk) demandTallies(peer ident.Peer) {
	d.showings++
	x := &debt{ticket: d.showings, noted: d.Facts.Noted(d.manifest)}
	for _, t := range x.noted.Tallies {
		x.owes[t.Of] = true
	}
	if last := d.debts[peer]; last != nil {
		x.early = last.early
	}
	d.debts[peer] = x
	d.showTallies(peer, x)
}

// followNote compares every party again with a note that has come late, or with an earlier epoch that has gained keys.
func (d *Desk) followNote() {
	if c := d.Facts.Comparison(d.manifest); c != d.comparison {
		d.comparison = c
		for _, peer := range d.links {
			d.demandTallies(peer)
		}
	}
}

// followForks compares a run again if another run of its party has had more keys, and the note has changed since.
// It is not sent what its twin gains, and it takes t tallies to show that it falls short.
func (d *Desk) followForks() {
	noted := d.Facts.Noted(d.manifest).Tallies
	for _, peer := range d.links {
		x := d.debts[peer]
		outdoes := func(t wire.Tally) bool {
			return t.Of == wire.OfKeys && t.Cell == peer.Cell && t.Party == peer.Party && t.Count > x.runs
		}
		if x.answered && !x.owes[wire.OfKeys] && slices.ContainsFunc(noted, outdoes) && !slices.Equal(noted, x.noted.Tallies) {
			d.demandTallies(peer)
		}
	}
}

func (d *Desk) showTallies(peer ident.Peer, x *debt) {
	x.asked++
	d.host.Send(peer, &wire.KeyQuery{Ticket: x.ticket, Kind: wire.QueryTallies, Request: codec.Append(nil, x.noted.Fields)})
	d.showAgainAfter(talliesWait, peer, x)
}

func (d *Desk) showAgainAfter(wait time.Duration, peer ident.Peer, x *debt) {
	asked := x.asked
	d.host.After(wait, func() {
		if d.debts[peer] == x && x.asked == asked {
			d.showTallies(peer, x)
		}
	})
}

func (d *Desk) takeAnswer(from ident.Peer, m *wire.KeyAnswer) {
	switch x := d.debts[from]; {
	case x != nil && m.Ticket == x.ticket:
		d.takeComparison(from, x, m)
	case x != nil && x.owes[wire.OfKeys] && !x.answered && len(x.early) < maxEarly:
		x.early = append(x.early, m)
	default:
		d.NoteTallies(from, m.Tallies)
		d.polls.Hear(m.Ticket, from, func(p *poll) { d.answer(p, from.Party, m) })
	}
}

func (d *Desk) takeComparison(from ident.Peer, x *debt, m *wire.KeyAnswer) {
	early := x.early
	x.asked, x.answered, x.early = x.asked+1, true, nil
	for of := range min(len(m.Each), len(x.owes)) {
		x.owes[of] = x.owes[of] && m.Each[of] != wire.KeyDone
	}
	if m.Verdict != wire.KeyDone || slices.Contains(m.Each, wire.KeyFailed) {
		d.showAgainAfter(talliesPause*time.Duration(min(x.asked/2, 4)), from, x)
	}
	d.NoteTallies(from, m.Tallies)
	if d.counted = d.counted.With(from.Party); d.counted.Len() >= d.cluster.Threshold {
		d.Facts.Counted(d.cell)
	}
	for _, m := range early {
		d.takeAnswer(from, m)
	}
	d.followForks()
}

// NoteTallies takes those in a party's heartbeat or answer, so that no key is shown before it is counted.
// They replace none that the party has yet to meet.
func (d *Desk) NoteTallies(from ident.Peer, own wire.Tallies) {
	d.followNote()
	x := d.debts[from]
	if x == nil || len(own) == 0 {
		return
	}
	x.mark = own.Mark()
	for _, t := range own {
		if t.Of == wire.OfKeys {
			x.runs = max(x.runs, t.Count)
		}
		if t.Cell, t.Party = from.Cell, from.Party; t.Of < wire.TallyKinds && !x.owes[t.Of] {
			if d.Facts.Raise(d.cluster.ID, d.Lowest(), t, d.comparison) && t.Of == wire.OfKeys {
				d.followForks()
			}
			continue
		}
		if x.mark = 0; t.Of == wire.OfKeys && x.answered {
			d.Facts.Stray(d.cluster.ID, t, d.forgetful().Len() >= d.cluster.Threshold)
		}
	}
}

// Tallied is the mark of a party's tallies that its heartbeats need not repeat.
func (d *Desk) Tallied(peer ident.Peer) (mark uint64) {
	if x := d.debts[peer]; x != nil {
		mark = x.mark
	}
	return mark
}

func (d *Desk) forgetful() (parties ident.PartySet) {
	for peer, x := range d.debts {
		if x.owes[wire.OfKeys] {
			parties = parties.With(peer.Party)
		}
	}
	return parties
}

// Doubt is a refusal while t parties have yet to meet the tallies of keys, and otherwise nil. It
// takes the place of their word that a key is unknown, that a list is whole, or that a label is free (rule 31).
func (d *Desk) Doubt() *service.Refusal {
	uncounted := d.host.Now() < d.began+countWait && d.Facts.Uncounted(d.manifest) // first, so that the note then has their tallies
	d.followNote()
	switch forgetful, away := d.forgetful(), d.away(); {
	case d.comparison.Blind:
		return refuse(service.Retry, "this coordinator cannot read its note of the keys; its owner must mount that disk, or set keys_note to a file that it can write")
	case d.Facts.LostSuccessor(d.cluster.ID):
		return refuse(service.Retry, "the parties have forgotten that their epoch has a successor, which may have more keys; "+
			"install the successor's manifest on this coordinator (docs/runbook.md#keys-lost)")
	case uncounted:
		return refuse(service.Retry, "this coordinator is starting, and the last epoch has yet to say which keys it has")
	case forgetful.Len() < d.cluster.Threshold:
		return nil
	case away != 0:
		return refuse(service.Retry, "parties %v have fewer keys than the cluster had, and %v, which may have the rest, cannot be reached; start every party", forgetful, away)
	default:
		return refuse(service.Retry, "parties %v have fewer keys than the cluster had; unless they are copying them, %s", forgetful, facts.Remedy(d.manifest))
	}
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
	refusal.InDoubt, refusal.OfKey = true, true
	refusal.Unheard = unheard
	return refusal
}

func (d *Desk) away() ident.PartySet { return d.cluster.Everyone() &^ d.linked() }
