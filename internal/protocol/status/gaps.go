package status

import (
	"fmt"
	"slices"
)

// Data is a kind of thing that parties store (rule 37).
type Data string

// All that parties store.
const (
	Keys         Data = "keys"
	Freezes      Data = "freezes"
	Policies     Data = "policies" // and manifests
	Signatures   Data = "signatures"
	AuditRecords Data = "audit records"
	JobMarks     Data = "job marks"
)

// GapState says where the data is that a disk lacks.
type GapState string

// The states of a gap.
const (
	Unsaved    GapState = "unsaved"    // in the party's RAM
	Copying    GapState = "copying"    // perhaps with its peers
	LeftOut    GapState = "left_out"   // with its peers, since it has no room
	Unreadable GapState = "unreadable" // perhaps on the disk, which fails to read it
	Lost       GapState = "lost"       // the disk once had it, and no peer has given it back yet
)

// Gap is why a party's disk may not have all of one kind of data.
type Gap struct {
	Of    Data     `json:"of"`
	State GapState `json:"state"`
	Cause string   `json:"cause"`          // a clause about the party, with any cure
	From  []int    `json:"from,omitempty"` // the peers that it is copying from, if it waits for nothing else
}

func (g Gap) String() string {
	if len(g.From) > 0 {
		return fmt.Sprintf("%s from parties %v", g.Cause, g.From)
	}
	return g.Cause
}

// Except is the gap without some of the peers that it waits for. It reports whether any gap is left.
func (g Gap) Except(excused func(peer int) bool) (_ Gap, left bool) {
	if len(g.From) == 0 {
		return g, true
	}
	g.From = slices.DeleteFunc(slices.Clone(g.From), excused)
	return g, len(g.From) > 0
}

// Gaps lists all that the party's disk may lack. Every guard goes by it.
func (p *Party) Gaps() []Gap {
	gaps := slices.Clone(p.Unstored)
	if p.LostTranscripts > 0 {
		gaps = append(gaps, Gap{Of: Keys, State: Lost, Cause: fmt.Sprintf("it has lost %d key transcripts, so a party that comes back "+
			"on a new disk may get no shares of their keys (docs/runbook.md#transcripts_lost)", p.LostTranscripts)})
	}
	if from := p.Storage.CopyingFrom; len(from) > 0 {
		gaps = append(gaps, Gap{Of: Signatures, State: Copying, From: from, Cause: "it is still copying signatures"})
	}
	return gaps
}

// Unwritten is the gap of a party whose data waits for its disk, which may have refused it with an error.
func Unwritten(of Data, err error) []Gap {
	cause := fmt.Sprintf("it has %s that are not yet on its disk", of)
	if err != nil {
		cause = fmt.Sprintf("it cannot store its %s (docs/runbook.md#disk_failing): %v", of, err)
	}
	return []Gap{{Of: of, State: Unsaved, Cause: cause}}
}

// Unread is the gap of a party whose disk fails to read some data.
func Unread(of Data, err error) []Gap {
	return []Gap{{Of: of, State: Unreadable, Cause: fmt.Sprintf("it cannot read its %s (docs/runbook.md#disk_failing): %v", of, err)}}
}
