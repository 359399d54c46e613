package oncall

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"keelway.example/oncesig/internal/protocol/status"
)

// Print writes a table of each cell's parties, and then its alarms.
func Print(w io.Writer, c *status.Cluster) error {
	var out strings.Builder
	if c.JobsFailing != "" {
		fmt.Fprintf(&out, "JOBS FAIL at this gateway: %s.\n\n", plain(c.JobsFailing))
	}
	printCells(&out, c)
	for _, s := range c.Survivors {
		fmt.Fprintf(&out, "ALARM old_party_answers: epoch %d is retired, but its party %d in cell %d still runs; end it and destroy its secret\n", s.Epoch, s.Party, s.Cell)
	}
	for _, other := range c.Others {
		role := "is not retired, and answers for its own request IDs"
		if other.Epoch > c.Epoch {
			role = "gets no request IDs yet"
		}
		fmt.Fprintf(&out, "\nEpoch %d %s.\n\n", other.Epoch, role)
		printCells(&out, other)
	}
	for _, epoch := range c.Unseen {
		fmt.Fprintf(&out, "\nEpoch %d is not retired, and can sign. It does not list this coordinator, which can neither see it nor show it a revision "+
			"(docs/operate/moving-keys.md#changing-cells-or-coordinators-meanwhile).\n", epoch)
	}
	_, err := io.WriteString(w, out.String())
	return err
}

func printCells(out *strings.Builder, c *status.Cluster) {
	for i, cell := range c.Cells {
		if i > 0 {
			out.WriteString("\n")
		}
		verdict := "can sign"
		if cell.Removed {
			verdict = "is removed, and only answers for old request IDs"
		} else if !cell.Coordinator.Ready {
			verdict = "CANNOT SIGN"
		} else if c.JobsFailing != "" {
			verdict = "is up"
		}
		fmt.Fprintf(out, "Cell %d %s: %d of %d parties ready (%d needed), %d lanes usable; coordinator version %s\n\n",
			cell.Coordinator.Cell, verdict, len(readyParties(cell)), c.Parties, c.Threshold, cell.Coordinator.Lanes, plain(cell.Coordinator.Version))
		if why := cell.Coordinator.Hindrance; why != "" {
			fmt.Fprintf(out, "Requests are being refused: %s.\n\n", plain(why))
		}
		printParties(out, cell, c.Parties)
		printBrokenLinks(out, cell, c)
		printSlowLinks(out, cell)
		if makesKeys(cell, c) {
			printKeyObstacles(out, cell, c)
		}
		printAlarms(out, cell, c.Parties, len(c.Survivors) > 0)
	}
}

func readyParties(cell status.Cell) map[int]bool {
	ready := map[int]bool{}
	for _, p := range cell.Parties {
		if p.Ready {
			ready[p.Party] = true
		}
	}
	return ready
}

// incarnations lists the answers from one party: two or more if it is forked.
func incarnations(cell status.Cell, party int) (found []status.Party) {
	for _, p := range cell.Parties {
		if p.Party == party {
			found = append(found, p)
		}
	}
	return found
}

func printParties(out *strings.Builder, cell status.Cell, parties int) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PARTY\tINCARNATION\tUP\tKEYS\tLANES\tPOOL\tLASTS\tRESERVE\tDISK\tKEEPS\tPOLICY\tVERSION\tSTATE")
	for number := 1; number <= parties; number++ {
		answers := incarnations(cell, number)
		if len(answers) == 0 {
			fmt.Fprintf(table, "%d\t%sNO ANSWER\n", number, strings.Repeat("-\t", 11))
		}
		for _, p := range answers {
			fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s\n", number, plain(p.Incarnation), seconds(p.UptimeSeconds),
				p.Keys, p.Lanes, humanize.Comma(int64(p.Pool)), lasts(p), reserve(p.Reserve, parties), humanize.IBytes(uint64(p.DiskBytes)),
				seconds(p.Storage.RetentionSeconds), p.PolicyVersion, plain(p.Version), state(p))
		}
	}
	table.Flush()
}

// lasts is how long the pool would last at the present rate, with no refill.
func lasts(p status.Party) string {
	if p.NoncesPerSecond < 1 {
		return "idle"
	}
	return seconds(float64(p.Pool) / p.NoncesPerSecond)
}

func reserve(r status.Reserve, parties int) string {
	text := humanize.Comma(int64(r.Nonces))
	if r.Unconfirmed > 0 {
		text += fmt.Sprintf(" (+%s unconfirmed)", humanize.Comma(int64(r.Unconfirmed)))
	}
	if r.Witnesses < parties-1 {
		text += fmt.Sprintf(" (%d witnesses)", r.Witnesses)
	}
	return text
}

func state(p status.Party) string {
	switch {
	case p.Draining:
		return "draining"
	case p.Ready && len(p.Storage.CopyingFrom) > 0:
		return fmt.Sprintf("ready, and copying signatures from parties %v%s", p.Storage.CopyingFrom, soFar(p))
	case p.Ready:
		return "ready"
	}
	return "NOT READY: " + plain(p.Reason)
}

func seconds(s float64) string { return (time.Duration(min(s, 1e9)) * time.Second).String() }

// plain keeps text that another operator's process wrote from steering the terminal.
func plain(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// Sighting is an alarm with everyone who raised it. Its detail and age are the latest one's.
type Sighting struct {
	status.Alarm
	By []string
}

// Alarms gathers a cell's alarms by party and kind.
func Alarms(cell status.Cell) (all []Sighting) {
	add := func(by string, alarms []status.Alarm) {
		for _, a := range alarms {
			i := slices.IndexFunc(all, func(s Sighting) bool { return s.Kind == a.Kind && s.Party == a.Party })
			if i < 0 {
				i, all = len(all), append(all, Sighting{Alarm: a})
			}
			if all[i].By = append(all[i].By, by); a.AgeSeconds < all[i].AgeSeconds {
				all[i].Alarm = a
			}
		}
	}
	for _, p := range cell.Parties {
		add(fmt.Sprint("p", p.Party), p.Alarms)
	}
	add("the coordinator", cell.Coordinator.Alarms)
	slices.SortFunc(all, func(a, b Sighting) int { return cmp.Or(cmp.Compare(a.Party, b.Party), cmp.Compare(a.Kind, b.Kind)) })
	return all
}

// butForSilent owns that a party which does not answer may hold an alarm.
func butForSilent(cell status.Cell, parties int) string {
	answered := map[int]bool{}
	for _, p := range cell.Parties {
		answered[p.Party] = true
	}
	if len(answered) == parties {
		return ""
	}
	return fmt.Sprintf(" from the coordinator, or from the %d of %d parties that answered", len(answered), parties)
}

func printAlarms(out *strings.Builder, cell status.Cell, parties int, moreFollow bool) {
	alarms := Alarms(cell)
	if len(alarms) == 0 && !moreFollow {
		out.WriteString("\nNo alarms" + butForSilent(cell, parties) + ".\n")
		return
	}
	out.WriteString("\n")
	for _, s := range alarms {
		fmt.Fprintf(out, "ALARM %s: party %d, %s ago: %s (seen by %s)\n",
			plain(string(s.Kind)), s.Party, seconds(s.AgeSeconds), plain(s.Detail), strings.Join(s.By, ", "))
	}
}
