// Package verdict is what an audit concludes from exports.
package verdict

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/ident"
)

// Kind is a stable name for what a note is about.
type Kind string

// The kinds of finding. Each means that a promise was broken or a host misbehaved.
const (
	BadExport     Kind = "bad-export"     // a file is changed, cut short or from elsewhere
	RepeatedNonce Kind = "repeated-nonce" // two shares under one nonce
	TwoMessages   Kind = "two-messages"   // one request ID was signed for two messages or keys
	Branched      Kind = "branched"       // two histories: a fork, or a rollback and more signing
	RolledBack    Kind = "rolled-back"    // a later export has less than an earlier one
	DisownedClaim Kind = "disowned-claim" // a journal lacks a claim for which the party gave a receipt
	RecordsDiffer Kind = "records-differ" // signers of one claim list different requests
)

// The kinds of thing that the exports leave unproven.
const (
	NoExport      Kind = "no-export"       // a party supplied nothing
	Gap           Kind = "gap"             // a chain has a hole
	Uncovered     Kind = "uncovered"       // two parties' exports leave out the same time
	LateStart     Kind = "late-start"      // a party's exports begin after its journal did
	SkippedFile   Kind = "skipped-file"    // a directory holds something that is no export
	UnseenClaim   Kind = "unseen-claim"    // co-signers know of claims that a party's exports do not reach
	StaleExport   Kind = "stale-export"    // and have for long
	ClaimedTwice  Kind = "claimed-twice"   // two claims on a nonce, and a release is not recorded
	CoSignedTwice Kind = "co-signed-twice" // two claims on a nonce, and only co-signers show one of them
	ShorterExport Kind = "shorter-export"  // only a clock says that the shorter of two exports is the later
)

// Note is one finding, or one thing unproven.
type Note struct {
	Kind   Kind        `json:"kind"`
	Cell   ident.Cell  `json:"cell"`
	Party  ident.Party `json:"party,omitempty"`
	Detail string      `json:"detail"`
	// More counts further notes of this kind and party that were left out.
	More int `json:"more,omitempty"`
}

// Gaps is an error if the notes show a hole in the exports of the parties that gave any.
func Gaps(notes []Note) error {
	if slices.ContainsFunc(notes, func(n Note) bool { return n.Kind == Gap }) {
		return errors.New("the exports have a gap, so signatures may be missing from them")
	}
	if slices.ContainsFunc(notes, func(n Note) bool { return n.Kind == Uncovered }) {
		return errors.New("two parties' exports leave out the same time, so signatures of that time may be missing from them")
	}
	return nil
}

// Missing is an error if what the exports leave out could be a signature. A claim is sure to be in only two journals (rule 10).
func Missing(notes []Note) (err error) {
	absent := map[ident.Cell]int{}
	for _, n := range notes {
		if n.Kind == NoExport {
			absent[n.Cell]++
		}
		if absent[n.Cell] >= 2 {
			err = errors.New("two or more of a cell's parties have no export here, so signatures may be missing from these lines")
		}
	}
	return cmp.Or(Gaps(notes), err)
}

// Coverage is what the exports show of one party.
type Coverage struct {
	Cell       ident.Cell  `json:"cell"`
	Party      ident.Party `json:"party"`
	Exports    int         `json:"exports"`
	Groups     int         `json:"groups"`
	Claims     int         `json:"claims"`
	Released   int         `json:"shares_released"`
	Unrecorded int         `json:"shares_unrecorded"`
	// From and Until are the host's times for the first group and the last.
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
	// Successors are the IDs of the epochs to which the party set about dealing its shares.
	Successors []string `json:"handed_over_to,omitempty"`
	Events     []Event  `json:"events,omitempty"`
}

// Event is something other than signing that a party recorded, such as an export.
type Event struct {
	Time time.Time `json:"time"` // the host's
	Text string    `json:"text"`
}

// Report is the outcome of Verify.
type Report struct {
	Parties  []Coverage `json:"parties"`
	Findings []Note     `json:"findings"`
	Unproven []Note     `json:"unproven"`
}

// WholeWindow reports whether nothing is unproven but what lies before or after the exports.
func (r *Report) WholeWindow() bool {
	return !slices.ContainsFunc(r.Unproven, func(n Note) bool { return n.Kind != LateStart && n.Kind != UnseenClaim })
}

// WriteText writes the report for people.
func (r *Report) WriteText(w io.Writer) error {
	var b strings.Builder
	for _, c := range r.Parties {
		fmt.Fprintf(&b, "cell %d party %d: %d exports, %d claims, %d shares released, %d unrecorded",
			c.Cell, c.Party, c.Exports, c.Claims, c.Released, c.Unrecorded)
		if c.Groups > 0 {
			fmt.Fprintf(&b, ", from %s until %s", c.From.Format(time.RFC3339), c.Until.Format(time.RFC3339))
		}
		b.WriteByte('\n')
		for _, e := range c.Events {
			fmt.Fprintf(&b, "EVENT: cell %d party %d at %s: %q\n", c.Cell, c.Party, e.Time.Format(time.RFC3339), e.Text)
		}
		for _, id := range c.Successors {
			fmt.Fprintf(&b, "HANDOVER: cell %d party %d began to deal its shares of every key to epoch %s\n", c.Cell, c.Party, id)
		}
	}
	writeNotes(&b, "FINDING", r.Findings)
	writeNotes(&b, "unproven", r.Unproven)
	switch {
	case len(r.Findings) > 0:
	case len(r.Unproven) > 0 && r.WholeWindow():
		b.WriteString("No findings, and no chain has a hole between its first export and its last.\n")
	case len(r.Unproven) > 0:
		b.WriteString("No findings, but the exports leave the above unproven.\n")
	default:
		b.WriteString("No findings, and every chain is whole up to its last export.\n")
	}
	_, err := io.WriteString(w, b.String())
	return err
}

func writeNotes(b *strings.Builder, title string, list []Note) {
	for _, n := range list {
		fmt.Fprintln(b, title, n)
	}
}

func (n Note) String() string {
	text := string(n.Kind) + ": "
	if n.Party != 0 {
		text += fmt.Sprintf("cell %d party %d: ", n.Cell, n.Party)
	}
	if text += n.Detail; n.More > 0 {
		text += fmt.Sprintf(" (and %d more like it)", n.More)
	}
	return text
}
