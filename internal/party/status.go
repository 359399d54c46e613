package party

import (
	"slices"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/party/freezes"
	"keelway.example/oncesig/internal/protocol/status"
	"keelway.example/oncesig/internal/trust/manifest"
)

// unready says why the party serves no spend or inquiry, or nothing if it does.
func (p *Party) unready() string {
	switch {
	case p.retired():
		return "its epoch is retired, for good: end this process and destroy its secret"
	case p.quarantined(p.self):
		return "its operator has quarantined this incarnation"
	case p.journal.Err() != nil:
		return "its journal cannot be written: " + p.journal.Err().Error()
	case !p.caughtUp():
		return "too few peers have confirmed its policies and manifest"
	case p.keys.Awaiting():
		return "it awaits the keys of the last epoch"
	case !p.keys.Usable():
		return p.keys.Hindrance()
	case !p.freezes.CaughtUp():
		return p.freezes.Hindrance().Error()
	}
	return ""
}

// hearsKeyCells reports whether the party is linked to its twins in the two lowest cells. Either of those
// may be making keys, under a revision that the party has been cut off from (rule 31).
func (p *Party) hearsKeyCells() bool {
	cells, linked := p.Manifest().Cells, p.policies.Parties()
	return !slices.ContainsFunc(cells[:min(len(cells), 2)], func(c manifest.Cell) bool {
		return c.Number != p.self.Cell && !slices.ContainsFunc(linked, func(twin ident.Peer) bool { return twin.Cell == c.Number })
	})
}

// Status is the party's account of itself.
func (p *Party) Status() status.Party {
	s := status.Party{
		Party: int(p.self.Party), Cell: int(p.self.Cell), Incarnation: p.self.Incarnation.String(),
		Version: status.Version, UptimeSeconds: p.host.Now().Seconds(), Reason: p.unfit(), Draining: p.draining,
		Keys: p.keys.Count(), PolicyVersion: p.policies.Version(p.self.Party), Links: p.links.Status(),

		Lanes: p.lanes.Len(), LaneNonces: p.lanes.Stock(), Reserve: p.reserve.Status(),
		PoolTarget: p.cfg.Tuning.Pool, PoolFull: p.full(), NoncesPerSecond: p.lanes.Rate(),

		JournalLength: p.journal.Length(), Storage: p.space.Status(),
		DiskBytes: p.journal.Bytes() + p.results.Bytes() + p.keys.Bytes() + p.reserve.Bytes(),

		SpendsTotal: p.spends.Totals.Spends, SharesTotal: p.spends.Totals.Shares, BurnedTotal: p.spends.Totals.Burned + p.lanes.Burned,
		GeneratedTotal: p.stocking.generated, DrawnTotal: p.stocking.drawn, Alarms: p.alarms.Status(),
	}
	s.Ready, s.Pool = s.Reason == "", s.LaneNonces+s.Reserve.Nonces
	s.KeysInStep, s.KeyTranscripts = p.keys.InStep() && p.hearsKeyCells(), p.keys.Transcripts()
	s.ConfirmedTranscripts, s.FreezeWeight = p.keys.RecordedRuns(), p.freezes.Table.Weight()
	s.Uncompared, s.Lost = p.compared()
	s.FileRefused = p.cfg.FileRefused != nil && p.cfg.FileRefused()
	s.KeysMemoryBytes = p.keys.Memory()
	s.KeysRoomBytes = p.cfg.Tuning.KeysMemory
	s.KeyObstacles = p.keys.Obstacles()
	s.LostTranscripts, s.Unstored = p.keys.LostTranscripts(), p.unstored()
	s.ManifestRevision = p.policies.History().Latest().Revision
	for _, cell := range p.Manifest().Cells {
		s.Cells = append(s.Cells, int(cell.Number))
	}
	s.Revoked = p.policies.earlier.revoked
	s.HandoverEnd, s.Succeeded = p.policies.ending, p.keys.Succeeded()
	s.Storage.CopyingFrom = numbers(p.copier.Uncopied())
	s.Storage.CopiedTotal = p.copier.Copied
	s.Stamps, s.Names = p.book.Size()
	s.StampLifeSeconds = p.book.Lifetime().Seconds()
	return s
}

// compared is what the linked coordinators say of the cell's keys and freezes.
func (p *Party) compared() (none bool, lost string) {
	some, lost := p.keys.Compared(func(peer ident.Peer) bool { return p.links.Find(peer).Alive(p.host.Now()) })
	// No coordinator need serve an epoch that is on its way out, or one that has only inherited.
	return !some && !p.keys.Succeeded() && (p.Manifest().Predecessor == nil || p.keys.LastRun() != ident.Digest{}), lost
}

// StatusOfKeys passes done the party's status, in which what it says of keys and freezes rests on word from the others that is newer than the call.
func (p *Party) StatusOfKeys(done func(status.Party)) {
	p.freezes.Refresh(func(level bool) {
		p.keys.Refresh(func(inStep bool) {
			s := p.Status()
			if s.KeysInStep = s.KeysInStep && inStep; s.KeysInStep && p.keys.Unheard() != 0 {
				s.KeysInStep, s.KeysUnheard = false, p.keys.Unheard().String()
				s.Unstored = append(s.Unstored, status.Gap{Of: status.Keys, State: status.Copying, From: numbers(p.keys.Unheard()), Cause: "it has yet to copy keys"})
			}
			if !level {
				s.Unstored = append(s.Unstored, freezes.Behind()...)
			} else if unheard := p.freezes.Unheard(); unheard != 0 && s.Succeeded { // otherwise it is listed already
				s.Unstored = append(s.Unstored, freezes.Behind(numbers(unheard)...)...)
			}
			done(s)
		})
	})
}

func numbers(parties ident.PartySet) (list []int) {
	for party := range parties.All() {
		list = append(list, int(party))
	}
	return list
}
