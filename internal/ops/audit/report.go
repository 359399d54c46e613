package audit

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"keelway.example/oncesig/internal/base/ident"
	"keelway.example/oncesig/internal/ops/audit/files"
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
	LateStart     Kind = "late-start"      // a party's exports begin after its journal did
	SkippedFile   Kind = "skipped-file"    // a directory holds something that is no export
	UnseenClaim   Kind = "unseen-claim"    // co-signers know of claims that a party's exports do not reach
	ClaimedTwice  Kind = "claimed-twice"   // two claims on a nonce, and a release is not recorded
	CoSignedTwice Kind = "co-signed-twice" // two claims on a nonce, and only co-signers show one of them
	ShorterExport Kind = "shorter-export"  // only a clock says that the shorter of two exports is the later
)

// notesOfAKind is how many notes of one kind about one party are spelled out.
const notesOfAKind = 10

// Note is one finding, or one thing unproven.
type Note struct {
	Kind   Kind        `json:"kind"`
	Cell   ident.Cell  `json:"cell"`
	Party  ident.Party `json:"party,omitempty"`
	Detail string      `json:"detail"`
	// More counts further notes of this kind and party that were left out.
	More int `json:"more,omitempty"`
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

// notes is a list that stays short however bad things are.
type notes struct {
	list []Note
	seen map[Note][]int
}

func newNotes() notes { return notes{list: []Note{}, seen: map[Note][]int{}} }

// add calls detail only if the note will be shown.
func (n *notes) add(kind Kind, who member, detail func() string) {
	note := Note{Kind: kind, Cell: who.cell, Party: who.party}
	same := n.seen[note]
	if len(same) >= notesOfAKind && kind != BadExport && kind != SkippedFile {
		n.list[same[len(same)-1]].More++
		return
	}
	n.seen[note] = append(same, len(n.list))
	note.Detail = detail()
	n.list = append(n.list, note)
}

func (n *notes) addf(kind Kind, who member, format string, args ...any) {
	n.add(kind, who, func() string { return fmt.Sprintf(format, args...) })
}

func (n *notes) addSkipped(found *files.Found) {
	for _, detail := range found.Skipped {
		n.addf(SkippedFile, member{}, "%s", detail)
	}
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
