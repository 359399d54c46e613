package desk

import (
	"slices"
	"time"

	"keelway.example/oncesig/internal/base/codec"
	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/coordinator/seen"
	"keelway.example/oncesig/internal/protocol/wire"
)

// New runs can make up the count of lost ones. But an older disk or backup lacks the run that was
// the latest, whatever comes since. So each party that links up must show the last that was noted of its operator.

const (
	landmarksTicket wire.Ticket = 1
	// A party is asked again after landmarksPause, or after landmarksWait if it has not answered.
	landmarksPause, landmarksWait = 250 * time.Millisecond, 5 * time.Second
)

// debt is the landmarks that a linked party has yet to show.
type debt struct {
	runs   wire.RunIDs
	among  uint64 // how many runs its operator had, in any cell, when these were demanded
	asked  int    // how often
	denied bool   // it has said that it lacks some, and has recorded no run since
}

func (d *Desk) demandLandmarks(peer ident.Peer) {
	if runs := d.Seen.Landmarks(peer.Party); len(runs) > 0 {
		d.debts[peer] = &debt{runs: runs, among: d.Seen.RunsOf(peer.Party)}
		d.askForLandmarks(peer, d.debts[peer])
	}
}

// followNote compares every party again with a note that has come late.
func (d *Desk) followNote() {
	if merges := d.Seen.Merges(); merges != d.merges {
		d.merges = merges
		for _, peer := range d.links {
			d.owed[peer.Party] = d.Seen.Runs(d.cluster.Threshold)
			d.demandLandmarks(peer)
		}
	}
}

func (d *Desk) askForLandmarks(peer ident.Peer, x *debt) {
	x.asked++
	d.host.Send(peer, &wire.KeyQuery{Ticket: landmarksTicket, Kind: wire.QueryRuns, Request: codec.Append(nil, x.runs.Fields)})
	d.askAgainAfter(landmarksWait, peer, x)
}

func (d *Desk) askAgainAfter(wait time.Duration, peer ident.Peer, x *debt) {
	asked := x.asked
	d.host.After(wait, func() {
		if d.debts[peer] == x && x.asked == asked {
			d.askForLandmarks(peer, x)
		}
	})
}

func (d *Desk) takeLandmarks(from ident.Peer, m *wire.KeyAnswer) {
	switch x := d.debts[from]; {
	case x == nil:
	case m.Verdict == wire.KeyDone:
		delete(d.debts, from)
	default:
		x.denied = m.Verdict == wire.KeyFailed && m.KeyRuns >= d.latest.Runs[from.Party] // a heartbeat may have overtaken it
		d.askAgainAfter(landmarksPause, from, x)
	}
}

// NoteLastRun takes the last run in a party's heartbeat or answer. It replaces no landmark that the party has yet to show.
func (d *Desk) NoteLastRun(from ident.Peer, runs uint64, id ident.Digest) {
	d.followNote()
	if x := d.debts[from]; x != nil {
		if x.runs = slices.DeleteFunc(x.runs, func(owed ident.Digest) bool { return owed == id }); len(x.runs) > 0 {
			return
		}
		delete(d.debts, from)
	}
	if slices.Contains(d.links, from) {
		d.Seen.Pass(from, seen.Landmark{Runs: runs, ID: id}, d.merges)
	}
}

// debtors is the parties that have yet to show a landmark, and those of them that are known to lack it though they are not behind.
func (d *Desk) debtors() (owing, lacking ident.PartySet) {
	for peer, x := range d.debts {
		if owing = owing.With(peer.Party); x.denied && d.latest.Runs[peer.Party] >= x.among {
			lacking = lacking.With(peer.Party)
		}
	}
	return owing, lacking
}
