package main

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// promise is one row of docs/promises.md.
type promise struct {
	name  string
	timed bool // its verdict depends on the machine's speed
	judge func(*history, *verdict)
}

var promises = []promise{
	{"valid", false, validSignatures},
	{"one-signature", false, oneSignature},
	{"one-message", false, oneMessage},
	{"lookup-never-signs", false, lookupsNeverSign},
	{"fresh-r", false, freshCommitments},
	{"nonce-once", false, noncesUsedOnce},
	{"needs-four", false, thresholdNeeded},
	{"one-key", false, oneKeyForALabel},
	{"keys-kept", false, keysKept},
	{"results-kept", false, resultsKept},
	{"refusal-form", false, wellFormedRefusals},
	{"refusal-true", false, trueRefusals},
	{"bad-input", false, badRequestsRefused},
	{"alarm-due", false, alarmsWhenDue},
	{"alarm-true", false, noFalseAlarms},
	{"audit", false, auditHolds},
	{"no-hang", false, alwaysAnswers},
	{"heals", false, healsUnaided},
	{"one-second", true, promptAnswers},
	{"250-ms", true, fastWithFour},
	{"recovery", true, quickRecovery},
	{"rarely-unknown", true, rarelyUnknown},
}

// verdict counts the cases that a promise applied to, and keeps those that broke it.
type verdict struct {
	cases  int
	broken []string
}

func (v *verdict) require(holds bool, format string, args ...any) {
	v.cases++
	if !holds {
		v.broken = append(v.broken, fmt.Sprintf(format, args...))
	}
}

// report prints each promise's verdict, and returns the names of those that were broken.
func report(out io.Writer, r *record, timed bool, examples int) (broken []string) {
	h := index(r)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "AT\tEPISODE\tWHOLE AFTER\tOWED\tMISSED\tLOAD AVERAGE")
	for i, e := range h.Episodes {
		s := span{e.Time.From, e.Time.To + hold}
		if i+1 < len(h.Episodes) {
			s.To = h.Episodes[i+1].Time.From
		}
		owed, missed := h.tally(s)
		fmt.Fprintf(table, "%.1fs\t%s\t%v\t%d\t%d\t%s\n", s.From.Seconds(), e.Name, (e.Time.To - e.Healed).Round(time.Millisecond), owed, missed, e.Load)
	}
	table.Flush()
	fmt.Fprintf(out, "\nseed %d: %d calls, %d IDs signed, %d keys\n", r.Seed, len(r.Calls), len(h.signature), len(h.confirmed))
	for _, p := range promises {
		if p.timed && !timed {
			continue
		}
		var v verdict
		p.judge(h, &v)
		word := "kept"
		if len(v.broken) > 0 {
			word, broken = "BROKEN", append(broken, p.name)
		} else if v.cases == 0 {
			word = "no case"
		}
		fmt.Fprintf(out, "%-8s %-19s %d of %d cases fail\n", word, p.name, len(v.broken), v.cases)
		for _, example := range v.broken[:min(examples, len(v.broken))] {
			fmt.Fprintln(out, "          ", example)
		}
	}
	return broken
}
