package party

import (
	"slices"

	"keelway.example/oncesig/internal/protocol/status"
)

// unstored asks, of each kind of data, why the disk may not have all of it (rule 37).
func (p *Party) unstored() []status.Gap {
	return slices.Concat(
		p.keys.Unstored(),
		p.freezes.Unstored(),
		p.policies.unstored(),
		p.unstoredSignatures(),
		p.marks.Unstored(),
		refused(status.AuditRecords, p.journal.Err()),
	)
}

func (p *Party) unstoredSignatures() []status.Gap {
	if err := p.results.Unreadable(); err != nil {
		return status.Unread(status.Signatures, err)
	}
	gaps := refused(status.Signatures, p.results.Err())
	if peers := p.results.LeftOut(); peers != 0 {
		gaps = append(gaps, status.Gap{Of: status.Signatures, State: status.LeftOut, From: numbers(peers), Cause: "it has had no room (docs/runbook.md#short_retention) for signatures"})
	} else if peers := p.results.Loose(); peers != 0 {
		gaps = append(gaps, status.Gap{Of: status.Signatures, State: status.LeftOut, From: numbers(peers), Cause: "too few peers vouch (docs/runbook.md#short_retention) for its copies of signatures"})
	}
	return gaps
}

func refused(of status.Data, err error) []status.Gap {
	if err == nil {
		return nil
	}
	return status.Unwritten(of, err)
}

// unsaved says what a stop would lose from the party's RAM, or nothing.
func (p *Party) unsaved() string {
	for _, gap := range p.unstored() {
		if gap.State == status.Unsaved {
			return gap.Cause
		}
	}
	return ""
}

func (ps *policies) unstored() []status.Gap {
	for _, k := range ps.kept() {
		if k.busy || k.err != nil {
			return status.Unwritten(status.Policies, k.err)
		}
	}
	return nil
}
